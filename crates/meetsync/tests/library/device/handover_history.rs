//! After a handover, a team's earlier rosters must still decide a conflict, and show whom an edit dropped.

use meetsync::fact::{Body, Change, Fact, Guardians, Key, RescueProof, Role, RosterEdit};
use meetsync::ticket::Invitation;
use meetsync::trust::Conflict;
use meetsync::{Allowances, CallerError, Error, Settings, WhenStale};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::meet;
use meetsync_testkit::{Member, key, roots, scope};

use super::handover::copy_late;
use crate::support::{Phone, settings};

const TEAM: &str = "n/t";

/// Alma is an admin below the leaver, and Sam one who is not.
struct Fleet {
    root: Member,
    leaver: Member,
    successor: Member,
    alma: Member,
    sam: Member,
    members: [Member; 4],
}

impl Fleet {
    fn new() -> Self {
        let [root, ..] = roots();
        let [leaver, successor, sam] =
            ["leaver", "successor", "sam"].map(|name| root.enroll(name, Role::Admin, "n"));
        let alma = leaver.enroll("alma", Role::Admin, TEAM);
        let members = ["a", "b", "c", "d"].map(|name| root.enroll(name, Role::Device, TEAM));
        Self { root, leaver, successor, alma, sam, members }
    }

    /// Consecutive versions from `first` on. Each letter is a member.
    fn rosters(&self, signer: &Member, first: u64, lists: &[&str]) -> Vec<Fact> {
        let members =
            |list: &str| Vec::from_iter(list.bytes().map(|letter| &self.members[usize::from(letter - b'a')]));
        (first..).zip(lists).map(|(version, list)| signer.roster(TEAM, version, &members(list))).collect()
    }

    /// The same with their edits, the first of which is made from the list `before`.
    fn edits(&self, signer: &Member, first: u64, before: &str, lists: &[&str]) -> Vec<Fact> {
        let only_in = |one: &str, other: &str| {
            Vec::from_iter(
                one.chars().filter(|letter| !other.contains(*letter)).map(|letter| key(&letter.to_string())),
            )
        };
        let steps = (first..).zip(std::iter::once(&before).chain(lists).zip(lists));
        let edits = steps
            .map(|(version, (old, new))| signer.edit(TEAM, version, &only_in(new, old), &only_in(old, new)));
        edits.chain(self.rosters(signer, first, lists)).collect()
    }

    /// Version 5, by an admin who has been revoked since.
    fn drop_in_the_gap(&self, dropped: &str) -> Vec<Fact> {
        let fallen = self.root.enroll("fallen", Role::Admin, "n");
        let edit = self.edits(&fallen, 5, &format!("b{dropped}"), &["b"]);
        [vec![fallen.enrollment()], edit, vec![self.root.revoke(&fallen)]].concat()
    }

    fn phone(&self, owner: &Member, facts: &[Fact]) -> Phone {
        let all = [&self.successor, &self.alma, &self.sam].into_iter().chain(&self.members);
        Phone::with_whole_past(owner)
            .holding(&Vec::from_iter(all.flat_map(|one| one.chain.clone())))
            .holding(facts)
    }

    /// A device that joins after the leaver's revocation, and so holds only the copies of what was `known`.
    fn newcomer(&self, known: &[Fact], is_revoked_first: bool) -> Phone {
        self.newcomer_after(known, is_revoked_first, |alma| drop(is_revoked_first.then(|| copy_late(alma))))
    }

    /// The same if the revocation comes first, and nobody runs a late copy.
    fn newcomer_unasked(&self, known: &[Fact]) -> Phone {
        self.newcomer_after(known, true, |_| {})
    }

