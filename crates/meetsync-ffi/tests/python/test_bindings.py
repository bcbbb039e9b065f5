"""The bindings, as a Python app uses them."""

import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

from meetsync import (
    Authority, ConsentRefusal, Content, Device, Event, EventListener, Guardians, Intake, Invitation, MeetsyncError,
    Outcome, Progress, Role, Settings, Side, Signer, Staleness, Standing, printable_label, provision, read_credentials,
)
from support import GIVE_UP_SECONDS, Events, NetworkTest, OpenSslKey, Person, new_signer


class Meetings(NetworkTest):
    def test_a_revocation_is_carried_over_185_byte_packets(self):
        carrier, phone, tablet = self.join(), self.join(), self.join()
        self.root.sign_roster("north/t1", [phone.key(), tablet.key()], even_if_stale=True)
        with self.assertRaises(MeetsyncError.Stale) as stale:
            phone.is_trusted(tablet.key())
        self.assertIsInstance(stale.exception.why, Staleness.NOT_CAUGHT_UP)
        self.meet(phone, self.root)
        phone.release_memory()
        self.assertTrue(phone.is_allowed(tablet.key(), "north/t1"))
        verdict, answer = phone.verdict(tablet.key(), "north/t1"), phone.roster_in_force("north/t1")
        self.assertEqual((verdict.yes, verdict.witness), (True, self.root.key()))
        self.assertEqual((answer.roster.version, answer.witness), (1, self.root.key()))
        self.assertFalse(phone.verdict(carrier.key(), "north/t1").yes)
        self.eventually(lambda: phone.verdict(tablet.key()).age_seconds > 0)

        events = Events(phone)
        revocation = self.root.revoke(self.root.plan_revocation(tablet.key()))
        self.meet(self.root, carrier)
        reports = self.meet(carrier, phone)
        self.assertEqual([report.outcome for report in reports], [Outcome.COMPLETE] * 2)
        self.assertEqual((reports[1].peer, reports[1].facts_received), (carrier.key(), 2), "it and its notice")
        self.assertEqual(events.next(Event.KEY_REVOKED).key, tablet.key())
        self.assertFalse(phone.is_trusted(tablet.key()) or phone.is_allowed(tablet.key(), "north/t1"))
        self.assertEqual(phone.fact(revocation.id), revocation)
        self.assertEqual(phone.explain(tablet.key()).revocation.id, revocation.id)
        self.assertEqual(self.meet(tablet, phone)[0].outcome, Outcome.REFUSED)

    def test_a_cut_meeting_keeps_what_crossed(self):
        phone = self.join()
        for _ in range(300):
            self.enroll(new_signer())
        report, _ = self.meet(phone, self.root, cut_after=120)
        self.assertEqual((report.outcome, report.reason), (Outcome.CUT, "the link went down"))
        self.assertTrue(0 < report.facts_received < 300, report)
        rest, _ = self.meet(phone, self.root, packet_bytes=20)
        self.assertEqual((rest.outcome, rest.facts_received), (Outcome.COMPLETE, 300 - report.facts_received))

    def test_a_full_subtree_silences_only_its_own_teams_until_its_allowance_is_raised(self):
        phone, admin = self.join(settings=Settings(region_allowance_bytes=2000)), self.join(role=Role.ADMIN)
        self.meet(phone, self.root)
        events = Events(phone)
        self.root.add_facts([admin.sign_roster("north/t1", [], even_if_stale=True).encoded for _ in range(30)])
        report, _ = self.meet(phone, self.root)
        self.assertEqual((report.outcome, report.unsettled), (Outcome.PARTIAL, [admin.key()]))
        warning = events.next(Event.ALLOWANCE).warning
        self.assertEqual((warning.key, warning.allowance_bytes), (admin.key(), 2000))
        with self.assertRaises(MeetsyncError.Stale) as stale:
            phone.roster("north/t1")
        self.assertEqual(stale.exception.why, Staleness.NOT_AGREED(admin.key()))
        self.assertIsNone(phone.roster("south"))

        self.root.raise_allowance(admin.key(), 1, even_if_stale=True)
        self.meet(phone, self.root)
        self.assertEqual((phone.roster("north/t1").version, phone.status().allowances), (30, []))

    def test_the_cure_for_a_subtree_that_revoked_thieves_have_filled_is_at_hand(self):
        phone = self.join(settings=Settings(region_allowance_bytes=200_000, team_allowance_bytes=150_000))
        admin, members = self.join(role=Role.ADMIN), [new_signer().key() for _ in range(100)]
        for number in range(4):
            signer = new_signer()
            admin.enroll(signer.consent(admin.network(), admin.key()), Role.ADMIN, "north/t1", even_if_stale=True)
            credentials = admin.credentials(signer.key())
            thief = self.keep(Device.join(self.folder(f"thief-{number}"), signer, credentials))
            phone.add_facts(credentials)
            phone.add_facts([thief.sign_roster("north/t1", members, even_if_stale=True).encoded for _ in range(35)])
            revocation = admin.revoke(admin.plan_revocation(signer.key()))
            phone.add_facts([revocation.encoded])
        self.meet(admin, self.root)
        self.meet(phone, self.root)
        with self.assertRaisesRegex(MeetsyncError.Stale, "compact this device"):
            phone.roster("north/t1")
        self.assertEqual(phone.compact(), 4 * 35)
        self.meet(phone, self.root)
        self.assertIsNone(phone.roster("north/t1"))

    def test_a_wiped_device_doubts_the_branch_that_it_caught_up_from_and_a_fresh_one_only_waits_for_a_second_word(self):
        phone, fresh, neighbour = self.join(start=Device.open), self.join(), self.join()
        self.meet(neighbour, self.root)
        self.meet(fresh, neighbour)
        self.assertTrue(fresh.status().confirmed and fresh.is_trusted(phone.key()))
        with self.assertRaises(MeetsyncError.Stale) as stale:
            fresh.verdict(neighbour.key())
        self.assertEqual(stale.exception.why, Staleness.UNCONFIRMED(neighbour.key()))
        fresh.declare_current()
        self.assertTrue(fresh.is_trusted(neighbour.key()))
        self.meet(phone, neighbour)
        self.assertFalse(phone.status().confirmed)
        with self.assertRaises(MeetsyncError.Stale) as stale:
            phone.verdict(neighbour.key())
        self.assertEqual(stale.exception.why, Staleness.UNCONFIRMED(neighbour.key()))
        self.meet(phone, self.root)
        self.assertTrue(phone.status().confirmed and phone.is_trusted(neighbour.key()))

    def test_a_silent_peer_is_given_up(self):
        phone = self.join(settings=Settings(idle_timeout=timedelta(milliseconds=50)))
        meeting = phone.meet(Side.LISTENER, 185)
        self.assertLessEqual(len(b"".join(iter(meeting.next_packet, None))), 2 + 892, "only its announcement")
        report = meeting.finish()
        self.assertEqual((report.outcome, report.peer), (Outcome.CUT, None))


