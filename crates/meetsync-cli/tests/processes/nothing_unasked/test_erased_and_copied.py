"""Keys that `join` erases too soon, and what a handover copies that it had better not."""

import unittest

import test_restored_keys
from cryptography.hazmat.primitives.serialization import load_ssh_private_key
from one_secret import ask, assert_it_can_go_on
from support import YES, ProcessTest, comes_to_hold
from test_earlier_keys import enroll
from test_handover_limits import TEAM, Region, meet_all, running, sign_as_shown
from test_restoring import BACK_UP, RESTORE


class Keys(ProcessTest):
    shell = test_restored_keys.RestoredKeys.shell
    admin = test_restored_keys.RestoredKeys.admin
    lose = test_restored_keys.RestoredKeys.lose

    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.depot = self.device("depot")

    def ask_in_vain(self, alma, times):
        for turn in range(times):
            ask(self.depot, (self.root, alma)[turn % 2])

    def assert_the_key_in_use_is_kept(self, later_requests):
        alma = self.admin("alma")
        self.root.sponsor("depot").meet(self.root)
        in_use = self.depot.key
        enroll(alma, ask(self.depot, alma), "--role", "device")
        superfluous = self.depot.key
        self.shell(BACK_UP)
        self.ask_in_vain(alma, later_requests)
        alma.meet(self.root)
        self.assertEqual(self.root.api("POST", "/v1/revocations", {"key": superfluous})[0], 200)
        self.lose("secret.key", "request", f"retired-{in_use}.key")
        self.shell(RESTORE)
        for _ in range(2):
            self.depot.run("meet", self.root.address)
        self.root.ok("export", self.home / "stick")
        self.depot.ok("import", self.home / "stick")
        self.assertEqual(self.root.standing(in_use), "trusted", "the key in use has ended")
        assert_it_can_go_on(self.depot, self.root, in_use)

    def test_an_erased_key_that_comes_back_from_a_backup(self):
        self.assert_the_key_in_use_is_kept(later_requests=5)

    def test_control_one_request_fewer(self):
        self.assert_the_key_in_use_is_kept(later_requests=4)

    def assert_the_granted_key_ends(self, void_requests):
        alma = self.admin("alma")
        self.root.sponsor("depot").meet(self.root)
        enroll(alma, ask(self.depot, alma), "--role", "device")
        granted = self.depot.key
        self.ask_in_vain(alma, void_requests)
        enroll(self.root, ask(self.depot, self.root), "--role", "device")
        for device in alma, self.depot, self.depot, self.depot:
            device.meet(self.root)
        self.root.ok("revoke", self.depot.key, "--yes")
        self.assertEqual(self.root.standing(granted), "revoked", "the granted key lives on")

    def test_a_granted_key_that_is_erased_before_the_device_hears_of_it(self):
        self.assert_the_granted_key_ends(void_requests=4)

    def test_control_fewer_void_requests(self):
        self.assert_the_granted_key_ends(void_requests=2)


