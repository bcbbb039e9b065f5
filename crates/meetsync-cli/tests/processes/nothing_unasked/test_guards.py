"""Refusals that must outlast a compaction or a wipe, and those of unknown arguments."""

import json
import shutil
import unittest

from support import ERROR, ProcessTest


class CutOffAsker(ProcessTest):
    def assert_cosign_refuses(self, is_compacted):
        root = self.founder().serve()
        admin, honest = root.sponsor("admin", "--role", "admin"), root.sponsor("honest")
        admin.meet(root)
        stolen, ward = admin.sponsor("stolen"), self.device("ward")
        admin.meet(root)
        invitation = root.ok("invite", "--guardian", stolen.key, "--guardian", honest.key)["invitation"]
        root.ok("enroll", ward.ok("join", invitation, "--yes")["request"], "--yes", "--even-if-stale")
        for guardian in stolen, honest:
            guardian.meet(root)
        root.ok("revoke", admin.key, "--yes")
        honest.meet(root)
        if is_compacted:
            honest.ok("compact", "--yes")
        petition = json.loads(stolen.run("--json", "revoke", ward.key).stdout)["petition"]
        self.assertEqual(honest.run("cosign", petition, "--yes").returncode, ERROR)

    def test_after_compact(self):
        self.assert_cosign_refuses(True)

    def test_control_without(self):
        self.assert_cosign_refuses(False)

    def test_where_the_ward_is_unknown_too(self):
        root = self.founder().serve()
        admin, honest = root.sponsor("admin", "--role", "admin"), root.sponsor("honest")
        for device in admin, honest:
            device.meet(root)
        stolen, ward = admin.sponsor("stolen"), self.device("ward")
        admin.meet(root)
        invitation = root.ok("invite", "--guardian", stolen.key, "--guardian", honest.key)["invitation"]
        root.ok("enroll", ward.ok("join", invitation, "--yes")["request"], "--yes", "--even-if-stale")
        stolen.meet(root)
        root.ok("revoke", admin.key, "--yes")
        honest.ok("import", root.ok("export", "--urgent")["bundle"])
        petition = json.loads(stolen.run("--json", "revoke", ward.key).stdout)["petition"]
        self.assertEqual(honest.run("cosign", petition, "--yes").returncode, ERROR)
        honest.ok("cosign", petition, "--yes", "--even-if", "unknown")


class WipedAndDeclared(ProcessTest):
    def assert_an_empty_store_refuses(self, was_any_key_revoked):
        root = self.founder().serve()
        tablet, other = root.sponsor("tablet"), root.sponsor("other")
        if was_any_key_revoked:
            root.ok("revoke", other.key, "--yes")
        tablet.meet(root)
        shutil.rmtree(tablet.dir / "store")
        done = tablet.run("declare-current", "--yes")
        self.assertNotEqual(done.returncode, 0, done.stdout)

    def test_in_a_network_with_a_revocation(self):
        self.assert_an_empty_store_refuses(True)

    def test_control_with_none(self):
        self.assert_an_empty_store_refuses(False)


class UnknownArguments(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.key = self.root.sponsor("tablet").key
        self.plan = self.root.serve().api("GET", f"/v1/revocation-plan?key={self.key}")[1]

    def assert_is_refused(self, path, body):
        self.assertEqual(self.root.api("POST", path, body)[0], 400)

    def test_in_summaries(self):
        self.assert_is_refused("/v1/summaries", {"keys": [self.key], "scope": "north"})

    def test_in_unenrolled(self):
        self.assert_is_refused("/v1/unenrolled", {"keys": [self.key], "team": "north"})

    def test_in_a_plan(self):
        self.assert_is_refused("/v1/revocations", {"key": self.key, "plan": {**self.plan, "dry_run": True}})

    def test_control_beside_a_plan(self):
        self.assert_is_refused("/v1/revocations", {"key": self.key, "plan": self.plan, "dry_run": True})


if __name__ == "__main__":
    unittest.main()
