"""What a handover leaves behind or copies unseen, and the keys of a moved device that a revocation does not name."""

import os
import unittest

from known_issues import known_issue
from support import NO, YES, ProcessTest, comes_to_hold

TEAM = "north/t"


def meet_all(*devices):
    for _ in range(2):
        for place, one in enumerate(devices):
            for other in devices[:place]:
                one.meet(other)


def running(sponsor, name, *options):
    device = sponsor.sponsor(name, *options).serve()
    device.meet(sponsor)
    return device


def brought_back(device):
    return [key for flag in device.ok("status")["conflicts"] for key in flag.get("brought_back", [])]


def sign_as_shown(device, *command):
    """Looks at a plan of `handover` or `deputy`, and signs just that. Returns what was signed."""
    return device.ok(*command, "--seen", device.ok(*command, "--dry-run")["basis"])


class Region(ProcessTest):
    """Dana leaves, and omar succeeds her. Sam is a team's admin who is not below her."""

    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.dana, self.omar = (self.admin(self.root, name, "north") for name in ("dana", "omar"))
        self.sam = self.admin(self.root, "sam", TEAM)
        self.dropped, self.member, *self.spare = (self.root.sponsor(f"member{n}").key for n in range(5))
        self.gather(self.sam)

    def admin(self, sponsor, name, scope):
        return running(sponsor, name, "--role", "admin", "--scope", scope)

    def gather(self, *others):
        meet_all(self.root, self.dana, self.omar, *others)

    def consent(self, device):
        device.ok("handover", "consent", self.omar.ok("invite")["invitation"], "--yes")
        self.gather(device)

    def accept(self):
        accepting = self.omar.asking("handover", "accept", self.dana.key)
        if accepting.wait_for("Go on?"):
            accepting.answer("y")
        self.assertEqual(accepting.exit(), YES)

    def revoke_the_leaver(self, *others):
        def costs_nothing():
            meet_all(self.root, self.omar, *others)
            return self.root.run("handover", "status", self.dana.key).returncode == YES

        # If the tools come to warn of the loss, accepting once more must mend it.
        if not comes_to_hold(costs_nothing, 10):
            self.accept()
            self.assertTrue(comes_to_hold(costs_nothing))
        self.root.ok("revoke", self.dana.key, "--yes")

    def assert_denied(self, key, *others):
        meet_all(self.root, self.omar, self.sam, *others)
        self.assertEqual(self.root.run("check", key, "--team", TEAM).returncode, NO, "a dropped member is allowed")


