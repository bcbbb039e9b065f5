"""A phone hears of a new admin above its team after its last meeting. That admin has signed nothing."""

import unittest

from support import YES, ProcessTest


class NewAdmin(ProcessTest):
    def assert_it_goes_on_answering(self, *keep):
        root = self.founder().serve()
        phone, request = root.request("phone", *keep)
        phone.ok("accept", root.ok("enroll", request, "--scope", "north/a", "--even-if-stale", "--yes")["welcome"])
        self.assertEqual(root.api("POST", "/v1/rosters", {"team": "north/a", "members": [phone.key], "even_if_stale": True})[0], 200)
        phone.serve().ok("meet", root.address)
        admin = root.sponsor("admin", "--role", "admin", "--scope", "north")
        chain = root.api("GET", f"/v1/credentials?key={admin.key}")[1]["facts"]
        self.assertEqual(phone.api("POST", "/v1/facts", {"facts": chain})[0], 200)
        checked = phone.run("--json", "check", phone.key, "--team", "north/a")
        self.assertEqual(checked.returncode, YES, checked.stdout)

    def test_control_a_whole_device_goes_on_answering(self):
        self.assert_it_goes_on_answering()

    def test_so_does_a_partial_one(self):
        self.assert_it_goes_on_answering("--keep", "north")


if __name__ == "__main__":
    unittest.main()
