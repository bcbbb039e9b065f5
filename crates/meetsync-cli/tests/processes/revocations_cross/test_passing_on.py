"""A thief's junk in the home of a carrier whose disk fails, beside the revocations that it has to pass on."""

import resource
import unittest

from support import ProcessTest, comes_to_hold
from test_kept_in_repair import enroll, homes

# Limits on the size of a file. The first stops a long log, but not the home. The second stops the home too.
LOG_FAILS, ALL_FAILS = 600_000, 4096


def post(device, path, **body):
    status, said = device.api("POST", f"/v1/{path}", body)
    assert status == 200, said
    return said


def revocations(revoker, keys):
    return [post(revoker, "revocations-for-later", key=key)["facts"][-1] for key in keys]


def yeses(device, keys):
    return sum(device.api("GET", f"/v1/trusted?key={key}")[1].get("answer") == "trusted" for key in keys)


def in_home(device, facts):
    home = homes(device)[-1].read_bytes()
    return all(bytes.fromhex(fact) in home for fact in facts)


def in_log(device, facts):
    log = b"".join(file.read_bytes() for file in (device.dir / "store").glob("facts*"))
    return all(bytes.fromhex(fact)[-64:] in log for fact in facts)


def limit_files(device, limit):
    """Python ignores the signal for a file that is too large, so under `restore_signals=False` the write only fails."""
    if limit:
        resource.prlimit(device.daemon.pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))


class PassingOn(ProcessTest):
    def set_up(self, lost, junk, others=0):
        self.root = self.founder().serve()
        self.thief = self.root.sponsor("thief", "--role", "admin").serve()
        self.tablet, self.carrier = (self.root.sponsor(name).serve() for name in ("tablet", "carrier"))
        self.lost = enroll(self.root, lost + others)[:lost]
        self.made_up = enroll(self.thief, junk)
        for device in self.thief, self.tablet, self.carrier:
            device.meet(self.root)
        self.assertEqual(yeses(self.tablet, self.lost), lost)

    def hand_to_carrier(self, facts, limit):
        """They get as far as the limit on its files lets them."""
        limit_files(self.carrier, limit)
        self.assertEqual(self.carrier.api("POST", "/v1/facts", {"facts": facts})[0] == 200, limit != ALL_FAILS)
        if limit:
            self.assertEqual((in_home(self.carrier, facts), in_log(self.carrier, facts)), (limit == LOG_FAILS, False))
        else:
            self.assertTrue(comes_to_hold(lambda: in_log(self.carrier, facts)))

    def damage(self, device):
        """Returns what keeps the repair from ending."""
        device.stop()
        for file in [*(device.dir / "store").glob("index-*"), device.dir / "store/head"]:
            file.unlink()
        obstacle = device.dir / "store/manifest.new"
        obstacle.mkdir()
        device.serve(log="off")
        return obstacle


class ToAPeerThatCannotReadItsStore(PassingOn):
    def assert_all_cross(self, has_junk, limit=LOG_FAILS):
        # The others make the log longer than the limit on files.
        self.set_up(lost=200, junk=120, others=3000)
        stored = revocations(self.root, self.lost)
        post(self.carrier, "facts", facts=stored)
        self.carrier.stop()
        self.carrier.serve(log="off", restore_signals=False)
        log = max(file.stat().st_size for file in (self.carrier.dir / "store").glob("facts*"))
        self.assertGreater(log, LOG_FAILS)
        limit_files(self.carrier, limit)
        if has_junk:
            self.hand_to_carrier(revocations(self.thief, self.made_up), limit)

        obstacle = self.damage(self.tablet)
        post(self.carrier, "meetings", address=self.tablet.address)
        # The carrier's call can end before the tablet has read all that it said.
        self.assertTrue(comes_to_hold(lambda: in_home(self.tablet, stored[-1:])))
        comes_to_hold(lambda: in_home(self.tablet, stored), seconds=10)
        self.tablet.stop()
        obstacle.rmdir()
        self.tablet.serve(log="off")
        self.assertTrue(comes_to_hold(lambda: self.tablet.api("GET", "/v1/status")[0] == 200))
        for _ in range(2):
            self.tablet.run("meet", self.root.address)
        self.assertEqual(yeses(self.tablet, [self.root.key]), 1)
        self.assertEqual(yeses(self.tablet, self.lost), 0, "stored revocations stayed behind")

    def test_control_no_junk(self):
        self.assert_all_cross(has_junk=False)

    def test_junk_in_the_home_pushes_out_no_stored_revocation(self):
        self.assert_all_cross(has_junk=True)

    def test_nor_does_junk_that_no_write_took(self):
        self.assert_all_cross(has_junk=True, limit=ALL_FAILS)


