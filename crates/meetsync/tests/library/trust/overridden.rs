//! Two admins edit a roster while they are apart. The highest version wins, but not unseen.

use meetsync::Error;
use meetsync::WhenStale::SignAnyway;
use meetsync::fact::{Fact, Key, Role};
use meetsync_admin::DeviceExt;
use meetsync_testkit::{Member, key, roots, scope};

use crate::support::Phone;

const TEAM: &str = "t";

struct Team {
    root: Member,
    sam: Member,
    cora: Member,
    alma: Member,
}

impl Team {
    fn new() -> Self {
        let [root, ..] = roots();
        let [sam, cora, alma] = ["sam", "cora", "alma"].map(|name| root.enroll(name, Role::Admin, TEAM));
        Self { root, sam, cora, alma }
    }

    fn member(&self, name: &str) -> Member {
        self.root.enroll(name, Role::Device, TEAM)
    }

    fn roster(&self, by: &Member, version: u64, names: &str) -> Fact {
        let members: Vec<_> = names.split_whitespace().map(|name| self.member(name)).collect();
        by.roster(TEAM, version, &Vec::from_iter(&members))
    }

    /// The edit that goes with a roster: `+ana` adds her, and `-ben` drops him.
    fn edit(&self, by: &Member, version: u64, changes: &str) -> Fact {
        let with =
            |sign| Vec::from_iter(changes.split(' ').filter_map(|one| one.strip_prefix(sign)).map(key));
        by.edit(TEAM, version, &with('+'), &with('-'))
    }

    /// It holds version 1, which lists ben, and `facts`.
    fn phone(&self, owner: &Member, facts: &[Fact]) -> Phone {
        let admins = [&self.sam, &self.cora, &self.alma].map(Member::enrollment);
        Phone::of(owner).holding(&admins).holding(&[self.roster(&self.root, 1, "ben")]).holding(facts)
    }

    /// Each conflict that `status` would show: its version, and who was brought back.
    fn flagged(&self, facts: &[Fact]) -> Vec<(u64, Vec<Key>)> {
        let page =
            self.phone(&self.root, facts).inspect().unwrap().unsettled_conflicts(None, None, 10).unwrap();
        page.conflicts.into_iter().map(|conflict| (conflict.version, conflict.brought_back)).collect()
    }

    /// Sam removes ben once he has heard of alma's revocation. Cora has not, and edits alma's last roster.
    fn apart_at_a_revocation(&self, sam_holds_almas: bool) -> Vec<(u64, Vec<Key>)> {
        let almas = [self.roster(&self.alma, 2, "ben ana"), self.roster(&self.alma, 3, "ben ana dan")];
        let revocation = [self.root.revoke(&self.alma)];
        let sam = self.phone(&self.sam, if sam_holds_almas { &almas } else { &[] }).holding(&revocation);
        let removal = signed_by(&sam, |sam| sam.sign_roster(scope(TEAM), None, Vec::new(), SignAnyway));
        let coras = [self.roster(&self.cora, 4, "ben eva"), self.roster(&self.cora, 5, "ben eva fay")];
        self.flagged(&[&almas[..], &revocation, &coras, &removal].concat())
    }
}

/// All the facts that `sign` adds.
fn signed_by(phone: &Phone, sign: impl FnOnce(&Phone) -> Result<Fact, Error>) -> Vec<Fact> {
    let end = phone.arrivals(0, usize::MAX).unwrap().next;
    sign(phone).unwrap();
    phone.arrivals(end, usize::MAX).unwrap().facts
}

