"""Power is lost while the store of an earlier release is converted."""
import contextlib
import copy
import hashlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time

from ..record.daemon import Daemon
from ..record.recorder import NoAnswer

# The program is frozen at the chosen moment, this long before the power goes. What it has not synced is then lost.
MARGIN_SECONDS = 4


def run(options):
    folder, trial = options.data / "converted", options.history / "signed"
    old = copy.copy(options)
    old.program = options.old_program
    if not (options.history / "base").exists():
        measure(options, old, folder)
    # Some conversions are cut again when they resume.
    if trial.exists() and not (options.cut_at and random.random() < 0.3):
        examine(options, folder, trial)
    if not options.cut_at:
        return
    if not trial.exists():
        begin(old, folder, trial)
    interrupt(options, folder, trial)
    signal.pause()


def copy_template(options, folder):
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(options.template, folder)
    os.sync()


def contents(daemon):
    """Fingerprints of the ids of all facts, and of the bytes of the accepted ones."""
    ids, facts = (daemon.pages(op, 0, field)["pages"] for op, field in (("arrivals", "ids"), ("export", "facts")))
    return {hashlib.sha256(each.encode()).hexdigest()[:16] for each in itertools.chain(*ids, *facts)}


def measure(options, old, folder):
    """What the earlier release finds in the template, and how long it takes to convert."""
    copy_template(options, folder)
    daemon = Daemon(old, folder, "old")
    base = sorted(contents(daemon))
    daemon.stop(signal.SIGTERM)
    began = time.time()
    daemon = Daemon(options, folder, "new")
    seconds = time.time() - began
    daemon.stop(signal.SIGTERM)
    (options.history / "base").write_text(json.dumps({"contents": base, "seconds": seconds}))


def sign(options, daemon, file):
    """Until the daemon has gone."""
    with contextlib.suppress(NoAnswer), open(file, "a", buffering=1) as signed:
        while True:
            fact = daemon.post("rosters", team=f"{options.team}/drill", members=[random.randbytes(32).hex()], even_if_stale=True)
            print(fact["id"], fact["bytes"], file=signed)
            time.sleep(0.005)


def begin(old, folder, trial):
    """The earlier release is killed while it signs, so its log has a tail that is not indexed."""
    copy_template(old, folder)
    daemon, draft = Daemon(old, folder, "old"), trial.with_suffix(".draft")
    draft.write_text("")
    threading.Timer(random.uniform(0.2, 1), daemon.process.kill).start()
    sign(old, daemon, draft)
    daemon.process.wait()
    draft.rename(trial)


def interrupt(options, folder, trial):
    seconds = json.loads((options.history / "base").read_text())["seconds"]
    when = random.choices(["at random", "at a new manifest", "afterwards"], [6, 3, 1])[0]
    moment = random.uniform(0, seconds) if when == "at random" else seconds
    time.sleep(max(0, options.cut_at - MARGIN_SECONDS - moment - time.time()))
    if when == "afterwards":
        daemon = Daemon(options, folder, "new")
        options.recorder.write("interrupted", when=when, was_ready=True)
        return sign(options, daemon, trial)
    command = [options.program, "--json", "--dir", folder, "serve"]
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    os.set_blocking(process.stdout.fileno(), False)
    if when == "at random":
        time.sleep(moment)
    else:
        give_up_at, manifest = time.time() + moment + 1, folder / "store/manifest"
        for _ in range(random.randint(1, 4)):
            before = manifest.read_bytes()
            while manifest.read_bytes() == before and time.time() < give_up_at:
                time.sleep(0.0002)
    process.send_signal(signal.SIGSTOP)
    options.recorder.write("interrupted", when=when, was_ready=bool(process.stdout.read()), files=sorted(os.listdir(folder / "store")))


def examine(options, folder, trial):
    signed = trial.read_text().split()
    owed = {hashlib.sha256(each.encode()).hexdigest()[:16] for each in signed}
    owed.update(json.loads((options.history / "base").read_text())["contents"])
    daemon = Daemon(options, folder, "new")
    missing, audit, status = owed - contents(daemon), daemon.post("audit"), daemon.get("status")
    daemon.stop(signal.SIGTERM)
    options.recorder.write("examined", signed=len(signed) // 2, missing=len(missing), audit=audit, status=status,
                           log_bytes=log_bytes(folder), old_log_bytes=log_bytes(options.template))
    trial.unlink()


def log_bytes(folder):
    return sum(file.stat().st_size for file in folder.glob("store/facts-*"))


def judge(boots, counts):
    cuts = []
    for event in itertools.chain(*boots):
        if event["event"] == "died" or event["event"] == "reply" and "error" in (event["body"] or {}):
            yield f"failed: {event}"
        elif event["event"] == "interrupted":
            cuts.append(event)
        elif event["event"] == "examined":
            counts["conversion: stores examined"] += 1
            counts["conversion: stores that lost power more than once"] += len(cuts) > 1
            counts["conversion: facts that were signed just before a loss"] += event["signed"]
            counts.update("conversion: power lost " + ("after it" if cut["was_ready"] else f"midway, {cut['when']}") for cut in cuts)
            cuts, status = [], event["status"]
            if event["missing"] or event["audit"]["disagreements"] or status["mended"] or not status["caught_up"]:
                yield f"lost or damaged: {event}"
            if event["log_bytes"] >= event["old_log_bytes"]:
                yield f"not packed, or the old log is left: {event}"
    if cuts:
        yield "the last store was never examined"