class Signing(NetworkTest):
    def test_guardians_revoke_an_admin(self):
        first, second = self.join(), self.join()
        admin = self.join(role=Role.ADMIN, guardians=Guardians(keys=[first.key(), second.key()], quorum=2))
        self.meet(first, self.root)
        plan = first.plan_revocation(admin.key())
        self.assertEqual(plan.cosignatures_needed, 1)
        with self.assertRaises(MeetsyncError.Refused) as refused:
            first.revoke(plan)
        self.assertEqual(refused.exception.code, "unauthorised")
        first.revoke(plan, [second.cosign(plan)])
        self.meet(first, self.root)
        self.assertEqual(self.root.explain(admin.key()).revocation.authority, Authority.GUARDIANS)
        with self.assertRaises(MeetsyncError.NotEntitled):
            first.plan_revocation(second.key())

    def test_a_notice_carries_a_revocation_that_no_enrollment_would(self):
        phone, admin, tablet = self.join(), self.join(role=Role.ADMIN), new_signer()
        enrollment = admin.enroll(tablet.consent(admin.network(), admin.key()), Role.DEVICE, even_if_stale=True)
        self.root.add_facts([enrollment.encoded])
        revocation = self.root.revoke(self.root.plan_revocation(tablet.key()))
        self.root.revoke(self.root.plan_revocation(admin.key()))
        self.meet(phone, self.root)
        self.assertIsNone(phone.fact(enrollment.id))
        contents = [fact.content for fact in phone.arrivals().facts]
        self.assertIn(Content.NOTICE(tablet.key(), revocation.encoded), contents)
        self.assertEqual(phone.explain(tablet.key()).standing, Standing.REVOKED)

    def test_a_second_sponsor_needs_the_owners_word(self):
        phone, standby, other = self.join(), self.join(role=Role.ADMIN), self.join()
        self.meet(phone, self.root)
        invitation, willing = Invitation.read(standby.invite()), Person(lambda: True)
        for offer, owner, why in (
            (Invitation.read(other.invite()), willing, ConsentRefusal.UNTRUSTED_SPONSOR),
            (invitation, Person(lambda: False), ConsentRefusal.NOT_AGREED),
            (invitation, Person(lambda: 1 / 0), ConsentRefusal.NOT_AGREED),
        ):
            with self.assertRaises(MeetsyncError.NoConsent) as refused:
                phone.consent(offer, owner)
            self.assertEqual(refused.exception.why, why)
        request = standby.read_request(phone.request(invitation, willing, Guardians(keys=[other.key()], quorum=1)))
        self.assertEqual(willing.asked, [(standby.key(), [other.key()])])
        self.assertEqual(standby.enroll(request.consent, Role.DEVICE, even_if_stale=True).content.key, phone.key())

    def test_of_eight_edits_at_once_every_one_that_succeeds_is_in_force(self):
        keys, start = [new_signer().key() for _ in range(8)], threading.Barrier(8)

        def remove(key):
            start.wait()
            read = self.root.roster_to_edit("t")
            try:
                self.root.edit_roster("t", read.basis, [one for one in read.in_force.members if one != key], even_if_stale=True)
            except MeetsyncError.Changed:
                return None
            return key

        for _ in range(10):
            self.root.sign_roster("t", keys, even_if_stale=True)
            with ThreadPoolExecutor(len(keys)) as threads:
                removed = set(threads.map(remove, keys)) - {None}
            now = self.root.roster_to_edit("t")
            self.assertTrue(removed and not now.is_in_conflict)
            self.assertEqual(set(now.in_force.members), set(keys) - removed)

    def test_a_device_follows_a_handover_by_itself(self):
        leaver, successor, signer, app = self.join(role=Role.ADMIN), self.join(role=Role.ADMIN), new_signer(), new_signer()
        leaver.enroll(signer.consent(leaver.network(), leaver.key()), Role.DEVICE, even_if_stale=True)
        phone = self.keep(Device.join(self.folder("phone"), signer, leaver.credentials(signer.key()), None))
        phone.enroll(app.consent(phone.network(), phone.key()), Role.SUBKEY, even_if_stale=True)
        self.meet(successor, self.root)
        self.meet(phone, successor)
        self.meet(phone, self.root)  # The successor does not vouch for itself to a new device.
        phone.consent_to_successor(leaver.key(), Invitation.read(successor.invite()), Person(lambda: True))
        self.meet(phone, successor)
        status = successor.handover_status(leaver.key())
        self.assertEqual((status.complete, status.to_take_over), (False, [phone.key()]))
        plan = successor.plan_takeover(leaver.key())
        self.assertEqual(successor.take_over(leaver.key(), plan.keys, plan.basis).keys, [phone.key()])
        self.assertEqual(len(successor.explain(app.key(), None).chains), 1)
        self.eventually(lambda: self.meet(phone, successor) and len(successor.explain(app.key(), None).chains) == 2)
        self.assertTrue(successor.handover_status(leaver.key()).complete)
        self.assertEqual((phone.handover_needs().has_late_copy, phone.plan_late_copy().keys), (False, []))
        self.assertFalse(successor.handover_status(new_signer().key()).complete, "a mistyped key")

    def test_a_key_store_signs_facts_but_not_meetings(self):
        store = OpenSslKey(self.folder("key.pem"))
        admin = self.join(Signer.from_key_store(store), Role.ADMIN)
        self.meet(admin, self.root)
        roster = admin.sign_roster("north/t1", [admin.key()])
        self.meet(self.root, admin)
        self.assertEqual(self.root.roster("north/t1").id, roster.id)
        self.assertEqual(store.signatures, 5, "a consent, two at the opening, a roster and its edit")

        for broken in (lambda message: bytes(64), lambda message: b"short", lambda message: 1 / 0):
            store.sign = broken
            with self.assertRaises(MeetsyncError.Signing):
                admin.sign_roster("north/t1", [])