#[test]
fn an_undone_removal_is_flagged_until_the_member_is_off_the_roster_or_revoked() {
    let team = Team::new();
    let (sam, cora, undone) = (&team.sam, &team.cora, vec![(2, vec![key("ben")])]);
    let apart = [
        team.edit(sam, 2, "-ben"),
        team.roster(sam, 2, ""),
        team.roster(cora, 2, "ben ana"),
        team.roster(cora, 3, "ben ana dan"),
    ];
    let then = |later: &[Fact]| team.flagged(&[&apart, later].concat());
    assert_eq!(then(&[]), undone);
    assert_eq!(then(&[team.roster(sam, 4, "ben ana"), team.roster(&team.root, 5, "ben")]), undone);
    let newer = [team.roster(sam, 4, "ben ana"), team.roster(cora, 4, "ben dan"), team.roster(sam, 5, "ben")];
    assert_eq!(then(&newer), undone, "a newer conflict, which is settled, does not hide it");

    assert_eq!(then(&[team.roster(cora, 4, "ana dan")]), []);
    assert_eq!(
        then(&[
            team.roster(cora, 4, "ana dan"),
            team.edit(cora, 5, "+ben"),
            team.roster(cora, 5, "ben ana dan")
        ]),
        []
    );
    let ben = team.member("ben");
    assert_eq!(then(&[ben.enrollment(), team.root.revoke(&ben)]), []);
}

#[test]
fn a_conflict_is_settled_by_a_roster_that_undoes_no_removal_unseen() {
    let team = Team::new();
    let (sam, cora) = (&team.sam, &team.cora);
    let conflict =
        [team.edit(sam, 2, "+eva -ben"), team.roster(sam, 2, "eva"), team.roster(cora, 2, "ben ana")];
    for (by, members, changes) in
        [(cora, "ana eva", "-ben"), (cora, "ben ana", "+ben -eva"), (sam, "ben ana eva", "+ben")]
    {
        let settling = [team.edit(by, 3, changes), team.roster(by, 3, members)];
        assert_eq!(team.flagged(&[&conflict[..], &settling].concat()), [], "{members}");
    }
}

#[test]
fn only_an_admin_outside_its_subtree_settles_what_one_key_signed_twice() {
    let team = Team::new();
    let (thief, puppet) = (&team.sam, team.sam.enroll("puppet", Role::Admin, TEAM));
    let mut facts =
        vec![puppet.enrollment(), team.roster(thief, 2, "ben ana"), team.roster(thief, 2, "ben dan")];
    facts.push(team.roster(&puppet, 3, "ben"));
    assert_eq!(team.flagged(&facts), [(2, vec![])]);
    facts.extend([team.roster(&team.cora, 4, "ben"), team.roster(thief, 5, "ben")]);
    assert_eq!(team.flagged(&facts), []);
}

#[test]
fn a_removal_is_flagged_when_the_other_admin_has_not_heard_of_a_revocation() {
    assert_eq!(Team::new().apart_at_a_revocation(true), [(4, vec![key("ben")])]);
}

#[test]
fn a_removal_is_flagged_when_its_admin_never_held_the_revoked_admins_rosters() {
    assert!(!Team::new().apart_at_a_revocation(false).is_empty(), "undone in silence");
}

/// Both have heard of the revocation. Only cora holds the thief's roster, so only she skips its version.
#[test]
fn a_removal_is_flagged_when_only_the_other_admin_held_a_thiefs_roster() {
    let team = Team::new();
    let (revocation, thiefs) = ([team.root.revoke(&team.alma)], [team.roster(&team.alma, 2, "dan")]);
    let sign = |admin: &Member, held: &[Fact], members| {
        let phone = team.phone(admin, held).holding(&revocation);
        signed_by(&phone, |phone| phone.sign_roster(scope(TEAM), None, members, SignAnyway))
    };
    let apart = [sign(&team.sam, &[], Vec::new()), sign(&team.cora, &thiefs, vec![key("ben"), key("eva")])];
    assert!(!team.flagged(&[&revocation[..], &apart.concat()].concat()).is_empty(), "undone in silence");
}

#[test]
fn an_undone_removal_is_flagged_however_many_versions_follow() {
    let team = Team::new();
    let coras = (2..70).map(|version| team.roster(&team.cora, version, &format!("ben m{version}")));
    let facts = Vec::from_iter(coras.chain([team.edit(&team.sam, 2, "-ben"), team.roster(&team.sam, 2, "")]));
    assert!(!team.flagged(&facts).is_empty(), "the flag has lapsed");
}

