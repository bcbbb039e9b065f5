"""Revocations that wait in the home of a daemon that cannot repair its store, and a second fault after that."""

import re
import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import STALE, YES, ProcessTest, comes_to_hold


def homes(device):
    """The home's file in the store's folder, and that in the second."""
    return sorted(file for file in device.dir.rglob("*home*") if file.name != "home-made" and not file.suffix)


def shrink_home(device):
    """From its next start it has the least room: for about 600 revocations, and 16,000 names."""
    settings = device.dir / "config.toml"
    settings.write_text(re.sub("(?m)^disk_reserve_bytes = .*", "disk_reserve_bytes = 65536", settings.read_text()))


class Waiting(ProcessTest):
    def set_up(self, count, is_small=False):
        """The tablet and an uninformed device know that many more devices, whose revocations this returns."""
        self.root = self.founder().serve()
        self.tablet, self.uninformed = map(self.root.sponsor, ["tablet", "uninformed"])
        if is_small:
            shrink_home(self.tablet)
        self.keys = enroll(self.root, count)
        for device in self.tablet, self.uninformed:
            device.serve().meet(self.root)
        self.tablet.stop()
        for index in (self.tablet.dir / "store").glob("index-*"):
            index.unlink()
        (self.tablet.dir / "store/head").unlink()
        # The repair cannot replace the manifest until this is gone.
        self.obstacle = self.tablet.dir / "store/manifest.new"
        self.obstacle.mkdir()
        self.tablet.serve(log="off")
        return [self.root.api("POST", "/v1/revocations-for-later", {"key": key})[1]["facts"][-1] for key in self.keys]

    def repair_and_meet(self, harm=lambda: None):
        self.tablet.stop()
        harm()
        self.obstacle.rmdir()
        self.tablet.serve()
        self.assertTrue(comes_to_hold(lambda: self.tablet.api("GET", "/v1/status")[0] == 200))
        for _ in range(2):
            self.tablet.run("meet", self.uninformed.address)

    def yeses(self, keys):
        return [key for key in keys if self.tablet.run("check", key).returncode == YES]


def enroll(sponsor, count, **terms):
    network, above = bytes.fromhex(sponsor.api("GET", "/v1/status")[1]["network"]), bytes.fromhex(sponsor.key)

    def enrollment():
        secret = Ed25519PrivateKey.generate()
        key = secret.public_key().public_bytes_raw()
        signature = secret.sign(b"meetsync\x02" + network + b"\x01" + key + above + b"\x00")
        return {"consent": {"key": key.hex(), "guardians": {"keys": [], "quorum": 0}, "signature": signature.hex()}, "role": "device", "even_if_stale": True, **terms}

    enrollments = [enrollment() for _ in range(count)]
    for start in range(0, count, 500):
        status, said = sponsor.api("POST", "/v1/enrollment-batches", {"enrollments": enrollments[start : start + 500]})
        assert status == 200, said
    return [each["consent"]["key"] for each in enrollments]


class DamageToTheFirstFile(Waiting):
    harmed = 0

    def assert_all_stay_revoked(self, harm):
        revocations = self.set_up(12)
        self.root.api("POST", "/v1/facts", {"facts": revocations})
        self.root.run("meet", self.tablet.address)
        files, raw = homes(self.tablet), [bytes.fromhex(each) for each in revocations]
        # The carrier's call can end before the tablet has read all that it said.
        self.assertTrue(comes_to_hold(lambda: all(each in file.read_bytes() for file in files for each in raw)))
        self.repair_and_meet(lambda: harm(files[self.harmed], raw))
        self.assertEqual(self.yeses(self.keys), [])
        self.assertTrue(comes_to_hold(lambda: all(self.tablet.standing(key) == "revoked" for key in self.keys)))

    def test_control_none(self):
        self.assert_all_stay_revoked(lambda *_: None)

    def test_one_flipped_bit(self):
        def flip(file, revocations):
            content = bytearray(file.read_bytes())
            # The latest five are in the announcement too.
            content[content.index(revocations[0]) + 50] ^= 1
            file.write_bytes(content)

        self.assert_all_stay_revoked(flip)

    def test_a_lost_sector(self):
        self.assert_all_stay_revoked(lambda file, _: file.write_bytes(bytes(4096) + file.read_bytes()[4096:]))

    def test_a_lost_sector_with_the_revocations(self):
        self.assert_all_stay_revoked(lambda file, _: file.write_bytes(file.read_bytes()[:4096] + bytes(4096) + file.read_bytes()[8192:]))

    def test_a_lost_file(self):
        self.assert_all_stay_revoked(lambda file, _: file.unlink())

    def test_a_lost_file_after_a_write_to_its_twin_has_failed(self):
        revocations = self.set_up(12)
        files, aside = homes(self.tablet), self.home / "aside"
        file, twin = files[self.harmed], files[1 - self.harmed]
        twin.rename(aside)
        twin.mkdir()
        # With an enrollment among them they are not acknowledged, and so do not go to the second copy.
        enrollment = self.root.api("GET", "/v1/export?after=0")[1]["facts"][0]
        self.assertNotEqual(self.tablet.api("POST", "/v1/facts", {"facts": [enrollment, *revocations]})[0], 200)
        twin.rmdir()
        aside.rename(twin)
        comes_to_hold(lambda: all(bytes.fromhex(each) in twin.read_bytes() for each in revocations))
        self.repair_and_meet(file.unlink)
        self.assertEqual(self.yeses(self.keys), [])


class DamageToTheSecondFile(DamageToTheFirstFile):
    harmed = 1


class DeclaredCurrentForAnotherReason(Waiting):
    def assert_none_is_forgotten(self, count, is_small, has_alarm):
        revocations = self.set_up(count, is_small)
        for start in range(0, len(revocations), 1100):
            status, _ = self.tablet.api("POST", "/v1/facts", {"facts": revocations[start : start + 1100]})
            self.assertEqual(status == 200, not is_small)
        self.repair_and_meet()
        self.assertEqual(self.yeses(self.keys[-3:]), [])

        self.tablet.ok("declare-current", "--yes")
        self.assertEqual(self.yeses(self.keys[-3:]), [])

        for start in range(0, len(revocations), 4400):
            self.assertEqual(self.tablet.api("POST", "/v1/facts", {"facts": revocations[start : start + 4400]})[0], 200)
        self.assertEqual(self.tablet.run("check", self.uninformed.key).returncode, STALE if has_alarm else YES)
        self.tablet.ok("declare-current", "--handed-in-again", "--yes")
        self.tablet.meet(self.uninformed)
        self.assertEqual(self.yeses([self.uninformed.key, *self.keys[-3:]]), [self.uninformed.key])

    def test_the_home_has_room(self):
        self.assert_none_is_forgotten(4400, is_small=False, has_alarm=False)

    def test_it_keeps_only_their_names(self):
        self.assert_none_is_forgotten(4400, is_small=True, has_alarm=False)

    def test_more_than_it_can_name(self):
        self.assert_none_is_forgotten(17_600, is_small=True, has_alarm=True)


if __name__ == "__main__":
    unittest.main()