    fn newcomer_after(&self, known: &[Fact], is_revoked_first: bool, person: impl Fn(&Phone)) -> Phone {
        let (successor, alma) = (self.phone(&self.successor, known), self.phone(&self.alma, known));
        let invitation =
            Invitation::new(&self.root.charter, &self.successor.secret, Guardians::default()).unwrap();
        let leaver = self.leaver.key();
        alma.consent_to_successor(&leaver, &invitation, WhenStale::SignAnyway, || true).unwrap();
        meet(&alma, &successor);
        meet(&self.phone(&self.root, &[]), &successor);
        let plan = successor.plan_takeover(&leaver).unwrap();
        successor.take_over(&leaver, &plan.keys, plan.basis).unwrap();
        assert!(successor.plan_takeover(&leaver).unwrap().is_empty());
        for is_revoked in [is_revoked_first, true, true] {
            if is_revoked {
                successor.add(&[self.root.revoke(&self.leaver)]);
            }
            meet(&alma, &successor);
            alma.follow_handovers().unwrap();
            person(&alma);
            meet(&alma, &successor);
        }
        assert_eq!(alma.follow_handovers().unwrap(), 0);
        let newcomer = Phone::caught_up(&self.root.enroll("newcomer", Role::Device, TEAM));
        meet(&newcomer, &successor);
        newcomer
    }

    /// Who signed under the old chain, and whether that signer hears of the leaver's revocation before it copies.
    fn cases(&self) -> [(&Member, bool); 3] {
        [(&self.leaver, false), (&self.alma, false), (&self.alma, true)]
    }
}

fn version_in_force(phone: &Phone) -> Option<u64> {
    phone.trust().unwrap().apparent_roster(&scope(TEAM)).unwrap().map(|roster| roster.version)
}

fn members_in_force(phone: &Phone) -> Vec<Key> {
    phone.trust().unwrap().apparent_roster(&scope(TEAM)).unwrap().unwrap().members
}

fn flags(phone: &Phone) -> Vec<Conflict> {
    phone.trust().unwrap().unsettled_conflicts(None, None, 8).unwrap().0
}

fn brought_back(phone: &Phone) -> Vec<Key> {
    flags(phone).into_iter().flat_map(|flag| flag.brought_back).collect()
}

#[test]
fn a_late_conflict_leaves_the_previous_version_in_force() {
    let fleet = Fleet::new();
    for (signer, is_revoked_first) in fleet.cases() {
        let known =
            [fleet.rosters(&fleet.sam, 1, &["a"]), fleet.rosters(signer, 2, &["", "b", "bc", "c"])].concat();
        let newcomer = fleet.newcomer(&known, is_revoked_first);
        newcomer.add(&fleet.rosters(&fleet.sam, 4, &["bd", "d"]));
        assert_eq!(version_in_force(&newcomer), Some(3));
    }
}

#[test]
fn a_late_copy_keeps_a_removal_that_fell_with_another_admin() {
    let fleet = Fleet::new();
    let mut known = [fleet.rosters(&fleet.alma, 1, &["ab"]), fleet.rosters(&fleet.alma, 3, &["bc"])].concat();
    let cut_off = fleet.root.enroll("fallen", Role::Admin, "n");
    known.extend([cut_off.enrollment(), fleet.root.revoke(&cut_off)]);
    known.extend(fleet.edits(&cut_off, 2, "ab", &["b"]));
    assert_eq!(version_in_force(&fleet.newcomer_unasked(&known)), None);
    let newcomer = fleet.newcomer(&known, true).holding(&fleet.rosters(&fleet.sam, 3, &["bd"]));
    assert_eq!(members_in_force(&newcomer), [key("b")]);
}

#[test]
fn a_late_copy_that_keeps_a_removal_below_one_gap_skips_nothing_above_it() {
    let fleet = Fleet::new();
    let own =
        [(2, "bc"), (4, "ab"), (6, "b")].map(|(version, list)| fleet.rosters(&fleet.alma, version, &[list]));
    let newcomer = fleet.newcomer(&[fleet.rosters(&fleet.sam, 1, &["ab"]), own.concat()].concat(), true);
    for (rival, left_in_force) in [(6, 4), (4, 2)] {
        newcomer.add(&fleet.rosters(&fleet.sam, rival, &["d"]));
        assert_eq!(version_in_force(&newcomer), Some(left_in_force));
    }
}

#[test]
fn a_late_copy_keeps_a_removal_below_a_live_version_and_one_in_a_gap() {
    let fleet = Fleet::new();
    let own =
        [(2, "b"), (4, "bc"), (6, "b")].map(|(version, list)| fleet.rosters(&fleet.alma, version, &[list]));
    let sams = [(1, "ab"), (3, "b")].map(|(version, list)| fleet.rosters(&fleet.sam, version, &[list]));
    let newcomer = fleet.newcomer(&[sams.concat(), own.concat(), fleet.drop_in_the_gap("c")].concat(), true);
    for (rival, left_in_force) in [(6, 4), (4, 3), (3, 2)] {
        newcomer.add(&fleet.rosters(&fleet.sam, rival, &["d"]));
        assert_eq!(
            (version_in_force(&newcomer), members_in_force(&newcomer)),
            (Some(left_in_force), vec![key("b")])
        );
    }
}