#[test]
fn a_thief_does_not_settle_a_conflict_with_an_admin_of_its_own_making() {
    let team = Team::new();
    let (thief, puppet) = (&team.sam, team.sam.enroll("puppet", Role::Admin, TEAM));
    let lists =
        [team.roster(thief, 2, "ben ana"), team.roster(&puppet, 2, "ben dan"), team.roster(thief, 3, "ben")];
    assert!(
        !team.flagged(&[&[puppet.enrollment()], &lists[..]].concat()).is_empty(),
        "the thief has settled it"
    );
}

/// A stolen coordinator's puppets sign just what two of her teams' honest admins would.
#[test]
#[should_panic(expected = "the thief has settled it")] // Known issue: bug 25.
fn a_stolen_coordinator_does_not_settle_a_conflict_between_admins_of_its_own_making() {
    let (team, lower) = (Team::new(), "t/u");
    let thief = &team.sam;
    let [one, other] = ["one", "other"].map(|name| thief.enroll(name, Role::Admin, lower));
    let lists = [one.roster(lower, 1, &[&one]), other.roster(lower, 1, &[&other]), one.roster(lower, 2, &[])];
    let facts = [&[one.enrollment(), other.enrollment()], &lists[..]].concat();
    assert!(!team.flagged(&facts).is_empty(), "the thief has settled it");
}

#[test]
fn a_conflict_between_a_thiefs_puppets_waits_for_an_admin_outside_its_subtree() {
    let team = Team::new();
    let [one, other] = ["one", "other"].map(|name| team.sam.enroll(name, Role::Admin, TEAM));
    let mut facts = vec![one.enrollment(), other.enrollment()];
    facts.extend(
        [(&one, 2, "ben ana"), (&other, 2, "ben dan"), (&one, 3, "ben")]
            .map(|(by, version, names)| team.roster(by, version, names)),
    );
    assert_eq!(team.flagged(&facts), [(2, vec![])]);
    facts.push(team.roster(&team.cora, 4, "ben"));
    assert_eq!(team.flagged(&facts), []);
}

/// Cora edits the roster that she holds, and adds ben. Returns all that she then holds.
fn puts_ben_back(team: &Team, held: &[Fact]) -> Vec<Fact> {
    let cora = team.phone(&team.cora, held);
    let edit = cora.roster_to_edit(&scope(TEAM)).unwrap();
    let members = [edit.in_force.unwrap().members, vec![key("ben")]].concat();
    cora.edit_roster(scope(TEAM), edit.basis, None, members, SignAnyway).unwrap();
    cora.trust().unwrap().view().records().map(|record| record.unwrap().fact).collect()
}

#[test]
fn a_member_who_is_put_back_knowingly_is_not_flagged_and_that_excuses_no_later_removal() {
    let team = Team::new();
    let removal =
        [team.edit(&team.sam, 2, "-ben"), team.roster(&team.sam, 2, ""), team.roster(&team.alma, 3, "ana")];
    let mut facts = puts_ben_back(&team, &removal);
    assert_eq!(team.flagged(&facts), []);
    let unseen = [&removal[..], &[team.roster(&team.cora, 4, "ana ben")]].concat();
    assert_eq!(team.flagged(&unseen), [(2, vec![key("ben")])], "the same rosters, without her word");

    facts.extend([
        team.edit(&team.sam, 5, "-ben"),
        team.roster(&team.sam, 5, "ana"),
        team.roster(&team.cora, 6, "ana ben dan"),
    ]);
    assert_eq!(team.flagged(&facts), [(5, vec![key("ben")])]);
}

#[test]
fn a_member_whom_an_admin_dropped_and_put_back_herself_is_not_flagged() {
    let team = Team::new();
    let own =
        [team.edit(&team.cora, 2, "-ben"), team.roster(&team.cora, 2, ""), team.roster(&team.sam, 3, "ana")];
    assert_eq!(team.flagged(&puts_ben_back(&team, &own)), []);
}