class Copies(Region):
    def assert_a_fallen_removal_lasts(self, has_removed_before, is_kept_by_another=True):
        alma, other = self.admin(self.dana, "alma", TEAM), self.spare[2]
        self.sam.ok("roster", "sign", TEAM, self.member, *[other] * has_removed_before)
        self.gather(self.sam, alma)
        alma.ok("roster", "sign", TEAM, self.member, "--version", 2, "--yes")
        self.gather(self.sam, alma)
        keeper = self.sam if is_kept_by_another else alma
        keeper.ok("roster", "sign", TEAM, self.member, "--version", 3, "--yes")
        self.gather(self.sam, alma)
        alma.ok("roster", "add", TEAM, self.dropped)
        self.consent(alma)
        self.accept()
        self.dana.ok("roster", "remove", TEAM, self.dropped)
        for admin in alma, self.sam:
            admin.meet(self.dana)
        alma.ok("roster", "add", TEAM, self.spare[0])
        self.sam.ok("roster", "add", TEAM, self.spare[1])  # out of range
        self.omar.meet(self.root)
        self.root.ok("revoke", self.dana.key, "--yes")
        meet_all(self.root, self.omar, alma)
        sign_as_shown(alma, "handover", "recover")

        def is_copied():
            meet_all(self.root, self.omar, alma)
            return self.root.run("check", self.spare[0], "--team", TEAM).returncode == YES

        self.assertTrue(comes_to_hold(is_copied))
        self.assert_denied(self.dropped, alma)

    def test_a_fallen_removal_above_an_old_one_that_needs_no_copy(self):
        self.assert_a_fallen_removal_lasts(has_removed_before=True)

    def test_a_fallen_removal_above_an_old_one_that_only_she_has_kept(self):
        self.assert_a_fallen_removal_lasts(has_removed_before=True, is_kept_by_another=False)

    def test_control_without_the_old_removal(self):
        self.assert_a_fallen_removal_lasts(has_removed_before=False)

    def sign_as_the_leaver(self, word):
        network, key = bytes.fromhex(self.root.ok("status")["network"]), bytes.fromhex(self.dana.key)
        secret = load_ssh_private_key((self.dana.dir / "secret.key").read_bytes(), None)
        ids = self.root.api("GET", "/v1/arrivals?after=0")[1]["ids"]
        [via] = [one for one in ids if self.root.api("GET", f"/v1/facts/{one}")[1]["body"].get("key") == key.hex()]
        fact = b"\3\10" + network[:4] + b"\1" + key + bytes.fromhex(via) + bytes(4) + len(word).to_bytes(2) + word
        fact += secret.sign(b"meetsync\1" + network + fact)
        self.assertEqual(self.root.api("POST", "/v1/facts", {"facts": [fact.hex()]})[1]["results"][0]["result"], "stored")

    def assert_the_new_key_is_named(self, false_words):
        tablet = self.root.sponsor("tablet")
        old = tablet.key
        for number in range(false_words):
            self.consent(decoy := running(self.dana, f"decoy{number}"))
            self.sign_as_the_leaver(bytes.fromhex(decoy.key) + 5 * (bytes.fromhex(old) + bytes(65)))
        self.gather()
        self.accept()
        self.revoke_the_leaver()
        enroll(self.omar, ask(tablet, self.omar))
        meet_all(self.root, self.omar)
        later = self.root.ok("revoke", old, "--yes")["later_keys"]
        self.assertEqual(later["keys"], [tablet.key], "the new key is not named")

    def test_false_words_that_the_successor_has_copied(self):
        self.assert_the_new_key_is_named(false_words=2)

    def test_control_one_false_word(self):
        self.assert_the_new_key_is_named(false_words=1)


class OldRemoval(Region):
    def assert_the_member_stays_out(self, keeper_is_stolen):
        alma, pia = self.admin(self.dana, "alma", TEAM), self.admin(self.root, "pia", TEAM)
        self.sam.ok("roster", "sign", TEAM, self.member, self.spare[2])
        self.gather(self.sam, alma, pia)
        alma.ok("roster", "sign", TEAM, self.member, self.dropped, "--version", 2, "--yes")
        self.gather(self.sam, alma, pia)
        pia.ok("roster", "remove", TEAM, self.dropped)
        self.gather(self.sam, alma, pia)
        alma.ok("roster", "add", TEAM, self.omar.key)
        self.consent(alma)
        self.accept()
        self.dana.ok("roster", "add", TEAM, self.sam.key)
        for admin in alma, self.sam:
            admin.meet(self.dana)
        alma.ok("roster", "add", TEAM, self.spare[0])
        self.sam.ok("roster", "add", TEAM, self.spare[1])  # out of range
        self.omar.meet(self.root)
        self.root.ok("revoke", self.dana.key, "--yes")
        meet_all(self.root, self.omar, alma)
        sign_as_shown(alma, "handover", "recover")

        def is_copied():
            meet_all(self.root, self.omar, alma)
            return self.root.run("check", self.spare[0], "--team", TEAM).returncode == YES

        self.assertTrue(comes_to_hold(is_copied))
        meet_all(self.root, self.omar, alma)
        if keeper_is_stolen:
            self.root.ok("revoke", pia.key, "--yes")
        self.assert_denied(self.dropped)

    def test_the_live_version_between_falls_later(self):
        self.assert_the_member_stays_out(keeper_is_stolen=True)

    def test_control_it_stays(self):
        self.assert_the_member_stays_out(keeper_is_stolen=False)


if __name__ == "__main__":
    unittest.main()