/// Alma drops `a` below a gap, in which the others are dropped. Her version 6 then comes into conflict.
fn members_after_a_conflict_above_a_gap(lists: &[&str]) -> Vec<Key> {
    let fleet = Fleet::new();
    let own = [fleet.rosters(&fleet.alma, 2, lists), fleet.rosters(&fleet.alma, 6, &["b"])];
    let known = [fleet.rosters(&fleet.sam, 1, &["ab"]), own.concat(), fleet.drop_in_the_gap("cd")];
    members_in_force(&fleet.newcomer(&known.concat(), true).holding(&fleet.rosters(&fleet.sam, 6, &["d"])))
}

#[test]
fn a_late_copy_keeps_a_removal_without_the_additions_that_were_dropped_in_a_gap() {
    assert_eq!(members_after_a_conflict_above_a_gap(&["b", "bc", "bcd"]), [key("b")]);
}

#[test]
fn a_late_copy_keeps_both_removals_if_hers_came_after_the_addition() {
    assert_eq!(members_after_a_conflict_above_a_gap(&["ab", "abc", "bc"]), [key("b")]);
}

#[test]
fn a_late_copy_keeps_a_removal_at_a_lower_version_with_or_without_its_edit() {
    let fleet = Fleet::new();
    for sams in [fleet.edits(&fleet.sam, 1, "", &["ab", "b"]), fleet.rosters(&fleet.sam, 1, &["ab", "b"])] {
        for hers in [&["abc"][..], &["abd", "abc"]] {
            let known = [sams.clone(), fleet.edits(&fleet.alma, 2, "ab", hers)].concat();
            let members = members_in_force(&fleet.newcomer(&known, true));
            assert_eq!(
                ["a", "b", "c", "d"].map(|name| members.contains(&key(name))),
                [false, true, true, false]
            );
        }
    }
}

/// Sam's list was made from one that had dropped `a`, and that fell before it came here.
#[test]
fn a_late_copy_lets_no_removed_device_in_under_its_new_key() {
    let fleet = Fleet::new();
    let swap =
        RosterEdit { team: scope(TEAM), version: 4, changes: vec![(key("c"), Change::Replaces(key("a")))] };
    let known = [
        fleet.edits(&fleet.sam, 1, "", &["ab"]),
        fleet.edits(&fleet.sam, 3, "b", &["bd"]),
        swap.bodies().map(|body| fleet.alma.sign(body)).collect(),
        fleet.rosters(&fleet.alma, 4, &["bc"]),
    ];
    assert!(!members_in_force(&fleet.newcomer(&known.concat(), true)).contains(&key("c")));
}

#[test]
fn a_successor_is_told_of_a_removal_at_a_lower_version() {
    let fleet = Fleet::new();
    for (lists, dropped) in [(["abc", "abcd"], vec![key("a")]), (["b", "ab"], vec![])] {
        let known =
            [fleet.edits(&fleet.sam, 1, "", &["ab", "b"]), fleet.edits(&fleet.leaver, 2, "ab", &lists)];
        let successor = fleet.phone(&fleet.successor, &known.concat());
        meet(&fleet.phone(&fleet.root, &[]), &successor);
        let named = successor.plan_takeover(&fleet.leaver.key()).unwrap().dropped_since;
        assert_eq!(Vec::from_iter(named.into_iter().flat_map(|roster| roster.members)), dropped);
    }
}

#[test]
fn a_removal_that_is_undone_later_is_flagged_and_a_new_member_is_not() {
    let fleet = Fleet::new();
    for (signer, is_revoked_first) in fleet.cases() {
        for lists in [&["ab", "b"][..], &["ab", "b", "bd"]] {
            let newcomer = fleet.newcomer(&fleet.edits(signer, 1, "", lists), is_revoked_first);
            newcomer.add(&fleet.rosters(&fleet.sam, 2, &["abc", "abcd", "acd"]));
            assert_eq!(brought_back(&newcomer), [key("a")], "{lists:?}");
        }
    }
}

