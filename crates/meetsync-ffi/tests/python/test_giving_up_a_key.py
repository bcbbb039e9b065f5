"""An app's key and subkeys do not end for nothing."""

import shutil

from meetsync import (
    AppError,
    Device,
    Guardians,
    Invitation,
    MeetsyncError,
    MoveRisk,
    Role,
    Signer,
    Standing,
)
from support import NO_BULLETINS, NetworkTest, OpenSslKey, Person, new_signer


class GivingUp(NetworkTest):
    def member(self, sponsor, role=Role.DEVICE, signer=None):
        signer = signer or new_signer()
        sponsor.enroll(
            signer.consent(sponsor.network(), sponsor.key()),
            role,
            "north",
            even_if_stale=True,
        )
        device = self.keep(
            Device.join(
                self.folder(signer.key()),
                signer,
                sponsor.credentials(signer.key()),
                NO_BULLETINS,
            )
        )
        self.meet(device, self.root)
        return device, signer

    def subkey(self, device):
        signer = new_signer()
        device.enroll(
            signer.consent(device.network(), device.key()),
            Role.SUBKEY,
            even_if_stale=True,
        )
        return signer.key()

    def revoke(self, device):
        self.root.revoke(self.root.plan_revocation(device.key()))

    def assert_refused(self, device, old, inviter, reason, guardians=None):
        subkey = self.subkey(device)
        with self.assertRaisesRegex(MeetsyncError, reason):
            new_signer().request(
                Invitation.read(inviter.invite()),
                guardians,
                old=old,
                device=device,
                give_up_key=True,
            )
        self.assertEqual(device.explain(subkey).standing, Standing.TRUSTED)

    def test_not_for_a_sponsor_that_has_fallen_or_is_the_device_itself(self):
        (tablet, old), (stolen, _) = (
            self.member(self.root),
            self.member(self.root, Role.ADMIN),
        )
        below, _ = self.member(stolen, Role.ADMIN)
        self.meet(tablet, self.root)
        self.revoke(stolen)
        self.meet(tablet, self.root)
        for inviter in stolen, below, tablet:
            self.assert_refused(tablet, old, inviter, "cannot enroll this device")

    def test_not_for_a_guardian_that_is_revoked_or_is_the_old_key(self):
        tablet, old = self.member(self.root)
        stolen, _ = self.member(self.root)
        self.revoke(stolen)
        self.meet(tablet, self.root)
        for key in stolen.key(), old.key():
            guardians = Guardians(keys=[key], quorum=1)
            self.assert_refused(tablet, old, self.root, "the guardian", guardians)

    def test_not_for_another_network(self):
        foreign = self.keep(Device.found(self.folder("foreign"), new_signer()))
        self.assert_refused(*self.member(self.root), foreign, "another network")

    def test_nor_if_the_app_leaves_its_device_out(self):
        foreign = self.keep(Device.found(self.folder("foreign"), new_signer()))
        _, old = self.member(self.root)
        invitation = Invitation.read(foreign.invite())
        with self.assertRaises(MeetsyncError):
            new_signer().request(invitation, old=old, give_up_key=True)

    def test_not_a_roots(self):
        old = new_signer()
        self.root = self.keep(Device.found(self.folder("founder"), old))
        self.assert_refused(
            self.root, old, self.member(self.root, Role.ADMIN)[0], "is a root"
        )

    def test_no_subkey_ends_if_the_new_key_store_fails_to_sign_the_request(self):
        class SignsOnce(OpenSslKey):
            def sign(self, message):
                if self.signatures:
                    raise AppError.Failed("the user has cancelled")
                return super().sign(message)

        tablet, old = self.member(self.root)
        subkey, new = (
            self.subkey(tablet),
            Signer.from_key_store(SignsOnce(self.folder("new.pem"))),
        )
        with self.assertRaises(MeetsyncError.Signing):
            new.request(Invitation.read(self.root.invite()), old=old, device=tablet)
        self.assertEqual(tablet.explain(subkey).standing, Standing.TRUSTED)

    def test_the_folder_passes_on_the_revocations_that_do_not_fit_the_request(self):
        (tablet, old), new, invitation = (
            self.member(self.root),
            new_signer(),
            Invitation.read(self.root.invite()),
        )
        subkeys = [self.subkey(tablet) for _ in range(8)]
        self.meet(tablet, self.root)
        self.root.enroll_request(
            new.request(invitation, old=old, device=tablet),
            Role.DEVICE,
            even_if_stale=True,
        )
        self.assertEqual(self.root.explain(subkeys[0]).standing, Standing.TRUSTED)
        tablet.shut_down()
        self.meet(
            self.keep(Device.open_invited(self.folder(old.key()), new, invitation)),
            self.root,
        )
        self.assertEqual(
            {self.root.explain(key).standing for key in subkeys}, {Standing.REVOKED}
        )

    def wiped_after_its_sponsors_fall(self, is_handed_over):
        (leaver, _), (successor, _) = (
            self.member(self.root, Role.ADMIN),
            self.member(self.root, Role.ADMIN),
        )
        admin, signer = self.member(leaver, Role.ADMIN)
        saved = admin.credentials(admin.key())
        if is_handed_over:
            admin.consent_to_successor(
                leaver.key(), Invitation.read(successor.invite()), Person(lambda: True)
            )
            self.meet(admin, self.root)
            self.meet(successor, self.root)
            successor.take_over(
                leaver.key(), [admin.key()], successor.plan_takeover(leaver.key()).basis
            )
            self.meet(successor, self.root)
        self.revoke(leaver)
        self.meet(admin, self.root)
        admin.shut_down()
        shutil.rmtree(self.folder(signer.key()))
        return self.keep(Device.open(self.folder(signer.key()), signer, saved))

    def test_a_wiped_app_that_was_handed_over_is_sent_to_catch_up(self):
        admin = self.wiped_after_its_sponsors_fall(is_handed_over=True)
        self.assertEqual(
            admin.plan_move(Invitation.read(self.root.invite())).risks,
            [MoveRisk.FORGOTTEN_KEY],
        )
        self.assertTrue(admin.status().stale.is_NOT_CAUGHT_UP())
        self.meet(admin, self.root)
        self.assertEqual(admin.status().standing, Standing.TRUSTED)

    def test_control_one_that_was_not_is_sent_to_be_rescued_once_a_peer_has_refused_it(
        self,
    ):
        admin = self.wiped_after_its_sponsors_fall(is_handed_over=False)
        self.meet(admin, self.root)
        self.assertTrue(admin.status().stale.is_EXCLUDED())
