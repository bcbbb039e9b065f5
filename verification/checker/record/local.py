"""A whole run on this machine, with a process group standing in for each machine."""
import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from . import kit

# Not a measure of speed: it only keeps a fleet that never converges from hanging the tests.
GIVE_UP_SECONDS = 600


def free_ports(count):
    """The first of `count` free ports, below those that the system hands out to callers."""
    while True:
        first = random.randrange(10000, 30000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(first, first + count):
                held.enter_context(socket.create_server(("127.0.0.1", port)))
            return first


def kill(group):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group.pid, signal.SIGKILL)
    group.wait()


def run(program, folder, machines, seconds, load_options=(), disk_mb=None, old_program=None, is_partial=False):
    """Returns the history's folder. Now and then a whole group is killed, recorder and all, and started again."""
    folder = folder.resolve()
    kit.prepare(old_program or program, machines, folder / "kit", is_partial)
    history, since, port = folder / "history", time.time(), free_ports(machines * len(kit.PARTS))
    hosts = ",".join(f"127.0.0.1:{port + index * len(kit.PARTS)}" for index in range(machines))

    if disk_mb:  # the mounts end with the caller's mount namespace
        for index in range(machines):
            (folder / f"data{index}").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={disk_mb}m", "tmpfs", folder / f"data{index}"], check=True)

    def start(index):
        options = {"program": Path(program).resolve(), "kit": folder / "kit", "hosts": hosts, "index": index, "since": since,
                   "until": since + seconds, "data": folder / f"data{index}", "history": history}
        if old_program:
            options["old-program"] = Path(old_program).resolve()
        words = [f"--{name}={value}" for name, value in options.items()]
        command = [sys.executable, "-m", "verification.checker", "record", *words, *load_options]
        return subprocess.Popen(command, cwd=Path(__file__).parents[3], start_new_session=True)

    groups = [start(index) for index in range(machines)]
    try:
        while time.time() + 10 < since + seconds:
            time.sleep(random.uniform(4, 8))
            index = random.randrange(machines)
            if groups[index].poll() is not None:
                break
            kill(groups[index])
            time.sleep(0.3)
            groups[index] = start(index)
        while len(list(history.glob("*.settled"))) < machines and time.time() < since + seconds + GIVE_UP_SECONDS:
            if any(group.poll() is not None for group in groups):
                break
            time.sleep(0.2)
    finally:
        for group in groups:
            kill(group)
    return history
