"""A daemon whose disk fails while it puts thousands of pending facts in force."""

import resource
import unittest

from support import YES, ProcessTest, comes_to_hold
from test_kept_in_repair import enroll


def exported(device):
    facts, after = [], 0
    while after is not None:
        status, part = device.api("GET", f"/v1/export?after={after}")
        if status != 200:
            return None
        facts, after = facts + part["facts"], part["next"]
    return facts


class HalfReleased(ProcessTest):
    def set_up(self, fails=True, suffix=""):
        """The tablet has acknowledged all that an admin has enrolled, and then that admin. The peer knows of neither."""
        self.root = self.founder(f"root{suffix}").serve()
        self.tablet, self.peer = map(self.root.sponsor, [f"tablet{suffix}", f"peer{suffix}"])
        for device in self.tablet, self.peer:
            device.serve(log="off").meet(self.root)
        known = set(exported(self.root))
        admin = self.root.sponsor(f"admin{suffix}", "--role", "admin").serve()
        (enrollment,) = set(exported(self.root)) - known
        self.keys = enroll(admin, 3000)
        self.facts = list(set(exported(admin)) - known - {enrollment})
        self.assertEqual(self.tablet.api("POST", "/v1/facts", {"facts": self.facts})[0], 200)
        self.assertTrue(comes_to_hold(lambda: any((self.tablet.dir / "store").glob("index-*"))))
        # No flush can replace the manifest until this is gone.
        self.obstacle = self.tablet.dir / "store/manifest.new"
        if fails:
            self.assertTrue(comes_to_hold(self.obstruct))
        self.assertEqual(self.tablet.api("POST", "/v1/facts", {"facts": [enrollment]})[0], 200)

    def stop_halfway(self):
        """A release does not wait for a flush that maintenance has begun, and now and then ends before that one fails."""
        for attempt in range(6):
            self.set_up(suffix=attempt)
            self.tablet.stop()
            if (self.tablet.dir / "store/releasing").exists():
                return
            self.obstacle.rmdir()
            self.assertEqual(len(set(self.facts) - set(exported(self.tablet.serve()))), 0, "it stopped, and left no mark")
        self.fail("the fault never came in time")

    def obstruct(self):
        try:
            self.obstacle.mkdir()
        except FileExistsError:
            return False
        return True

    def denied_by(self, device):
        return sum(device.api("GET", f"/v1/trusted?key={key}")[1].get("answer") == "untrusted" for key in self.keys[::20])

    def test_control_with_no_fault_the_peer_trusts_them_all(self):
        self.set_up(fails=False)
        self.peer.meet(self.tablet)
        self.assertEqual(self.peer.run("check", self.keys[0]).returncode, YES)
        self.assertEqual(self.denied_by(self.peer), 0)

    def test_no_peer_denies_a_key_on_its_word(self):
        self.set_up()
        self.peer.stop()
        self.peer.serve().run("meet", self.tablet.address)
        self.assertEqual(self.denied_by(self.peer), 0)

    def test_no_export_has_half_of_them(self):
        self.set_up()
        facts = exported(self.tablet)
        self.assertEqual(0 if facts is None else len(set(self.facts) - set(facts)), 0)

    def test_provisioning_keeps_them_all(self):
        self.set_up()
        self.tablet.stop()
        self.obstacle.rmdir()
        self.root.ok("snapshot", self.home / "snapshot")
        self.tablet.ok("provision", self.home / "snapshot")
        self.assertEqual(len(set(self.facts) - set(exported(self.tablet.serve()))), 0)

    def test_the_status_says_that_a_full_disk_holds_up_the_rest(self):
        self.stop_halfway()
        self.obstacle.rmdir()
        settings = self.tablet.dir / "config.toml"
        usual = settings.read_text()
        settings.write_text(usual.replace("disk_reserve_bytes = ", "disk_reserve_bytes = 1000000000"))
        self.tablet.serve(log="off").run("meet", self.peer.address)
        status, said = self.tablet.api("GET", "/v1/status")
        self.assertEqual((status, said.get("stale", {}).get("reason")), (200, "no_room"))

        self.tablet.stop()
        settings.write_text(usual)
        self.assertIsNotNone(exported(self.tablet.serve()))
        self.peer.meet(self.tablet)
        self.assertEqual(self.peer.run("check", self.keys[0]).returncode, YES)
        self.assertEqual(self.denied_by(self.peer), 0)

    def test_the_rest_comes_although_the_marker_is_lost(self):
        self.set_up()
        self.tablet.stop()
        self.obstacle.rmdir()
        (self.tablet.dir / "store/releasing").unlink(missing_ok=True)
        self.tablet.serve().meet(self.peer)
        self.assertEqual(self.tablet.run("check", self.root.key).returncode, YES)
        self.assertEqual(self.denied_by(self.tablet), 0)

    def test_nothing_is_denied_if_the_log_takes_no_write_at_that_start(self):
        self.set_up()
        self.tablet.stop()
        self.obstacle.rmdir()
        (self.tablet.dir / "store/releasing").unlink(missing_ok=True)
        self.peer.stop()
        self.peer.serve()
        unlimited = resource.getrlimit(resource.RLIMIT_FSIZE)
        below_the_log = (600_000, unlimited[1])
        # Python ignores the signal for a file that is too large, and so the write only fails.
        self.tablet.serve(log="off", restore_signals=False, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, below_the_log))
        self.tablet.run("meet", self.peer.address)
        self.assertEqual((self.denied_by(self.tablet), self.denied_by(self.peer)), (0, 0))

        resource.prlimit(self.tablet.daemon.pid, resource.RLIMIT_FSIZE, unlimited)
        self.assertEqual(set(self.facts) - set(exported(self.tablet)), set())
        self.tablet.meet(self.peer)
        self.assertEqual(self.peer.run("check", self.keys[0]).returncode, YES)
        self.assertEqual((self.denied_by(self.tablet), self.denied_by(self.peer)), (0, 0))


if __name__ == "__main__":
    unittest.main()
