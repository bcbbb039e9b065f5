//! Two admins edit a roster while they are apart. The highest version wins, but not unseen.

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
        let removal = sam.sign_roster(scope(TEAM), None, Vec::new(), SignAnyway).unwrap();
        let coras = [self.roster(&self.cora, 4, "ben eva"), self.roster(&self.cora, 5, "ben eva fay")];
        self.flagged(&[&almas[..], &revocation, &coras, &[removal]].concat())
    }
}

#[test]
fn an_undone_removal_is_flagged_until_the_member_is_off_the_roster_or_revoked() {
    let team = Team::new();
    let (sam, cora, undone) = (&team.sam, &team.cora, vec![(2, vec![key("ben")])]);
    let apart =
        [team.roster(sam, 2, ""), team.roster(cora, 2, "ben ana"), team.roster(cora, 3, "ben ana dan")];
    let then = |later: &[Fact]| team.flagged(&[&apart, later].concat());
    assert_eq!(then(&[]), undone);
    assert_eq!(then(&[team.roster(sam, 4, "ben ana"), team.roster(&team.root, 5, "ben")]), undone);
    let newer = [team.roster(sam, 4, "ben ana"), team.roster(cora, 4, "ben dan"), team.roster(sam, 5, "ben")];
    assert_eq!(then(&newer), undone, "a newer conflict, which is settled, does not hide it");

    assert_eq!(then(&[team.roster(cora, 4, "ana dan")]), []);
    assert_eq!(then(&[team.roster(cora, 4, "ana dan"), team.roster(cora, 5, "ben ana dan")]), []);
    let ben = team.member("ben");
    assert_eq!(then(&[ben.enrollment(), team.root.revoke(&ben)]), []);
}

#[test]
fn a_conflict_is_settled_by_a_roster_that_undoes_no_removal_unseen() {
    let team = Team::new();
    let (sam, cora) = (&team.sam, &team.cora);
    let conflict = [team.roster(sam, 2, "eva"), team.roster(cora, 2, "ben ana")];
    for (by, members) in [(cora, "ana eva"), (cora, "ben ana"), (sam, "ben ana eva")] {
        assert_eq!(team.flagged(&[&conflict[..], &[team.roster(by, 3, members)]].concat()), [], "{members}");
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
#[should_panic(expected = "undone in silence")] // Known issue: bug 31.
fn a_removal_is_flagged_when_its_admin_never_held_the_revoked_admins_rosters() {
    assert!(!Team::new().apart_at_a_revocation(false).is_empty(), "undone in silence");
}

/// Both have heard of the revocation. Only cora holds the thief's roster, so only she skips its version.
#[test]
#[should_panic(expected = "undone in silence")] // Known issue: bug 31.
fn a_removal_is_flagged_when_only_the_other_admin_held_a_thiefs_roster() {
    let team = Team::new();
    let (revocation, thiefs) = ([team.root.revoke(&team.alma)], [team.roster(&team.alma, 2, "dan")]);
    let sign = |admin: &Member, held: &[Fact], members| {
        team.phone(admin, held)
            .holding(&revocation)
            .sign_roster(scope(TEAM), None, members, SignAnyway)
            .unwrap()
    };
    let apart = [sign(&team.sam, &[], Vec::new()), sign(&team.cora, &thiefs, vec![key("ben"), key("eva")])];
    assert!(!team.flagged(&[&revocation[..], &apart].concat()).is_empty(), "undone in silence");
}

#[test]
#[should_panic(expected = "the flag has lapsed")] // Known issue: bug 31.
fn an_undone_removal_is_flagged_however_many_versions_follow() {
    let team = Team::new();
    let coras = (2..70).map(|version| team.roster(&team.cora, version, &format!("ben m{version}")));
    let facts = Vec::from_iter(coras.chain([team.roster(&team.sam, 2, "")]));
    assert!(!team.flagged(&facts).is_empty(), "the flag has lapsed");
}

#[test]
#[should_panic(expected = "the thief has settled it")] // Known issue: bug 25.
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