#[test]
fn a_flag_stays_up_when_the_successor_is_the_other_admin() {
    let fleet = Fleet::new();
    for (remover, other) in [(&fleet.leaver, &fleet.successor), (&fleet.successor, &fleet.leaver)] {
        let known =
            [fleet.edits(remover, 1, "", &["ab", "b"]), fleet.edits(other, 2, "ab", &["abc", "abcd"])]
                .concat();
        assert_eq!(brought_back(&fleet.newcomer(&known, false)), [key("a")]);
    }
}

#[test]
#[should_panic(expected = "made_by: Some")] // Known issue: bug 569.
fn a_settled_conflict_with_the_successor_is_not_flagged_as_its_own() {
    let fleet = Fleet::new();
    let known =
        [fleet.rosters(&fleet.leaver, 1, &["a", "ab", "abc"]), fleet.rosters(&fleet.successor, 2, &["ac"])];
    assert_eq!(flags(&fleet.newcomer(&known.concat(), false)), []);
}

#[test]
fn a_member_whom_the_successor_dropped_and_put_back_himself_is_not_flagged() {
    let fleet = Fleet::new();
    let known = [
        fleet.edits(&fleet.leaver, 1, "", &["ab", "abc"]),
        fleet.edits(&fleet.successor, 2, "ab", &["b", "abd"]),
    ]
    .concat();
    assert_eq!(brought_back(&fleet.phone(&fleet.root, &known)), []);
    assert_eq!(brought_back(&fleet.newcomer(&known, false)), [], "flagged by the handover");
}

#[test]
fn a_member_who_was_put_back_knowingly_is_not_flagged() {
    let fleet = Fleet::new();
    for (signer, is_revoked_first) in fleet.cases() {
        let (editor, team) =
            (fleet.phone(signer, &fleet.edits(&fleet.sam, 1, "", &["ab", "b"])), scope(TEAM));
        let basis = editor.roster_to_edit(&team).unwrap().basis;
        editor.edit_roster(team, basis, None, vec![key("a"), key("b")], WhenStale::SignAnyway).unwrap();
        let known = editor.arrivals(0, usize::MAX).unwrap().facts;
        assert_eq!(flags(&fleet.newcomer(&known, is_revoked_first)), []);
    }
}

#[test]
fn a_thiefs_edit_clears_no_flag_on_the_successors_roster_unless_the_plan_shows_it() {
    let fleet = Fleet::new();
    let slip = fleet.rosters(&fleet.successor, 3, &["abc"]);
    for (thiefs_version, has_slipped) in
        [(None, false), (Some(u64::MAX), false), (None, true), (Some(3), true), (Some(4), true)]
    {
        let edit = fleet.leaver.edit(TEAM, 3, &[key("a")], &[]);
        let mut known = [fleet.edits(&fleet.sam, 1, "", &["ab", "b"]), vec![edit]].concat();
        let listed = Vec::from_iter(&fleet.members[..3]);
        known.extend(thiefs_version.map(|version| fleet.leaver.roster(TEAM, version, &listed)));
        known.extend(slip.iter().filter(|_| has_slipped).cloned());
        let successor = fleet.phone(&fleet.successor, &known);
        meet(&fleet.phone(&fleet.root, &[]), &successor);
        match (thiefs_version, successor.plan_takeover(&fleet.leaver.key())) {
            (Some(u64::MAX), plan) => {
                assert!(matches!(plan, Err(Error::Caller(CallerError::TooHighToTakeOver(_)))))
            }
            (Some(3), plan) => {
                let plan = plan.unwrap();
                assert_eq!((plan.edits[0].version, &plan.edits[0].added[..]), (3, &[key("a")][..]));
                let unaccepted = successor.holding(&[fleet.root.revoke(&fleet.leaver)]);
                assert_eq!(brought_back(&unaccepted), [key("a")]);
                assert_eq!(brought_back(&fleet.newcomer(&known, false)), []);
            }
            _ => {
                let newcomer = fleet.newcomer(&known, false).holding(&slip);
                assert_eq!(brought_back(&newcomer), [key("a")], "{thiefs_version:?} {has_slipped}");
            }
        }
    }
}

