"""Commands that meet a fault after their first change. It needs strace."""

import itertools
import json
import os
import subprocess
import unittest

from known_issues import known_issue
from support import ERROR, NO, YES, ProcessTest

TEAM = "north/t"


def with_fault(device, call, fault, *arguments, only=None):
    """The exit code, and whether the command got as far as the fault. That may be in `only` one file."""
    log = device.test.home / "trace"
    trace = ["strace", "-f", "-o", log, "-e", f"trace={call}", "-e", f"inject={call}:{fault}"]
    trace += ["-P", only] if only else []
    done = subprocess.run([*trace, *device.command(*arguments)], stdin=subprocess.DEVNULL, capture_output=True)
    return done.returncode, "INJECTED" in log.read_text()


class Batch(ProcessTest):
    def test_a_key_that_was_dropped_after_a_run_that_was_cut_short_stays_out(self):
        (sheet := self.home / "sheet.csv").write_text(f"request,team\none,{TEAM}\ntwo,{TEAM}\n")
        (folder := self.home / "requests").mkdir()
        root, keys = self.founder(), []
        for name in "one", "two":
            device, request = root.request(name)
            (folder / name).write_text(request)
            keys.append(device.key)
        batch = "enroll-all", folder, sheet, "--new-teams", "--even-if-stale", "--yes"
        # The first commit is the roster's. strace counts for each thread, so no later call is a certain place.
        with_fault(root, "fdatasync", "signal=KILL:when=1", *batch, only=root.dir / "store/facts-000000000000")
        self.assertEqual(root.ok("list", "teams")["teams"][0]["roster"]["members"], sorted(keys))
        kept, dropped = keys
        self.assertEqual(root.standing(dropped), "unknown")
        root.ok("roster", "remove", TEAM, dropped, "--even-if-stale")

        again = root.run("--json", *batch)
        self.assertEqual(root.ok("list", "teams")["teams"][0]["roster"]["members"], [kept])
        self.assertEqual([row["request"] for row in json.loads(again.stdout)["left_out"]], ["two"])
        self.assertEqual((again.returncode, root.standing(kept), root.standing(dropped)), (NO, "trusted", "unknown"))

        root.ok("roster", "add", TEAM, dropped, "--even-if-stale", "--yes")
        root.ok(*batch)
        self.assertEqual(root.standing(dropped), "trusted")

    def test_a_key_that_another_admin_listed_and_dropped_stays_out(self):
        (sheet := self.home / "sheet.csv").write_text(f"request,team\none,{TEAM}\ntwo,{TEAM}\n")
        (folder := self.home / "requests").mkdir()
        root, keys = self.founder(), []
        other = root.sponsor("other", "--role", "admin")
        for name in "one", "two":
            device, request = root.request(name)
            (folder / name).write_text(request)
            keys.append(device.key)
        kept, dropped = keys
        other.ok("roster", "sign", TEAM, *keys, "--even-if-stale", "--yes")
        other.ok("roster", "remove", TEAM, dropped, "--even-if-stale")
        other.serve().meet(root.serve())

        done = root.run("--json", "enroll-all", folder, sheet, "--even-if-stale", "--yes")
        self.assertEqual(root.ok("list", "teams")["teams"][0]["roster"]["members"], [kept])
        self.assertEqual((done.returncode, root.standing(kept), root.standing(dropped)), (NO, "trusted", "unknown"))

    def test_a_key_that_a_revoked_admin_had_dropped_stays_out(self):
        (sheet := self.home / "sheet.csv").write_text(f"request,team\none,{TEAM}\n")
        (folder := self.home / "requests").mkdir()
        root = self.founder()
        other, (device, request) = root.sponsor("other", "--role", "admin"), root.request("one")
        (folder / "one").write_text(request)
        other.ok("roster", "sign", TEAM, other.key, device.key, "--even-if-stale", "--yes")
        other.ok("roster", "remove", TEAM, device.key, "--even-if-stale")
        other.serve().meet(root.serve())
        root.ok("revoke", other.key, "--yes")

        root.run("enroll-all", folder, sheet, "--new-teams", "--even-if-stale", "--yes")
        self.assertEqual(root.standing(device.key), "unknown", "a dropped key is put back")


class Provision(ProcessTest):
    def assert_it_changes_the_store_only_if_it_succeeds(self, call):
        root = self.founder()
        for when in itertools.count(1):
            tablet, other = root.sponsor(f"tablet{when}"), root.sponsor(f"other{when}").key
            root.ok("snapshot", stick := self.home / f"stick{when}")
            code, was_hit = with_fault(tablet, call, f"error=ENOSPC:when={when}+", "provision", stick)
            self.assertIn((code, tablet.standing(other)), [(YES, "trusted"), (ERROR, "unknown")], f"at call {when}")
            self.assertFalse(os.path.exists(tablet.dir / "store.new"))
            if not was_hit:
                return self.assertEqual(code, YES)

    def test_a_disk_that_stops_syncing_files(self):
        self.assert_it_changes_the_store_only_if_it_succeeds("fdatasync")

    def test_a_disk_that_stops_syncing_names(self):
        self.assert_it_changes_the_store_only_if_it_succeeds("fsync")


if __name__ == "__main__":
    unittest.main()