class EarlierRosters(Region):
    def assert_a_list_that_lost_a_conflict_stays_out(self, by_the_successor):
        pia = self.admin(self.root, "pia", TEAM)
        self.sam.ok("roster", "sign", TEAM, self.member)
        self.gather(self.sam, pia)
        (self.omar if by_the_successor else pia).ok("roster", "add", TEAM, self.dropped)
        self.dana.ok("roster", "add", TEAM, self.spare[0])
        self.gather(self.sam, pia)
        for admin, key in (self.dana, self.spare[1]), (self.sam, self.spare[2]):  # both settle it, apart
            admin.ok("roster", "sign", TEAM, self.member, key, "--yes")
        self.gather()
        self.accept()
        self.revoke_the_leaver()
        self.assert_denied(self.dropped)

    def test_a_list_of_the_successors_that_lost_a_conflict(self):
        self.assert_a_list_that_lost_a_conflict_stays_out(by_the_successor=True)

    def test_control_a_third_admins_list(self):
        self.assert_a_list_that_lost_a_conflict_stays_out(by_the_successor=False)

    def assert_a_late_removal_lasts(self, accepts_again):
        self.sam.ok("roster", "sign", TEAM, self.member)
        self.gather(self.sam)
        self.dana.ok("roster", "add", TEAM, self.dropped)
        self.gather()
        self.accept()
        self.dana.ok("roster", "remove", TEAM, self.dropped)
        self.gather(self.sam)
        self.omar.ok("roster", "add", TEAM, self.spare[0])
        self.sam.ok("roster", "add", TEAM, self.spare[1])  # out of range
        if accepts_again:
            self.accept()
        self.revoke_the_leaver()
        self.assert_denied(self.dropped)

    def test_a_removal_that_the_leaver_signs_after_the_accept(self):
        self.assert_a_late_removal_lasts(accepts_again=False)

    def test_control_with_a_second_accept(self):
        self.assert_a_late_removal_lasts(accepts_again=True)

    def assert_a_removal_below_a_gap_lasts(self, hears_of_the_revocation_first):
        alma = self.admin(self.dana, "alma", TEAM)
        self.sam.ok("roster", "sign", TEAM, self.dropped, self.member)
        self.gather(self.sam, alma)
        alma.ok("roster", "remove", TEAM, self.dropped)
        stolen = self.admin(self.root, "stolen", TEAM)
        self.gather(alma, stolen)
        stolen.ok("roster", "sign", TEAM, stolen.key)
        self.gather(self.sam, alma, stolen)
        self.root.ok("revoke", stolen.key, "--yes")
        self.gather(self.sam, alma)
        alma.ok("roster", "add", TEAM, self.spare[0])
        self.sam.ok("roster", "add", TEAM, self.spare[1])  # out of range
        self.consent(alma)
        self.accept()
        if hears_of_the_revocation_first:
            self.omar.meet(self.root)
            self.root.ok("revoke", self.dana.key, "--yes")
            meet_all(self.root, self.omar, alma)
            # The thief's roster has dropped him.
            sign_as_shown(alma, "handover", "recover", "--keep", f"{TEAM}={self.member}")
        else:
            self.revoke_the_leaver(alma)

        def is_copied():
            meet_all(self.root, self.omar, alma)
            return self.root.run("check", self.spare[0], "--team", TEAM).returncode == YES

        self.assertTrue(comes_to_hold(is_copied))
        self.assert_denied(self.dropped, alma)

    def test_a_removal_below_a_gap_under_a_chain_that_is_cut_off(self):
        self.assert_a_removal_below_a_gap_lasts(hears_of_the_revocation_first=True)

    def test_control_copied_before_the_revocation(self):
        self.assert_a_removal_below_a_gap_lasts(hears_of_the_revocation_first=False)

    def assert_a_settled_conflict_stays_settled(self, rival):
        rival.ok("roster", "sign", TEAM, self.member)
        self.dana.ok("roster", "sign", TEAM, self.spare[0])
        self.gather(self.sam)
        rival.ok("roster", "sign", TEAM, self.member, self.spare[0], "--yes")
        self.gather(self.sam)
        self.assertEqual(self.root.ok("status")["conflicts"], [])
        self.accept()
        self.revoke_the_leaver()
        self.assertEqual(self.root.ok("status")["conflicts"], [], "it is flagged anew")

    @known_issue(569, "it is flagged anew")
    def test_a_conflict_with_the_leaver_that_the_successor_has_settled(self):
        self.assert_a_settled_conflict_stays_settled(self.omar)

    def test_control_one_of_another_admins(self):
        self.assert_a_settled_conflict_stays_settled(self.sam)