#[test]
fn only_a_live_edit_by_an_admin_of_the_team_up_to_the_version_in_force_counts() {
    let team = Team::new();
    let undone =
        [team.edit(&team.sam, 2, "-ben"), team.roster(&team.sam, 2, ""), team.roster(&team.alma, 3, "ben")];
    let (ben, stranger) = (team.member("ben"), team.root.enroll("stranger", Role::Admin, "u"));
    for excuse in [
        vec![ben.enrollment(), team.edit(&ben, 3, "+ben")],
        vec![stranger.enrollment(), team.edit(&stranger, 3, "+ben")],
        vec![team.edit(&team.cora, 3, "+ben"), team.root.revoke(&team.cora)],
        vec![team.edit(&team.cora, 4, "+ben")],
        vec![team.edit(&team.cora, 2, "+ben")],
    ] {
        assert_eq!(team.flagged(&[&undone[..], &excuse].concat()), [(2, vec![key("ben")])], "{excuse:?}");
    }
}

#[test]
fn a_whole_list_that_is_signed_unread_does_not_excuse_another_admins_removal() {
    let team = Team::new();
    for (remover, flagged) in [(&team.sam, vec![(2, vec![key("ben")])]), (&team.cora, vec![])] {
        let removal = [team.edit(remover, 2, "-ben"), team.roster(remover, 2, "")];
        let cora = team.phone(&team.cora, &removal);
        let list = signed_by(&cora, |cora| cora.sign_roster(scope(TEAM), None, vec![key("ben")], SignAnyway));
        assert_eq!(team.flagged(&[&removal[..], &list].concat()), flagged);
    }
}

/// Sam adds eva and drops ben, while cora edits twice.
#[test]
fn an_undone_addition_is_flagged_too_and_either_outcome_clears_a_flag() {
    let team = Team::new();
    let (ben, eva, cora) = (key("ben"), key("eva"), &team.cora);
    let sams = [team.edit(&team.sam, 2, "+eva -ben"), team.roster(&team.sam, 2, "eva")];
    let coras = [team.roster(cora, 2, "ben ana"), team.roster(cora, 3, "ben")];
    for members in [vec![], vec![ben], vec![eva], vec![ben, eva]] {
        let alma = team.phone(&team.alma, &[&sams[..], &coras].concat());
        let flags = || {
            let page = alma.inspect().unwrap().unsettled_conflicts(None, None, 10).unwrap();
            Vec::from_iter(page.conflicts.into_iter().map(|one| (one.brought_back, one.left_out)))
        };
        let sign = |members, confirmed: &[Key]| {
            let basis = alma.roster_to_edit(&scope(TEAM)).unwrap().basis;
            alma.edit_roster_confirming(scope(TEAM), basis, None, members, confirmed, SignAnyway).unwrap();
        };
        sign(vec![ben], &[]);
        assert_eq!(flags(), [(vec![ben], vec![eva])], "an edit that names neither clears nothing");
        sign(members, &[ben, eva]);
        assert_eq!(flags(), []);
    }
}

/// Cora began at version 3, since she held a roster that is cut off. So no version has both lists of the fork.
#[test]
fn a_removal_is_flagged_when_the_two_admins_versions_only_partly_meet() {
    let team = Team::new();
    let sams =
        [team.edit(&team.sam, 2, "-ben"), team.roster(&team.sam, 2, ""), team.roster(&team.sam, 3, "dan")];
    let coras = [team.roster(&team.cora, 3, "ben ana"), team.roster(&team.cora, 4, "ben ana eva")];
    assert_eq!(team.flagged(&[&sams[..], &coras].concat()), [(2, vec![key("ben")])]);
}

