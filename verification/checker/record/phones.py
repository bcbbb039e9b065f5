"""The devices of `--partial` that begin with a fresh key and no store. Most keep only some scopes."""
import contextlib
import random
import signal
import tempfile
from pathlib import Path
from typing import Any

from . import kit
from .clients import Clients
from .daemon import NO_BALLAST, Daemon
from .device import CONFIG, Device
from .recorder import NoAnswer

VISITORS_MEETINGS = 6


def write_config(folder: Path, keep: list[str], keeps_ballast: bool = False) -> None:
    config, text = folder / "config.toml", f"{CONFIG}keep = {keep}\n{'' if keeps_ballast else NO_BALLAST}"
    if not config.exists() or config.read_text() != text:
        config.touch(0o600)
        config.write_text(text)


class Phone(Device):
    """It suffers the same faults as any other, but never runs the earlier release."""

    def start(self) -> None:
        # Only the first disk is a fresh key's.
        (self.machine.kit_folder / self.name / "fresh").unlink(missing_ok=True)
        write_config(self.folder, self.machine.kit["keeps"][self.name], self.machine.keeps_ballast)
        super().start()

    def is_old(self) -> bool:
        return False

    def provision(self, witness: Device | None) -> None:
        """No snapshot catches a partial device up, so that is declared current in the next round."""
        if not self.machine.kit["keeps"][self.name]:
            super().provision(witness)


class Visitor:
    """A new device that is never called, and is judged until it leaves."""

    def __init__(self, machine: Any, folder: Path, key: str) -> None:
        self.machine, self.folder, self.key, self.name = machine, folder, key, f"visitor-{key[:8]}"
        self.daemon: Daemon | None = None

    def api(self) -> Daemon:
        if not self.daemon:
            self.daemon = Daemon(self.machine, self.folder, self.name)
            self.daemon.follow()
        return self.daemon

    def kill(self) -> None:
        if self.daemon:
            self.daemon.stop(signal.SIGKILL)
        self.daemon = None


def send_visitor(clients: Clients) -> None:
    """Its meetings are mostly cut short, so that it is often briefed before it has caught up."""
    machine, team = clients.machine, clients.team()
    sponsor = machine.parts[random.choice(["coordinator", "standby", "stolen"])]
    keep = random.choice([[], [], [team], [team, clients.team(), kit.SMALL_SCOPE]])
    with tempfile.TemporaryDirectory(dir=machine.scratch) as scratch:
        folder = Path(scratch, "v")
        consent = clients.newcomer(folder, sponsor)[0]
        enrollment = sponsor.api().post("enrollments", consent=consent, role="device", scope=team, even_if_stale=True)
        write_config(folder, keep)
        kit.command(machine.program, folder, "accept", enrollment["welcome"])
        visitor = Visitor(machine, folder, consent["key"])
        machine.recorder.write("visitor", device=visitor.name, key=visitor.key, keep=keep)
        try:
            for _ in range(VISITORS_MEETINGS):
                peer = random.choice([sponsor.name, random.choice(list(machine.kit["keys"]))])
                with contextlib.suppress(NoAnswer):
                    machine.meet(visitor, peer, limit_ms=int(2 ** random.uniform(3, 9)))
                for key, asked in (None, team), (random.choice([visitor.key, *clients.revoked.copy()]), team), (None, None):
                    with contextlib.suppress(NoAnswer):
                        clients.ask(visitor, key, asked)
                visitor.api().follow()
                if random.random() < 0.3:
                    visitor.kill()
        finally:
            visitor.kill()
