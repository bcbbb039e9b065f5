"""An app is told and refused what the program is."""

from meetsync import *
from support import NetworkTest, OpenSslKey, Person, new_signer

TEAM = "north/t1"


class Guards(NetworkTest):
    def member(self, sponsor, role=Role.DEVICE):
        signer = new_signer()
        sponsor.enroll(signer.consent(sponsor.network(), sponsor.key()), role, "north", even_if_stale=True)
        device = self.keep(Device.join(self.folder(signer.key()), signer, sponsor.credentials(signer.key())))
        self.gather(sponsor, device)
        return device, signer

    def gather(self, *devices):
        for device in devices * 2:
            if device is not self.root:
                self.meet(device, self.root)

    def move(self, sponsor, old, device, **options):
        new = new_signer()
        request = new.request(Invitation.read(sponsor.invite()), old=old, device=device, give_up_key=True, **options)
        sponsor.enroll_request(request, Role.DEVICE, even_if_stale=True)
        return new


class OtherKeys(Guards):
    def test_an_admins_earlier_key_is_named(self):
        for role in Role.ADMIN, Role.DEVICE:
            tablet, old = self.member(self.root, role)
            earlier = self.root.earlier_keys(self.move(self.root, old, tablet).key())
            self.assertEqual(earlier, [EarlierKey(key=old.key(), was_admin=role is Role.ADMIN)])

    def test_a_paper_covers_the_earlier_key_unless_that_was_an_admins(self):
        for role, standing in (Role.ADMIN, Standing.TRUSTED), (Role.DEVICE, Standing.REVOKED):
            tablet, old = self.member(self.root, role)
            paper = self.root.paper(self.root.plan_revocation(self.move(self.root, old, tablet).key()))
            self.assertEqual(self.root.explain(old.key()).standing, Standing.TRUSTED)
            self.root.add_facts([fact.encoded for fact in read_paper(paper)])
            self.assertEqual(self.root.explain(old.key()).standing, standing)

    def test_a_bundle_has_the_revocation_of_the_earlier_key(self):
        tablet, old = self.member(self.root)
        new = self.move(self.root, old, tablet).key()
        self.root.revoke(self.root.plan_revocation(new))
        self.root.revoke_earlier_keys(new, [old.key()])
        tablet.add_facts([fact.encoded for fact in read_bundle(self.root.bundle([new]))])
        self.assertEqual(tablet.explain(old.key()).standing, Standing.REVOKED)

    def test_a_device_that_has_moved_still_hears_datagrams(self):
        (tablet, old), (stolen, _), new = self.member(self.root), self.member(self.root), new_signer()
        self.gather(tablet)
        saved, invitation = tablet.credentials(old.key()), Invitation.read(self.root.invite())
        new.request(invitation, old=old, device=tablet)
        tablet.shut_down()
        moved = self.keep(Device.open_invited(self.folder(old.key()), new, invitation, old_credentials=saved))
        self.root.revoke(self.root.plan_revocation(stolen.key()))
        moved.hear_datagram(self.root.datagram(stolen.key(), 200))
        self.assertEqual(moved.explain(stolen.key()).standing, Standing.REVOKED)

    def test_a_request_for_a_second_sponsor_is_no_newcomers(self):
        (alma, _), (sam, _) = self.member(self.root, Role.ADMIN), self.member(self.root, Role.ADMIN)
        tablet, _ = self.member(alma)
        request = tablet.request(Invitation.read(sam.invite()), Person(lambda: True), even_if_stale=True)
        with self.assertRaisesRegex(MeetsyncError, "even_if_known"):
            sam.enroll_request(request, Role.DEVICE, even_if_stale=True)
        sam.enroll_request(request, Role.DEVICE, even_if_stale=True, even_if_known=True)

    def test_a_revocation_that_comes_while_the_key_store_waits_stops_a_rescue(self):
        meanwhile = []

        class Waiting(OpenSslKey):
            def sign(self, message):
                while meanwhile:
                    alma.add_facts([meanwhile.pop().encoded])
                return super().sign(message)

        alma = self.join(Signer.from_key_store(Waiting(self.folder("key.pem"))), Role.ADMIN)
        (tablet, old), new = self.member(alma), new_signer()
        request = new.request(Invitation.read(alma.invite()), old=old, device=tablet, give_up_key=True)
        self.root.revoke(self.root.plan_revocation(old.key()))
        meanwhile.extend(read_bundle(self.root.bundle([old.key()])))
        with self.assertRaisesRegex(MeetsyncError, "even_if_revoked"):
            alma.enroll_request(request, Role.DEVICE, even_if_stale=True)
        self.assertEqual(alma.explain(new.key()).standing, Standing.UNKNOWN)

    def test_an_admins_key_is_given_up_only_on_a_persons_word(self):
        (alma, old), invitation = self.member(self.root, Role.ADMIN), Invitation.read(self.root.invite())
        self.assertEqual(alma.plan_move(invitation).risks, [MoveRisk.ADMIN_KEY])
        with self.assertRaisesRegex(MeetsyncError, "give_up_key"):
            new_signer().request(invitation, old=old, device=alma)

    def test_a_request_that_came_to_nothing_passes_the_trail_on_and_the_subkeys_have_ended(self):
        (tablet, old), void, subkey = self.member(self.root), new_signer(), new_signer()
        tablet.enroll(subkey.consent(tablet.network(), tablet.key()), Role.SUBKEY, even_if_stale=True)
        last = void.request(Invitation.read(self.root.invite()), old=old, device=tablet)
        self.assertEqual(tablet.explain(subkey.key()).standing, Standing.REVOKED)
        new = self.move(self.root, void, None, last_request=last).key()
        self.assertEqual(self.root.replaced_keys().keys, [ReplacedKey(key=old.key(), by=new, was_admin=False)])
        self.assertEqual(self.root.unrevoked_earlier_keys(new), EarlierKeys(to_end=[old.key()], left=[void.key()], is_complete=True))
        self.assertEqual(self.root.revoke_earlier_keys(new, [old.key()]), EarlierKeys(to_end=[], left=[void.key()], is_complete=True))

    def test_a_promotion_that_the_sponsor_has_not_heard_of_is_told_to_it(self):
        alma, _ = self.member(self.root, Role.ADMIN)
        tablet, old = self.member(alma)
        consent = tablet.consent(Invitation.read(self.root.invite()), Person(lambda: True), even_if_stale=True)
        self.root.enroll(consent, Role.ADMIN, even_if_stale=True, even_if_known=True)
        self.gather(tablet)
        for device, last in (tablet, None), (None, old.request(Invitation.read(alma.invite()))):
            earlier = alma.earlier_keys(self.move(alma, old, device, last_request=last).key())
            self.assertEqual(earlier, [EarlierKey(key=old.key(), was_admin=True)])

    def test_also_by_a_wiped_device_that_has_heard_only_that_sponsor(self):
        alma, _ = self.member(self.root, Role.ADMIN)
        (promoted, old), (_, other) = self.member(alma), self.member(alma)
        consent = promoted.consent(Invitation.read(self.root.invite()), Person(lambda: True), even_if_stale=True)
        self.root.enroll(consent, Role.ADMIN, even_if_stale=True, even_if_known=True)
        for signer, peers, was_admin in (old, [alma], True), (other, [alma, self.root], False):
            wiped = self.keep(Device.open(self.folder(f"wiped-{signer.key()}"), signer, alma.credentials(signer.key())))
            for peer in peers:
                self.meet(wiped, peer)
            self.assertTrue(wiped.status().caught_up)
            earlier = alma.earlier_keys(self.move(alma, signer, wiped).key())
            self.assertEqual(earlier, [EarlierKey(key=signer.key(), was_admin=was_admin)])

    def test_the_later_keys_of_a_tablet_that_has_moved_twice_are_named(self):
        (alma, _), (bea, _) = self.member(self.root, Role.ADMIN), self.member(self.root, Role.ADMIN)
        tablet, old = self.member(alma)
        second = self.move(bea, old, tablet)
        third = self.move(self.root, second, None, last_request=second.request(Invitation.read(bea.invite())))
        self.gather(bea, alma)
        alma.revoke(alma.plan_revocation(old.key()))
        self.assertEqual(alma.later_keys(old.key()), LaterKeys(keys=[second.key(), third.key()], is_complete=True))


