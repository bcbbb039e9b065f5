"""A tablet asks for a new key, and is stolen before it hears of it. A backup may hold every key that it has had."""

import shutil
import unittest

from one_secret import ask, replaced
from support import ERROR, ProcessTest


def enroll(sponsor, request, *options):
    return sponsor.ok("enroll", request, "--even-if-stale", "--yes", *options)


class EarlierKeys(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.alma, self.sol = (self.root.sponsor(name, "--role", "admin") for name in ("alma", "sol"))
        self.gather()
        self.tablet = self.alma.sponsor("tablet")
        self.old = self.tablet.key

    def gather(self, *others):
        for device in (self.alma, self.sol, *others) * 2:
            device.run("meet", self.root.address)

    def move_to(self, sponsor, *options):
        enroll(sponsor, ask(self.tablet, sponsor), "--role", "device", *options)
        return self.tablet.key

    def revoke_only(self, key):
        """At the root, whose `revoke` would end the earlier key too."""
        self.assertEqual(self.root.api("POST", "/v1/revocations", {"key": key})[0], 200)

    def assert_revoked(self, *keys):
        self.gather()
        self.assertEqual([self.root.standing(key) for key in keys], ["revoked"] * len(keys))

    def assert_the_root_ends(self, *keys):
        """Nobody does so unasked. Its `status` shows them, and one command for each ends them."""
        self.gather()
        self.assertLessEqual(set(keys), replaced(self.root))
        for key in keys:
            self.root.ok("revoke", key, "--yes")
        self.assert_revoked(*keys)

    def revoke_at_sol(self, key, *named):
        self.assertEqual(set(self.sol.ok("revoke", key, "--yes")["not_revoked"]), set(named))

    def test_one_that_its_sponsor_has_not_heard_of(self):
        self.tablet.meet(self.alma.serve())
        self.revoke_at_sol(self.move_to(self.sol), self.old)
        self.assert_the_root_ends(self.old)

    def test_whoever_hears_of_the_move_after_revoking_the_old_key_is_told_until_the_new_one_is_revoked(self):
        new = self.move_to(self.sol)
        self.assertEqual(self.alma.ok("revoke", self.old, "--yes")["later_keys"]["keys"], [])
        self.gather()
        self.assertIn("NEW KEY", self.alma.run("status").stdout)
        self.assertEqual([move["by"] for move in self.alma.ok("status")["replaced_keys"]["heard_late"]], [new])
        self.revoke_only(new)
        self.gather()
        self.assertNotIn("NEW KEY", self.alma.run("status").stdout)

    def test_also_if_she_hears_of_it_from_a_snapshot(self):
        self.move_to(self.root)
        self.alma.ok("revoke", self.old, "--yes")
        self.root.ok("snapshot", self.home / "stick")
        self.alma.ok("provision", self.home / "stick")
        self.gather()
        self.assertIn("NEW KEY", self.alma.run("status").stdout, "she is never told")

    def heard_late(self, device):
        return [move["by"] for move in device.ok("status")["replaced_keys"]["heard_late"]]

    def provision(self, device):
        self.root.ok("snapshot", self.home / "stick")
        device.ok("provision", self.home / "stick")

    def test_also_if_that_snapshot_has_anothers_revocation(self):
        self.gather()
        new = self.move_to(self.root, "--revoke-earlier")
        self.alma.ok("revoke", self.old, "--yes")
        self.provision(self.alma)
        self.assertEqual(self.heard_late(self.alma), [new])

    def test_also_if_she_knew_of_an_earlier_move(self):
        self.move_to(self.sol)
        self.gather()
        third = self.move_to(self.root)
        self.alma.ok("revoke", self.old, "--yes")
        self.gather()
        self.assertEqual(self.heard_late(self.alma), [third])

    def test_also_if_the_old_key_was_revoked_already(self):
        self.gather()
        new = self.move_to(self.root, "--revoke-earlier")
        self.alma.ok("import", self.root.ok("export", "--urgent")["bundle"])
        self.assertEqual(self.alma.ok("revoke", self.old, "--yes")["later_keys"]["keys"], [])
        self.gather()
        self.assertEqual(self.heard_late(self.alma), [new])
        self.assertEqual(self.alma.ok("revoke", self.old, "--yes")["later_keys"]["keys"], [new])
        self.assertEqual(self.heard_late(self.alma), [])

    def test_a_provision_does_not_tell_her_what_she_knew(self):
        self.move_to(self.sol)
        self.alma.meet(self.sol.serve())
        self.root.ok("import", self.alma.ok("revoke", self.old, "--for-later", "--yes")["paper"], "--yes")
        self.alma.ok("revoke", self.old, "--yes")
        self.provision(self.alma)
        self.assertEqual(self.heard_late(self.alma), [])

    def test_whoever_knew_of_the_move_is_not_told_of_it_or_of_the_next(self):
        second = self.move_to(self.sol)
        self.assert_the_root_ends(self.old)
        self.assertNotIn("NEW KEY", self.root.run("status").stdout)
        self.move_to(self.alma)
        self.assert_the_root_ends(second)
        self.assertNotIn("NEW KEY", self.root.run("status").stdout)

    def test_the_old_key_becomes_no_guardian(self):
        invite = ("invite", "--guardian", self.old, "--guardian", self.sol.key, "--quorum", "2")
        request = self.device("nia").ok("join", self.root.ok(*invite)["invitation"], "--yes")["request"]
        self.move_to(self.sol)
        self.gather()
        refusal = self.root.run("enroll", request, "--role", "admin", "--even-if-stale", "--yes")
        self.assertEqual(refusal.returncode, ERROR)
        self.assertIn("has taken another key", refusal.stderr)

    def test_revoking_the_old_key_names_the_new_one_and_leaves_it_to_a_person(self):
        new = self.move_to(self.sol)
        self.gather()
        self.alma.serve().meet(self.root)
        named = {"keys": [new], "is_complete": True}
        self.assertEqual(self.alma.ok("revoke", self.old, "--for-later", "--yes").get("later_keys"), named)
        self.assertEqual(self.root.ok("revoke", self.old, "--yes").get("later_keys"), named)
        self.assertEqual(self.root.standing(new), "trusted")

    def test_a_paper_revokes_it_too(self):
        new = self.move_to(self.sol)
        self.gather()
        self.alma.ok("import", self.root.ok("revoke", new, "--for-later", "--yes")["paper"], "--yes")
        self.assertEqual([self.alma.standing(key) for key in (self.old, new)], ["revoked"] * 2)

    def test_a_paper_that_cannot_revoke_it_names_it_and_so_does_its_import(self):
        self.gather(self.tablet)
        new = self.move_to(self.sol)
        self.gather()
        made = self.sol.ok("revoke", new, "--for-later", "--yes")
        self.assertEqual(made["not_revoked"], [self.old])
        self.assertIn(self.old, self.alma.run("import", made["paper"], "--yes").stderr)

    def test_a_datagram_names_it(self):
        new = self.move_to(self.sol)
        self.gather()
        self.revoke_only(new)
        made = self.root.run("datagram", "make", new)
        self.assertIn(self.old, made.stderr)
        self.assertIn(self.old, self.alma.run("datagram", "hear", made.stdout.strip()).stderr)
        self.root.ok("revoke", self.old, "--yes")
        self.assertIn(f"datagram make {self.old}", self.root.run("datagram", "make", new).stderr)

    def test_one_that_is_cut_off_and_that_a_handover_could_bring_back(self):
        self.gather(self.tablet)
        self.root.ok("revoke", "alma", "--yes")
        self.gather(self.tablet)
        self.revoke_at_sol(new := self.move_to(self.sol), self.old)
        self.gather()
        self.root.ok("revoke", new, "--yes")
        self.assert_revoked(self.old)

    def test_one_that_only_its_device_knows_as_an_admins_is_only_named(self):
        self.gather(self.tablet)
        invitation = self.root.ok("invite")["invitation"]
        request = self.tablet.ok("join", invitation, "--keep-key", "--even-if-stale", "--yes")["request"]
        enroll(self.root, request, "--role", "admin", "--even-if-known")
        self.tablet.meet(self.root)
        ben = self.tablet.sponsor("ben")
        self.tablet.meet(self.root)
        self.assertEqual(self.alma.ok("revoke", self.move_to(self.alma), "--yes")["not_revoked"], [self.old])
        self.gather()
        self.assertEqual(self.root.standing(ben.key), "trusted")

    def test_that_of_an_earlier_request_to_another_sponsor(self):
        self.gather(self.tablet)
        keys = [self.move_to(self.alma), self.move_to(self.sol)]
        self.revoke_at_sol(keys[1], keys[0], self.old)
        self.assert_the_root_ends(keys[0], self.old)
        self.assert_revoked(*keys)

    def test_the_nickname_follows_a_second_request_to_one_sponsor(self):
        self.gather(self.tablet)
        first = self.move_to(self.alma)
        ask(self.tablet, self.sol)
        second = self.move_to(self.alma)
        self.alma.ok("revoke", "tablet", "--yes")
        self.assert_revoked(self.old, first, second)

    def test_a_newcomer_that_answered_two_invitations(self):
        self.tablet = self.device("newcomer")
        keys = [self.move_to(self.alma), self.move_to(self.sol)]
        self.revoke_at_sol(keys[1], keys[0])
        self.assert_the_root_ends(keys[0])
        self.assert_revoked(*keys)

    def test_a_newcomer_whose_second_request_was_in_a_batch(self):
        self.tablet = self.device("newcomer")
        first = self.move_to(self.alma)
        (requests := self.home / "requests").mkdir()
        (requests / "newcomer").write_text(ask(self.tablet, self.sol))
        (sheet := self.home / "sheet.csv").write_text("request\nnewcomer\n")
        self.sol.ok("enroll-all", requests, sheet, "--even-if-stale", "--yes")
        self.revoke_at_sol(self.tablet.key, first)
        self.assert_the_root_ends(first)

    def test_one_whose_new_key_an_app_revokes_through_the_sponsors_api(self):
        self.gather(self.tablet)
        new = self.move_to(self.sol.serve())
        self.gather()
        self.assertEqual(self.sol.api("POST", "/v1/revocations", {"key": new})[0], 200)
        self.assert_the_root_ends(self.old)

    def assert_a_bundle_ends_it(self, is_named):
        self.tablet.meet(self.alma.serve())
        new = self.move_to(self.sol)
        self.gather()
        self.root.ok("revoke", new, "--yes")
        options = ["--key", new] if is_named else []
        self.alma.ok("import", self.root.ok("export", "--urgent", *options)["bundle"])
        self.assertEqual(self.alma.standing(self.old), "revoked")

    def test_a_bundle_for_the_new_key_ends_it(self):
        self.assert_a_bundle_ends_it(is_named=True)

    def test_so_does_one_of_the_latest_revocations(self):
        self.assert_a_bundle_ends_it(is_named=False)

    def test_a_bundle_for_many_tablets_ends_that_of_the_last(self):
        keys = [self.root.sponsor(f"stolen-{number}").key for number in range(16)] + [self.move_to(self.sol)]
        self.gather()
        for key in keys:
            self.root.ok("revoke", key, "--yes")
        made = self.root.ok("export", "--urgent", *(f"--key={key}" for key in keys), self.home / "crate")
        self.assertEqual((made["revoked"], made["left_out"]), ([*keys, self.old], 0))

    def test_a_bundle_with_no_room_for_it_says_so_and_is_made_all_the_same(self):
        self.gather(self.tablet)
        self.revoke_at_sol(new := self.move_to(self.sol), self.old)
        self.assert_the_root_ends(self.old)
        export = ("export", "--urgent", "--key", new)
        small = self.sol.ok(*export, "--max-bytes", self.sol.ok(*export)["bytes"] - 1)
        self.assertEqual((small["revoked"], small["left_out"]), ([new], 1))

    def test_revoking_a_superfluous_key_spares_the_later_one(self):
        self.gather(self.tablet)
        first, second = self.move_to(self.alma), self.move_to(self.sol)
        self.alma.ok("revoke", first, "--yes")
        self.gather()
        self.assertEqual(self.root.standing(second), "trusted")

    def test_nothing_is_ended_while_the_new_key_stands(self):
        self.gather(self.tablet)
        keys = [self.old, self.move_to(self.alma), self.move_to(self.sol)]
        self.gather()
        self.assertEqual([self.root.standing(key) for key in keys], ["trusted"] * 3)

    def test_a_sponsor_who_hears_by_a_bundle_is_told_of_it_and_ends_nothing(self):
        self.gather(self.tablet)
        new = self.move_to(self.sol)
        self.gather()
        self.revoke_only(new)
        said = self.sol.serve().run("import", self.root.ok("export", "--urgent", "--key", new)["bundle"]).stderr
        self.assertIn(self.old, said)
        self.assertEqual(self.sol.standing(self.old), "trusted")
        self.assert_the_root_ends(self.old)

    def two_moved_tablets(self):
        """The old key of each, by its new one."""
        tablets = [self.tablet, self.alma.sponsor("second")]
        self.gather(*tablets)
        old_keys = [tablet.key for tablet in tablets]
        for tablet in tablets:
            enroll(self.sol, ask(tablet, self.sol))
        self.gather()
        return dict(zip([tablet.key for tablet in tablets], old_keys))

    def make_a_request_unreadable(self, keys):
        """One that an earlier release has kept."""
        (self.sol.dir / f"before-{min(keys)}").write_bytes(bytes(1 << 20))
        return min(keys)

    def test_an_unreadable_request_holds_up_no_other_device(self):
        old_keys = self.two_moved_tablets()
        for new in old_keys:
            self.revoke_only(new)
        self.make_a_request_unreadable(old_keys)
        self.sol.serve()
        self.assert_the_root_ends(*old_keys.values())
        self.assertEqual(list(self.sol.dir.glob("before-*")), [])

    def test_an_unreadable_request_does_not_hide_the_earlier_key_from_revoke(self):
        old_keys = self.two_moved_tablets()
        new = self.make_a_request_unreadable(old_keys)
        self.assertEqual(self.sol.ok("revoke", new, "--yes")["earlier_keys"], [old_keys[new]])

    def test_a_sponsor_who_cannot_read_the_request_has_passed_the_earlier_key_on(self):
        old_keys = self.two_moved_tablets()
        new = self.make_a_request_unreadable(old_keys)
        self.assertEqual(self.sol.ok("revoke", new, "--yes")["not_revoked"], [old_keys[new]])
        self.assert_the_root_ends(old_keys[new])

    def test_nor_keeps_anothers_earlier_key_out_of_a_bundle(self):
        old_keys = self.two_moved_tablets()
        for new in old_keys:
            self.sol.ok("revoke", new, "--yes")
        self.assert_the_root_ends(*old_keys.values())
        options = [word for new in old_keys for word in ("--key", new)]
        del old_keys[self.make_a_request_unreadable(old_keys)]
        self.assertIn(*old_keys.values(), self.sol.ok("export", "--urgent", *options)["revoked"])

    def test_one_whose_sponsor_never_hears_of_the_theft(self):
        self.gather(self.tablet)
        new = self.move_to(self.sol)
        self.gather()
        self.root.ok("revoke", new, "--yes")
        self.assertNotEqual(self.root.standing(self.old), "trusted", "the old key is still trusted")

    def test_whoever_is_not_above_the_old_key_is_told_of_it(self):
        deputy = self.sol.sponsor("deputy", "--role", "admin")
        self.gather(self.tablet, deputy)
        new = self.move_to(deputy)
        self.gather(deputy)
        self.assertEqual(self.sol.ok("revoke", new, "--yes")["not_revoked"], [self.old])

    def test_one_whose_sponsor_was_revoked_first(self):
        self.gather(self.tablet)
        new = self.move_to(self.sol)
        self.gather()
        self.root.ok("revoke", "sol", "--yes")
        self.root.ok("revoke", new, "--yes")
        self.assertEqual(self.root.standing(self.old), "revoked")

    def assert_a_void_requests_key_is_ended_or_named(self, sponsor_is_revoked):
        self.gather(self.tablet)
        void, new = self.move_to(self.alma), self.move_to(self.sol)
        self.gather()
        if sponsor_is_revoked:
            self.root.ok("revoke", "sol", "--yes")
        named = self.root.ok("revoke", new, "--yes").get("not_revoked", [])
        self.gather()
        self.assertEqual(self.root.standing(self.old), "revoked")
        self.assertTrue(void in named or self.root.standing(void) != "trusted", "it is trusted and was not named")

    def test_a_void_request_that_only_a_revoked_sponsor_was_told_of(self):
        self.assert_a_void_requests_key_is_ended_or_named(sponsor_is_revoked=True)

    def test_control_with_that_sponsor_trusted(self):
        self.assert_a_void_requests_key_is_ended_or_named(sponsor_is_revoked=False)

    def revoke_after_its_sponsor(self, key):
        self.gather()
        self.root.ok("revoke", "sol", "--yes")
        self.root.ok("revoke", key, "--yes")

    def test_as_many_void_requests_as_count_and_a_request_that_still_fits_a_qr_code(self):
        self.gather(self.tablet)
        void = [self.move_to(sponsor) for sponsor in [*(self.alma, self.root) * 3, self.alma]]
        invitation = self.sol.ok("invite")["invitation"]
        enroll(self.sol, self.tablet.ok("join", invitation, "--yes", "--qr-file", self.home / "code.png")["request"])
        self.revoke_after_its_sponsor(self.tablet.key)
        self.assert_revoked(self.old, *void)

    def test_a_void_request_before_one_to_a_sponsor_whom_the_tablet_does_not_know(self):
        void = self.move_to(self.alma)
        self.revoke_after_its_sponsor(self.move_to(self.sol))
        self.assert_revoked(self.old, void)

    def test_a_newcomers_void_request_before_a_batch_of_a_revoked_sponsor(self):
        self.tablet = self.device("newcomer")
        void = self.move_to(self.alma)
        (requests := self.home / "requests").mkdir()
        (requests / "newcomer").write_text(ask(self.tablet, self.sol))
        (sheet := self.home / "sheet.csv").write_text("request\nnewcomer\n")
        self.sol.ok("enroll-all", requests, sheet, "--even-if-stale", "--yes")
        self.revoke_after_its_sponsor(self.tablet.key)
        self.assert_revoked(void)

    def assert_a_newcomers_first_key_is_ended_or_named(self, meanwhile):
        self.tablet = self.device("newcomer")
        first = self.move_to(self.alma)
        meanwhile()
        new = self.move_to(self.sol)
        self.gather()
        named = self.root.ok("revoke", new, "--yes").get("not_revoked", [])
        self.gather()
        self.assertTrue(first in named or self.root.standing(first) != "trusted", "it is trusted and was not named")

    def test_a_newcomer_whose_daemon_ran_between_two_requests(self):
        self.assert_a_newcomers_first_key_is_ended_or_named(lambda: self.tablet.serve().stop())

    def test_a_newcomer_whose_second_request_of_three_was_not_granted(self):
        self.assert_a_newcomers_first_key_is_ended_or_named(lambda: ask(self.tablet, self.root))

    def test_a_granted_request_before_more_void_ones_than_count(self):
        self.assert_a_newcomers_first_key_is_ended_or_named(
            lambda: [ask(self.tablet, sponsor) for sponsor in (self.root, self.alma) * 2]
        )

    def test_yes_is_not_enough_for_a_request_that_cannot_name_the_granted_key(self):
        self.tablet = self.device("newcomer")
        self.move_to(self.alma)
        for sponsor in (self.root, self.alma) * 4:
            self.tablet.ok("join", sponsor.ok("invite")["invitation"], "--yes")
        for has_store in False, True:
            if has_store:
                self.tablet.ok("status")
            refused = self.tablet.run("join", self.sol.ok("invite")["invitation"], "--yes")
            self.assertEqual((refused.returncode, "oldest key" in refused.stderr), (ERROR, True))

    def test_a_newcomer_with_a_store_whose_request_is_shown_again(self):
        self.tablet = self.device("newcomer")
        first = self.move_to(self.alma)
        self.tablet.ok("status")
        request = ask(self.tablet, self.sol)
        self.assertEqual(ask(self.tablet, self.sol), request)
        enroll(self.sol, request)
        self.revoke_after_its_sponsor(self.tablet.key)
        self.assert_revoked(first)

    def test_control_a_newcomer_with_nothing_between_two_requests(self):
        self.assert_a_newcomers_first_key_is_ended_or_named(lambda: None)

    def test_one_that_only_the_sponsor_knows_as_an_admins_is_only_named(self):
        """The promotion is cut off before alma hears of it, and waits for a handover."""
        deputy = self.alma.sponsor("deputy", "--role", "admin")
        self.gather(self.tablet, deputy)
        invitation = self.sol.ok("invite")["invitation"]
        request = self.tablet.ok("join", invitation, "--keep-key", "--even-if-stale", "--yes")["request"]
        enroll(self.sol, request, "--role", "admin", "--even-if-known")
        self.sol.meet(self.root)
        deputy.meet(self.root)
        self.root.ok("revoke", "sol", "--yes")
        new = self.move_to(deputy)
        self.gather(deputy)
        self.assertEqual(self.alma.ok("revoke", new, "--yes")["not_revoked"], [self.old])

    def test_an_admins_is_never_ended_unasked(self):
        self.tablet = self.alma
        old, new = self.alma.key, self.move_to(self.sol)
        self.gather()
        self.root.ok("revoke", new, "--yes")
        self.gather()
        self.assertEqual(self.root.standing(old), "trusted")


class ProvisionedWhileMoving(ProcessTest):
    def test_the_old_key_is_still_shown_after_a_provision(self):
        root = self.founder().serve()
        tablet = root.sponsor("tablet")
        tablet.meet(root)
        old = tablet.key
        tablet.ok("accept", enroll(root, ask(tablet, root))["welcome"])
        root.ok("snapshot", self.home / "stick")
        tablet.ok("provision", self.home / "stick")
        for _ in range(2):
            tablet.meet(root)
        self.assertEqual((tablet.ok("status")["earlier_keys"], replaced(root)), ([old], {old}))
        root.ok("revoke", tablet.key, "--yes")
        self.assertEqual(root.standing(old), "revoked")

    def assert_it_outlasts(self, *steps):
        root = self.founder().serve()
        tablet = root.sponsor("tablet")
        tablet.meet(root)
        old = tablet.key
        tablet.ok("accept", enroll(root, ask(tablet, root))["welcome"])
        root.ok("snapshot", self.home / "stick")
        for step in steps:
            if step == "provision":
                tablet.ok("provision", self.home / "stick")
            else:
                shutil.rmtree(tablet.dir / step)
                tablet.ok("status")
        for _ in range(3):
            tablet.meet(root)
        self.assertEqual((tablet.ok("status")["earlier_keys"], replaced(root)), ([old], {old}))
        root.ok("revoke", tablet.key, "--yes")
        self.assertEqual(root.standing(old), "revoked")

    def test_and_the_loss_of_the_second_copy_before_that(self):
        self.assert_it_outlasts("store.revocations", "provision")

    def test_or_after_that(self):
        self.assert_it_outlasts("provision", "store.revocations")

    def test_and_the_loss_of_each_folder_in_turn(self):
        self.assert_it_outlasts("store", "store.revocations")


if __name__ == "__main__":
    unittest.main()