class BehindOldRevocations(PassingOn):
    def assert_it_crosses(self, old, limit=LOG_FAILS):
        """Nobody cheats. Everyone has long held `old` revocations, and the carrier's log cannot take a new one."""
        self.set_up(lost=old + 1, junk=0, others=3000)
        *known, new = revocations(self.root, self.lost)
        for device in self.root, self.tablet, self.carrier:
            post(device, "facts", facts=known)
        self.carrier.stop()
        self.carrier.serve(log="off", restore_signals=False)
        self.hand_to_carrier([new], limit)

        obstacle = self.damage(self.tablet)
        post(self.carrier, "meetings", address=self.tablet.address)
        comes_to_hold(lambda: in_home(self.tablet, [new]), seconds=10)
        self.tablet.stop()
        obstacle.rmdir()
        self.tablet.serve(log="off")
        self.assertTrue(comes_to_hold(lambda: self.tablet.api("GET", "/v1/status")[0] == 200))
        for _ in range(2):
            self.tablet.run("meet", self.root.address)
        self.assertEqual(yeses(self.tablet, [self.root.key]), 1)
        self.assertEqual(yeses(self.tablet, self.lost), 0, "the new revocation stayed behind")

    def test_control_behind_200_old_revocations(self):
        self.assert_it_crosses(old=200)

    def test_behind_224_old_revocations(self):
        self.assert_it_crosses(old=224)

    def test_one_that_no_write_took(self):
        self.assert_it_crosses(old=224, limit=ALL_FAILS)


class FromACarrierThatCannotReadItsStore(PassingOn):
    def with_no_chain(self):
        """A new key, to which the thief has given its secret and its facts."""
        stranger, _ = self.thief.request("stranger")
        credentials = stranger.dir / "credentials"
        credentials.write_bytes((self.thief.dir / "credentials").read_bytes()[:37] + credentials.read_bytes()[5:])
        post(stranger.serve(), "facts", facts=self.thief.api("GET", "/v1/export?after=0")[1]["facts"])
        return stranger

    def assert_all_cross(self, shows_a_chain):
        """Of the 250 that wait, 26 stay behind. That all those are junk by luck has a chance of one in a million."""
        self.set_up(lost=100, junk=150)
        self.damage(self.carrier)
        post(self.carrier, "facts", facts=revocations(self.root, self.lost))
        caller, junk = self.thief if shows_a_chain else self.with_no_chain(), revocations(self.thief, self.made_up)
        post(caller, "facts", facts=junk)
        caller.run("meet", self.carrier.address)
        self.assertTrue(comes_to_hold(lambda: in_home(self.carrier, junk)))

        self.tablet.run("meet", self.carrier.address)
        self.assertEqual(yeses(self.tablet, self.lost), 0, "acknowledged revocations stayed behind")

    def test_control_the_thief_shows_its_chain(self):
        self.assert_all_cross(shows_a_chain=True)

    def test_junk_from_a_caller_with_no_chain_pushes_out_no_acknowledged_revocation(self):
        self.assert_all_cross(shows_a_chain=False)


if __name__ == "__main__":
    unittest.main()
