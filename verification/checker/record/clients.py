"""What clients do. Each action asks about what it has just changed, since that is where a late commit would show."""
import collections
import contextlib
import json
import random
import subprocess
import tempfile
import time
from pathlib import Path

from . import kit
from .kit import SCOPE, SMALL_SCOPE
from .recorder import NoAnswer


class Clients:
    def __init__(self, machine):
        self.machine = machine
        self.keys = collections.deque(machine.kit["keys"].values(), maxlen=200)
        self.enrolled = collections.deque(maxlen=100)  # (key, its sponsor, its guardians), for revoking
        self.revoked = collections.deque(maxlen=20)  # a yes for these would show a missing agreement soonest
        self.spares = collections.deque(maxlen=100)  # whole facts, for resending and spoiling
        self.requests = collections.deque(maxlen=20)  # with what is true of each, for replaying
        self.spares.append(machine.kit["facts"][-1]["bytes"])

    def repeat(self, action, pause, *args):
        while not self.machine.load_over.wait(random.expovariate(1 / pause)):
            # A full disk fails the workload's own files and commands too.
            with contextlib.suppress(NoAnswer, OSError, subprocess.CalledProcessError):
                action(*args)

    def act(self, device):
        actions = {self.ask: 8, self.read: 3, self.sign_roster: 4, self.enroll: 3, self.revoke: 1.5, self.spoil: 1, self.audit: 0.03,
                   self.look: 1.5, self.watch: 0.5, self.sign_for_later: 0.2, self.export: 0.015, self.replay: 0.3, self.consent: 0.2,
                   self.ask_two_teams: 0.5, self.ask_by_request: 1}
        random.choices(list(actions), actions.values())[0](device)
        device.api().follow()

    def team(self):
        return f"{SCOPE}/team-{random.randrange(8 * self.machine.kit['machines'])}"

    def key(self):
        return random.choice(self.keys)

    def members(self):
        return sorted({self.key() for _ in range(random.randint(0, 6))})

    def ask(self, device, key=None, team=None):
        api, team = device.api(), team or self.team()
        with contextlib.suppress(NoAnswer):  # it may decline one question and answer the next
            api.get("trusted", key=key or random.choices([self.key(), random.randbytes(32).hex()], [9, 1])[0])
        roster = api.get("roster", team=team)["roster"]
        members = roster["members"] if roster else []
        api.get("allowed", key=key or random.choice([*members, self.key()]), team=team)

    def ask_two_teams(self, device):
        """Only the first has thieves who fill their allowance, so at times only the second can be answered."""
        api = device.api()
        for team in SMALL_SCOPE, self.team():
            with contextlib.suppress(NoAnswer):
                api.get("allowed", key=device.key, team=team)
        api.get("coverage")

    def ask_by_request(self, device):
        """A neighbour signs a request, often just after it has put itself on the roster. Then that or an older one is delivered again."""
        api, signer, team = device.api(), random.choice(self.machine.devices), self.team()
        if random.random() < 0.6:
            api.sign_roster(team=team, members=sorted({signer.key, *self.members()}), even_if_stale=True)
        body, challenge = random.randbytes(8).hex(), api.post("challenges")["challenge"]
        request = signer.api().post("signed-requests", verifier=device.key, challenge=challenge, team=team, body=body)["request"]
        self.requests.append(signed := {"request": request, "team": team, "key": signer.key, "body": body, "verifier": device.key, "challenge": challenge})
        for each in signed, random.choice([signed, *self.requests.copy()]):
            api.verify(**each)
        api.get("access", key=self.key(), team=team)

    def read(self, device):
        api = device.api()
        api.follow()
        api.get("status")
        for id in random.choices(api.ids, k=2) + random.choices(api.ids[-100:], k=3) if api.ids else ():
            fact = api.get("fact", id=id)
            self.spares.append(fact["bytes"])
            if "key" in fact["body"]:
                self.keys.append(fact["body"]["key"])
                self.ask(device, key=fact["body"]["key"])

    def look(self, device):
        api, team = device.api(), self.team()
        api.get("explain", key=self.key(), team=team)
        api.get("conflicts", team=team)

    def watch(self, device):
        api = device.api()
        api.events(random.choice(api.cursors.copy()))

    def replay(self, device):
        device.replay()

    def export(self, device):
        device.api().export()

    def sign_for_later(self, device):
        """It must not be stored."""
        device.api().post("revocations-for-later", key=device.key)

    def consent(self, device):
        sponsor, invitation = random.choice(list(self.machine.kit["invitations"].items()))
        device.api().consent(self.machine.kit["keys"][sponsor], invitation, owner_agrees=random.random() < 0.5)

    def sign_roster(self, device):
        """Admins on all machines sign the same teams, so versions collide. Devices try too, and must be refused."""
        team = self.team()
        version = {"version": random.randint(1, 8)} if random.random() < 0.3 else {}
        device.api().sign_roster(team=team, members=self.members(), even_if_stale=random.random() < 0.5, **version)
        self.ask(device, team=team)

    def newcomer(self, folder, sponsor):
        """A new key's consent, with some of this machine's devices as its guardians."""
        guardians = random.sample(self.machine.devices, random.choice([0, 0, 1, 2, 3]))
        invitation = self.machine.kit["invitations"][sponsor.name]
        quorum = random.randint(1, len(guardians)) if guardians else 0
        joined = kit.join(self.machine.program, folder, invitation, [each.key for each in guardians], quorum)
        return joined["consent"], guardians

    def enroll(self, device):
        role = random.choice(["admin", "device", "subkey", "subkey"])
        with tempfile.TemporaryDirectory(dir=self.machine.scratch) as scratch:
            folder = Path(scratch, "first")
            consent, guardians = self.newcomer(folder, device)
            device.api().post("enrollments", consent=consent, role=role, even_if_stale=random.random() < 0.5)
            try:
                self.ask(device, key=consent["key"])
                if random.random() < 0.3:  # a key with two sponsors outlives one of them
                    second = random.choice(self.machine.devices)
                    another = self.newcomer(kit.copy_key(folder, Path(scratch, "second")), second)[0]
                    assert another["key"] == consent["key"]
                    if another != consent:  # A sponsor refuses the consent that it has just enrolled.
                        second.api().post("enrollments", consent=another, role=role, even_if_known=True)
            finally:  # Only now may others revoke it, since nobody enrolls a revoked key.
                self.remember(consent["key"], device, guardians)

    def remember(self, key, sponsor, guardians):
        self.keys.append(key)
        self.enrolled.append((key, sponsor, guardians))

    def revoke(self, _device):
        if self.enrolled:
            key, sponsor, guardians = random.choice(self.enrolled)
            by_guardians = guardians and random.random() < 0.7
            self.revoke_with(key, random.sample(guardians, random.randint(1, len(guardians))) if by_guardians else [sponsor])

    def revoke_with(self, key, signers):
        """Too few guardians are sometimes asked, and must then be refused."""
        author, *cosigners = signers
        plan = author.api().get("revocation-plan", key=key)
        proof = {}
        if plan["cosignatures_needed"]:
            proof = {"plan": plan, "cosignatures": [each.api().post("cosignatures", plan=plan) for each in cosigners]}
        self.revoked.append(key)
        try:
            author.api().revoke(key=key, **proof)
        finally:  # a revocation that a full disk declines must end the yes too
            with contextlib.suppress(NoAnswer):
                self.ask(author, key=key)
        with contextlib.suppress(NoAnswer):
            self.send_datagram(key, author.api(), random.choice(self.machine.devices).api())

    def send_datagram(self, key, sender, hearer):
        def make():
            """A roomy radio always gets the whole revocation, so the short form is asked for first."""
            short = sender.exchange("GET", f"datagram?key={key}&max_bytes=231")
            return short if "datagram" in short else sender.exchange("GET", f"datagram?key={key}&max_bytes=2000")

        body = json.dumps({"datagram": sender.call("datagram", {"key": key}, make)["datagram"]}).encode()
        hearer.call("hears", {"key": key}, lambda: hearer.exchange("POST", "datagram", body))
        hearer.follow()

    def spoil(self, device):
        """Bad facts beside a good one, which they must not affect."""
        good = random.choice(self.spares)
        flipped = bytearray.fromhex(good)
        flipped[random.randrange(len(flipped))] ^= 1 << random.randrange(8)
        facts = [good, flipped.hex(), good[:-2], good + "00", self.machine.kit["foreign"], random.randbytes(200).hex()]
        random.shuffle(facts)
        device.api().post("facts", facts=facts)

    def audit(self, device):
        device.api().post("audit")

    def meet(self, device):
        if not device.linked:
            return
        near = [each.name for each in self.machine.devices]
        peers = near if random.random() < 0.3 else list(self.machine.kit["keys"])
        limit = {"limit_ms": random.randint(1, 50)} if random.random() < 0.1 else {}
        self.machine.meet(device, random.choice([name for name in peers if name != device.name]), **limit)
        with contextlib.suppress(NoAnswer):
            self.ask(device, key=random.choice([None, *self.machine.kit["keys"].values(), *self.revoked.copy()]))
        device.api().follow()

    def heed_warnings(self, *others):
        """Only thieves come near their allowances, and every coordinator is a guardian of those."""
        hub = self.machine.parts["coordinator"]
        for key in dict.fromkeys(warning["key"] for device in (hub, *others) for warning in device.api().get("status")["allowances"]):
            self.revoke_with(key, [hub])

    def report_theft(self):
        """Half way through, the guardians revoke a running admin. It goes on signing and calling."""
        parts = self.machine.parts
        if time.time() > self.machine.half_time:
            # Repeated until it is known here, since a wipe may take the only copy.
            if parts["standby"].api().get("explain", key=parts["stolen"].key)["standing"] != "revoked":
                self.revoke_with(parts["stolen"].key, [parts["standby"], parts["tablet"]])
