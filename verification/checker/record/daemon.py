"""One run of `meetsync serve`, from its start to its death."""
import collections
import contextlib
import functools
import json
import math
import shutil
import socket
import subprocess
import tempfile
import threading
from pathlib import Path
from signal import SIGKILL

from .recorder import Api, NoAnswer

# Not a measure of speed: a daemon that will not stop must end up on record.
STOP_SECONDS = 60
QUIET_SECONDS = 0.1
# No other caller has this address, so a report that names it is of a replay.
EAVESDROPPER = "127.0.0.2"
NO_BALLAST = "disk_ballast_bytes = 0\n"


def switch_off_ballast(folder: Path, lacks_the_setting: bool) -> None:
    """A release before 0.3.0 has no ballast, and refuses the setting."""
    with contextlib.suppress(OSError), open(folder / "config.toml", "r+") as file:
        found = file.read()
        wanted = found.replace(NO_BALLAST, "") if lacks_the_setting else found if NO_BALLAST in found else found + NO_BALLAST
        if wanted != found:
            file.seek(0)
            file.write(wanted)
            file.truncate()


def names_a_mount(seal):
    """A seal begins with an optional mount."""
    return seal.exists() and seal.read_bytes()[:1] == b"\x01"


@functools.cache
def predates_0_2_0(program: str) -> bool:
    """The judges excuse such a release some things, and expect no bulletin of it."""
    return subprocess.check_output([program, "--version"], text=True).split()[1].startswith(("0.0.", "0.1."))


@functools.cache
def predates_0_3_0(program: str) -> bool:
    """Such a release says `expired` of a challenge from before its start, and never `forgotten`."""
    return subprocess.check_output([program, "--version"], text=True).split()[1].startswith(("0.0.", "0.1.", "0.2."))


