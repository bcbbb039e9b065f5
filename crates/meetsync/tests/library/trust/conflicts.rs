//! Long histories of rosters, in several subtrees: more than the store looks at in one go.

use itertools::Itertools;
use meetsync::fact::{Fact, Role, Scope};
use meetsync::trust::Conflict;
use meetsync_admin::DeviceExt;
use meetsync_testkit::{roots, scope};
use proptest::prelude::*;

use super::deliver_roughly;
use super::judge::{TEAMS, Team, check_audit, check_phone, model_of};
use crate::support::Phone;

fn paged(phone: &Phone, team: Option<&Scope>, limit: usize) -> Vec<Conflict> {
    let mut page = phone.conflicts(team, None, limit).unwrap();
    let mut conflicts = Vec::new();
    while let Some(next) = page.next {
        assert_eq!(page.conflicts.len(), limit);
        conflicts.extend(page.conflicts);
        page = phone.conflicts(team, Some(&next), limit).unwrap();
    }
    [conflicts, page.conflicts].concat()
}

/// Rosters as (signer, team, version, list), by admins of whom those in the mask `revoked` are.
fn history(rosters: &[(usize, usize, u64, usize)], revoked: u8) -> Vec<Fact> {
    let [root, second, _] = roots();
    let first = root.enroll("k0", Role::Admin, "");
    let admins = [first.enroll("k1", Role::Admin, ""), second.enroll("k2", Role::Admin, ""), first, root];
    let members = (0..12).map(|n| second.enroll(&format!("member{n}"), Role::Device, "")).collect_vec();
    let rosters = rosters
        .iter()
        .map(|&(by, team, version, list)| admins[by].roster(TEAMS[team], version, &[&members[list]]));
    let revocations = (0..4).filter(|n| revoked >> n & 1 == 1).map(|n| admins[n].revoke(&admins[n]));
    admins.iter().flat_map(|admin| admin.chain.clone()).chain(rosters).chain(revocations).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn pages_list_every_conflict_once_and_in_order(
        rosters in (1..60u64, 2..=12usize).prop_flat_map(|(versions, lists)| {
            prop::collection::vec((0..4usize, 0..3usize, 0..versions, 0..lists), 0..400)
        }),
        revoked in prop_oneof![Just(0), 0..16u8],
        limit in 1..25usize,
        seed: u64,
    ) {
        let facts = history(&rosters, revoked);
        let (phone, model) = (deliver_roughly(&facts, seed, |_, _| {}), model_of(&facts));
        check_phone(&model, &phone);
        check_audit(&model, &phone.sound_audit());

        let all = paged(&phone, None, limit);
        let expected = TEAMS.iter().flat_map(|team| Team::of(&model, team).conflicts.into_iter().map(|version| (*team, version)));
        prop_assert_eq!(all.iter().map(|c| (c.team.as_str(), c.version)).collect_vec(), expected.collect_vec());
        prop_assert_eq!(&all, &TEAMS.map(|team| paged(&phone, Some(&scope(team)), limit)).concat());
        for conflict in all {
            let lists = &model.versions(&conflict.team)[&conflict.version];
            let shown = conflict.documents.iter().map(|document| model.live().find(|fact| fact.id() == document.id).unwrap());
            let shown = shown.map(|fact| &fact.as_roster().unwrap().members).filter(|list| lists.contains(&list[..]));
            prop_assert_eq!([shown.unique().count(), conflict.documents.len()], [lists.len().min(8); 2]);
        }
    }
}

#[test]
fn the_roster_in_force_is_found_below_any_number_of_conflicts() {
    let contested = (1..=700).flat_map(|version| [(1, 1, version, 0), (2, 1, version, 1)]);
    let phone = Phone::of(&roots()[0]).holding(&history(&contested.chain([(3, 1, 0, 0)]).collect_vec(), 0));
    let in_force =
        |phone: &Phone| phone.trust().unwrap().apparent_roster(&scope("n")).unwrap().unwrap().version;
    assert_eq!((in_force(&phone), paged(&phone, None, 64).len()), (0, 700));

    // Revoking one side settles them all.
    let phone = phone.holding(&history(&[], 1 << 1));
    assert_eq!((in_force(&phone), paged(&phone, None, 64).len()), (700, 0));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    /// So many conflicts make the device remember its search, and that must follow every later fact.
    #[test]
    fn a_remembered_search_follows_later_rosters_and_revocations(
        later in prop::collection::vec((0..4usize, Just(0usize), 0..420u64, 0..2usize), 40),
        revoked in 0..16u8,
        seed: u64,
    ) {
        let pairs = (100..200u64).flat_map(|half| [(0, 0, 2 * half, 0), (1, 0, 2 * half, 1)]).collect_vec();
        let mut facts = history(&pairs, 0);
        let phone = deliver_roughly(&facts, seed, |_, _| {});
        let mut rest = history(&later, revoked).into_iter().filter(|fact| !facts.contains(fact)).collect_vec();
        let shift = seed as usize % 8;
        rest.rotate_right(shift);
        for fact in rest {
            phone.add(std::slice::from_ref(&fact));
            facts.push(fact);
            let in_force = phone.trust().unwrap().apparent_roster(&scope(TEAMS[0])).unwrap();
            prop_assert_eq!(in_force.map(|roster| roster.version), Team::of(&model_of(&facts), TEAMS[0]).in_force.map(|(version, _)| version));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Few versions, so that they are signed again and again, in dead subtrees too. Older views are asked as well.
    #[test]
    fn a_remembered_search_follows_batches_and_serves_older_views(
        later in prop::collection::vec((0..4usize, 0..2usize, 160..176u64, 0..2usize), 60),
        dead_from_the_start in prop_oneof![Just(0u8), Just(1), Just(2)],
        batch in 1..5usize,
    ) {
        let pairs = (100..170).flat_map(|version| [(3, 0, version, 0), (3, 0, version, 1)]).collect_vec();
        let mut facts = history(&pairs, dead_from_the_start);
        let phone = Phone::of(&roots()[0]).holding(&facts);
        let rest = history(&later, 0).into_iter().filter(|fact| !facts.contains(fact)).collect_vec();
        let mut views = Vec::new();
        for batch in rest.chunks(batch) {
            phone.add(batch);
            facts.extend_from_slice(batch);
            views.push((phone.trust().unwrap(), Team::of(&model_of(&facts), TEAMS[0]).in_force));
            for (trust, expected) in views.iter().rev().take(3) {
                let found = trust.apparent_roster(&scope(TEAMS[0])).unwrap();
                prop_assert_eq!(&found.map(|roster| (roster.version, roster.members)), expected);
            }
        }
    }
}
