"""A metered link, a low battery, and moving a meeting to a faster link."""

import threading
from concurrent.futures import ThreadPoolExecutor

from meetsync import Device, Outcome, Role, Side
from support import GIVE_UP_SECONDS, PACKET_BYTES, NetworkTest, new_signer

BACKLOG = 1500


def carry(meeting, peer, before_each=lambda: None):
    while (packet := meeting.next_packet()) is not None:
        before_each()
        peer.receive(packet)
    peer.link_closed()


def run(a, b):
    with ThreadPoolExecutor() as threads:
        list(threads.map(carry, (a, b), (b, a)))
    return a.finish(), b.finish()


class Links(NetworkTest):
    def setUp(self):
        super().setUp()
        self.signer = new_signer()
        self.phone, self.lost = self.join(self.signer), self.join()
        self.meet(self.phone, self.root)
        for _ in range(BACKLOG):
            self.enroll(new_signer(), Role.DEVICE)

    def midway(self, act):
        """Calls `act` with the phone's side of a meeting whose link stalls meanwhile. Gives that side's report."""
        slow, other = self.phone.meet(Side.DIALER, PACKET_BYTES), self.root.meet(Side.LISTENER, PACKET_BYTES)
        goes_on, packets = threading.Event(), iter(range(300))

        def stall():
            return next(packets, None) is not None or goes_on.wait(GIVE_UP_SECONDS)

        with ThreadPoolExecutor() as threads:
            carriers = [threads.submit(carry, slow, other), threads.submit(carry, other, slow, stall)]
            try:
                self.eventually(lambda: slow.progress().facts_received > 0)
                act(slow)
            finally:
                goes_on.set()
            for carrier in carriers:
                carrier.result()
        other.finish()
        return slow.finish()

    def test_a_meeting_with_a_backlog_moves_to_a_faster_link(self):
        fast = []

        def move(slow):
            meeting = self.phone.meet(Side.DIALER, 65536)
            meeting.take_over_from(slow)
            fast.extend(run(meeting, self.root.meet(Side.LISTENER, 65536)))

        slow = self.midway(move)
        self.assertEqual((slow.outcome, slow.reason), (Outcome.CUT, "it has moved to another link"))
        self.assertEqual([report.outcome for report in fast], [Outcome.COMPLETE] * 2)
        self.assertEqual(slow.facts_received + fast[0].facts_received, BACKLOG)
        self.assertLess(fast[1].facts_sent, BACKLOG, "what had crossed is not sent again")

    def test_the_schedule_ends_a_long_meeting_for_a_revocation_and_dials_again(self):
        schedule = self.phone.schedule()
        schedule.listed("root")
        self.assertEqual(schedule.next_task().address, "root")
        slow, other = self.phone.meet(Side.DIALER, PACKET_BYTES), self.root.meet(Side.LISTENER, PACKET_BYTES)
        schedule.began("root", slow)
        revocation = self.lost.revoke(self.lost.plan_revocation(self.lost.key()))
        with ThreadPoolExecutor() as threads:
            sending, task = threads.submit(carry, slow, other), threads.submit(schedule.next_task)
            try:
                for _ in range(300):
                    slow.receive(other.next_packet())
                self.eventually(lambda: slow.progress().facts_received > 0)
                self.phone.add_facts([revocation.encoded])
                sending.result()
            finally:
                other.finish()
                schedule.ended("root", slow.finish())
        self.assertIn("to make way", slow.finish().reason)
        self.assertEqual(task.result().address, "root")
        self.assertTrue(schedule.replaces("root", slow.finish()))

    def test_it_stays_if_the_faster_link_fails_or_leads_to_another_device(self):
        stranger = self.join()

        def try_to_move(slow):
            broken, misled = (self.phone.meet(Side.DIALER, 65536) for _ in range(2))
            for meeting in broken, misled:
                meeting.take_over_from(slow)
            broken.link_closed()
            while broken.next_packet():
                pass
            broken.finish()
            self.assertEqual(run(misled, stranger.meet(Side.LISTENER, 65536))[0].peer, stranger.key())

        self.assertEqual(self.midway(try_to_move).outcome, Outcome.COMPLETE)

    def test_a_metered_link_keeps_to_its_cap_after_a_restart_too_but_carries_a_revocation(self):
        def schedule():
            made = self.phone.schedule()
            made.set_low_battery(True)
            made.set_metered(["root"], 600_000)
            made.listed("root")
            return made

        def dial(schedule):
            address = schedule.next_task().address
            limit = schedule.byte_limit(address)
            report, _ = run(self.phone.meet(Side.DIALER, 4096, limit), self.root.meet(Side.LISTENER, 4096))
            schedule.ended(address, report)
            return limit, report

        revocation = self.lost.revoke(self.lost.plan_revocation(self.lost.key()))
        first, left = schedule(), 150_000
        while left > 65536:
            limit, report = dial(first)
            self.assertLess(limit, left + 1000)
            self.assertEqual((report.outcome, report.reason), (Outcome.CUT, "it had moved as many bytes as it may"))
            # What the peer has sent ahead counts too.
            left = max(0, left - report.bytes_sent - report.bytes_received)
            self.assertAlmostEqual(first.metered_bytes_left(), left, delta=1000)
        with ThreadPoolExecutor() as threads:
            urgent = threads.submit(dial, first)
            try:
                self.eventually((self.home / self.signer.key() / "metered").exists)
            finally:
                self.phone.add_facts([revocation.encoded])
            self.assertAlmostEqual(urgent.result()[0], 65536, delta=1000)
        self.assertIsNotNone(self.root.fact(revocation.id))

        self.phone.shut_down()
        self.phone = self.keep(Device.open(self.folder(self.signer.key()), self.signer, self.root.credentials(self.signer.key())))
        self.assertLess(schedule().metered_bytes_left(), left + 5000)
