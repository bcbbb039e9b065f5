"""`never_restored` lies on a card, which is not mounted at one start."""

import os
import subprocess
import unittest

from support import GIVE_UP_SECONDS, PROGRAM, ProcessTest

WITH_A_CARD = """
program=$1 folder=root
start() { "$program" --dir $folder list teams > /dev/null && echo starts || echo refuses; }
mkdir card mnt; mount -t tmpfs none card; mount --bind card mnt
echo 'never_restored = "../mnt/meetsync"' > root/config.toml
start > /dev/null
"""


class UnmountedCopy(ProcessTest):
    def assert_prints(self, script, words):
        self.founder()
        command = ["unshare", "-rm", "sh", "-ec", WITH_A_CARD + script, "sh", os.path.abspath(PROGRAM)]
        done = subprocess.run(command, cwd=self.home, capture_output=True, text=True, timeout=GIVE_UP_SECONDS, check=False)
        self.assertEqual(done.stdout.split(), words.split(), done.stderr)
        self.assertEqual("Mount its volume" in done.stderr, "refuses" in words)

    def test_it_waits_for_the_card_and_leaves_nothing_under_it(self):
        self.assert_prints("umount mnt; start; ls mnt; mount --bind card mnt; start", "refuses starts")

    def test_so_it_does_with_a_renamed_folder_and_another_place(self):
        self.assert_prints("umount mnt; mv root new; folder=new; : > new/config.toml; start", "refuses")

    def test_so_does_a_folder_that_is_restored_from_nothing(self):
        restore = "cp -a root backup; rm -r backup/store.revocations root; cp -a backup root"
        self.assert_prints(f"{restore}; umount mnt; start; ls mnt; mount --bind card mnt; start", "refuses starts")

    def test_a_copy_from_before_the_card_does_not_stand_in_for_it(self):
        without = "umount mnt; rm -r card/meetsync root/store.revocations*; start"
        self.assert_prints(f"{without}; cp -a mnt/meetsync card; mount --bind card mnt; start; umount mnt; start", "starts starts refuses")

    def test_the_folder_leaves_the_card_and_keeps_its_path(self):
        self.assert_prints("umount mnt; mv card/meetsync mnt; start; start", "starts starts")

    def test_the_card_is_renamed_with_the_devices_folder(self):
        inside = "mkdir root/in; mount -t tmpfs none root/in; sed -i s,../mnt,in, root/config.toml; start"
        self.assert_prints(f"{inside}; mv root new; folder=new; start; umount new/in; start", "starts starts refuses")

    def test_a_card_can_be_given_up(self):
        self.assert_prints("umount mnt; start; rm root/store.revocations-at root/store.revocations; start", "refuses starts")

    def test_control_the_host_has_moved_the_folder_off_the_card(self):
        self.assert_prints("mv mnt/meetsync .; umount mnt; sed -i s,mnt/,, root/config.toml; start; start", "starts starts")

    def test_control_the_card_has_lost_the_folder(self):
        self.assert_prints("rm -r mnt/meetsync; start", "starts")


if __name__ == "__main__":
    unittest.main()
