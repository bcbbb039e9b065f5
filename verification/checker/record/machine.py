"""One machine's share of a run: load and faults until a set time, then settling. Machines talk only by meetings."""
import contextlib
import itertools
import os
import random
import shutil
import signal
import threading
import time
import traceback

from . import disk, kit
from .callers import send_outsider, send_recruit
from .clients import Clients
from .courier import send_courier
from .device import PATIENCE_SECONDS, STALE_AFTER_SECONDS, Device
from .handovers import send_handover
from .kit import PARTS, SCOPE, TEAM_ALLOWANCE_BYTES, device_name
from .phones import Phone, send_visitor
from .recorder import NoAnswer, Recorder
from .thieves import bring_key_back, overfill, send_flood


class Machine:
    def __init__(self, options):
        self.options = options
        self.program, self.old_program, self.index = options.program, options.old_program, options.index
        self.kit_folder, self.data, self.history = options.kit, options.data, options.history
        self.recorder = Recorder(self.history, f"machine{self.index}")
        self.kit = kit.load(options.kit, self.recorder)
        self.scratch = self.data / "scratch"
        shutil.rmtree(self.scratch, ignore_errors=True)
        self.scratch.mkdir(parents=True, exist_ok=True)
        # Beside a ballast, a device does not notice a disk that is full for seconds.
        self.keeps_ballast = options.ballast or not options.fill_gap
        self.half_time = (options.since + options.until) / 2
        self.load_over = threading.Event()
        names = {part: device_name(self.index, part) for part in PARTS}
        self.parts = {part: (Phone if name in self.kit["keeps"] else Device)(self, name) for part, name in names.items()}
        self.devices = list(self.parts.values())
        addresses = {name: self.address(name) for name in self.kit["keys"]}
        self.recorder.write("boot", machine=self.index, addresses=addresses, stale_after=STALE_AFTER_SECONDS, patience=PATIENCE_SECONDS,
                            team_allowance=TEAM_ALLOWANCE_BYTES)

    def address(self, name):
        machine, part = name.split("-")
        host, port = self.options.hosts[int(machine)].rsplit(":", 1)
        return f"{host}:{int(port) + PARTS.index(part)}"

    def listen_address(self, name):
        host, port = self.address(name).rsplit(":", 1)
        return self.options.bind or host, int(port)

    def meet(self, device, peer, **limit):
        api = device.api()
        report = api.post("meetings", address=self.address(peer), **limit)
        api.follow()
        api.get("status")
        return report

    def run(self):
        """Never returns: the others need this machine's devices until they have settled too."""
        threading.excepthook = give_up
        self.load()
        self.settle()
        self.recorder.write("settled", machine=self.index)
        (self.history / f"machine{self.index}.settled").touch()
        signal.pause()

    def load(self):
        clients, pause = Clients(self), self.options.pause
        work = [(clients.repeat, send_courier, 10 * pause, clients, self.options.bulk), (clients.repeat, clients.report_theft, 1)]
        work += [(clients.repeat, send_outsider, 10 * pause, clients), (clients.repeat, send_recruit, 50 * pause, clients)]
        work += [(clients.repeat, overfill, 3 * self.options.flood_gap, clients), (clients.repeat, clients.heed_warnings, 2 * self.kit["machines"])]
        work.append((clients.repeat, bring_key_back, 25 * pause, clients))
        if self.kit["keeps"]:
            work.append((clients.repeat, send_visitor, 10 * pause, clients))
        if self.kit["keeps"] and self.options.handover_gap:
            work.append((clients.repeat, send_handover, self.options.handover_gap, clients))
        if self.options.fill_gap:
            work.append((clients.repeat, self.fill_disk, self.options.fill_gap))
        work.append((clients.repeat, send_flood, self.options.flood_gap, clients, self.options.flood))
        for device in self.devices:
            work += [(device.supervise, self.options.fault_gap), (clients.repeat, clients.meet, 2 * pause, device)]
            work += [(clients.repeat, clients.act, pause, device)] * 2
        threads = [threading.Thread(target=target, args=args, daemon=True) for target, *args in work]
        for thread in threads:
            thread.start()
        time.sleep(max(0, self.options.until - time.time()))
        self.load_over.set()
        for thread in threads:
            thread.join()

    def fill_disk(self):
        """To the last block, or so far that only revocations are taken. The next boot clears the scratch folder."""
        self.recorder.write("disk filled")
        disk.fill(self.scratch / "filler", random.choice([0, 0, 4 << 20]), random.uniform(2, 10))

    def settle(self):
        """The first barrier shows that all load has ended; the second, that each coordinator has its machine's facts."""
        hub = self.parts["coordinator"]
        hubs = [device_name(machine, "coordinator") for machine in range(self.kit["machines"]) if machine != self.index]
        locals_ = [device for device in self.devices if device is not hub]
        # A partial device that calls the earlier release never finishes.
        for device in (device for device in self.devices if self.kit["keeps"] and device.is_old()):
            device.stop(signal.SIGTERM)
            device.upgrade()
            device.ensure_running()
        if self.kit["keeps"]:
            self.barrier(hub, hubs, "upgraded")
        for stage in ("quiet", "gathered"):
            for device in locals_:
                self.meet_to_the_end(device, hub.name)
            self.barrier(hub, hubs, stage)
        for peer in hubs:
            self.meet_to_the_end(hub, peer)
        for device in locals_:
            self.meet_to_the_end(device, hub.name)
        self.get_confirmed(hub, hubs)
        hub.api().follow()
        for id in hub.api().ids:  # between them the machines read every fact, so none is unknown to the judge
            if int(id, 16) % self.kit["machines"] == self.index:
                hub.api().get("fact", id=id)
        for device in self.devices:
            self.last_words(device, self.parts["standby"] if device is hub else hub)

    def barrier(self, hub, hubs, stage, keys=()):
        """Waits until every machine has come to this stage, and returns all the keys that they brought to it."""
        hub.api().sign_roster(team=f"{SCOPE}/{stage}-{self.index}", members=sorted(keys), version=1, even_if_stale=True)
        teams = [f"{SCOPE}/{stage}-{machine}" for machine in range(self.kit["machines"])]
        while True:
            with contextlib.suppress(NoAnswer):
                self.meet(hub, random.choice(hubs))
                rosters = [hub.api().get("explain", key=hub.key, team=team)["team"]["roster"] for team in teams]
                if all(rosters):
                    return {key for roster in rosters for key in roster["members"]}
            time.sleep(0.1)

    def get_confirmed(self, hub, hubs):
        """Each unconfirmed device meets every confirmed one. Only if a round of that helps none is one of them provisioned.
        If the next helps none either, that one is declared current: it only repeats the snapshot's signer.

        The machines go in step, so that nobody is being confirmed while that is decided. The judge checks the decision.
        """
        names, before, provisioned, undeclared = self.kit["keys"], None, set(), None
        trusted = [name for name, key in names.items() if hub.api().get("explain", key=key)["standing"] == "trusted"]
        own = [device for device in self.devices if device.name in trusted]
        for number in itertools.count():
            # Two hubs in doubt can confirm each other, and must not do that only in the barrier that follows their statuses.
            self.barrier(hub, hubs, f"met-{number}")
            for peer in hubs:
                self.meet_to_the_end(hub, peer)
            unconfirmed = self.barrier(hub, hubs, f"unconfirmed-{number}", [device.key for device in own if not device.is_confirmed()])
            witnesses = [name for name in trusted if names[name] not in unconfirmed]
            if not (waiting := [name for name, key in names.items() if key in unconfirmed and name not in provisioned]):
                return
            if waiting == before and undeclared:
                for device in (device for device in own if device.name == undeclared):
                    kit.command(self.old_program if device.is_old() else self.program, device.folder, "declare-current", "--yes")
                undeclared = waiting = None
                self.barrier(hub, hubs, f"declared-{number}")
            elif waiting == before:
                provisioned.add(undeclared := waiting[0])
                for device in (device for device in own if device.name == waiting[0]):
                    device.provision(next((device for device in own if device.name in witnesses and not self.kit["keeps"].get(device.name)), None))
                self.barrier(hub, hubs, f"provisioned-{number}")
            else:
                for device, peer in itertools.product(own, witnesses):
                    if not device.is_confirmed():
                        self.meet_to_the_end(device, peer)
            before = waiting

    def meet_to_the_end(self, device, peer):
        while True:
            with contextlib.suppress(NoAnswer):
                report = self.meet(device, peer)
                is_limited = any(map(self.kit["keeps"].get, (device.name, peer)))
                if report["outcome"] in ("complete", "refused") or is_limited and report["outcome"] == "partial" and not report["unsettled"]:
                    return
                Clients(self).heed_warnings(device)  # no meeting is complete while a thief's subtree is full
                if device.api().get("status")["standing"] in ("revoked", "cut_off"):
                    return
            time.sleep(0.1)

    def last_words(self, device, peer):
        """Every device gets the same questions, and is audited."""
        clients = Clients(self)
        self.meet_to_the_end(device, peer.name)
        for number, key in enumerate(self.kit["keys"].values()):
            with contextlib.suppress(NoAnswer):
                clients.ask(device, key, f"{SCOPE}/team-{number}")
        device.api().follow()
        for id in set(device.api().ids) - set(peer.api().ids):  # cut-off facts stay where they are
            device.api().get("fact", id=id)
        # The judge holds the last audit against the last listing. A coordinator that has just been confirmed signs a bulletin at any time.
        bulletins = None
        while bulletins != device.api().bulletins:
            bulletins = set(device.api().bulletins)
            device.api().post("audit")
            device.api().follow()
        device.note("final")


def give_up(failure):
    """A bug in the workload must not pass for a quiet run."""
    traceback.print_exception(failure.exc_value)
    os._exit(70)
