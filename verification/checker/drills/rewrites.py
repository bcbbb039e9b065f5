"""Power is lost while a store is written again: by a conversion, or by a compaction.

Either takes about a second, and a real power loss cannot be aimed that well. So the program is frozen at the chosen moment,
and the power goes a little later. What it had not synced is then lost.
"""
import contextlib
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
from ..record.kit import command
from ..record.recorder import NoAnswer
from .template import TEAM, make_template

MARGIN_SECONDS = 4
SECOND_CUT_SHARE = 0.3
# A roster of one member and its edit.
SIGNED_BYTES = 600


class Rewrite:
    """One trial after another, each on a fresh copy of the template."""

    starts_old = False

    def __init__(self, options):
        self.options, self.folder = options, options.data / "rewritten"
        self.template, self.base = options.history / "admin", options.history / "base"
        self.signed = options.history / "signed"  # what this trial has acknowledged; missing between trials

    def run(self):
        if not self.base.exists():
            make_template(self.options, self.template, self.starts_old)
            self.measure()
        if self.signed.exists() and not (self.options.cut_at and random.random() < SECOND_CUT_SHARE):
            self.examine()
        if self.options.cut_at:
            if not self.signed.exists():
                self.begin()
            self.interrupt()
            signal.pause()

    def start(self, is_old=False):
        return Daemon(self.options, self.folder, "admin", is_old)

    def copy_template(self):
        shutil.rmtree(self.folder, ignore_errors=True)
        shutil.copytree(self.template, self.folder, copy_function=shutil.copy)  # files that keep their times would show the copy
        command(self.options.old_program if self.starts_old else self.options.program, self.folder, "declare-current", "--yes")
        os.sync()

    def measure(self):
        """What the template holds, and how long a rewrite takes."""
        self.copy_template()
        daemon = self.start(self.starts_old)
        base = {"contents": sorted(self.contents(daemon)), "revoked_keys": daemon.post("audit")["revoked_keys"]}
        daemon.stop(signal.SIGTERM)
        began = time.time()
        self.rewrite().stop(signal.SIGTERM)
        self.base.write_text(json.dumps({**base, "seconds": time.time() - began}))

    def begin(self):
        """The device is killed while it signs, so its log has a tail that is not indexed."""
        self.copy_template()
        daemon, draft = self.start(self.starts_old), self.signed.with_suffix(".draft")
        draft.write_text("")
        threading.Timer(random.uniform(0.2, 1), daemon.process.kill).start()
        sign(daemon, draft)
        daemon.process.wait()
        draft.rename(self.signed)

    def interrupt(self):
        seconds = json.loads(self.base.read_text())["seconds"]
        when = random.choices(["at random", "at a new manifest", "afterwards"], [6, 3, 1])[0]
        time.sleep(max(0, self.options.cut_at - MARGIN_SECONDS - seconds - time.time()))
        if when == "afterwards":
            daemon = self.rewrite()
            self.options.recorder.write("interrupted", when=when, was_done=True)
            return sign(daemon, self.signed)
        process, is_done = self.start_rewrite()
        if when == "at random":
            time.sleep(random.uniform(0, seconds))
        else:
            self.await_manifests(random.randint(1, 3), time.time() + seconds + 1)
        process.send_signal(signal.SIGSTOP)
        self.options.recorder.write("interrupted", when=when, was_done=is_done(), files=sorted(os.listdir(self.folder / "store")))

    def await_manifests(self, count, give_up_at):
        manifest = self.folder / "store/manifest"
        for _ in range(count):
            before = manifest.read_bytes()
            while manifest.read_bytes() == before and time.time() < give_up_at:
                time.sleep(0.0002)

    def examine(self):
        """Nothing is lost or damaged, and the rewrite can be finished."""
        base, signed = json.loads(self.base.read_text()), self.signed.read_text().split()
        daemon = self.rewrite()
        missing = {*base["contents"], *map(fingerprint, signed)} - self.contents(daemon)
        audit, status = daemon.post("audit"), daemon.get("status")
        daemon.stop(signal.SIGTERM)
        self.options.recorder.write("examined", signed=len(signed), missing=len(missing), audit=audit, status=status, revoked_keys=base["revoked_keys"],
                                    log_bytes=log_bytes(self.folder), old_log_bytes=log_bytes(self.template),
                                    converted=self.starts_old and conversion(self.folder, self.template))
        self.signed.unlink()

    def contents(self, daemon):
        """The bytes of the accepted facts."""
        return set(map(fingerprint, itertools.chain(*daemon.pages("export", 0, "facts")["pages"])))

    @staticmethod
    def judge(boots, count):
        cuts = []
        for event in itertools.chain(*boots):
            if event["event"] == "died" or event["event"] == "reply" and "error" in (event["body"] or {}):
                yield f"failed: {event}"
            elif event["event"] == "interrupted":
                cuts.append(event)
            elif event["event"] == "examined":
                count("stores examined")
                count("stores that lost power more than once", len(cuts) > 1)
                count("facts that were signed just before a loss", event["signed"])
                for cut in cuts:
                    count("power lost " + ("after it" if cut["was_done"] else f"midway, {cut['when']}"))
                cuts, audit, status = [], event["audit"], event["status"]
                is_whole = not event["missing"] and audit["revoked_keys"] == event["revoked_keys"] and status["caught_up"]
                if not is_whole or audit["disagreements"] or status["mended"]:
                    yield f"lost or damaged: {event}"
                if converted := event.get("converted"):
                    if not converted["has_new_format"] or converted["homes"] != 2 or converted["left_over"]:
                        yield f"the conversion is not finished: {event}"
                    elif not converted["keeps_log"] or event["log_bytes"] > event["old_log_bytes"] + SIGNED_BYTES * (event["signed"] + 10):
                        yield f"the log has changed, or has grown by more than was signed: {event}"
                elif event["log_bytes"] >= event["old_log_bytes"]:
                    yield f"the log has not shrunk, or the old one is left: {event}"
        if cuts:
            yield "the last store was never examined"


