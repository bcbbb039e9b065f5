"""A daemon whose repair takes long. `full_size/test_short_runs.py` has the same with three million facts."""

import unittest

from support import NO, YES, ProcessTest, comes_to_hold


class RevokedDuringARepair(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.tablet, self.uninformed, self.stolen = map(self.root.sponsor, ["tablet", "uninformed", "stolen"])
        for device in self.tablet, self.uninformed:
            device.serve().meet(self.root)
        self.tablet.stop()
        (self.tablet.dir / "store/head").unlink()
        # The repair cannot replace the manifest until this is gone.
        self.obstacle = self.tablet.dir / "store/manifest.new"
        self.obstacle.mkdir()
        self.tablet.serve(log="off")
        self.assertEqual(self.tablet.api("GET", "/v1/status")[1]["error"]["code"], "damaged")
        self.revocation = self.root.api("POST", "/v1/revocations", {"key": self.stolen.key})[1]["bytes"]

    def assert_it_stays_revoked(self):
        self.tablet.daemon.kill()
        self.tablet.daemon.wait()
        self.obstacle.rmdir()
        self.tablet.serve()
        self.assertTrue(comes_to_hold(lambda: self.tablet.api("GET", "/v1/status")[0] == 200))
        self.tablet.meet(self.uninformed)
        self.assertTrue(comes_to_hold(lambda: self.tablet.standing(self.stolen.key) == "revoked", 10))

    def test_by_the_operator(self):
        self.assertEqual(self.tablet.api("POST", "/v1/facts", {"facts": [self.revocation]})[0], 200)
        self.assert_it_stays_revoked()

    def test_by_a_carrier_that_calls(self):
        self.root.run("meet", self.tablet.address)
        self.assert_it_stays_revoked()


class ImportedDuringARepair(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.tablet, self.uninformed, self.stolen = map(self.root.sponsor, ["tablet", "uninformed", "stolen"])
        for device in self.tablet, self.uninformed:
            device.serve().meet(self.root)
        self.tablet.stop()
        (self.tablet.dir / "store/head").unlink()
        # As in test_repairing.py: the repair cannot replace the manifest until this is gone.
        self.obstacle = self.tablet.dir / "store/manifest.new"
        self.obstacle.mkdir()
        self.tablet.serve(log="off")
        self.assertEqual(self.tablet.api("GET", "/v1/status")[1]["error"]["code"], "damaged")
        self.paper = self.root.ok("revoke", self.stolen.key, "--for-later", "--yes")["paper"]
        self.revocation = self.root.ok("revoke", self.stolen.key, "--yes")["revocation"]["bytes"]
        self.picture = self.home / "urgent.png"
        self.root.ok("export", "--urgent", "--qr-file", self.picture)

    def assert_it_is_refused_after_the_repair(self):
        self.tablet.stop()
        self.obstacle.rmdir()
        self.tablet.serve()
        self.assertTrue(comes_to_hold(lambda: self.tablet.api("GET", "/v1/status")[0] == 200))
        self.tablet.meet(self.uninformed)
        done = self.tablet.run("check", self.stolen.key)
        self.assertEqual(done.returncode, NO, done.stdout + done.stderr)

    def test_a_qr_code(self):
        self.tablet.run("import", self.picture)
        self.assert_it_is_refused_after_the_repair()

    def test_a_whole_bundle(self):
        self.root.ok("export", self.home / "stick")
        self.tablet.run("import", self.home / "stick")
        self.assert_it_is_refused_after_the_repair()

    def test_a_paper_that_a_person_has_confirmed(self):
        dialogue = self.tablet.asking("import", self.paper)
        self.assertTrue(dialogue.wait_for("Put this revocation in force?"))
        dialogue.answer("yes")
        dialogue.exit()
        self.assert_it_is_refused_after_the_repair()

    def test_an_import_that_was_acknowledged_prints_one_line_and_exits_0(self):
        done = self.tablet.run("--json", "import", self.picture, "--yes")
        self.assertEqual((done.returncode, len(done.stdout.splitlines())), (YES, 1), done.stdout)

    def test_control_a_qr_code_with_yes(self):
        self.tablet.run("import", self.picture, "--yes")
        self.assert_it_is_refused_after_the_repair()

    def test_control_add(self):
        self.tablet.ok("add", "--hex", self.revocation)
        self.assert_it_is_refused_after_the_repair()


if __name__ == "__main__":
    unittest.main()
