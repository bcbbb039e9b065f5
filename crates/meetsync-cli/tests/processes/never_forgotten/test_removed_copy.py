"""The second folder, or its files, and the files of the home are removed under a running daemon (bugs 300, 301, 304)."""

import shutil
import unittest

from support import YES, ProcessTest
from test_kept_in_repair import Waiting, homes


def empty(folder):
    for file in folder.iterdir():
        file.unlink()


def leave(_):
    pass


class RemovedHome(Waiting):
    def hand_in(self, revocations):
        # With an enrollment among them they are not acknowledged, and so do not go to the second copy.
        enrollment = self.root.api("GET", "/v1/export?after=0")[1]["facts"][0]
        self.assertNotEqual(self.tablet.api("POST", "/v1/facts", {"facts": [enrollment, *revocations]})[0], 200)

    def harm_both_files(self, harm):
        if harm is not leave:
            homes(self.tablet)[0].unlink()
        harm(self.tablet.dir / "store.revocations")

    def assert_all_stay_revoked(self, before=leave, between=leave):
        revocations = self.set_up(4)
        self.harm_both_files(before)
        self.hand_in(revocations[:2])
        self.harm_both_files(between)
        self.hand_in(revocations[2:])
        self.repair_and_meet()
        self.assertEqual(self.yeses(self.keys), [])

    def test_control_none(self):
        self.assert_all_stay_revoked()

    def test_the_folder_goes_first(self):
        self.assert_all_stay_revoked(before=shutil.rmtree)

    def test_the_folder_goes_while_some_wait(self):
        self.assert_all_stay_revoked(between=shutil.rmtree)

    def test_the_files_go_while_some_wait(self):
        self.assert_all_stay_revoked(between=empty)

    def assert_the_other_file_takes_them(self, failing):
        revocations, aside = self.set_up(4), self.home / "aside"
        self.hand_in(revocations[:1])
        file = homes(self.tablet)[failing]
        file.rename(aside)
        file.mkdir()
        self.hand_in(revocations[1:])
        self.repair_and_meet(lambda: (file.rmdir(), aside.rename(file)))
        self.assertEqual(self.yeses(self.keys), [])

    def test_the_first_file_cannot_be_written(self):
        self.assert_the_other_file_takes_them(0)

    def test_control_the_twin_cannot_be_written(self):
        self.assert_the_other_file_takes_them(1)


class RemovedSecondCopy(ProcessTest):
    def assert_a_later_revocation_outlasts_a_wipe(self, harm):
        root = self.founder().serve()
        tablet, stolen, *uninformed = map(root.sponsor, ["tablet", "stolen", "one", "two"])
        for device in tablet, *uninformed:
            device.serve().meet(root)
        harm(tablet.dir / "store.revocations")
        root.ok("revoke", stolen.key, "--yes")
        tablet.meet(root)
        tablet.stop()
        shutil.rmtree(tablet.dir / "store")
        tablet.serve()
        for device in uninformed:
            tablet.meet(device)
        self.assertNotEqual(tablet.run("check", stolen.key).returncode, YES)

    def test_control_none(self):
        self.assert_a_later_revocation_outlasts_a_wipe(leave)

    def test_the_folder_goes(self):
        self.assert_a_later_revocation_outlasts_a_wipe(shutil.rmtree)


if __name__ == "__main__":
    unittest.main()
