"""A snapshot can be older than a member's enrollment, so it does not show that her key is cut off."""

import shutil
import unittest

from support import ProcessTest


class OlderSnapshot(ProcessTest):
    def test_an_unknown_key_disconnects_only_after_a_meeting(self):
        root = self.founder().serve()
        server = root.sponsor("server")
        phone, request = root.request("phone", "--keep=south")
        phone.ok("accept", root.ok("enroll", request, "--even-if-stale", "--yes", "--scope", "south")["welcome"])
        phone.serve().ok("meet", root.address)
        root.ok("snapshot", self.home / "stick")
        alma = root.sponsor("alma", "--role", "admin", "--scope", "north")
        honest, cut_off = root.sponsor("ana").key, alma.sponsor("tablet").key
        alma.meet(root), server.meet(root)
        root.ok("revoke", alma.key, "--yes")
        shutil.rmtree(server.dir / "store")
        server.ok("provision", self.home / "stick")
        server.serve()

        def ended():
            return [server.api("GET", f"/v1/must-disconnect?key={key}")[1]["must_disconnect"] for key in (honest, cut_off)]

        self.assertEqual(ended(), [False, False])
        server.ok("meet", phone.address)
        self.assertEqual(ended(), [False, False], "that witness lacks her enrollment too")
        server.meet(root)
        self.assertEqual(ended(), [False, True])


if __name__ == "__main__":
    unittest.main()
