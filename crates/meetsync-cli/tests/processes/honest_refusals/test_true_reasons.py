"""What the operator is told must be true, and its cure must work."""

import resource
import signal
import socket
import threading
import unittest

from support import NO, YES, ProcessTest, comes_to_hold


class Reasons(ProcessTest):
    def test_a_root_that_holds_a_revocation_but_no_enrollment_is_not_called_unentitled(self):
        root = self.founder().serve()
        admin = root.sponsor("admin", "--role", "admin")
        key = admin.sponsor("tablet").key
        revocation = admin.serve().api("POST", "/v1/revocations", {"key": key})[1]["bytes"]
        self.assertEqual(root.api("POST", "/v1/facts", {"facts": [revocation]})[0], 200)
        self.assertEqual(root.api("POST", "/v1/revocations", {"key": key})[1]["error"]["code"], "unknown_key")

    def test_a_root_that_has_lost_its_credentials_is_told_how_to_get_them_back(self):
        root = self.founder().serve()
        tablet = root.sponsor("tablet")
        tablet.meet(root)
        root.stop()
        (root.dir / "credentials").unlink()
        said = root.run("status").stderr
        self.assertIn("meetsync welcome", said)
        self.assertNotIn("meetsync join", said)
        root.ok("accept", tablet.ok("welcome", root.key)["welcome"])
        self.assertEqual(root.ok("status")["standing"], "trusted")

    def meet_with_a_disk_that_takes_nothing(self, tablet, peer):
        tablet.serve(log="off", preexec_fn=lambda: signal.signal(signal.SIGXFSZ, signal.SIG_IGN))
        resource.prlimit(tablet.daemon.pid, resource.RLIMIT_FSIZE, (0, 0))
        return tablet.run("meet", peer.address).stderr

    def test_a_meeting_that_the_devices_own_disk_has_cut_is_not_just_to_be_tried_again(self):
        root = self.founder().serve()
        tablet = root.sponsor("tablet")
        tablet.meet(root)
        root.sponsor("other")
        self.assertIn("See to the disk", self.meet_with_a_disk_that_takes_nothing(tablet, root))

    def test_a_whole_answer_that_cannot_be_read_is_put_down_to_another_release(self):
        root = self.founder()
        listener = self.enterContext(socket.socket(socket.AF_UNIX))
        listener.bind(str(root.dir / "api.sock"))
        listener.listen()

        def answer(connection):
            with connection:
                while connection.recv(4096):
                    connection.sendall(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}")

        def serve():
            while True:
                threading.Thread(target=answer, args=[listener.accept()[0]], daemon=True).start()

        threading.Thread(target=serve, daemon=True).start()
        self.assertIn("another release", root.run("roster", "sign", "north", root.key).stderr)
        self.assertIn("another release", root.run("status").stderr)


class RaisedDuringAHandover(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.leaver, self.successor = (self.root.sponsor(name, "--role", "admin") for name in ["leaver", "successor"])
        self.admin = self.leaver.sponsor("admin", "--role", "admin", "--scope", "north")
        self.tablet = self.admin.sponsor("tablet")
        self.devices = [device.serve() for device in (self.leaver, self.admin, self.successor)]
        self.status()
        self.admin.ok("handover", "consent", self.successor.ok("invite")["invitation"], "--yes", "--even-if-stale")
        self.accept()

    def status(self):
        for device in 2 * self.devices:
            device.meet(self.root)
        return self.successor.run("handover", "status", self.leaver.key).returncode

    def accept(self):
        self.status()
        dialogue = self.successor.asking("handover", "accept", self.leaver.key)
        self.assertTrue(dialogue.wait_for("Go on?"))
        dialogue.answer("y")
        self.assertEqual(dialogue.exit(), YES)
        self.assertTrue(comes_to_hold(lambda: self.status() == YES))

    def test_by_the_leaver_has_to_be_accepted_too(self):
        self.leaver.ok("allowance", "raise", self.admin.key, "900", "--even-if-stale")
        self.assertTrue(comes_to_hold(lambda: self.status() == NO, 10))
        self.accept()

    def test_control_by_a_key_that_was_handed_over_is_copied_by_that_key(self):
        self.admin.ok("allowance", "raise", self.tablet.key, "900", "--even-if-stale")
        self.assertTrue(comes_to_hold(lambda: self.status() == YES))


class PaperOnAFullDisk(ProcessTest):
    def test_the_disk_is_blamed_and_not_the_paper(self):
        root = self.founder().serve()
        depot, stolen = root.sponsor("depot"), root.sponsor("stolen").key
        depot.meet(root)
        paper = root.ok("revoke", stolen, "--for-later", "--yes")["paper"]
        settings = depot.dir / "config.toml"
        usual = settings.read_text()
        settings.write_text(usual.replace("disk_reserve_bytes = ", "disk_reserve_bytes = 1000000000"))
        said = depot.run("import", paper, "--yes").stdout
        self.assertEqual(depot.standing(stolen), "revoked")
        self.assertIn("Free some space, and give this device the same again", said)
        self.assertNotIn("from a device of this network", said)
        settings.write_text(usual)
        self.assertEqual(depot.ok("import", paper, "--yes")["refused"], 0)


if __name__ == "__main__":
    unittest.main()
