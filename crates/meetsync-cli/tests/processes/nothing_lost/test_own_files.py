"""A store shares no file with a snapshot, and acknowledges only into the files that its next start reads."""

import json
import os
import resource
import shutil
import subprocess
import unittest

from support import ERROR, GIVE_UP_SECONDS, YES, ProcessTest, comes_to_hold


def spoil_in_place(folder):
    for file in folder.iterdir():
        file.write_bytes(b"another file")


def limited_to(size):
    return lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))


class WithRoster(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        (self.root.dir / "config.toml").write_text("find_peers = false\n")
        self.store, self.snapshot = self.root.dir / "store", self.home / "snapshot"
        self.member = self.root.sponsor("member")
        self.roster = self.sign("first")

    def sign(self, team):
        """The roster's id, if it is acknowledged."""
        done = self.root.run("--json", "roster", "sign", team, self.member.key, "--even-if-stale", "--yes")
        return json.loads(done.stdout).get("id")

    def assert_holds(self, device, fact):
        got = device.run("get", fact)
        self.assertEqual(got.returncode, YES, got.stderr)


class SharedFiles(WithRoster):
    def test_writing_over_a_snapshot_leaves_its_source_alone(self):
        self.root.ok("snapshot", self.snapshot)
        spoil_in_place(self.snapshot)
        self.assert_holds(self.root, self.roster)

    def test_so_does_making_it_read_only(self):
        self.root.ok("snapshot", self.snapshot)
        for file in self.snapshot.iterdir():
            file.chmod(0o400)
        self.assertEqual([file.name for file in self.store.iterdir() if not file.stat().st_mode & 0o200], [])

    def test_writing_over_it_leaves_a_device_alone_that_was_provisioned_on_the_same_machine(self):
        self.root.ok("snapshot", self.snapshot)
        self.member.ok("provision", self.snapshot, "--same-machine")
        spoil_in_place(self.snapshot)
        self.assert_holds(self.member, self.roster)

    def test_a_start_sets_free_what_the_last_release_has_linked(self):
        self.root.ok("snapshot", self.snapshot)
        for file in list(self.snapshot.glob("*-0*")):
            file.unlink()
            os.link(self.store / file.name, file)
        self.root.ok("status")
        spoil_in_place(self.snapshot)
        self.assert_holds(self.root, self.roster)


class FailedSnapshot(WithRoster):
    def test_it_names_the_file_and_can_be_tried_again(self):
        self.root.ok("snapshot", self.home / "earlier")
        largest = max(file.stat().st_size for file in (self.home / "earlier").iterdir())
        command = self.root.command("snapshot", self.snapshot)
        failed = subprocess.run(command, capture_output=True, text=True, preexec_fn=limited_to(largest - 1))
        self.assertEqual(failed.returncode, ERROR)
        self.assertRegex(failed.stderr, f"{self.snapshot}/.*File too large")
        self.root.ok("snapshot", self.snapshot)


class ReplacedUnderTheDaemon(WithRoster):
    def setUp(self):
        super().setUp()
        self.backup = shutil.copytree(self.store, self.home / "backup")
        self.root.serve(stderr=subprocess.DEVNULL)
        self.sign("second")

    def assert_what_follows_is_kept(self):
        signed = []
        for team in "third", "fourth":
            self.assertTrue(comes_to_hold(lambda team=team: signed.append(self.sign(team)) or signed[-1]))
        self.root.stop()
        for roster in filter(None, signed):
            self.assert_holds(self.root, roster)

    def test_control_nothing_is(self):
        self.assert_what_follows_is_kept()

    def test_the_folder(self):
        self.store.rename(self.home / "aside")
        self.backup.rename(self.store)
        self.assert_what_follows_is_kept()

    def test_each_file_as_rsync_does(self):
        for file in list(self.backup.iterdir()):
            file.rename(self.store / file.name)
        self.assert_what_follows_is_kept()

    def test_the_log_alone(self):
        (log,) = self.backup.glob("facts-*")
        log.rename(self.store / log.name)
        self.assert_what_follows_is_kept()

    def test_the_log_is_removed(self):
        next(self.store.glob("facts-*")).unlink()
        self.assert_what_follows_is_kept()

    def test_the_log_in_place_as_cp_does(self):
        shutil.copy(next(self.backup.glob("facts-*")), self.store)
        self.assertIsNone(self.sign("behind-a-hole"))
        self.assert_what_follows_is_kept()

    def test_the_daemon_says_why_it_stops_and_leaves_the_new_folder_alone(self):
        def contents(folder):
            return {file.name: file.read_bytes() for file in folder.iterdir()}

        before = contents(self.backup)
        self.store.rename(self.home / "aside")
        self.backup.rename(self.store)
        self.root.api("POST", "/v1/snapshots", {"path": str(self.snapshot)})
        self.assertTrue(contents(self.store) == before, "it has changed the folder that replaced its own")
        self.assertEqual(self.root.daemon.wait(GIVE_UP_SECONDS), ERROR)
        self.assertIn("replaced while the device ran; start the device again", self.root.daemon.stdout.read())

    def test_control_the_second_folder(self):
        second = self.root.dir / "store.revocations"
        copy = shutil.copytree(second, self.home / "copy", ignore=shutil.ignore_patterns("*.new"))
        second.rename(self.home / "aside")
        copy.rename(second)
        self.root.ok("revoke", self.member.key, "--yes")
        self.root.daemon.kill()
        self.root.daemon.wait()
        shutil.rmtree(self.store)
        self.assertEqual(self.root.standing(self.member.key), "revoked")


if __name__ == "__main__":
    unittest.main()
