"""An app's device names its earlier key by itself, although its sponsor got only the consent."""

import shutil
import unittest

from known_issues import known_issue
from meetsync import Device, Invitation, Role, Signer, random_seed
from support import NO_BULLETINS, NetworkTest, new_signer


class RequestWithoutItsTrail(NetworkTest):
    def assert_the_root_is_told(self, is_device_given, is_app_restarted, is_wiped=False):
        old, seed, invitation = new_signer(), random_seed(), Invitation.read(self.root.invite())
        first_request, new = old.request(invitation), Signer.from_seed(seed)
        tablet = self.join(old)
        self.meet(tablet, self.root)
        given = {"device": tablet} if is_device_given else {"last_request": first_request}
        request = new.request(invitation, old=old, **given)
        tablet.shut_down()
        if is_wiped:
            shutil.rmtree(self.folder(old.key()))
        self.root.enroll(self.root.read_request(request).consent, Role.DEVICE, "north", even_if_stale=True)
        new = Signer.from_seed(seed) if is_app_restarted else new
        # Shutting down waits for what the background thread has to sign.
        for _ in range(3):
            moved = self.keep(Device.open_invited(self.folder(old.key()), new, invitation, NO_BULLETINS))
            self.meet(moved, self.root)
            moved.shut_down()
        self.assertEqual([one.key for one in self.root.replaced_keys().keys], [old.key()], "nobody names the old key")

    def test_also_if_the_app_is_killed_before_it_opens_the_device(self):
        self.assert_the_root_is_told(is_device_given=True, is_app_restarted=True)

    def test_and_if_the_request_was_made_without_the_device(self):
        self.assert_the_root_is_told(is_device_given=False, is_app_restarted=False)

    @known_issue(1015, "nobody names the old key")
    def test_and_if_the_folder_is_lost_before_the_first_meeting(self):
        self.assert_the_root_is_told(is_device_given=True, is_app_restarted=True, is_wiped=True)

    @known_issue(1015, "nobody names the old key")
    def test_and_if_it_was_made_without_the_device_and_the_app_is_killed(self):
        self.assert_the_root_is_told(is_device_given=False, is_app_restarted=True)


class OpenConnections(NetworkTest):
    def test_only_those_of_a_revoked_key_must_end(self):
        ana, ben = self.join().key(), self.join().key()
        self.root.revoke(self.root.plan_revocation(ana))
        self.assertEqual([self.root.must_disconnect(key) for key in (ana, ben)], [True, False])


if __name__ == "__main__":
    unittest.main()