class Stores(NetworkTest):
    def test_facts_are_taken_in_any_order(self):
        phone, signer = self.join(), new_signer()
        admin = self.join(signer, Role.ADMIN)
        enrollment = read_credentials(admin.credentials(admin.key()))[-1]
        roster = admin.sign_roster("north", [], even_if_stale=True)
        revocation = self.root.revoke(self.root.plan_revocation(signer.key()))
        cursor = phone.status().cursor
        self.assertEqual(phone.add_facts([roster.encoded, revocation.encoded]), [Intake.PENDING(), Intake.STORED()])
        stored, junk = phone.add_facts([enrollment.encoded, b"junk"])
        self.assertEqual((stored, junk.code), (Intake.STORED(), "malformed"))
        self.assertEqual(phone.explain(signer.key()).standing, Standing.REVOKED)
        self.assertEqual(phone.arrivals(cursor).facts, [revocation, enrollment, roster])
        self.assertEqual(Events(phone, after=cursor).next(Event.KEY_REVOKED).id, revocation.id)

    def test_a_label_and_an_allowance_are_signed(self):
        consent = new_signer().consent(self.root.network(), self.root.key())
        self.root.enroll(consent, Role.DEVICE, even_if_stale=True, label="Zoë\n")
        raised = self.root.raise_allowance(consent.key, 50, even_if_stale=True).content
        self.assertEqual((raised.label, raised.allowance_mb), ("Zoë\n", 50))
        self.assertEqual(printable_label(raised.label), '"Zoë\\n"')
        with self.assertRaisesRegex(MeetsyncError.InvalidArgument, "64 bytes"):
            self.root.enroll(consent, Role.DEVICE, even_if_stale=True, label="é" * 33)

    def test_credentials_are_taken_as_facts(self):
        phone, newcomer = self.join(), self.join().key()
        credentials = self.root.credentials(newcomer)
        self.assertEqual(phone.add_facts(credentials), [Intake.ALREADY_HELD(), Intake.STORED()])
        self.assertEqual(phone.explain(newcomer).standing, Standing.TRUSTED)
        with self.assertRaisesRegex(MeetsyncError.InvalidArgument, "damaged"):
            phone.add_facts(credentials[:-1])

    def test_a_fresh_key_from_its_sponsors_snapshot_waits_for_no_second_word(self):
        peer = self.join()
        self.meet(peer, self.root)
        for name, is_fresh in ("fresh", True), ("wiped", False):
            signer, folder, snapshot = new_signer(), self.folder(name), self.folder(name + "-snapshot")
            self.enroll(signer)
            self.root.snapshot(snapshot)
            provision(folder, snapshot, self.root.network(), fresh_key=signer.key() if is_fresh else None)
            device = self.keep(Device.open(folder, signer, self.root.credentials(signer.key())))
            self.meet(device, peer)
            self.assertEqual(device.status().partly_stale is None, is_fresh)

    def test_a_device_is_provisioned_shut_down_and_opened_again(self):
        class Steps(Progress, list):
            def on_progress(self, done, in_all):
                self.append(done / in_all)

        signer, steps = new_signer(), Steps()
        folder, snapshot = self.folder("new"), self.folder("snapshot")
        self.enroll(signer)
        self.enroll(new_signer())
        self.root.snapshot(snapshot)
        with self.assertRaises(MeetsyncError.InvalidArgument):
            provision(folder, snapshot, "0" * 64)
        provision(folder, snapshot, self.root.network(), steps)
        self.assertEqual(steps[-1], 1)

        credentials = self.root.credentials(signer.key())
        device = self.keep(Device.open(folder, signer, credentials))
        Events(device)
        with self.assertRaises(MeetsyncError.InUse):
            Device.open(folder, signer, credentials)
        device.shut_down()
        with self.assertRaises(MeetsyncError.ShutDown):
            device.status()
        status = self.keep(Device.open(folder, signer, credentials)).status()
        self.assertEqual((status.facts, status.stale), (3, Staleness.JUST_STARTED()))

    def test_bad_arguments_are_typed_errors(self):
        root, signer = self.root, new_signer()
        self.enroll(signer)
        for call in (
            lambda: root.is_trusted("not hex"),
            lambda: root.roster("North Team"),
            lambda: root.sign_roster("north", ["00"]),
            lambda: root.meet(Side.DIALER, 0),
            lambda: root.arrivals(after=1 << 40),
            lambda: Signer.from_seed(b"short"),
            lambda: Device.found(str(self.home), new_signer()),
            lambda: Device.join(str(self.home), signer, root.credentials(signer.key())),
            lambda: Device.open(self.folder("x"), new_signer(), b"junk"),
            lambda: Device.open(self.folder("x"), new_signer(), root.credentials(root.key())),
        ):
            with self.assertRaises(MeetsyncError.InvalidArgument):
                call()