class Conversion(Rewrite):
    """Power is lost while the store of an earlier release is converted."""

    starts_old = True

    def rewrite(self):
        return self.start()

    def start_rewrite(self):
        serve = [self.options.program, "--json", "--dir", self.folder, "serve", "--listen", "127.0.0.1:0"]
        process = subprocess.Popen(serve, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        os.set_blocking(process.stdout.fileno(), False)
        return process, lambda: bool(process.stdout.read())

    def contents(self, daemon):
        """And the ids of all facts, since a conversion keeps the cut-off ones too."""
        return super().contents(daemon) | set(map(fingerprint, itertools.chain(*daemon.pages("arrivals", 0, "ids")["pages"])))


class Compaction(Rewrite):
    """Power is lost while a device compacts its store, and goes on signing."""

    def rewrite(self):
        daemon = self.start()
        daemon.post("compaction")
        return daemon

    def start_rewrite(self):
        daemon = self.start()
        compacting = threading.Thread(target=daemon.post, args=["compaction"])
        compacting.start()
        threading.Thread(target=sign, args=[daemon, self.signed]).start()
        return daemon.process, lambda: not compacting.is_alive()


def sign(daemon, file):
    """Until the daemon has gone."""
    with contextlib.suppress(NoAnswer), open(file, "a", buffering=1) as signed:
        while True:
            print(daemon.post("rosters", team=f"{TEAM}/drill", members=[random.randbytes(32).hex()], even_if_stale=True)["bytes"], file=signed)
            time.sleep(0.005)


def fingerprint(text):
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def log_bytes(folder):
    return sum(file.stat().st_size for file in folder.glob("store/facts-*"))


def conversion(folder, template):
    """A store of release 0.1.0 gains the home in place of the spare, and keeps its log as it is."""
    logs = ((old.read_bytes(), folder / "store" / old.name) for old in template.glob("store/facts-*"))
    return {"has_new_format": (folder / "store/manifest").read_bytes()[0] > (template / "store/manifest").read_bytes()[0],
            "homes": sum(file.name != "home-made" for file in folder.glob("store*/home-*")), "left_over": [file.name for file in folder.glob("store*/spare-*")],
            "keeps_log": all(new.exists() and new.read_bytes().startswith(old) for old, new in logs)}
