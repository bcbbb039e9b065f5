//! Random edits by admins who seldom meet. The story knows which roster each was made from, as no device does.

use std::collections::HashMap;

use meetsync::WhenStale::SignAnyway;
use meetsync::fact::{Fact, FactId, Key, Role};
use meetsync_admin::DeviceExt;
use meetsync_testkit::{key, roots, scope};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::Phone;

struct Edit {
    made_from: FactId,
    version: u64,
    /// The one member that it adds or drops.
    member: Key,
    is_removal: bool,
    is_live: bool,
}

fn facts_of(phone: &Phone) -> Vec<Fact> {
    phone.arrivals(0, usize::MAX).unwrap().facts
}

/// Returns whether a removal was undone unseen.
fn story(seed: u64, is_apart: bool) -> bool {
    let (mut random, [root, ..], team) = (StdRng::seed_from_u64(seed), roots(), scope("t"));
    let admins = ["alma", "sam", "cora"].map(|name| root.enroll(name, Role::Admin, "t"));
    let members = ["ben", "dan", "eva"].map(|name| root.enroll(name, Role::Device, "t"));
    let first = [root.roster("t", 1, &members.each_ref())];
    let phones = admins.each_ref().map(|admin| Phone::of(admin).holding(&first));
    let share = || {
        let all = Vec::from_iter(phones.iter().flat_map(facts_of));
        phones.iter().for_each(|phone| drop(phone.add(&all)));
    };
    let (mut edits, revokes_alma) = (HashMap::new(), is_apart && random.random_bool(0.5));
    for step in 0..14 {
        let place = random.random_range(0..3);
        let (phone, peer) = (&phones[place], phones.choose(&mut random).unwrap());
        if !is_apart {
            share();
        } else if random.random_bool(0.3) {
            phone.add(&facts_of(peer));
        } else if revokes_alma && random.random_bool(0.2) {
            phone.add(&[root.revoke(&admins[0])]);
        }
        // The tools show a conflict before they sign over it.
        let read = phone.roster_to_edit(&team).unwrap();
        let Some(old) = read.in_force.filter(|_| !read.is_in_conflict) else { continue };
        let member = members.choose(&mut random).unwrap().key();
        // A key of its own, since a list that is signed again counts as a choice.
        let mut new = vec![key(&format!("step {step}"))];
        new.extend(members.iter().map(|one| one.key()).filter(|one| old.lists(one) != (*one == member)));
        if let Ok(fact) = phone.edit_roster(team.clone(), read.basis, None, new, SignAnyway) {
            let (is_removal, is_live) = (old.lists(&member), place > 0 || !revokes_alma);
            let version = fact.as_roster().unwrap().version;
            edits.insert(fact.id(), Edit { made_from: old.id, version, member, is_removal, is_live });
        }
    }
    if revokes_alma {
        phones[0].add(&[root.revoke(&admins[0])]);
    }
    share();

    let flagged = phones[1].inspect().unwrap().unsettled_conflicts(None, None, 10).unwrap().conflicts;
    let read = phones[1].roster_to_edit(&team).unwrap();
    let in_force = read.in_force.unwrap();
    let history = std::iter::successors(edits.get(&in_force.id), |edit| edits.get(&edit.made_from));
    let touched = Vec::from_iter(history.map(|edit| edit.member));
    let was_added_again =
        |key| edits.values().any(|edit| edit.member == key && !edit.is_removal && edit.is_live);
    let is_undone = edits.values().any(|edit| {
        edit.is_removal && edit.is_live && !touched.contains(&edit.member) && !was_added_again(edit.member)
    });
    assert!(!is_undone || !flagged.is_empty(), "seed {seed}: undone in silence");
    // Exactly those members are flagged whose highest live edits the roster in force contradicts.
    for member in members.iter().map(|one| one.key()).filter(|_| !read.is_in_conflict) {
        let naming = Vec::from_iter(edits.values().filter(|edit| edit.member == member && edit.is_live));
        let highest = naming.iter().map(|edit| edit.version).max();
        let is_contradicted = naming
            .iter()
            .any(|edit| Some(edit.version) == highest && edit.is_removal == in_force.lists(&member));
        let mut named = flagged.iter().flat_map(|flag| flag.brought_back.iter().chain(&flag.left_out));
        assert_eq!(named.any(|key| *key == member), is_contradicted, "seed {seed}");
    }
    assert!(is_apart || flagged.is_empty(), "seed {seed}: {flagged:?}");
    is_undone
}

#[test]
fn a_removal_that_the_roster_in_force_was_not_made_from_is_flagged() {
    // In the last, the admin who removed later edits a list that has undone it.
    assert!((0..150).chain([2075]).filter(|seed| story(*seed, true)).count() > 10);
}

#[test]
fn admins_who_have_seen_each_others_edits_get_no_flag() {
    (0..30).for_each(|seed| assert!(!story(seed, false)));
}

/// The admin who removed edits the roster that has undone it, past the flag. Its signer is then revoked.
#[test]
fn a_removal_stays_flagged_when_its_admin_has_edited_a_roster_that_is_then_cut_off() {
    story(2179, true);
}

/// He edits it in a version that then turns out to have another list too.
#[test]
fn and_when_that_edit_is_in_conflict() {
    assert!([7437, 13531, 15794].into_iter().all(|seed| story(seed, true)));
}

#[test]
fn one_roots_revocation_neither_hides_anothers_undone_edit_nor_leaves_its_own_flagged() {
    let [root, stolen, _] = roots();
    let [ben, dan] = ["ben", "dan"].map(|name| root.enroll(name, Role::Device, "t"));
    // The edits are read in the order of their keys.
    for (kept, fallen) in [(&ben, &dan), (&dan, &ben)] {
        let phone = Phone::of(&root).holding(&[
            root.edit("t", 1, &[kept.key()], &[]),
            root.roster("t", 1, &[kept]),
            stolen.edit("t", 2, &[fallen.key()], &[]),
            stolen.roster("t", 2, &[kept, fallen]),
            root.roster("t", 3, &[]),
            stolen.revoke(&stolen),
        ]);
        let flagged =
            phone.inspect().unwrap().unsettled_conflicts(Some(&scope("t")), None, 10).unwrap().conflicts;
        assert_eq!(Vec::from_iter(flagged.into_iter().flat_map(|flag| flag.left_out)), [kept.key()]);
    }
}
