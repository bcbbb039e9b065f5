"""Daemons dial by themselves over slow links, beside a backlog and a flood. The record is held against "How soon news
crosses" in docs/daemon.md.

    python3 -m verification.checker.dialing PROGRAM OUT

An admin lists a hub, and the hub two gates. Nobody calls back, and nobody is told to meet once the load has begun. The
deadlines are in real seconds, so it needs a machine that is not overloaded. It exits with 1 if a promise is broken.
"""
import contextlib
import json
import math
import random
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

from .record import kit
from .record.recorder import Api, NoAnswer, Recorder
from .record.relay import Relay, hang_up

BYTES_PER_SECOND = 60_000
BACKLOG_ROSTERS, ROSTER_MEMBERS = 500, 200
ROUNDS, SECONDS_BETWEEN_NEWS = 3, 9
# The manual's time until a meeting begins, and as much again for the news to cross in it.
SECONDS_PER_HOP = 5 + 5
# The manual's further wait for a roster, at its signer and at whoever passes it on.
ROSTER_SECONDS = (2, 7)
# The backlog needs under a minute of a link, which it shares with the flood and with the openings of meetings.
BACKLOG_SECONDS = 300
HOPS = {"hub": 1, "gate0": 2, "gate1": 2}
PEERS = {"admin": ["hub"], "thief": ["hub"], "hub": ["gate0", "gate1"]}
CAST = {"admin": ("admin", "north"), "thief": ("admin", "south"), **dict.fromkeys(HOPS, ("device", "north"))}
TEAM = "north/team"

Event = dict[str, Any]


class SlowRelay(Relay):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"

    def pump(self, source: socket.socket, sink: socket.socket) -> list[bytes]:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(2048):
                time.sleep(len(data) / BYTES_PER_SECOND)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
            return []
        hang_up(source, sink)
        return []


