"""An admin of a real team leaves. She, her successor and her member are visitors, so all that they swap goes through the fleet."""
import contextlib
import random
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from . import kit
from .clients import Clients
from .courier import enroll_below
from .daemon import Daemon
from .phones import Visitor, write_config
from .recorder import NoAnswer

MOST_ROUNDS = 30
KILLED_SHARE = 0.15


def send_handover(clients: Clients) -> None:
    with tempfile.TemporaryDirectory(dir=clients.machine.scratch) as scratch:
        handover = Handover(clients, Path(scratch))
        try:
            handover.play()
        finally:
            for visitor in handover.cast:
                visitor.kill()


class Handover:
    def __init__(self, clients: Clients, scratch: Path) -> None:
        self.clients, self.machine, self.scratch = clients, clients.machine, scratch
        self.team = random.choice(self.machine.kit["keeps"]["0-tablet"])
        self.sponsor = self.machine.parts[random.choice(["coordinator", "standby"])]
        self.peer, self.cast, self.keys = self.sponsor.name, list[Visitor](), list[str]()

    def play(self) -> None:
        leaver, successor = self.enroll(self.sponsor, "admin"), self.enroll(self.sponsor, "admin")
        member = self.enroll(leaver, "device")
        subkey = enroll_below(self.clients, member.api(), self.scratch / "subkey", "subkey")["body"]["key"]
        self.keys.append(subkey)
        self.clients.keys.extend(self.keys)
        for members in [member.key, successor.key], [member.key]:
            leaver.api().sign_roster(team=self.team, members=sorted(members), even_if_stale=True)
        invitation = self.invitation(successor)

        def take_over(api: Daemon) -> bool:
            plan = api.get("handover/takeover", key=leaver.key)
            api.post("handover/takeover", leaver=leaver.key, keys=plan["keys"], basis=plan["basis"])
            progress = api.get("handover/progress", key=leaver.key)
            return progress["preview"]["surviving"] == len((member, subkey)) and not progress["to_take_over"] + progress["to_sign_again"]

        def has_outlasted(api: Daemon) -> bool:
            return [api.get("trusted", key=key)["answer"] for key in (leaver.key, member.key, subkey)] == ["untrusted", "trusted", "trusted"]

        self.until(leaver, lambda api: api.get("roster", team=self.team))
        self.until(member, lambda api: api.post("handover/consent", leaver=leaver.key, invitation=invitation, owner_agrees=True))
        self.until(successor, take_over, leaver, member)
        self.until(leaver, lambda _: self.sponsor.api().revoke(key=leaver.key))
        self.clients.revoked.append(leaver.key)
        self.until(member, has_outlasted, leaver)
        self.until(successor, has_outlasted)

    def invitation(self, sponsor: Any) -> str:
        return str(kit.command(self.machine.program, sponsor.folder, "invite")["invitation"])

    def enroll(self, sponsor: Any, role: str) -> Visitor:
        machine, folder = self.machine, self.scratch / str(len(self.cast))
        keep = random.choice([[], [self.team], [self.team, self.clients.team(), kit.SMALL_SCOPE]])
        consent = kit.join(machine.program, folder, machine.kit["invitations"].get(sponsor.name) or self.invitation(sponsor))["consent"]
        enrollment = sponsor.api().post("enrollments", consent=consent, role=role, scope=self.team, even_if_stale=True)
        write_config(folder, keep)
        kit.command(machine.program, folder, "accept", enrollment["welcome"])
        self.cast.append(visitor := Visitor(machine, folder, consent["key"]))
        self.keys.append(visitor.key)
        machine.recorder.write("visitor", device=visitor.name, key=visitor.key, keep=keep)
        return visitor

    def until(self, visitor: Visitor, step: Callable[[Daemon], object], *others: Visitor) -> None:
        """The others meet a peer, and then the visitor does and tries the step, in the midst of which it may be killed."""
        for _ in range(MOST_ROUNDS):
            if self.machine.load_over.is_set():
                break
            for each in *others, visitor:
                with contextlib.suppress(NoAnswer):
                    self.meet(each)
            with contextlib.suppress(NoAnswer):
                api, killer = visitor.api(), threading.Timer(random.uniform(0, 0.03), visitor.kill)
                if is_killed := random.random() < KILLED_SHARE:
                    killer.start()
                try:
                    known, is_done = len(api.ids), step(api)
                    read_since(api, known)
                finally:
                    if is_killed:
                        killer.join()
                if is_done:
                    return
        raise NoAnswer("given up")

    def meet(self, visitor: Visitor) -> None:
        """They stay with one peer for as long as that is a witness for the team."""
        api, peer, self.peer = visitor.api(), self.peer, random.choice(list(self.machine.kit["keys"]))
        report = self.machine.meet(visitor, peer, limit_ms=2000)
        keeps_team = {self.team, kit.SCOPE}.intersection(self.machine.kit["keeps"].get(peer) or [kit.SCOPE])
        if keeps_team and report["outcome"] in ("complete", "partial") and report["witnessed"] and random.random() < 0.8:
            self.peer = peer
        # What it signs again by itself comes last, and no reply names that.
        read_since(api, max(0, len(api.ids) - 3))
        with contextlib.suppress(NoAnswer):
            self.clients.ask(visitor, random.choice(self.keys), self.team)
        api.follow()


def read_since(api: Daemon, known: int) -> None:
    api.follow()
    for id in api.ids[known:]:
        api.get("fact", id=id)