#[test]
fn a_removal_is_flagged_when_the_member_was_added_by_a_list_in_conflict() {
    let team = Team::new();
    let (sam, cora) = (&team.sam, &team.cora);
    let mut facts = vec![team.roster(cora, 2, "ben ana"), team.roster(&team.alma, 2, "ben dan")];
    facts.extend([team.roster(cora, 3, "ben ana eva"), team.roster(cora, 4, "ben ana eva fay")]);
    assert_eq!(team.flagged(&facts), [], "alma never had ana to drop");
    facts.extend([team.edit(sam, 3, "-ana"), team.roster(sam, 3, "ben")]);
    assert_eq!(team.flagged(&facts), [(3, vec![key("ana")])]);
}

/// A successor signs the leaver's last list again.
#[test]
fn neither_a_copy_nor_a_long_history_changes_what_is_flagged() {
    let team = Team::new();
    for (by, copier) in [(&team.sam, &team.cora), (&team.cora, &team.sam)] {
        let facts = [team.roster(by, 2, ""), team.roster(by, 3, "ben"), team.roster(copier, 3, "ben")];
        let edits = [team.edit(by, 2, "-ben"), team.edit(by, 3, "+ben"), team.edit(copier, 3, "+ben")];
        assert_eq!(team.flagged(&[facts, edits].concat()), []);
    }
    let (ben, admins) = (team.member("ben"), [&team.cora, &team.alma]);
    let later = (3..2200).map(|version| admins[version as usize % 2].roster(TEAM, version, &[&ben]));
    let facts = Vec::from_iter(later.chain([team.edit(&team.sam, 2, "-ben"), team.roster(&team.sam, 2, "")]));
    assert_eq!(team.flagged(&facts), [(2, vec![key("ben")])]);
}

/// A run of teams with nothing to flag is remembered, and so is one with no conflict.
#[test]
fn an_undone_removal_is_found_among_teams_that_were_passed_before() {
    let team = Team::new();
    let (sam, cora, ben) = (&team.sam, &team.cora, team.member("ben"));
    let name = |number: usize| format!("t/{number:03}");
    let lists = (0..200)
        .flat_map(|n| [1, 2].map(|version| sam.roster(&name(n), version, &[&ben][version as usize - 1..])));
    let edits = (0..200).map(|n| sam.edit(&name(n), 2, &[], &[ben.key()]));
    let phone = team.phone(&team.root, &Vec::from_iter(lists.chain(edits)));
    let flagged = || phone.inspect().unwrap().unsettled_conflicts(None, None, 10).unwrap().conflicts.len();
    assert_eq!(flagged(), 0);
    phone.add(&[cora.roster(&name(150), 3, &[&ben])]);
    assert!(phone.conflicts(None, None, 10).unwrap().conflicts.is_empty());
    assert_eq!((flagged(), flagged()), (1, 1));

    // Only a revocation comes, and takes the edit that had excused this one.
    let excused = [team.alma.edit(&name(50), 3, &[ben.key()], &[]), cora.roster(&name(50), 3, &[&ben])];
    assert_eq!((phone.add(&excused).len(), flagged(), flagged()), (2, 1, 1));
    phone.add(&[team.root.revoke(&team.alma)]);
    assert_eq!(flagged(), 2);
}

/// Both edit a roster of alma's, the only one to list zoe, and hear of alma's revocation afterwards.
fn apart_before_a_revocation(holds_almas: bool, sam_is_upgraded: bool) -> Vec<(u64, Vec<Key>)> {
    let team = Team::new();
    let mut facts = vec![team.roster(&team.sam, 3, "ben"), team.root.revoke(&team.alma)];
    facts.extend([team.roster(&team.cora, 3, "ben zoe ana"), team.roster(&team.cora, 4, "ben zoe ana dan")]);
    facts.extend(sam_is_upgraded.then(|| team.edit(&team.sam, 3, "-zoe")));
    facts.extend(holds_almas.then(|| team.roster(&team.alma, 2, "ben zoe")));
    team.flagged(&facts)
}