class Daemon(Api):
    def __init__(self, machine, folder, device=None, is_old=False):
        """Starts it, or else the earlier release. `device` is None for a courier, which only signs and is never judged."""
        recorder = machine.recorder
        super().__init__(recorder, next(recorder.numbers), folder)
        self.cursors, self.ids = collections.deque([0], maxlen=20), []
        self.machine, self.unread, self.is_old = machine, [], is_old
        self.deaf_reader = None
        self.reads_bulletins, self.bulletins = False, set()
        self.following = threading.Lock()
        recorder.write(
            "start", run=self.run, device=device, is_old=is_old and predates_0_2_0(machine.old_program),
            lacks_forgotten=is_old and predates_0_3_0(machine.old_program), is_sealed=names_a_mount(folder / "store" / "seal"),
        )
        free = self.free_bytes()
        if not (device and machine.keeps_ballast):
            switch_off_ballast(folder, is_old and predates_0_3_0(machine.old_program))
        with open(machine.history / f"{device or f'{machine.index}-couriers'}.log", "ab") as log:
            command = [machine.old_program if is_old else machine.program, "--json", "--dir", folder, "serve", "--listen", "127.0.0.1:0"]
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log)
        with self.process.stdout as output:
            ready = json.loads(output.readline() or "{}")
        if "listen" not in ready:
            self.process.wait()
            self.report_death(ready.get("error"), free)
            raise NoAnswer("down")
        host, port = ready["listen"].rsplit(":", 1)
        self.address = (host, int(port))

    def post(self, op: str, **args: object) -> dict:
        """Versions are meant to collide. An earlier release signs them unasked, and refuses the option."""
        if op == "rosters" and "version" in args and not self.is_old:
            args["even_if_not_in_force"] = True
        return super().post(op, **args)

    def report_death(self, error=None, free_before=math.inf):
        """As for a request, the room is the least that was seen before and after."""
        self.recorder.write("died", run=self.run, exit=self.process.returncode, error=error, free=min(free_before, self.free_bytes()))

    def stop(self, signal):
        if self.process.poll() is not None and not self.closed:
            self.report_death()
        self.process.send_signal(signal)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(STOP_SECONDS)
        self.process.kill()
        self.recorder.write("stopped", run=self.run, signal=signal.name, exit=self.process.wait())
        self.close()
        if self.deaf_reader:
            self.deaf_reader.close()
        with self.following:
            unread, self.unread = self.unread, []
        if unread:
            self.read_from_a_copy(unread)

    def read_from_a_copy(self, ids: list[str]) -> None:
        """It died between listing these and showing them, and the next fault may destroy its store. Its own disk may be full."""
        with tempfile.TemporaryDirectory() as scratch, contextlib.suppress(NoAnswer):
            copy = shutil.copytree(self.folder, Path(scratch, "d"), ignore=shutil.ignore_patterns("api.sock", "lock", "ballast*"))
            reader = Daemon(self.machine, copy)
            for id in ids:
                with contextlib.suppress(NoAnswer):
                    reader.get("fact", id=id)
            reader.stop(SIGKILL)

    def follow(self):
        """Reads arrivals to their end. These listings tell the judge which facts the device held, and when."""
        with self.following:
            while (page := self.get("arrivals", after=self.cursors[-1]))["ids"]:
                self.ids += page["ids"]
                self.cursors.append(page["next"])
                if self.reads_bulletins:
                    self.unread += page["ids"]
                    self.read_bulletins()
                    self.unread = []

    def read_bulletins(self):
        """No reply names one, and faults may take all its copies before the end."""
        for signer in (signer for region in self.get("fleet")["regions"] for signer in region["signers"]):
            if signer["bulletin"] and (id := signer["bulletin"]["id"]) not in self.bulletins:
                self.get("fact", id=id)
                self.bulletins.add(id)

    def sign_roster(self, **args):
        """Its edit, if it has one, arrives just before it. No reply names that, so it is read back."""
        known = len(self.ids)
        roster = self.post("rosters", **args)
        with contextlib.suppress(NoAnswer, ValueError):  # the same roster may have been signed before
            self.follow()
            self.get("fact", id=self.ids[self.ids.index(roster["id"], known) - 1])
        return roster

    def revoke(self, **args):
        """The revocation and its notice, if it has one. No reply names that, so it is looked for among the arrivals."""
        known = len(self.ids)
        facts = [self.post("revocations", **args)]
        with contextlib.suppress(NoAnswer, ValueError):  # the same revocation may have been signed before
            self.follow()
            place = self.ids.index(facts[0]["id"], known)
            neighbours = [self.get("fact", id=id) for id in self.ids[max(0, place - 1):place + 2] if id != facts[0]["id"]]
            facts += [fact for fact in neighbours if fact["body"].get("revocation") == facts[0]["bytes"]]
        return facts

    def consent(self, sponsor, invitation, owner_agrees):
        body = json.dumps({"invitation": invitation, "owner_agrees": owner_agrees, "even_if_stale": True}).encode()
        return self.call("consents", {"sponsor": sponsor, "owner_agrees": owner_agrees}, lambda: self.exchange("POST", "consents", body))

    def verify(self, request, team, **truth):
        """`truth` is what the client knows of the request, for the judge."""
        body = json.dumps({"request": request, "team": team}).encode()
        return self.call("verifications", {"request": request, "team": team, **truth}, lambda: self.exchange("POST", "verifications", body))

    def pages(self, op, after, field):
        """Each page's `field`, to the end of a listing."""
        pages = []
        while after is not None and (page := self.exchange("GET", f"{op}?after={after}")).get(field):
            pages.append(page[field])
            after = page["next"]
        return page if "error" in page else {"pages": pages}

    def resume(self, cursor):
        """Arrivals since a cursor that an earlier run gave."""
        return self.call("resume", {"after": cursor}, lambda: self.pages("arrivals", cursor, "ids"))

    def export(self):
        return self.call("export", {}, lambda: self.pages("export", 0, "facts"))

    def events(self, cursor):
        """Reads until the stream is quiet, and keeps what came before its last `id:`."""
        def read():
            events, whole, last = [], 0, None
            with self.response("GET", f"events?after={cursor}") as (response, line):
                if response.status != 200:
                    return json.loads(response.read())
                line.settimeout(QUIET_SECONDS)
                with contextlib.suppress(TimeoutError):
                    while len(events) < 500 and (text := response.readline()).endswith(b"\n"):
                        if text.startswith(b"data:"):
                            events.append(json.loads(text[5:]))
                        elif text.startswith(b"id:"):
                            whole, last = len(events), int(text[3:])
            return {"events": events[:whole], "next": last}

        return self.call("events", {"after": cursor}, read)

    def replay(self, opening):
        """Plays back how some caller began, to this or another device, and counts the bytes that come back."""
        def play():
            heard = b""
            with socket.create_connection(self.address, STOP_SECONDS, (EAVESDROPPER, 0)) as line:
                for data in opening:
                    line.sendall(data)
                    heard += line.recv(1 << 16) if data is opening[0] else b""
                line.shutdown(socket.SHUT_WR)
                while data := line.recv(1 << 16):
                    heard += data
            return {"bytes": len(heard)}

        with contextlib.suppress(NoAnswer):
            self.call("replay", {}, play)
        self.call("reported", {}, self.callers)

    def callers(self):
        """The hosts of the calls that it lists as meetings."""
        body = self.exchange("GET", "meetings")
        hosts = {each["address"].rsplit(":", 1)[0] for each in body.get("meetings", ()) if not each["dialed"]}
        return body if "error" in body else {"hosts": sorted(hosts), "eavesdropper": EAVESDROPPER}

    def add_deaf_reader(self):
        """Asks for every event and reads none, until the daemon has gone. That must hold nothing up."""
        self.deaf_reader = socket.socket(socket.AF_UNIX)
        self.deaf_reader.connect(str(self.folder / "api.sock"))
        self.deaf_reader.sendall(b"GET /v1/events?after=0 HTTP/1.1\r\nHost: meetsync\r\n\r\n")