class LongHistory(Region):
    """The sizes lie on both sides of what an earlier release would copy: 4,096 facts, or 32 of the largest rosters."""

    def sign_history(self, team, sizes):
        for size in sizes:
            asked = {"team": team, "members": [os.urandom(32).hex() for _ in range(size)]}
            self.assertEqual(self.dana.api("POST", "/v1/rosters", asked)[0], 200)

    def assert_the_previous_version_stays(self, large_teams, conflicts=1):
        for number in range(large_teams):
            self.sign_history(f"north/large{number}", [1024, 1])
        self.sam.ok("roster", "sign", TEAM, self.dropped, self.member)
        self.gather(self.sam)
        self.dana.ok("roster", "remove", TEAM, self.dropped)
        self.gather(self.sam)
        for late in range(conflicts):
            self.dana.ok("roster", "add", TEAM, self.spare[late])
            self.sam.ok("roster", "add", TEAM, self.spare[late + 1])  # out of range
        self.gather()
        self.accept()
        self.revoke_the_leaver()
        self.assert_denied(self.dropped)

    def test_teams_that_leave_no_room_for_an_earlier_roster(self):
        self.assert_the_previous_version_stays(large_teams=32)

    def test_two_late_conflicts_beside_teams_that_leave_no_room(self):
        self.assert_the_previous_version_stays(large_teams=32, conflicts=2)

    def test_control_two_late_conflicts_beside_one_team_fewer(self):
        self.assert_the_previous_version_stays(large_teams=31, conflicts=2)

    def test_nothing_is_left_out(self):
        self.sign_history("north/short", [1, 2])
        self.sign_history("north/large", [1024] * 33 + [1])
        self.gather()
        self.assertEqual(len(sign_as_shown(self.omar, "handover", "accept", self.dana.key)["rosters"]), 36)
        self.gather()
        status = self.root.run("handover", "status", self.dana.key)
        self.assertEqual(status.returncode, YES)
        self.assertIn("revoking it costs nothing.", status.stdout)

    def test_control_one_team_fewer(self):
        self.assert_the_previous_version_stays(large_teams=31)

    def assert_the_flag_outlasts_the_leaver(self, large_rosters):
        self.sign_history("north/large", [1] * 100 + [1024] * large_rosters + [1])
        stolen = self.admin(self.root, "stolen", TEAM)
        stolen.ok("roster", "sign", TEAM, self.dropped, self.member)
        self.gather(self.sam, stolen)
        self.dana.ok("roster", "remove", TEAM, self.dropped)
        for key in self.spare[:2]:  # out of range
            self.sam.ok("roster", "add", TEAM, key)
        self.root.ok("revoke", stolen.key, "--yes")
        self.gather()
        self.accept()
        self.revoke_the_leaver()
        meet_all(self.root, self.omar, self.sam, newcomer := running(self.root, "newcomer"))
        self.assertEqual(newcomer.run("check", self.dropped, "--team", TEAM).returncode, YES)
        self.assertIn(self.dropped, brought_back(newcomer), "the removal is undone with no flag")

    def test_a_history_that_leaves_no_room_for_a_word(self):
        self.assert_the_flag_outlasts_the_leaver(large_rosters=31)

    def test_control_a_shorter_history(self):
        self.assert_the_flag_outlasts_the_leaver(large_rosters=30)


class ThiefOfTheLeaver(Region):
    def assert_its_member_is_not_copied_unseen(self, version):
        for members in [self.member], [self.member, self.spare[0]], [self.member, *self.spare[:2]]:
            self.sam.ok("roster", "sign", TEAM, *members, "--version", 2 * len(members))
        self.gather(self.sam)
        self.dana.ok("roster", "sign", TEAM, self.dropped, "--version", version, "--yes")
        for taken in 2, 4, 6:
            self.dana.ok("roster", "sign", TEAM, "--empty", "--version", taken, "--yes")
        self.gather()
        self.omar.run("handover", "accept", self.dana.key, "--yes")
        meet_all(self.root, self.omar)
        self.root.ok("revoke", self.dana.key, "--yes")
        self.assert_denied(self.dropped)

    def test_a_low_version_beneath_conflicts_of_its_own_making(self):
        self.assert_its_member_is_not_copied_unseen(version=1)

    def test_control_a_high_version(self):
        self.assert_its_member_is_not_copied_unseen(version=7)

    def assert_the_successors_slip_stays_flagged(self, plants_a_word):
        self.sam.ok("roster", "sign", TEAM, self.dropped, self.member)
        self.gather(self.sam)
        self.sam.ok("roster", "remove", TEAM, self.dropped)
        for key in self.spare[:2]:  # out of range
            self.omar.ok("roster", "add", TEAM, key)
        # The thief puts the member back knowingly, and passes on only the word that says so.
        self.dana.meet(self.sam)
        cursor = self.dana.ok("status")["cursor"]
        self.dana.ok("roster", "add", TEAM, self.dropped, "--yes")
        ids = self.dana.api("GET", f"/v1/arrivals?after={cursor}")[1]["ids"]
        facts = [self.dana.api("GET", f"/v1/facts/{one}")[1] for one in ids]
        [word] = [fact["bytes"] for fact in facts if fact["body"].get("number") == 9]
        if plants_a_word:
            self.root.api("POST", "/v1/facts", {"facts": [word]})
        meet_all(self.root, self.omar, self.sam)
        # Her own word counts, until she is revoked.
        self.assertEqual(brought_back(self.root), [] if plants_a_word else [self.dropped])
        self.omar.run("handover", "accept", self.dana.key, "--yes")
        self.root.ok("revoke", self.dana.key, "--yes")
        meet_all(self.root, self.omar, self.sam)
        self.assertEqual(self.root.run("check", self.dropped, "--team", TEAM).returncode, YES)
        self.assertIn(self.dropped, brought_back(self.root), "the removal is undone with no flag")

    def test_a_word_that_clears_the_flag_on_the_successors_roster(self):
        self.assert_the_successors_slip_stays_flagged(plants_a_word=True)

    def test_control_without_that_word(self):
        self.assert_the_successors_slip_stays_flagged(plants_a_word=False)