#[test]
fn a_word_on_a_move_that_comes_after_the_accept_is_waited_for_and_copied_if_it_is_true() {
    let fleet = Fleet::new();
    let (leaver, new, old) = (fleet.leaver.key(), fleet.alma.key(), &fleet.members[0]);
    for is_true in [true, false] {
        let (successor, alma) = (fleet.phone(&fleet.successor, &[]), fleet.phone(&fleet.alma, &[]));
        let invitation =
            Invitation::new(&fleet.root.charter, &fleet.successor.secret, Guardians::default()).unwrap();
        alma.consent_to_successor(&leaver, &invitation, WhenStale::SignAnyway, || true).unwrap();
        let accept = || {
            meet(&alma, &successor);
            meet(&fleet.phone(&fleet.root, &[]), &successor);
            let plan = successor.plan_takeover(&leaver).unwrap();
            successor.take_over(&leaver, &plan.keys, plan.basis).unwrap();
        };
        let waits_for = || Vec::from_iter(successor.handover_progress(&leaver).unwrap().to_take_over);
        accept();
        let proof =
            RescueProof::sign(&old.secret, alma.network(), if is_true { new } else { leaver }).unwrap();
        let bytes = [&new.0[..], &old.key().0, &proof.signature.0, &[0]].concat();
        successor.add(&[fleet.leaver.sign(Body::Unknown { kind: 8, bytes })]);
        assert_eq!(waits_for(), Vec::from_iter(is_true.then_some(new)));
        accept();
        assert_eq!(waits_for(), []);

        successor.add(&[fleet.root.revoke(&fleet.leaver)]);
        let newcomer = Phone::caught_up(&fleet.root.enroll("newcomer", Role::Device, TEAM));
        meet(&newcomer, &successor);
        assert_eq!(newcomer.later_keys(old.key()).unwrap().keys, Vec::from_iter(is_true.then_some(new)));
    }
}

#[test]
fn a_long_history_is_copied_whole_or_refused_until_the_allowance_takes_it() {
    let fleet = Fleet::new();
    let mut known = fleet.rosters(&fleet.leaver, 1, &["a"; 4200]);
    known.extend([1, 2].map(|version| fleet.leaver.roster("n/u", version, &[])));
    let allowances = Allowances { region_bytes: 1_000_000, ..Allowances::default() };
    let successor = Phone::with(&fleet.successor, Settings { allowances, ..settings() });
    let (successor, root) =
        (successor.holding(&fleet.leaver.chain).holding(&known), fleet.phone(&fleet.root, &[]));
    meet(&root, &successor);
    let refused = successor.plan_takeover(&fleet.leaver.key());
    let Err(Error::Caller(CallerError::NoRoomToTakeOver { key, needs_mb })) = refused else {
        panic!("{refused:?}")
    };
    root.raise_allowance(&key, needs_mb.try_into().unwrap(), WhenStale::SignAnyway).unwrap();
    meet(&root, &successor);
    assert_eq!(successor.plan_takeover(&fleet.leaver.key()).unwrap().rosters.len(), 4202);
}

#[test]
fn revoking_a_leaver_first_says_which_rosters_and_edits_have_no_copy() {
    let fleet = Fleet::new();
    let (leaver, team) = (fleet.leaver.key(), scope(TEAM));
    let known =
        [fleet.rosters(&fleet.leaver, 1, &["ab", "b"]), fleet.rosters(&fleet.sam, 3, &["bc"])].concat();
    let successor = fleet.phone(&fleet.successor, &known);
    for news in [vec![], vec![fleet.leaver.edit(TEAM, 2, &[], &[key("a")])]] {
        meet(&fleet.phone(&fleet.root, &news), &successor);
        assert_eq!(successor.preview(&leaver).unwrap().not_copied, std::slice::from_ref(&team));
        assert!(successor.handover_progress(&leaver).unwrap().to_take_over.contains(&leaver));
        let plan = successor.plan_takeover(&leaver).unwrap();
        successor.take_over(&leaver, &plan.keys, plan.basis).unwrap();
        assert_eq!(successor.preview(&leaver).unwrap().not_copied, []);
    }
}
