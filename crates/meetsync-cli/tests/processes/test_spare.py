"""Revocations that wait in the spare of a daemon that cannot repair its store, and a second fault after that."""

import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import STALE, YES, ProcessTest, comes_to_hold


class Waiting(ProcessTest):
    def set_up(self, count):
        """The tablet and an uninformed device know that many more devices, whose revocations this returns."""
        self.root = self.founder().serve()
        self.tablet, self.uninformed = map(self.root.sponsor, ["tablet", "uninformed"])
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


def enroll(sponsor, count):
    network, above = bytes.fromhex(sponsor.api("GET", "/v1/status")[1]["network"]), bytes.fromhex(sponsor.key)

    def enrollment():
        secret = Ed25519PrivateKey.generate()
        key = secret.public_key().public_bytes_raw()
        signature = secret.sign(b"meetsync\x02" + network + b"\x01" + key + above + b"\x00")
        return {"consent": {"key": key.hex(), "guardians": {"keys": [], "quorum": 0}, "signature": signature.hex()}, "role": "device", "even_if_stale": True}

    enrollments = [enrollment() for _ in range(count)]
    for start in range(0, count, 500):
        status, said = sponsor.api("POST", "/v1/enrollment-batches", {"enrollments": enrollments[start : start + 500]})
        assert status == 200, said
    return [each["consent"]["key"] for each in enrollments]


class DamageToTheSpare(Waiting):
    def assert_all_stay_revoked(self, harm):
        revocations = self.set_up(12)
        self.root.api("POST", "/v1/facts", {"facts": revocations})
        self.root.run("meet", self.tablet.address)
        files, raw = sorted(self.tablet.dir.rglob("spare-*")), [bytes.fromhex(each) for each in revocations]
        # The carrier's call can end before the tablet has read all that it said.
        self.assertTrue(comes_to_hold(lambda: all(each in file.read_bytes() for file in files for each in raw)))
        self.repair_and_meet(lambda: harm(files[0], raw))
        self.assertEqual(self.yeses(self.keys), [])
        self.assertTrue(comes_to_hold(lambda: all(self.tablet.standing(key) == "revoked" for key in self.keys)))

    def test_control_none(self):
        self.assert_all_stay_revoked(lambda *_: None)

    def test_one_flipped_bit(self):
        def flip(spare, revocations):
            content = bytearray(spare.read_bytes())
            # The latest five are in the announcement too.
            content[content.index(revocations[0]) + 50] ^= 1
            spare.write_bytes(content)

        self.assert_all_stay_revoked(flip)

    def test_a_lost_sector(self):
        self.assert_all_stay_revoked(lambda spare, _: spare.write_bytes(bytes(4096) + spare.read_bytes()[4096:]))

    def test_a_lost_file(self):
        self.assert_all_stay_revoked(lambda spare, _: spare.unlink())

    def test_a_lost_file_after_a_write_to_its_twin_has_failed(self):
        revocations = self.set_up(12)
        (spare, twin), aside = sorted(self.tablet.dir.rglob("spare-*")), self.home / "aside"
        twin.rename(aside)
        twin.mkdir()
        # With an enrollment among them they are not acknowledged, and so do not go to the second copy.
        enrollment = self.root.api("GET", "/v1/export?after=0")[1]["facts"][0]
        self.assertNotEqual(self.tablet.api("POST", "/v1/facts", {"facts": [enrollment, *revocations]})[0], 200)
        twin.rmdir()
        aside.rename(twin)
        comes_to_hold(lambda: all(bytes.fromhex(each) in twin.read_bytes() for each in revocations))
        self.repair_and_meet(spare.unlink)
        self.assertEqual(self.yeses(self.keys), [])


class MoreThanItCanName(Waiting):
    def test_declaring_a_folder_current_for_another_reason_forgets_none_of_them(self):
        revocations = self.set_up(4400)
        for start in range(0, len(revocations), 1100):
            self.assertNotEqual(self.tablet.api("POST", "/v1/facts", {"facts": revocations[start : start + 1100]})[0], 200)
        self.repair_and_meet()
        self.assertEqual(self.yeses(self.keys[-3:]), [])

        self.tablet.ok("declare-current", "--yes")
        self.assertEqual(self.yeses(self.keys[-3:]), [])

        self.assertEqual(self.tablet.api("POST", "/v1/facts", {"facts": revocations})[0], 200)
        self.assertEqual(self.tablet.run("check", self.uninformed.key).returncode, STALE)
        self.tablet.ok("declare-current", "--handed-in-again", "--yes")
        self.tablet.meet(self.uninformed)
        self.assertEqual(self.yeses([self.uninformed.key, *self.keys[-3:]]), [self.uninformed.key])


if __name__ == "__main__":
    unittest.main()
