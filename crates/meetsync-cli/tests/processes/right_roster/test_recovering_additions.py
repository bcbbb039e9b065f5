"""`handover recover` keeps both sides' changes, and leaves to a person each member on whom they disagree."""

import time
import unittest

from support import NO, YES, ProcessTest
from test_handover_limits import TEAM, meet_all, running, sign_as_shown


class RecoveringAdditions(ProcessTest):
    """Omar takes alma and bea over from cora. They hear of that only with cora's revocation."""

    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.cora, self.omar = (running(self.root, name, "--role", "admin", "--scope", "north") for name in ("cora", "omar"))
        self.alma, self.bea = (running(self.cora, name, "--role", "admin", "--scope", TEAM) for name in ("alma", "bea"))
        self.x, self.y, self.a, self.b = (self.root.sponsor(name).key for name in "xyab")
        self.staying = self.root, self.omar, self.alma, self.bea
        meet_all(self.cora, *self.staying)
        self.omar.ok("roster", "sign", TEAM, self.x, self.y)
        for one in self.alma, self.bea:
            one.ok("handover", "consent", self.omar.ok("invite")["invitation"], "--yes")
        meet_all(self.cora, *self.staying)

    def remove_and_put_back(self, remover, adder):
        for one, verb in (remover, "remove"), (adder, "add"):
            one.ok("roster", verb, TEAM, self.x)
            meet_all(self.cora, *self.staying)

    def hand_over(self):
        self.alma.ok("roster", "add", TEAM, self.a)
        sign_as_shown(self.omar, "handover", "accept", self.cora.key)
        self.root.ok("revoke", self.cora.key, "--yes")
        self.omar.meet(self.root)

    def after_recovery(self, key, decision=None, team=TEAM, also_dropped=()):
        """Just `key` and those `also_dropped` are disputed if there is a `decision`, and otherwise nobody."""
        meet_all(self.root, self.omar, self.alma)
        plan = self.alma.ok("handover", "recover", "--dry-run")
        recover, decided = ("handover", "recover", "--seen", plan["basis"], *(f"--drop={team}={one}" for one in also_dropped)), ()
        self.assertEqual(plan.get("disputed", []), [{"team": team, "key": one} for one in sorted((key, *also_dropped))] if decision else [])
        if decision:
            decided = decision, f"{team}={key[:16]}"
            self.assertIn(" ".join(decided), self.alma.run(*recover).stderr.replace("\n", " "))
            undecided = {"keys": plan["keys"], "basis": plan["basis"]}
            self.assertEqual(self.alma.api("POST", "/v1/handover/late-copy", undecided)[0], 400)
            for wrong in ("--keep", f"{team}={key}", "--drop", f"{team}={key}"), (*decided, "--keep", f"{team}={self.root.key}"):
                self.assertIn("nothing was signed", self.alma.run(*recover, *wrong).stderr)
        self.alma.ok(*recover, *decided)
        self.assertFalse(self.alma.ok("status")["has_late_copy"])
        meet_all(self.root, self.alma)
        return self.root.run("check", key, "--team", TEAM).returncode

    def test_the_copy_of_a_removal_is_no_new_removal(self):
        self.remove_and_put_back(self.cora, self.alma)
        self.hand_over()
        self.assertEqual(self.after_recovery(self.x, "--keep"), YES)

    def test_an_admin_who_has_yet_to_recover_put_him_back(self):
        self.remove_and_put_back(self.root, self.bea)
        self.hand_over()
        self.assertEqual(self.after_recovery(self.x, "--keep"), YES)

    def test_a_revoked_admin_put_him_back(self):
        self.remove_and_put_back(self.root, self.bea)
        self.hand_over()
        self.root.ok("revoke", self.bea.key, "--yes")
        self.assertEqual(self.after_recovery(self.x, "--drop"), NO)

    def test_a_second_removal_at_the_same_version_is_a_new_one(self):
        self.bea.ok("roster", "remove", TEAM, self.x)
        meet_all(self.alma, self.bea)
        self.alma.ok("roster", "add", TEAM, self.x)
        self.hand_over()
        time.sleep(1)  # Dates are in seconds.
        self.omar.ok("roster", "remove", TEAM, self.x)
        self.assertEqual(self.after_recovery(self.x, "--drop"), NO)

    def test_the_successor_added_him_at_a_lower_version(self):
        self.alma.ok("roster", "remove", TEAM, self.y)
        self.hand_over()
        self.omar.ok("roster", "add", TEAM, self.b)
        self.assertEqual(self.after_recovery(self.b, "--keep"), YES, "the successor's member is shut out")

    def test_nobody_is_asked_about_an_edit_that_the_other_side_cannot_have_seen(self):
        self.hand_over()
        self.omar.ok("roster", "add", TEAM, self.b)
        self.assertEqual(self.after_recovery(self.b), YES)
        self.assertEqual(self.root.run("check", self.a, "--team", TEAM).returncode, YES)

    def both_recover(self, they_meet):
        self.bea.ok("roster", "add", TEAM, self.b)
        self.hand_over()
        self.omar.ok("roster", "remove", TEAM, self.x)
        meet_all(*self.staying)
        sign_as_shown(self.alma, "handover", "recover")
        if they_meet:
            meet_all(*self.staying)
        sign_as_shown(self.bea, "handover", "recover", *["--keep", f"{TEAM}={self.b}"] * they_meet)
        meet_all(*self.staying)
        self.assertEqual(self.root.run("check", self.x, "--team", TEAM).returncode, NO, "the removal is undone")

    def test_two_recover_an_addition_unheard_of_each_other(self):
        self.both_recover(they_meet=False)

    def test_control_one_recovers_after_the_other(self):
        self.both_recover(they_meet=True)

    def remove_after_beas_edits(self, key):
        for verb in "remove", "add":
            self.bea.ok("roster", verb, TEAM, key)
        self.root.ok("roster", "remove", TEAM, self.x)
        for one in self.root, self.bea:
            self.alma.meet(one)
        self.hand_over()
        self.after_recovery(key, "--drop" if key == self.x else "--keep", also_dropped={self.x} - {key})
        self.assertEqual(self.root.run("check", self.x, "--team", TEAM).returncode, NO, "the removal is undone")

    def test_a_colleague_put_him_back_before_the_removal(self):
        self.remove_after_beas_edits(self.x)

    def test_control_a_colleague_put_another_back(self):
        self.remove_after_beas_edits(self.y)

    def test_a_later_removal_has_a_lower_version_than_an_answered_one(self):
        for one, verb, key in (self.alma, "add", self.b), (self.cora, "remove", self.x):
            one.ok("roster", verb, TEAM, key)
            self.cora.meet(self.alma)
        self.alma.ok("roster", "add", TEAM, self.x)
        self.omar.ok("roster", "remove", TEAM, self.x)
        self.omar.meet(self.cora)
        self.hand_over()
        self.assertEqual(self.after_recovery(self.x, "--drop"), NO, "the removal is undone")

    def team_with_two_removals_in_one_second(self):
        for team in (f"{TEAM}/{number}" for number in range(30)):
            self.omar.ok("roster", "sign", team, self.x, self.y)
            meet_all(self.omar, self.alma, self.bea)
            time.sleep(1 - time.time() % 1)
            second = int(time.time())
            for one in self.bea, self.omar:
                one.ok("roster", "remove", team, self.x)
            if int(time.time()) == second:
                return team
        raise TimeoutError("no two commands ran within one second")

    def test_two_removals_in_one_second_are_two(self):
        team = self.team_with_two_removals_in_one_second()
        self.alma.meet(self.bea)
        self.alma.ok("roster", "add", team, self.x)
        self.hand_over()
        self.after_recovery(self.x, "--drop", team)
        self.assertEqual(self.root.run("check", self.x, "--team", team).returncode, NO, "the removal is undone")

    def assert_beas_unheard_removal_lasts(self):
        self.bea.ok("roster", "remove", TEAM, self.x)
        self.bea.meet(self.omar)
        self.omar.ok("roster", "add", TEAM, self.b)
        self.hand_over()
        meet_all(*self.staying)
        disputed = {one["key"] for one in self.alma.ok("handover", "recover", "--dry-run").get("disputed", [])}
        self.assertIn(self.x, disputed)
        sign_as_shown(self.alma, "handover", "recover", *(f"--drop={TEAM}={key}" for key in disputed))
        self.assertEqual(self.alma.run("check", self.x, "--team", TEAM).returncode, NO)

    def test_she_put_him_back_before_a_removal_that_she_never_gets(self):
        self.remove_and_put_back(self.alma, self.alma)
        self.assert_beas_unheard_removal_lasts()

    def test_she_edits_past_a_removal_that_she_never_gets(self):
        self.alma.ok("roster", "remove", TEAM, self.y)
        self.assert_beas_unheard_removal_lasts()

    def test_she_edits_past_the_unheard_removal_of_her_own_member(self):
        self.x = self.root.sponsor("z").key
        meet_all(self.cora, *self.staying)
        self.alma.ok("roster", "add", TEAM, self.x)
        meet_all(self.cora, *self.staying)
        self.alma.ok("roster", "remove", TEAM, self.y)
        self.assert_beas_unheard_removal_lasts()

    def settle_against(self, editor, other, verb, key):
        editor.ok("roster", verb, TEAM, key)
        other.ok("roster", "remove", TEAM, self.y)
        self.alma.meet(self.omar)
        self.alma.ok("roster", "sign", TEAM, self.x, "--yes")
        self.hand_over()

    def test_she_settled_a_conflict_against_her_own_removal(self):
        self.settle_against(self.alma, self.omar, "remove", self.x)
        self.assertEqual(self.after_recovery(self.x, "--keep"), YES)

    def test_she_settled_a_conflict_against_the_successors_addition(self):
        self.settle_against(self.omar, self.alma, "add", self.b)
        meet_all(*self.staying)
        disputed = self.alma.ok("handover", "recover", "--dry-run").get("disputed", [])
        sign_as_shown(self.alma, "handover", "recover", *(f"--drop={TEAM}={one['key']}" for one in disputed))
        self.assertEqual(self.alma.run("check", self.b, "--team", TEAM).returncode, NO, "her decision is overruled")

    def test_she_settled_a_conflict_against_the_successors_removal(self):
        self.settle_against(self.omar, self.alma, "remove", self.x)
        self.assertEqual(self.after_recovery(self.x, "--keep"), YES, "her decision is overruled")

    def test_two_recover_at_once_after_the_successor_added_him(self):
        self.bea.ok("roster", "remove", TEAM, self.y)
        self.alma.meet(self.bea)
        self.hand_over()
        self.alma.meet(self.bea)
        self.omar.ok("roster", "add", TEAM, self.b)
        meet_all(*self.staying)
        sign_as_shown(self.alma, "handover", "recover", "--drop", f"{TEAM}={self.y}", "--keep", f"{TEAM}={self.b}")
        sign_as_shown(self.bea, "handover", "recover")
        meet_all(*self.staying)
        self.assertEqual(self.root.run("check", self.b, "--team", TEAM).returncode, YES, "the successor's member is shut out")


if __name__ == "__main__":
    unittest.main()
