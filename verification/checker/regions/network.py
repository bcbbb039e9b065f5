"""A network of several regions, on the strict check's recorder."""
import contextlib
import random
from pathlib import Path
from typing import Any

from ..strict_check import Device, Down, Network

BUSY_TEAMS = [f"{region}/team-{number}" for region in ("north", "south") for number in range(4)]


class Asker(Device):
    """Its client asks about the teams of every region."""

    net: "Regions"

    def look(self, *keys: str) -> None:
        if self.net.are_clients_asking and random.random() < 0.4:
            self.ask_about([self.net.some_team(), self.net.some_team()])

    def ask_about(self, teams: list[str], keys: tuple[str, ...] = (), **context: Any) -> None:
        """Without `keys`, it asks about one member of each roster and one other key."""
        self.listing()
        for team in teams:
            roster = (self.attempt("roster", team=team, context=context) or {}).get("roster") or {}
            for key in keys or [*roster.get("members", [])[:1], self.net.some_key()]:
                self.attempt("allowed", key=key, team=team, context=context)
        self.listing()


class Regions(Network):
    def __init__(self, program: Path, old_program: Path | None, name: str, period: int, small_disks: bool) -> None:
        super().__init__(program, name, period, small_disks)
        self.old_program, self.quiet_teams, self.are_clients_asking = old_program, list[str](), False
        self.root = self.join("root", None, "")

    def join(self, name: str, sponsor: Asker | None, scope: str, role: str = "device", keep: tuple[str, ...] = (), is_old: bool = False) -> Asker:
        self.settings[name] = f"keep = {list(keep)}\n"
        if is_old:
            self.programs[name] = self.old_program
        self.note("kind", dev=name, keep=keep, is_old=is_old)
        device = Asker(self, name, sponsor, role, scope)
        for _ in range(2 * bool(sponsor)):
            device.meet(self.root if sponsor is self.root else sponsor)
        return device

    def new_key(self, sponsor: Asker, scope: str, role: str = "device") -> str:
        (consent,) = self.consents(sponsor)
        sponsor.enroll(consent, role, scope)
        return consent["key"]

    def add_quiet_teams(self, signer: Asker, region: str, count: int) -> None:
        for number in range(count):
            self.quiet_teams.append(f"{region}/quiet-{number}")
            signer.roster([self.some_key()], self.quiet_teams[-1])

    def some_team(self) -> str:
        return random.choice(self.quiet_teams if self.quiet_teams and random.random() < 0.2 else BUSY_TEAMS)

    def all_meet_root(self) -> None:
        for device in self.devices[1:] * 2:
            with contextlib.suppress(Down):
                device.meet(self.root)
