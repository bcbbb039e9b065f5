"""Only datagrams tell the verifier of revocations: their author meets nobody, and the witness is put back at each start."""
import contextlib
import json
import math
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from ..record.daemon import Daemon
from ..record.kit import command, enroll
from ..record.recorder import NoAnswer

TEAM, PHONES = "north/team", 1000
BURST_SECONDS = 2


def add_phone(program: str, folder: Path, admin: Path) -> str:
    """A phone only signs. The 21 MB that it has set aside for revocations become holes, or all would take 21 GB.
    It gets no ballast, which would take 96 MiB more."""
    key: str = enroll(program, folder, admin, "device", TEAM)
    (folder / "config.toml").write_text("disk_ballast_bytes = 0\n")
    (folder / "store/linked-by-a-lab").touch()
    for file in folder.glob("store*/home-*"):
        subprocess.run(["fallocate", "--dig-holes", file], check=True)
    return key


def prepare(options, home):
    home.mkdir()
    command(options.program, home / "root", "found")
    for name, role in ("admin", "admin"), ("witness", "device"), ("verifier", "device"):
        enroll(options.program, home / name, home / "root", role, "north")
    phones = [add_phone(options.program, home / f"phone{number}", home / "admin") for number in range(PHONES)]
    daemons = {name: Daemon(options, home / name, name) for name in ("root", "admin", "witness", "verifier")}
    daemons["admin"].post("rosters", team=TEAM, members=phones, even_if_stale=True)
    for name in "admin", "witness", "verifier":
        daemons[name].post("meetings", address="%s:%d" % daemons["root"].address)
    for daemon in daemons.values():
        daemon.stop(signal.SIGTERM)
    shutil.copytree(home / "verifier", options.data / "verifier")
    command(options.program, options.data / "verifier", "declare-current", "--yes")  # or the copy would count as a backup
    os.sync()
    (home / "phones").write_text(json.dumps(phones))


class Requests:
    """A device verifies signed requests and hears datagrams while it loses power."""

    def __init__(self, options):
        home = options.history / "devices"
        if not (home / "phones").exists():
            prepare(options, home)
        self.options, self.home = options, home
        self.phones = json.loads((home / "phones").read_text())
        self.turns = [threading.Lock() for _ in self.phones]
        # Requests and datagrams outlive the power, so that they can be replayed.
        self.files = {name: open(home / name, "a+", buffering=1) for name in ("requests", "datagrams")}
        self.requests, self.datagrams = ((home / name).read_text().split() for name in self.files)
        shutil.rmtree(home / "witness-now", ignore_errors=True)
        shutil.copytree(home / "witness", home / "witness-now")
        command(options.program, home / "witness-now", "declare-current", "--yes")  # or it would be no witness
        self.admin, self.witness = Daemon(options, home / "admin", "admin"), Daemon(options, home / "witness-now", "witness")
        self.verifier = Daemon(options, options.data / "verifier", "verifier")
        self.key = self.verifier.get("status")["key"]

    def run(self):
        for key in self.phones[:len(self.datagrams)]:
            self.verifier.get("explain", key=key)
        self.verifier.post("meetings", address="%s:%d" % self.witness.address)
        for request in self.requests[-100:]:
            self.verify(request)
        if not self.options.cut_at:
            self.verifier.post("audit")
            return [daemon.stop(signal.SIGTERM) for daemon in (self.admin, self.witness, self.verifier)]
        for work in self.ask, self.ask, self.ask, self.replay:
            threading.Thread(target=repeat, args=[work]).start()
        repeat(self.revoke)

    def verify(self, request):
        with contextlib.suppress(NoAnswer):
            self.verifier.post("verifications", request=request, team=TEAM)

    def ask(self):
        """From a phone that is about to be revoked, or just was. Most are delivered twice at once, and some only by a replay."""
        number = min(max(0, len(self.datagrams) + random.randint(-4, 4)), PHONES - 1)
        challenge, body = self.verifier.post("challenges")["challenge"], self.home / f"body{threading.get_ident()}"
        body.write_bytes(random.randbytes(8))
        words = ["sign", body, "--for", self.key, "--team", TEAM, "--challenge", challenge, *random.choice([[], ["--carry"]])]
        with self.turns[number]:
            request = command(self.options.program, self.home / f"phone{number}", *words)["request"]
        self.options.recorder.write("signed", request=request, key=self.phones[number], body=body.read_bytes().hex())
        self.keep("requests", request)
        copies = [threading.Thread(target=self.verify, args=[request]) for _ in range(random.choice([0, 1, 2, 2, 3]))]
        for step in threading.Thread.start, threading.Thread.join:
            for thread in copies:
                step(thread)

    def replay(self):
        time.sleep(0.05)
        if self.requests:
            self.verify(random.choice(self.requests[-random.choice([10, 300, 10_000]):]))

    def revoke(self):
        """Fastest when the power is about to go."""
        time.sleep(0.05 if abs(self.options.cut_at - time.time()) < BURST_SECONDS else 1.5)
        if len(self.datagrams) < PHONES:
            key = self.phones[len(self.datagrams)]
            self.admin.post("revocations", key=key)
            self.keep("datagrams", self.admin.get("datagram", key=key, max_bytes=231)["datagram"])
            self.verifier.post("datagram", datagram=self.datagrams[-1])
        self.verifier.post("datagram", datagram=random.choice(self.datagrams))

    def keep(self, name, text):
        self.files[name].write(text + "\n")
        getattr(self, name).append(text)

    @staticmethod
    def judge(boots, count):
        return judge(boots, count)


def repeat(work):
    while True:
        with contextlib.suppress(NoAnswer):
            work()


def judge(boots, count):
    signed, accepted, revoked_at = {}, set(), {}
    for boot, events in enumerate(boots):
        asked, owed, explained = {}, set(revoked_at), set()
        for event in events:
            if event["event"] == "signed":
                signed[event["request"]] = {**event, "boot": boot}
            elif event["event"] == "request":
                asked[event["n"]] = event
            elif event["event"] == "died":
                yield f"died: {event}"
            elif event["event"] == "reply" and (body := event["body"]):
                call = asked.pop(event["n"])
                if "error" in body or body.get("mended") or body.get("disagreements"):
                    yield f"{call} got {body}"
                elif call["op"] == "explain" and call["args"]["key"] in owed:
                    explained.add(call["args"]["key"])
                    count("datagrams looked for after a power loss")
                    if body["standing"] != "revoked":
                        yield f"a datagram was forgotten: {call}"
                elif call["op"] == "datagram" and "result" in body:
                    count(f"datagrams, {body['result']}")
                    if body["result"] not in ("revoked", "already_revoked") or body["result"] == "revoked" and body["key"] in revoked_at:
                        yield f"{call} got {body}"
                    elif body.get("key"):
                        revoked_at.setdefault(body["key"], event["t"])
                elif call["op"] == "verifications":
                    request = signed[call["args"]["request"]]
                    is_old, is_revoked = request["boot"] < boot, revoked_at.get(request["key"], math.inf) < call["t"]
                    count(body.get("why", "allowed") + is_old * ", from before a power loss")
                    if body["answer"] == "allowed":
                        if is_old or is_revoked or request["request"] in accepted or (body["key"], body["body"]) != (request["key"], request["body"]):
                            yield f"wrongly allowed: {call}"
                        accepted.add(request["request"])
                    elif body["why"] not in (("forgotten",) if is_old else ("revoked", "replayed", "expired")):
                        yield f"{call} got {body}"
        count("power losses", any(event["event"] == "signed" for event in events))
    if boots and (set(revoked_at) - explained):
        yield "the last datagrams were never looked for"
