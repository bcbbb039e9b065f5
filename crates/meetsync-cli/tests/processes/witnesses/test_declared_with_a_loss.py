"""An operator declares a store current that has lost a roster."""

import shutil
import unittest
import zlib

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

    def test_it_is_restored_twice(self):
        backup = shutil.copytree(self.alma.dir / "store", self.home / "backup")
        self.sign(self.alma.key)
        self.restore(backup)
        self.assertNotEqual(self.alma.run("declare-current", "--yes").returncode, 0)
        self.restore(backup)
        self.assert_it_becomes_no_witness()

    def test_it_is_from_before_a_provisioning(self):
        backup = shutil.copytree(self.alma.dir / "store", self.home / "backup")
        self.root.ok("snapshot", self.home / "snapshot")
        self.alma.ok("provision", self.home / "snapshot")
        self.sign(self.alma.key)
        self.restore(backup)
        self.assert_it_becomes_no_witness()

    def test_the_second_copy_moves_at_that_start(self):
        backup = shutil.copytree(self.alma.dir / "store", self.home / "backup")
        self.sign(self.alma.key)
        self.restore(backup)
        (self.alma.dir / "config.toml").write_text('never_restored = "../card"\n')
        self.assert_it_becomes_no_witness()

    def test_its_head_was_copied_before_its_last_commit(self):
        earlier = shutil.copytree(self.alma.dir / "store", self.home / "earlier")
        self.alma.sponsor("newcomer")
        backup = shutil.copytree(self.alma.dir / "store", self.home / "backup")
        for name in "head", "acknowledged":
            shutil.copy(earlier / name, backup)
        self.sign(self.alma.key)
        self.restore(backup)
        self.assert_it_becomes_no_witness()

    def test_it_is_renamed_and_comes_back_after_another_store(self) -> None:
        store = self.alma.dir / "store"
        aside = store.rename(self.home / "aside")
        self.alma.meet(self.root)
        self.sign(self.alma.key)
        shutil.rmtree(store)
        aside.rename(store)
        self.assert_it_becomes_no_witness()

    def test_a_moved_store_returns_to_a_card_from_before_a_provisioning(self) -> None:
        config = self.alma.dir / "config.toml"
        for card in "first", "second":
            config.write_text(f'never_restored = "../{card}"\n')
            self.sign(self.alma.key)
        self.root.ok("snapshot", self.home / "snapshot")
        self.alma.ok("provision", self.home / "snapshot")
        self.restore(shutil.copytree(self.alma.dir / "store", self.home / "backup"))
        config.write_text('never_restored = "../first"\n')
        self.alma.ok("declare-current", "--yes")

    def test_control_it_is_moved_just_after_a_provisioning(self):
        self.root.ok("snapshot", self.home / "snapshot")
        self.alma.ok("provision", self.home / "snapshot")
        self.restore(shutil.copytree(self.alma.dir / "store", self.home / "backup"))
        self.alma.ok("declare-current", "--yes")


if __name__ == "__main__":
    unittest.main()
