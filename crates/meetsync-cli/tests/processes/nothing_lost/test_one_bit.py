"""One flipped bit is found and mended, and the device stays caught up."""

import os
import shutil
import unittest

from support import ProcessTest, comes_to_hold


class FlippedAtACursor(ProcessTest):
    def damage(self, records_before):
        """Returns the cursor at which the damaged record begins."""
        self.root = root = self.founder().serve()
        for version in range(1, 301):
            body = {"team": "a", "members": [], "version": version, "even_if_stale": True}
            self.assertEqual(root.api("POST", "/v1/rosters", body)[0], 200)
        # It flushes the index, so that a start does not read the log.
        root.ok("snapshot", self.home / "snapshot")
        shutil.rmtree(self.home / "snapshot")
        cursor = root.api("GET", f"/v1/arrivals?limit={records_before}")[1]["next"]
        root.stop()
        with open(root.dir / "store/facts-000000000000", "r+b") as log:
            at = (cursor >> 24) + 30
            os.pwrite(log.fileno(), bytes([os.pread(log.fileno(), 1, at)[0] ^ 1]), at)
        root.serve(log="off")
        return cursor

    def assert_all_are_listed(self):
        def listed():
            status, body = self.root.api("GET", "/v1/arrivals?after=0")
            self.assertNotEqual(status, 410, "cursor 0 is called unknown")
            return status == 200 and len(body["ids"]) == 300

        self.assertTrue(comes_to_hold(listed))

    def test_a_listing_from_the_start(self):
        self.damage(256)
        self.assert_all_are_listed()

    def test_control_with_the_bit_in_the_next_record(self):
        self.damage(257)
        self.assert_all_are_listed()

    def test_a_true_cursor_is_told_of_the_damage(self):
        cursor = self.damage(100)
        self.assertEqual(self.root.api("GET", f"/v1/arrivals?after={cursor}")[1]["error"]["code"], "damaged")


class FlippedBeforeAFlush(ProcessTest):
    def sign(self):
        self.assertEqual(self.root.api("POST", "/v1/rosters", {"team": "a", "members": [], "even_if_stale": True})[0], 200)

    def flush(self):
        self.root.ok("snapshot", self.home / "snapshot")
        shutil.rmtree(self.home / "snapshot")

    def check(self, bytes_from_the_end, flushes=True):
        self.root = root = self.founder().serve(log="off")
        self.sign()
        self.flush()
        with open(root.dir / "store/facts-000000000000", "r+b") as log:
            at = log.seek(-bytes_from_the_end, os.SEEK_END)
            os.pwrite(log.fileno(), bytes([os.pread(log.fileno(), 1, at)[0] ^ 4]), at)
        root.api("POST", "/v1/rosters", {"team": "b", "members": [], "even_if_stale": True})
        if flushes:
            self.flush()
        self.assertTrue(comes_to_hold(lambda: root.api("POST", "/v1/audit", {})[0] == 200))
        status = root.api("GET", "/v1/status")[1]
        self.assertEqual((bool(status["mended"]), status["facts"]), (True, 3))
        self.assertTrue(status["caught_up"], "it has to catch up again")

    def test_in_the_checksum(self):
        self.check(1)

    def test_control_just_before_the_checksum(self):
        self.check(5)

    def test_control_with_no_flush(self):
        self.check(1, flushes=False)


if __name__ == "__main__":
    unittest.main()