class KnownKeys(Guards):
    def assert_refused(self, signer, standing, **options):
        request = signer.request(Invitation.read(self.root.invite()))
        for enroll, asked in (self.root.enroll_request, request), (self.root.enroll, self.root.read_request(request).consent):
            with self.assertRaises(MeetsyncError.KnownKey) as refused:
                enroll(asked, Role.DEVICE, even_if_stale=True, **options)
            self.assertEqual(refused.exception.standing, standing)
        return request

    def test_a_cut_off_key_needs_a_persons_word_also_after_a_compaction(self):
        alma, _ = self.member(self.root, Role.ADMIN)
        _, stolen = self.member(alma)
        self.assert_refused(stolen, Standing.TRUSTED)
        self.root.sign_roster(TEAM, [stolen.key()], even_if_stale=True)
        self.root.revoke(self.root.plan_revocation(alma.key()))
        self.assert_refused(stolen, Standing.CUT_OFF)
        self.root.compact()
        self.assertEqual(self.root.explain(stolen.key()).standing, Standing.UNKNOWN)
        request = self.assert_refused(stolen, Standing.UNKNOWN)
        self.root.enroll_request(request, Role.DEVICE, even_if_stale=True, even_if_known=True)
        self.assertEqual(self.root.explain(stolen.key()).standing, Standing.TRUSTED)

    def test_a_rescue_needs_a_persons_word_if_the_key_is_revoked_after_the_request_was_read(self):
        tablet, old = self.member(self.root)
        new = new_signer()
        request = new.request(Invitation.read(self.root.invite()), old=old, device=tablet)
        self.root.read_request(request)
        self.root.revoke(self.root.plan_revocation(old.key()))
        with self.assertRaisesRegex(MeetsyncError, "may be its thief"):
            self.root.enroll_request(request, Role.DEVICE, even_if_stale=True)
        self.assertEqual(self.root.explain(new.key()).standing, Standing.UNKNOWN)
        self.root.enroll_request(request, Role.DEVICE, even_if_stale=True, even_if_revoked=True)
        self.assertEqual(self.root.explain(new.key()).standing, Standing.TRUSTED)

    def test_no_word_helps_a_revoked_key(self):
        _, stolen = self.member(self.root)
        self.root.revoke(self.root.plan_revocation(stolen.key()))
        self.assert_refused(stolen, Standing.REVOKED, even_if_known=True)


