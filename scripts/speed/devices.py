"""A real device, handled only by its command, its local API and /proc, so that it may be of any version."""

import ctypes
import http.client
import json
import os
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

MIB = 1 << 20
PATIENCE_S = 4 * 3600
IDENTITY = ["config.toml", "credentials", "secret.key"]


class Failure(Exception):
    """A wrong answer, or a measurement that could not be made."""


def require(condition: object, problem: str) -> None:
    if not condition:
        raise Failure(problem)


@contextmanager
def on_cores(cores: list[int]) -> Iterator[None]:
    """Processes that are started meanwhile stay on them."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


def proc_numbers(pid: int, file: str) -> dict[str, int]:
    lines = map(str.split, Path(f"/proc/{pid}/{file}").read_text().splitlines())
    return {words[0][:-1]: int(words[1]) for words in lines if words[1:] and words[1].isdigit()}


def peak_mib(pid: int) -> float:
    """As in the lab: the kernel's high-water mark, less the program's own code."""
    status = proc_numbers(pid, "status")
    return (status["VmHWM"] - status["RssFile"]) / 1024


class Api(http.client.HTTPConnection):
    def __init__(self, folder: Path) -> None:
        super().__init__("meetsync")
        self.folder = folder

    def connect(self) -> None:
        # By a descriptor, since a socket's path must be short.
        folder = os.open(self.folder, os.O_RDONLY)
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(PATIENCE_S)
        self.sock.connect(f"/proc/self/fd/{folder}/api.sock")
        os.close(folder)

    def begin(self, path: str, body: object = None) -> "Api":
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
        self.request(method, "/v1/" + path, text, {"Content-Type": "application/json"})
        return self

    def answer(self) -> Any:
        response = self.getresponse()
        answer = json.load(response)
        if response.status != 200:
            raise Failure(f"a request failed: {answer}")
        return answer


class Device:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder, self.api = program, folder, Api(folder)
        self.process: subprocess.Popen[bytes] | None = None

    def spawn(self, cores: list[int], *arguments: object, more_env: dict[str, str] | None = None) -> Any:
        command = [self.program, *arguments, "--json", "--log", "error", "--dir", self.folder]
        env = os.environ | (more_env or {})
        with on_cores(cores):
            self.process = subprocess.Popen([*map(str, command)], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, env=env)
        self.pid = self.process.pid
        return self.process

    def start(self, cores: list[int], flash: dict[str, str] | None = None) -> "Device":
        ready = json.loads(self.spawn(cores, "serve", "--listen", "127.0.0.1:0", more_env=flash).stdout.readline())
        require("listen" in ready, f"a device did not start: {ready}")
        self.address = ready["listen"]
        return self

    def stop(self) -> None:
        self.api.close()
        if self.process:
            self.process.kill()
            self.process.communicate()
            self.process = None

    def run(self, cores: list[int], *arguments: object) -> tuple[Any, float, float]:
        """One command on a stopped device. Returns its answer, its seconds and its peak memory."""
        began, process, peak = time.monotonic(), self.spawn(cores, *arguments), 0.0
        while True:
            try:
                output = process.communicate(timeout=0.02)[0]
                break
            except subprocess.TimeoutExpired:
                # One that has just ended shows no memory.
                with suppress(KeyError):
                    peak = max(peak, peak_mib(self.pid))
        seconds, self.process = time.monotonic() - began, None
        require(process.returncode == 0, f"`{arguments[0]}` failed: {output}")
        return json.loads(output), seconds, peak

    def ask(self, path: str, body: object = None) -> Any:
        return self.api.begin(path, body).answer()

    def cursor(self) -> Any:
        return self.ask("status")["cursor"]

    def arrivals(self, after: object) -> Iterator[str]:
        while (page := self.ask(f"arrivals?after={after}&limit=65536"))["ids"]:
            after = page["next"]
            yield from page["ids"]

    def add(self, facts: list[str]) -> list[str]:
        """Returns their ids."""
        results = self.ask("facts", {"facts": facts})["results"] if facts else []
        require(all(each["result"] == "stored" for each in results), "a new, valid fact was not stored")
        return [each["id"] for each in results]

    def dial(self, address: str) -> Api:
        """Its answer is the meeting's report, and closing it cuts the meeting."""
        return Api(self.folder).begin("meetings", {"address": address})

    def meet(self, peer: "Device", outcome: str = "complete") -> Any:
        report = self.ask("meetings", {"address": peer.address})
        require(report["outcome"] == outcome, f"a meeting was {report['outcome']}: {report.get('reason')}")
        return report

    def confirm(self, after: object, ids: list[str]) -> None:
        require(sorted(self.arrivals(after)) == sorted(ids), "a device did not gain exactly the facts that it should")

    def settle(self) -> float:
        """Waits until it is idle. Returns its CPU until then, without that of the last request for its status."""
        while True:
            cpu_ms = self.cpu_ms()
            time.sleep(0.03)
            if self.cpu_ms() == cpu_ms and not self.ask("status")["maintaining"]:
                return cpu_ms

    def cpu_ms(self) -> float:
        clock = ctypes.c_int()
        require(ctypes.CDLL(None).clock_getcpuclockid(self.pid, ctypes.byref(clock)) == 0, "a device is down")
        return time.clock_gettime(clock.value) * 1e3

    def private_mib(self) -> float:
        status = proc_numbers(self.pid, "status")
        return (status["RssAnon"] + status["VmSwap"]) / 1024

    def fetched_mib(self) -> float:
        return proc_numbers(self.pid, "io")["read_bytes"] / MIB

    def files(self) -> list[Path]:
        return [path for path in self.folder.rglob("*") if path.is_file()]

    def index_tables(self) -> set[Path]:
        return set(self.folder.glob("store/index-*"))

    def disk_bytes(self) -> int:
        return sum(path.stat().st_blocks for path in self.files()) * 512

    def evict(self) -> None:
        """Takes its whole folder out of the page cache. Files that it shares with other devices are copied first."""
        for path in self.files():
            if path.stat().st_nlink > 1:
                os.replace(shutil.copy(path, f"{path}.copy"), path)
            with open(path, "rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def wipe(self) -> "Device":
        for path in self.folder.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            elif path.name not in IDENTITY:
                path.unlink()
        return self
