"""Keeps one device running, and injects the faults that need no help from outside the machine."""
import contextlib
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from . import disk, kit
from .callers import send_newcomer
from .daemon import Daemon
from .kit import SCOPE, TEAM_ALLOWANCE_BYTES
from .recorder import NoAnswer
from .relay import Relay

STALE_AFTER_SECONDS = 3
PATIENCE_SECONDS = 3
CONFIG = f"""stale_after = "{STALE_AFTER_SECONDS}s"
meeting_patience = "{PATIENCE_SECONDS}s"
team_allowance_bytes = {TEAM_ALLOWANCE_BYTES}
verify_threads = 1
"""
FAULTS = ("kill", "kill", "kill", "stop", "pause", "cut", "wipe", "backup", "restore", "flip", "flip", "truncate", "delete",
          "compact", "compact", "second copy")
SECOND_COPY = "store.revocations"
ATTESTATION = "voucher"
# In the device's folder, so that a backup is put back with the release that can open it.
UPGRADED = "upgraded"
UPGRADE_SHARE = 0.25


class Device:
    def __init__(self, machine, name):
        self.machine, self.name = machine, name
        self.key = machine.kit["keys"][name]
        self.folder = machine.data / name
        self.backups = machine.data / f"{name}-backups"
        # Kept with the history, since it must outlive whatever happens to the data.
        self.unexamined = machine.history / f"{name}.unexamined"
        self.relay = Relay(machine.listen_address(name))
        self.daemon = None
        self.linked = False
        self.old_cursor = None  # from the last run, unless the disk has been changed since

    def api(self):
        if (daemon := self.daemon) is None:
            raise NoAnswer("down")
        return daemon

    def note(self, event, **fields):
        self.machine.recorder.write(event, device=self.name, **fields)

    def link(self, up):
        self.note("link", up=up)
        self.linked = up
        self.relay.connect(self.daemon.address if up else None)

    def supervise(self, fault_gap):
        """Returns when the load has ended and the device is up and sound."""
        self.relay.cut_share = 0.05
        while True:
            try:
                self.ensure_running()
                if self.machine.load_over.wait(random.expovariate(1 / fault_gap)):
                    self.relay.cut_share = 0
                    return self.ensure_running()
                self.inject(random.choice(FAULTS))
            except (NoAnswer, OSError) as error:
                self.note("setback", error=repr(error))
                self.stop()
                time.sleep(0.3)

    def ensure_running(self):
        if self.daemon and self.daemon.process.poll() is not None:
            self.stop()
        if self.daemon:
            return
        if not self.folder.exists():
            self.note("fault", kind="new disk")
            disk.copy(self.machine.kit_folder / self.name, self.folder, CONFIG)
            if time.time() > self.machine.half_time:  # a replacement machine has only the keys and credentials
                self.empty()
        if self.unexamined.exists():
            self.examine()
        self.start()
        # Before any peer can call: what the disk alone gave back, and whether the device knows that it is stale.
        if random.random() < 0.5:
            self.replay()
        self.daemon.get("status")
        self.ask_everything()
        self.daemon.follow()
        for id in self.daemon.ids[-20:]:  # the last signing requests may have lost their replies
            self.daemon.get("fact", id=id)
        if random.random() < 0.2:
            with contextlib.suppress(NoAnswer, subprocess.CalledProcessError):
                send_newcomer(self.machine, self.daemon)
            self.ask_everything()
        if self.old_cursor:
            self.daemon.resume(self.old_cursor)
            self.daemon.events(self.old_cursor)
        if random.random() < 0.3:
            self.daemon.add_deaf_reader()
        self.link(True)

    def replay(self):
        openings = [opening for device in self.machine.devices for opening in device.relay.overheard.copy() if opening]
        if openings:
            self.api().replay(random.choice(openings))

    def empty(self):
        disk.remove(self.folder / "store")
        self.note("emptied")

    def start(self):
        self.daemon = Daemon(self.machine, self.folder, self.name, self.is_old())
        # That reads the whole log, and would find any damage before the questions could.
        self.daemon.reads_bulletins = not self.is_old() and not self.unexamined.exists()

    def is_old(self):
        return bool(self.machine.old_program) and not (self.folder / UPGRADED).exists()

    def upgrade(self):
        """Of a stopped device. Its next start converts the store, damaged or not, which ends its cursors."""
        if self.is_old():
            self.note("upgraded")
            (self.folder / UPGRADED).touch(0o600)
            disk.sync(self.folder)
            self.old_cursor = None

    def downgrade(self):
        """Of a wiped device, which keeps its second copy. That keeps both releases in the fleet to the end."""
        if self.machine.old_program:
            (self.folder / UPGRADED).unlink(missing_ok=True)
            disk.sync(self.folder)

    def stop(self, how=signal.SIGKILL):
        daemon, self.daemon = self.daemon, None
        self.old_cursor = None
        if daemon:
            daemon.stop(how)
        self.link(False)

    def ask_everything(self):
        team = f"{SCOPE}/team-0"
        for op, args in ("trusted", {"key": self.key}), ("allowed", {"key": self.key, "team": team}), ("roster", {"team": team}):
            with contextlib.suppress(NoAnswer):
                self.daemon.get(op, **args)

    def examine(self):
        """Runs on a damaged disk, under load, until an audit has been through all of it."""
        self.start()
        if random.random() < 0.5:
            self.link(True)
            time.sleep(1)
        while True:
            try:
                audit = self.daemon.post("audit")
                while (status := self.daemon.get("status"))["maintaining"]:  # an audit itself starts some maintenance
                    time.sleep(0.1)
                if status["mended"] or not audit["disagreements"]:
                    break
            except NoAnswer as refusal:
                if refusal.code != "damaged":
                    raise
            time.sleep(0.1)
        self.stop()
        self.note("examined")
        self.unexamined.unlink()

    def inject(self, kind):
        if kind in ("pause", "cut"):
            self.note("fault", kind=kind)
            return self.pause() if kind == "pause" else self.cut()
        if kind == "backup" and random.random() < 0.5:
            self.provision_copy()
            kind = "kill"
        if kind == "compact":
            return self.compact()
        cursor = self.daemon.cursors[0]
        self.stop(signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        copies = sorted(self.backups.glob("*.copy"))
        if kind == "wipe":
            self.note("fault", kind=kind)
            self.empty()
            self.downgrade()
        elif kind == "restore" and copies:
            if store_only := random.random() < 0.5:
                disk.copy(self.folder / SECOND_COPY, copies[0] / SECOND_COPY, is_backup=True)
            self.note("fault", kind=kind, copy=copies[0].name, store_only=store_only)
            disk.copy(copies[0], self.folder)
            disk.remove(copies[0])
        elif kind in ("backup", "restore"):
            copy = self.backups / f"{time.time_ns()}.copy"
            self.note("fault", kind="backup", copy=copy.name)
            disk.copy(self.folder, copy, is_backup=True)
        elif kind in ("flip", "truncate", "delete") and (path := disk.pick_file(self.folder / "store")):
            self.unexamined.touch()
            self.damage(kind, path, kind)
        elif kind == "second copy" and (path := disk.pick_file(self.folder / SECOND_COPY)):
            self.damage(kind, path, random.choice(["flip"] * 4 + ["truncate", "delete"]))  # a flip is the hardest to notice
            if random.random() < 0.5:
                self.wipe_after_maintenance()
        else:
            self.note("fault", kind="stop" if kind == "stop" else "kill")
            self.old_cursor = cursor
        if random.random() < UPGRADE_SHARE:
            self.upgrade()

    def wipe_after_maintenance(self):
        """With no audit and no meeting, the start alone must have mended the second copy, which is then all that is left."""
        self.start()
        while self.daemon.get("status")["maintaining"]:
            time.sleep(0.1)
        self.inject("wipe")

    def damage(self, kind, path, how):
        size, offset = path.stat().st_size, disk.pick_offset(path)
        self.note("fault", kind=kind, how=how, file=path.name, size=size, offset=offset)
        disk.damage(path, how, offset)

    def compact(self):
        """Under load, and half the time killed midway. The run ends here either way, since its cursors do."""
        def request(daemon):
            with contextlib.suppress(NoAnswer):
                daemon.post("compaction")

        client = threading.Thread(target=request, args=[self.daemon])
        client.start()
        client.join(random.choice([None, random.expovariate(10)]))
        self.stop()
        client.join()

    def provision_copy(self):
        """Makes a backup the other way: an empty folder, provisioned from a snapshot that was taken under load."""
        copy = self.backups / f"{time.time_ns()}.copy"
        with tempfile.TemporaryDirectory(dir=self.machine.scratch) as scratch:
            snapshot, folder = Path(scratch, copy.name).resolve(), Path(scratch, "d")
            self.daemon.post("snapshots", path=str(snapshot))
            self.daemon.follow()
            free = self.daemon.free_bytes()
            shutil.copytree(self.folder, folder, ignore=shutil.ignore_patterns("store", SECOND_COPY, "api.sock", "lock"))
            try:
                kit.command(self.machine.old_program if self.is_old() else self.machine.program, folder, "provision", snapshot)
            except subprocess.CalledProcessError as failure:
                return self.note("snapshot refused", error=failure.stdout, free=min(free, self.daemon.free_bytes()))
            disk.copy(folder, copy, is_backup=True)

    def is_confirmed(self):
        return self.api().get("status")["confirmed"]

    def provision(self, witness):
        """What a refusal advises if no meeting helps: from a witness's snapshot, or with none at hand from the founder's old one."""
        with tempfile.TemporaryDirectory(dir=self.machine.scratch) as scratch:
            snapshot = Path(scratch, "snapshot").resolve()
            if witness:
                witness.api().post("snapshots", path=str(snapshot))
                witness.api().follow()
                if not (snapshot / ATTESTATION).exists():  # the judge checks that it may know of a missing roster
                    witness.note("snapshot unattested")
                    witness = None
            if not witness:
                snapshot = self.machine.kit_folder / kit.FOUNDERS_SNAPSHOT
            else:
                for id in set(witness.api().ids) - set(self.api().ids):  # cut-off facts, which the judge must know
                    witness.api().get("fact", id=id)
            self.api().follow()
            self.stop(signal.SIGTERM)
            self.upgrade()
            self.note("provisioned", source=witness and witness.name)
            kit.command(self.machine.program, self.folder, "provision", snapshot)
        self.ensure_running()

    def pause(self):
        self.daemon.process.send_signal(signal.SIGSTOP)
        self.machine.load_over.wait(random.uniform(0.1, STALE_AFTER_SECONDS + 2))
        self.daemon.process.send_signal(signal.SIGCONT)

    def cut(self):
        self.link(False)
        self.machine.load_over.wait(random.uniform(1, STALE_AFTER_SECONDS + PATIENCE_SECONDS + 4))
        self.link(True)
