"""Whole and partial devices of three regions sign, ask and meet under random faults."""
import contextlib
import math
import random
import signal
import threading
import time

from ..strict_check import Down, now
from .network import BUSY_TEAMS, Asker, Regions

FAULTS = ("kill", "kill", "stop", "pause", "cut", "compact", "full", "flip", "wipe", "new-disk", "old-store", "old-folder")
QUIET_TEAMS_PER_REGION = 150


class Fleet:
    def __init__(self, net: Regions, fault_gap: float) -> None:
        self.net, self.fault_gap, root, is_mixed = net, fault_gap, net.root, bool(net.old_program)
        self.members = [net.new_key(root, region) for region in ("north", "south") * 5]
        self.signers = {net.join(name, root, region, "admin", keep): region for name, region, keep in (
            ("north", "north", ("north",)), ("south", "south", ()), ("south-standby", "south", ("south",)),
            ("north-stolen", "north", ()), ("south-stolen", "south", ("south",)))}
        for signer, region in list(self.signers.items())[:2]:
            net.add_quiet_teams(signer, region, QUIET_TEAMS_PER_REGION)
        self.stolen = list(self.signers)[3:]
        self.phones = [net.join(name, root, keep, keep=(keep,)) for name, keep in (("phone-n", "north"), ("phone-s", "south"), ("phone-e", "east"))]
        # These meet nothing but partial devices until the faults end.
        self.island = [net.join(f"island-{number}", root, "east/a", keep=("east/a",)) for number in range(2)]
        self.others = [net.join("depot", root, "north", is_old=is_mixed), *self.signers, root]
        if is_mixed:
            self.others.append(net.join("old-phone", root, "south", keep=("south",), is_old=True))
        self.subkeys = {device: list[str]() for device in self.phones[:2]}
        net.all_meet_root()

    def sign(self, signer: Asker) -> None:
        """Two or three admins sign for each team, so versions collide."""
        team = self.net.some_team()
        if team.startswith(self.signers[signer]):
            held = (signer.http("GET", f"team?team={team}").get("roster") or {}).get("version", 0)
            version = {"version": max(1, held + random.randint(-1, 3))} if random.random() < 0.3 else {}
            signer.roster(random.sample([*self.members, *(each.key for each in self.phones)], 5), team, **version)

    def change_keys(self) -> None:
        if random.random() < 0.3:
            self.members.append(self.net.new_key(self.net.root, random.choice(("north", "south"))))
            self.net.root.revoke(self.members.pop(0))
            return
        phone, subkeys = random.choice(list(self.subkeys.items()))
        subkeys.append(self.net.new_key(phone, "north" if phone is self.phones[0] else "south", "subkey"))
        if len(subkeys) > 2:
            phone.revoke(subkeys.pop(0))

    def meet(self, device: Asker) -> None:
        peers = self.phones + self.island * (device not in self.others) + self.others * (device not in self.island)
        device.meet(random.choice([peer for peer in peers if peer is not device]), int(2 ** random.uniform(9, 14)) if random.random() < 0.2 else math.inf)
        device.ask_about([self.net.some_team(), self.net.some_team()], just_met=True)

    def hurt(self, device: Asker) -> None:
        """Unlike in the strict check, a device does not pass its facts on before it loses them."""
        device.revive()
        kind, wait = random.choice(FAULTS), self.net.over.wait
        if kind == "pause":
            device.note("fault", kind=kind)
            device.process.send_signal(signal.SIGSTOP)
            wait(random.uniform(0.1, 4))
            device.process.send_signal(signal.SIGCONT)
        elif kind == "cut":
            device.note("fault", kind=kind)
            device.linked = False
            wait(random.uniform(1, 6))
            device.linked = True
        elif kind == "full":
            device.fill(random.choice([0, 0, 500_000]))
            with contextlib.suppress(Down):
                if not wait(random.uniform(2, 5)) and random.random() < 0.4:
                    device.suffer("kill")
            device.free()
        elif kind == "compact":
            device.note("fault", kind=kind)
            (request := threading.Thread(target=device.attempt, args=["compaction"], kwargs={"post": True})).start()
            request.join(random.choice([None, random.expovariate(10)]))
            if request.is_alive():
                device.suffer("kill")
            request.join()
        else:
            device.suffer("backup" if kind.startswith("old") and not device.backup.exists() else kind)

    def play(self, seconds: float) -> None:
        net = self.net
        for device in net.devices[1:]:
            device.suffer("backup")
        net.all_meet_root()
        net.are_clients_asking = True
        net.repeat(self.change_keys, 2)
        for signer in self.signers:
            net.repeat(lambda signer=signer: self.sign(signer), 0.7)
        for device in net.devices:
            net.repeat(lambda device=device: self.meet(device), 0.8)
            if device is not net.root:
                net.repeat(lambda device=device: self.hurt(device), self.fault_gap)
        for thief in self.stolen:
            time.sleep(seconds / 3)
            net.root.revoke(thief.key)
        time.sleep(seconds / 3)
        self.settle()

    def settle(self) -> None:
        """A gap, and the wait for a roster whose only copy was destroyed, each last one period."""
        net = self.net
        net.over.set()
        for thread in net.threads:
            thread.join()
        honest = [device for device in net.devices if device not in self.stolen]
        for device in honest:
            device.revive()
        until = now() + 3 * net.period
        while now() < until:
            net.all_meet_root()
            for device in honest:
                with contextlib.suppress(Down):
                    device.meet(random.choice([peer for peer in honest if peer is not device]))
        net.all_meet_root()
        for device in honest[1:]:
            device.meet(net.root)
            device.ask_about(BUSY_TEAMS, is_due=True)