class Background(NetworkTest):
    def test_going_stale_is_announced(self):
        phone = self.join(settings=Settings(stale_after=timedelta(seconds=1)))
        events = Events(phone)
        self.assertIsInstance(events.next(Event.STALE).why, Staleness.NOT_CAUGHT_UP)
        self.meet(phone, self.root)
        self.assertIsInstance(events.next(Event.STALE).why, Staleness.EXPIRED)
        with self.assertRaises(MeetsyncError.Stale):
            phone.roster("north")

    def test_a_listener_may_shut_the_device_down_and_open_it_again(self):
        signer, outcomes = new_signer(), []
        phone, folder, credentials = self.join(signer), self.folder(signer.key()), self.root.credentials(signer.key())

        class Restarter(EventListener):
            def on_event(self, event):
                phone.shut_down()
                try:
                    Device.open(folder, signer, credentials).shut_down()
                    outcomes.append("opened")
                except MeetsyncError as error:
                    outcomes.append(str(error))

        phone.subscribe(Restarter())
        self.eventually(lambda: outcomes)
        self.assertEqual(outcomes, ["opened"])

    def test_a_listener_may_throw_and_may_shut_the_device_down(self):
        root, done = self.root, threading.Event()

        class Unruly(EventListener):
            def on_event(self, event):
                if not isinstance(event, Event.ROSTER_CONFLICT):
                    raise RuntimeError("a bug in the app")
                root.shut_down()
                done.set()

        root.subscribe(Unruly())
        for members in ([], [root.key()]):
            root.sign_roster("north", members, version=1, even_if_stale=True, even_if_not_in_force=True)
        self.assertTrue(done.wait(GIVE_UP_SECONDS))

    @unittest.skipUnless(sys.platform == "linux", "it reads /proc")
    def test_the_store_is_maintained_and_then_no_thread_wakes(self):
        phone = self.join()
        Events(phone)
        self.meet(phone, self.root)
        facts = [self.enroll(new_signer()).encoded for _ in range(1100)]
        folder = Path(self.folder(phone.key()))
        self.assertFalse(any(folder.glob("index*")))
        phone.add_facts(facts)
        self.eventually(lambda: any(folder.glob("index*")))

        def is_idle():
            before = thread_activity()
            time.sleep(2)
            return len(before) == 5 and thread_activity() == before

        self.eventually(is_idle)
        phone.shut_down()
        self.eventually(lambda: len(thread_activity()) == 2)


def thread_activity():
    """For each of the library's threads, its state and how often it has been scheduled."""
    activity = {}
    for thread in Path("/proc/self/task").iterdir():
        try:
            lines = (thread / "status").read_text().splitlines()
        except OSError:
            continue
        if "meetsync-" in lines[0]:
            activity[thread.name] = [line for line in lines if "ctxt_switches" in line or "State" in line]
    return activity
