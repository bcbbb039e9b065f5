"""Two apps, each with the bindings and a Bumble stack, which know nothing of each other but what is on the air."""

import asyncio
import contextlib

from air import Air
from app import App
from meetsync import Device, Hint, Outcome, Role, Standing
from support import GIVE_UP_SECONDS, NetworkTest, new_signer

FACTS = 300
BACKLOG, SLOW_BYTES_PER_SECOND = 3000, 4000
# A root's facts travel unpacked. Besides them come the handshake and the sketch, and a group of twelve may be cut short.
FACT_BYTES, OTHER_BYTES = 260, 11_000
# A group holds 30 ms of what the link has lately carried, so twelve is the most only up to about 90 KB a second.
CUT_BYTES_PER_SECOND = 60_000


class Watched(App):
    def __init__(self, device, air, has_l2cap):
        self.hints, self.sightings, self.meetings = [], set(), []
        self.bytes_arrived = []
        super().__init__(device, air.new_device(), self.remember, has_l2cap)

    def remember(self, report, stream):
        self.meetings.append((report, stream.kind))
        self.bytes_arrived.append(stream.bytes_arrived)

    def heard(self, address, beacon):
        self.hints.append(super().heard(address, beacon))
        self.sightings.add((address, beacon))

    def outcomes(self):
        return [report.outcome for report, _ in self.meetings]


async def eventually(condition):
    async with asyncio.timeout(GIVE_UP_SECONDS):
        while not condition():
            await asyncio.sleep(0.02)


@contextlib.asynccontextmanager
async def running(*apps):
    async with asyncio.TaskGroup() as tasks:
        for app in apps:
            tasks.create_task(app.run())
        try:
            yield
        finally:
            for app in apps:
                app.schedule.stop()


class OverL2cap(NetworkTest):
    """The root holds a revocation and 300 facts that the phone lacks."""

    kind, phone_has_l2cap = "L2CAP", True

    def setUp(self):
        super().setUp()
        self.signer, self.stolen = new_signer(), new_signer()
        self.enroll(self.stolen)
        self.phone = self.join(self.signer)
        self.meet(self.phone, self.root)
        for _ in range(FACTS):
            self.enroll(new_signer())
        self.root.revoke(self.root.plan_revocation(self.stolen.key()))
        self.assertTrue(self.phone.is_trusted(self.stolen.key()))

    def apps(self, air):
        return Watched(self.root, air, True), Watched(self.phone, air, self.phone_has_l2cap)

    def lacking(self):
        return self.root.status().facts - self.phone.status().facts

    def test_they_find_each_other_and_everything_crosses(self):
        async def play():
            root, phone = self.apps(Air())
            async with running(root, phone):
                await eventually(lambda: Outcome.COMPLETE in phone.outcomes() and Hint.SAME in root.hints)
            return root, phone

        self.assertGreater(self.lacking(), FACTS)
        root, phone = asyncio.run(play())
        self.assertEqual(self.lacking(), 0)
        self.assertFalse(self.phone.is_trusted(self.stolen.key()))
        self.assertEqual({kind for _, kind in root.meetings + phone.meetings}, {self.kind})
        # Whichever heard first did so before they had met.
        self.assertTrue(Hint.BEHIND in root.hints or Hint.AHEAD in phone.hints)
        self.assertFalse(Hint.AHEAD in root.hints or Hint.BEHIND in phone.hints)
        addresses, beacons = map(set, zip(*root.sightings))
        self.assertEqual(len(addresses), len(beacons), "the address and the beacon change together")

    def test_a_link_that_drops_early_keeps_what_crossed(self):
        self.assert_keeps_what_crossed(25_000, more_than=25)

    def test_a_link_that_drops_midway_keeps_what_crossed(self):
        self.assert_keeps_what_crossed(45_000, more_than=95)

    def assert_keeps_what_crossed(self, link_bytes, more_than):
        """The whole meeting is about 90 KB, counting both directions."""

        async def meet_once(air):
            root, phone = self.apps(air)
            # Only the root dials, so that there is one meeting to account for.
            phone.radio.on_heard = lambda *_: None
            async with running(root, phone):
                await eventually(lambda: phone.meetings and root.meetings)
            report, _ = phone.meetings[0]
            # A complete meeting ends while the link is up, so more may still come.
            if report.outcome != Outcome.COMPLETE:
                self.assertEqual(report.bytes_received, phone.bytes_arrived[0], "it missed bytes that crossed")
            return report

        before = self.lacking()
        cut = asyncio.run(meet_once(Air(link_bytes, CUT_BYTES_PER_SECOND)))
        self.assertEqual(cut.outcome, Outcome.CUT)

        credentials = self.root.credentials(self.signer.key())
        self.phone.shut_down()
        self.phone = self.keep(Device.open(self.folder(self.signer.key()), self.signer, credentials))
        left = self.lacking()
        self.assertTrue(0 < left < before - more_than, f"{left} of {before} are left")
        self.assertEqual(before - left, cut.facts_received)
        self.assertGreater(cut.facts_received * FACT_BYTES, cut.bytes_received - OTHER_BYTES)
        self.assertEqual(self.phone.explain(self.stolen.key()).standing, Standing.REVOKED)

        rest = asyncio.run(meet_once(Air()))
        self.assertEqual((rest.outcome, rest.facts_received, self.lacking()), (Outcome.COMPLETE, left, 0))


class OverGatt(OverL2cap):
    kind, phone_has_l2cap = "GATT", False


class BesideABacklog(NetworkTest):
    """The root's meeting with one phone goes so slowly that it would outlast the test."""

    def setUp(self):
        super().setUp()
        self.phones = [self.join(), self.join()]
        for phone in self.phones:
            self.meet(phone, self.root)
        self.admin = self.join(role=Role.ADMIN)
        self.meet(self.admin, self.root)
        for _ in range(BACKLOG):
            consent = new_signer().consent(self.root.network(), self.admin.key())
            self.admin.enroll(consent, Role.DEVICE, even_if_stale=True)
        self.meet(self.admin, self.root)

    @contextlib.asynccontextmanager
    async def backlog(self):
        air = Air()
        root, slow = Watched(self.root, air, False), Watched(self.phones[0], air, False)
        answer, slow.radio.on_heard = slow.radio.on_call, lambda *_: None

        async def answer_slowly(stream):
            async def receive(at_once=stream.receive):
                data = await at_once()
                await asyncio.sleep(len(data) / SLOW_BYTES_PER_SECOND)
                return data

            stream.receive = receive
            await answer(stream)

        slow.radio.on_call = answer_slowly
        async with running(root, slow):
            await eventually(lambda: any(meeting.progress().facts_received for meeting in slow.under_way))
            yield air

    def test_a_roster_overtakes_it(self):
        async def play():
            async with self.backlog():
                roster = self.root.sign_roster("north", [self.phones[0].key()], even_if_stale=True)
                await eventually(lambda: self.phones[0].fact(roster.id))

        asyncio.run(play())

    def test_another_neighbour_is_dialed_meanwhile(self):
        async def play():
            async with self.backlog() as air:
                other = Watched(self.phones[1], air, False)
                other.radio.on_heard = lambda *_: None
                async with running(other):
                    await eventually(lambda: other.meetings)

        self.meet(self.phones[1], self.root)
        asyncio.run(play())
