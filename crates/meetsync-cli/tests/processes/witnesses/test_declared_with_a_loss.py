"""An operator declares a store current that has lost a roster."""

import shutil
import unittest
import zlib

from known_issues import known_issue
from test_lost_removals import LostRemoval


def rewrite_as_release_0_2_0(manifest):
    """It knows all but the last two bytes before the checksum, which note the losses."""
    fields = manifest.read_bytes()[:-6]
    manifest.write_bytes(fields + zlib.crc32(bytes(8) + fields).to_bytes(4, "little"))


class DeclaredWithALoss(LostRemoval):
    def assert_it_becomes_no_witness(self):
        self.assertFalse(self.alma.ok("status")["caught_up"])
        self.alma.run("declare-current", "--yes")
        self.assertFalse(self.alma.ok("status")["confirmed"], "it is a witness")

    def test_control_this_release_has_noticed_the_loss(self):
        self.lose(self.sign(self.alma.key))
        self.alma.stop()
        self.assert_it_becomes_no_witness()

    def test_release_0_2_0_has_written_the_manifest_since(self):
        self.lose(self.sign(self.alma.key))
        self.alma.stop()
        rewrite_as_release_0_2_0(self.alma.dir / "store/manifest")
        self.assert_it_becomes_no_witness()

    def test_an_old_store_lacks_only_a_roster(self):
        backup = shutil.copytree(self.alma.dir / "store", self.home / "backup")
        self.sign(self.alma.key)
        shutil.rmtree(self.alma.dir / "store")
        backup.rename(self.alma.dir / "store")
        self.assert_it_becomes_no_witness()

    def restore(self, backup):
        shutil.rmtree(self.alma.dir / "store")
        shutil.copytree(backup, self.alma.dir / "store")

    @known_issue(4350, "it is a witness")
    def test_it_is_restored_twice(self):
        backup = shutil.copytree(self.alma.dir / "store", self.home / "backup")
        self.sign(self.alma.key)
        self.restore(backup)
        self.assertNotEqual(self.alma.run("declare-current", "--yes").returncode, 0)
        self.restore(backup)
        self.assert_it_becomes_no_witness()

    @known_issue(4350, "it is a witness")
    def test_it_is_from_before_a_provisioning(self):
        backup = shutil.copytree(self.alma.dir / "store", self.home / "backup")
        self.root.ok("snapshot", self.home / "snapshot")
        self.alma.ok("provision", self.home / "snapshot")
        self.sign(self.alma.key)
        self.restore(backup)
        self.assert_it_becomes_no_witness()


if __name__ == "__main__":
    unittest.main()