class MovedTablet(Region):
    def move(self, device, sponsor, role="device"):
        old = device.key
        request = device.ok("join", sponsor.ok("invite")["invitation"], "--yes", "--give-up-key")["request"]
        sponsor.ok("enroll", request, "--role", role, "--yes")
        return old, device.key

    def assert_ended_or_named(self, key, revoker, *command):
        said = revoker.run(*command, "--yes")
        self.assertEqual(said.returncode, YES, said.stderr)
        meet_all(self.root, self.omar)
        is_named = key[:8] in said.stdout + said.stderr
        self.assertTrue(is_named or self.root.standing(key) != "trusted", "it is trusted and was not named")

    def move_and_hand_over(self, compacts):
        alma = self.admin(self.dana, "alma", TEAM)
        tablet = self.sam.sponsor("tablet")
        self.gather(self.sam, alma)
        keys = self.move(tablet, alma)
        self.consent(alma)
        self.accept()
        self.revoke_the_leaver(alma)
        if compacts:
            self.root.ok("compact", "--yes")
        meet_all(self.root, self.omar, alma)
        return keys

    def test_the_new_key_after_a_handover_and_a_compaction(self):
        old, new = self.move_and_hand_over(compacts=True)
        self.assert_ended_or_named(new, self.root, "revoke", old)

    def test_the_old_key_after_a_handover_and_a_compaction(self):
        old, new = self.move_and_hand_over(compacts=True)
        self.assert_ended_or_named(old, self.root, "revoke", new)

    def test_control_the_new_key_with_no_compaction(self):
        old, new = self.move_and_hand_over(compacts=False)
        self.assert_ended_or_named(new, self.root, "revoke", old)

    def test_control_the_old_key_with_no_compaction(self):
        old, new = self.move_and_hand_over(compacts=False)
        self.assert_ended_or_named(old, self.root, "revoke", new)

    def assert_the_new_key_is_named(self, by_paper):
        tablet = self.root.sponsor("tablet")
        paper = self.root.ok("revoke", tablet.key, "--for-later", "--yes")["paper"]
        self.gather()
        old, new = self.move(tablet, self.omar)
        self.gather()
        self.assert_ended_or_named(new, self.root, *(("import", paper) if by_paper else ("revoke", old)))

    def test_a_paper_from_before_the_move(self):
        self.assert_the_new_key_is_named(by_paper=True)

    def test_control_revoke_in_place_of_the_paper(self):
        self.assert_the_new_key_is_named(by_paper=False)

    def assert_a_subkeys_new_key_is_named(self, owner):
        phone = owner.sponsor("phone", "--role", "subkey")
        self.gather(owner)
        old, new = self.move(phone, owner, "subkey")
        self.gather(owner)
        self.assert_ended_or_named(new, self.root, "revoke", old)

    def test_the_new_key_of_a_tablets_subkey(self):
        self.assert_a_subkeys_new_key_is_named(running(self.root, "tablet"))

    def test_control_of_an_admins_subkey(self):
        self.assert_a_subkeys_new_key_is_named(self.sam)


if __name__ == "__main__":
    unittest.main()