class Fleet:
    def __init__(self, program: str, out: Path, cleanup: contextlib.ExitStack) -> None:
        self.program, self.out, self.cleanup = program, out, cleanup
        self.recorder, self.is_over = Recorder(out / "history", "dialing"), threading.Event()
        self.apis: dict[str, Api] = {}
        self.addresses: dict[str, str] = {}
        self.backlog: list[str] = []
        self.relays = {name: SlowRelay() for name in HOPS}
        kit.command(program, out / "root", "found")
        for name, (role, scope) in CAST.items():
            kit.enroll(program, out / name, out / "root", role, scope)
        self.bystander, *self.tablets = (kit.enroll(program, out / f"t{n}", out / "admin", "device", TEAM) for n in range(1 + 2 * ROUNDS))

    def serve(self, name: str, peers: list[str]) -> subprocess.Popen[bytes]:
        folder = self.out / name
        (folder / "config.toml").write_text(f"find_peers = false\npeers = {json.dumps([self.relays[peer].address for peer in peers])}\n")
        with open(self.out / f"{name}.log", "ab") as log:
            daemon = subprocess.Popen([self.program, "--json", "--dir", str(folder), "serve", "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE, stderr=log)
        self.cleanup.enter_context(daemon)
        self.cleanup.callback(daemon.kill)
        assert daemon.stdout
        self.addresses[name] = json.loads(daemon.stdout.readline())["listen"]
        self.apis[name] = Api(self.recorder, name, folder)
        if name in self.relays:
            self.relays[name].connect(("127.0.0.1", int(self.addresses[name].rsplit(":", 1)[1])))
        return daemon

    def sign_large_roster(self, name: str, team: str) -> str:
        members = sorted(random.randbytes(32).hex() for _ in range(ROSTER_MEMBERS))
        return self.apis[name].post("rosters", team=team, members=members, even_if_stale=True)["id"]

    def prepare(self) -> None:
        """All catch up over fast links. The admin and the hub then get a backlog each, and learn of their peers."""
        daemons = {name: self.serve(name, []) for name in ("root", *CAST)}
        self.apis["admin"].post("meetings", address=self.addresses["root"])
        self.apis["admin"].post("rosters", team=TEAM, members=sorted([self.bystander, *self.tablets]))
        for name in [*CAST, *CAST]:
            self.apis[name].post("meetings", address=self.addresses["root"])
        for number in range(BACKLOG_ROSTERS):
            self.backlog.append(self.sign_large_roster(("root", "admin")[number % 2], f"north/backlog-{number}"))
        for name in ("hub", "admin", "thief"):
            daemons[name].terminate()
            daemons[name].wait()
            self.serve(name, PEERS[name])
            if name == "hub":
                # Only now, since it answers nothing after a restart until it has finished a meeting.
                self.apis["hub"].post("meetings", address=self.addresses["root"])

    def flood(self) -> None:
        while not self.is_over.wait(32 * ROSTER_MEMBERS / BYTES_PER_SECOND / 2):
            with contextlib.suppress(NoAnswer):
                self.sign_large_roster("thief", f"south/flood-{random.randrange(50)}")

    def ask(self) -> None:
        while not self.is_over.wait(0.5):
            for name in HOPS:
                for key in (self.bystander, *self.tablets):
                    with contextlib.suppress(NoAnswer):
                        self.apis[name].get("allowed", key=key, team=TEAM)

    def has_backlog(self, name: str) -> bool:
        return all("error" not in self.apis[name].exchange("GET", f"facts/{id}") for id in self.backlog)

    def play(self) -> None:
        self.prepare()
        clients = [threading.Thread(target=client, daemon=True) for client in (self.flood, self.ask)]
        began, admin, members = self.recorder.now(), self.apis["admin"], {self.bystander, *self.tablets}
        for client in clients:
            client.start()
        for number, key in enumerate(self.tablets):
            time.sleep(SECONDS_BETWEEN_NEWS)
            if number % 2:
                members -= set(self.tablets[:number + 1])
                admin.post("rosters", team=TEAM, members=sorted(members), even_if_stale=True)
            else:
                admin.post("revocations", key=key)
            self.recorder.write("news", key=key, is_roster=bool(number % 2), is_beside_backlog=not self.has_backlog("gate0"))
        time.sleep(seconds_for("gate0", is_roster=True) + 2)
        while not (has_crossed := all(map(self.has_backlog, HOPS))) and self.recorder.now() < began + BACKLOG_SECONDS:
            time.sleep(2)
        self.recorder.write("end", has_crossed=has_crossed, seconds=self.recorder.now() - began, bystander=self.bystander)
        self.is_over.set()
        for client in clients:
            client.join()


def seconds_for(name: str, is_roster: bool) -> int:
    return HOPS[name] * SECONDS_PER_HOP + is_roster * sum(ROSTER_SECONDS[:HOPS[name]])


def judge(events: list[Event]) -> list[str]:
    """Prints how long each piece of news took, and returns the complaints."""
    replies = {event["n"]: event["body"] or {} for event in events if event["event"] == "reply"}
    requests, end = [event for event in events if event["event"] == "request"], next(event for event in events if event["event"] == "end")

    def answers(name: str, key: str) -> list[tuple[float, str | None]]:
        return [(each["t"], replies[each["n"]].get("answer")) for each in requests if (each["run"], each["op"], each["args"].get("key")) == (name, "allowed", key)]

    print(f"the run took {end['seconds']:.0f} s")
    complaints = [] if end["has_crossed"] else ["the backlog has not crossed"]
    if sum(each["run"] == "thief" and "id" in replies[each["n"]] for each in requests) < BACKLOG_ROSTERS:
        complaints.append("the flood was too small to show anything")
    for name in HOPS:
        said = [answer for _, answer in answers(name, end["bystander"])]
        if "denied" in said or said[-1] != "allowed":
            complaints.append(f"{name} denied the bystander, or still refuses")
        for news in (event for event in events if event["event"] == "news"):
            what = f"{name}, {'removal' if news['is_roster'] else 'revocation'} of {news['key']}"
            timeline, most = answers(name, news["key"]), seconds_for(name, news["is_roster"])
            first_no = min((at for at, answer in timeline if answer == "denied"), default=math.inf)
            print(f"{what}: denied after {first_no - news['t']:.1f} s, of {most}")
            if first_no > news["t"] + most:
                complaints.append(f"{what}: too late")
            if any(at > first_no and answer == "allowed" for at, answer in timeline):
                complaints.append(f"{what}: allowed again")
            if not news["is_beside_backlog"]:
                complaints.append(f"{what}: no backlog was left to overtake")
    return complaints


def main(program: str, out: Path) -> int:
    out.mkdir()
    with contextlib.ExitStack() as cleanup:
        Fleet(program, out, cleanup).play()
    complaints = judge([json.loads(line) for path in (out / "history").iterdir() for line in path.read_text().splitlines()])
    print("\n".join(f"BROKEN {each}" for each in complaints) or "all held")
    return int(bool(complaints))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], Path(sys.argv[2])))
