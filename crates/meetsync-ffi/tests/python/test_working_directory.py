"""An app names its folder by a relative path, and later changes its working directory."""

import os
import time
import unittest

from meetsync import *
from support import NetworkTest, new_signer


class WorkingDirectory(NetworkTest):
    def setUp(self):
        super().setUp()
        self.addCleanup(os.chdir, os.getcwd())

    def start_in(self, name, is_relative):
        """A new admin whose folder is NAME/store. The working directory is left at NAME."""
        (self.home / name).mkdir()
        os.chdir(self.home / name)
        signer = new_signer()
        self.enroll(signer, Role.ADMIN)
        credentials, whole = self.root.credentials(signer.key()), str(self.home / name / "store")
        device = self.keep(Device.join("store" if is_relative else whole, signer, credentials))
        return device, lambda: self.keep(Device.open(whole, signer, credentials))

    def assert_answers_after_a_meeting(self, is_relative):
        app, _ = self.start_in("app", is_relative)
        os.chdir(self.home)
        for _ in range(3):
            self.assertEqual(self.meet(app, self.root)[0].outcome, Outcome.COMPLETE)
        self.assertIsNone(app.status().stale)

    def assert_keeps_to_its_own_folder(self, is_relative):
        first, _ = self.start_in("first", is_relative)
        self.meet(first, self.root)
        second, reopen = self.start_in("second", is_relative)
        self.meet(second, self.root)
        second.shut_down()
        for number in range(1500):
            first.sign_roster(f"north/t{number}", [], even_if_stale=True)
        time.sleep(2)
        first.shut_down()
        self.assertTrue(reopen().status().caught_up)

    def test_it_answers_after_a_complete_meeting(self):
        self.assert_answers_after_a_meeting(is_relative=True)

    def test_control_it_answers_with_a_whole_path(self):
        self.assert_answers_after_a_meeting(is_relative=False)

    def test_it_does_not_write_into_another_devices_store(self):
        self.assert_keeps_to_its_own_folder(is_relative=True)

    def test_control_it_does_not_with_a_whole_path(self):
        self.assert_keeps_to_its_own_folder(is_relative=False)


if __name__ == "__main__":
    unittest.main()