#[test]
fn a_removal_stays_flagged_when_the_roster_that_was_edited_is_cut_off() {
    assert_eq!(apart_before_a_revocation(true, true), [(3, vec![key("zoe")])]);
}

/// Release 0.1.0 signs no edit, and flagged this from the rosters alone.
#[test]
#[should_panic(expected = "undone in silence")] // Known issue: bug 1030.
fn a_removal_that_the_last_release_signed_is_flagged() {
    assert!(!apart_before_a_revocation(true, false).is_empty(), "undone in silence");
}

/// An earlier release does not say whom it drops, so these are also the facts of cora's adding zoe.
#[test]
#[should_panic(expected = "undone in silence")] // Known issue: bug 31.
fn a_removal_is_flagged_where_no_earlier_roster_with_the_member_is_held() {
    assert!(!apart_before_a_revocation(false, false).is_empty(), "undone in silence");
}

/// Sam edits the roster in force among `held` to have these members. Returns what that adds.
fn edit_by_sam(team: &Team, held: &[Fact], names: &[&str]) -> Vec<Fact> {
    let sam = Phone::of(&team.sam).holding(&[team.alma.enrollment()]).holding(held);
    let basis = sam.roster_to_edit(&scope(TEAM)).unwrap().basis;
    let members = names.iter().copied().map(key).collect();
    signed_by(&sam, |sam| sam.edit_roster(scope(TEAM), basis, None, members, SignAnyway))
}

#[test]
fn a_removal_by_an_edit_is_flagged_where_no_earlier_roster_with_the_member_is_held() {
    let team = Team::new();
    let mut removal = edit_by_sam(&team, &[team.roster(&team.alma, 2, "ben zoe")], &["ben"]);
    removal.push(team.root.revoke(&team.alma));
    let coras = [team.roster(&team.cora, 3, "ben zoe ana"), team.roster(&team.cora, 4, "ben zoe ana dan")];
    for coras in [&coras[..], &coras[1..]] {
        assert_eq!(team.flagged(&[&removal, coras].concat()), [(3, vec![key("zoe")])]);
    }

    let cora = team.phone(&team.cora, &removal);
    let basis = cora.roster_to_edit(&scope(TEAM)).unwrap().basis;
    cora.edit_roster(scope(TEAM), basis, None, vec![key("ben"), key("zoe")], SignAnyway).unwrap();
    assert_eq!(
        team.flagged(&cora.arrivals(0, usize::MAX).unwrap().facts),
        [],
        "she has put her back knowingly"
    );
}

/// His removal's edit comes last, when the team lies in a run of teams that is remembered as having nothing to flag.
#[test]
fn a_removal_stays_flagged_when_only_its_own_admins_rosters_are_left() {
    let team = Team::new();
    let (sam, ben) = (&team.sam, team.member("ben"));
    let sams = [team.roster(sam, 1, "ben"), team.roster(sam, 2, "")];
    let edit =
        edit_by_sam(&team, &[&sams[..], &[team.roster(&team.alma, 3, "ben")]].concat(), &["ben", "ana"]);
    let others = (0..400).map(|n| team.root.roster(&format!("{}{n}", ["a", "z"][n % 2]), 1, &[&ben]));
    let later = [team.roster(sam, 5, "ben ana dan"), team.root.revoke(&team.alma)];
    let phone = Phone::of(&team.root).holding(&[sam.enrollment()]).holding(&Vec::from_iter(others));
    phone.add(&[&sams[..], &edit, &later].concat());
    let flagged = || phone.inspect().unwrap().unsettled_conflicts(None, None, 10).unwrap().conflicts;
    assert_eq!(flagged().len(), 0);
    phone.add(&[team.edit(sam, 2, "-ben")]);
    assert_eq!(flagged()[0].brought_back, [key("ben")]);
    phone.add(&[
        team.roster(sam, 6, "ana dan"),
        team.edit(sam, 7, "+ben"),
        team.roster(sam, 7, "ben ana dan"),
    ]);
    assert_eq!(flagged().len(), 0, "now it is his choice");
}
