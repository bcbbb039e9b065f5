"""`import` passes over the broken end of one file, fails in the next, and says that the first is kept."""

import unittest

from support import ProcessTest


class TwoBrokenFiles(ProcessTest):
    def assert_the_file_with_the_lost_revocation_is_named(self, is_next_whole):
        root = self.founder()
        depot, keys = root.sponsor("depot"), [root.sponsor(name).key for name in ("one", "two", "three")]
        root.ok("export", self.home / "all")
        depot.ok("import", self.home / "all")
        packets = []
        for key in keys:
            root.ok("revoke", key, "--yes")
            root.ok("export", "--urgent", "--key", key, self.home / key)
            packets.append((self.home / key).read_bytes())
        first, second = self.home / "first", self.home / "second"
        first.write_bytes(packets[0] + packets[1][:60])
        second.write_bytes(packets[2] if is_next_whole else packets[2][:60])
        said = depot.run("import", first, second).stderr
        self.assertEqual(depot.standing(keys[1]), "trusted")
        self.assertIn(str(first)[:60], said, "it says that the first is kept")

    def test_the_next_file_is_cut_short_too(self):
        self.assert_the_file_with_the_lost_revocation_is_named(is_next_whole=False)

    def test_control_the_next_file_is_whole(self):
        self.assert_the_file_with_the_lost_revocation_is_named(is_next_whole=True)


if __name__ == "__main__":
    unittest.main()