class UndoneRemovals(Guards):
    def test_one_is_flagged(self):
        (sam, _), (cora, _) = self.member(self.root, Role.ADMIN), self.member(self.root, Role.ADMIN)
        ben, ana, dan = (self.member(self.root)[1].key() for _ in range(3))

        def edit(admin, members):
            admin.edit_roster(TEAM, admin.roster_to_edit(TEAM).basis, members, even_if_stale=True)

        edit(sam, [ben])
        self.gather(sam, cora)
        edit(sam, [])
        edit(cora, [ben, ana])
        edit(cora, [ben, ana, dan])
        self.gather(sam, cora)
        self.assertTrue(sam.is_allowed(ben, TEAM))
        for page in sam.flagged_conflicts(), sam.unsettled_conflicts(TEAM):
            self.assertEqual([conflict.brought_back for conflict in page.conflicts], [[ben]])
        edit(sam, [ana, dan])
        self.assertEqual(sam.flagged_conflicts().conflicts, [])

    def test_a_roster_that_would_not_be_in_force_is_refused(self):
        ben = self.member(self.root)[1].key()
        for members in [ben], []:
            self.root.sign_roster(TEAM, members, even_if_stale=True)
        with self.assertRaisesRegex(MeetsyncError.InvalidArgument, f"lets in {ben[:16]}"):
            self.root.sign_roster(TEAM, [self.root.key()], version=2, even_if_stale=True)
        self.assertEqual(self.root.roster_to_edit(TEAM).in_force.version, 2)

    def test_an_admin_confirms_an_undone_addition(self):
        (sam, _), (cora, _) = self.member(self.root, Role.ADMIN), self.member(self.root, Role.ADMIN)
        ben = self.member(self.root)[1].key()
        sam.sign_roster(TEAM, [ben], even_if_stale=True)
        cora.sign_roster(TEAM, [], version=2, even_if_stale=True)
        self.gather(sam, cora)
        self.assertEqual([conflict.left_out for conflict in cora.flagged_conflicts().conflicts], [[ben]])
        cora.edit_roster(TEAM, cora.roster_to_edit(TEAM).basis, [], even_if_stale=True, confirmed=[ben])
        self.assertEqual(cora.flagged_conflicts().conflicts, [])
