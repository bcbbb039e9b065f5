//! A search for live enrollments remembers what it has passed. That must spare work, and never change a result.

use std::sync::Arc;

use itertools::{Itertools, iproduct};
use meetsync::Settings;
use meetsync::fact::{Fact, Key, Role};
use meetsync::platform::work;
use meetsync::store::{EnrollmentFilter, EnrollmentLink, View};
use meetsync_testkit::{FaultyDisk, Member, key, roots};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::support::{Phone, rng, settings, tamper};

const TARGETS: [&str; 3] = ["ana", "ben", "eve"];
const SEARCHES: [EnrollmentFilter; 3] = [
    EnrollmentFilter::ANY,
    EnrollmentFilter {
        name: [1; 32],
        test: &|link| link.enrollment().role == Role::Subkey,
        ..EnrollmentFilter::ANY
    },
    EnrollmentFilter { name: [2; 32], test: &|link| link.fact.id().0[0] % 4 == 0, ..EnrollmentFilter::ANY },
];

/// A few keys, each with many sponsors, most of which are revoked sooner or later.
fn world(rng: &mut ChaCha8Rng) -> Vec<Fact> {
    let (mut sponsors, mut facts) = (Vec::<Member>::new(), Vec::new());
    for n in 0..250 {
        let (root, recent) = (&roots()[0], sponsors[sponsors.len().saturating_sub(4)..].choose(rng).cloned());
        match (rng.random_range(0..10), recent) {
            (0..5, Some(sponsor)) => {
                let role = *[Role::Admin, Role::Device, Role::Subkey].choose(rng).unwrap();
                facts
                    .push(sponsor.enroll(TARGETS.choose(rng).unwrap(), role, &format!("n/{n}")).enrollment());
            }
            (5..8, Some(_)) => {
                let oldest = rng.random_range(0..sponsors.len().min(2));
                facts.push(root.revoke(&sponsors[oldest]));
                // A revoked key may go on signing.
                if rng.random_bool(0.8) {
                    sponsors.remove(oldest);
                }
            }
            (_, above) => {
                let above = above.filter(|above| above.chain.len() < 3 && rng.random_bool(0.3));
                sponsors.push(above.as_ref().unwrap_or(root).enroll(
                    &format!("sponsor{n}"),
                    Role::Admin,
                    "n",
                ));
                facts.extend(sponsors.last().map(Member::enrollment));
            }
        }
    }
    facts
}

fn is_live(view: &View, link: &EnrollmentLink) -> bool {
    view.first_revoked(&link.chain).unwrap().is_none()
}

/// Returns how many enrollments a plain walk had to pass.
fn check(view: &View, key: &Key, wanted: EnrollmentFilter, further: usize) -> usize {
    let all: Vec<_> = view.enrollments(key).unwrap().try_collect().unwrap();
    let is_wanted = |link: &EnrollmentLink| is_live(view, link) && (wanted.test)(link);
    let passed = all.iter().take_while(|link| !is_wanted(link)).count();
    let ids = |links: &[Arc<EnrollmentLink>]| {
        links.iter().filter(|link| is_wanted(link)).map(|link| link.fact.id()).collect_vec()
    };
    let (rest, most) = (&all[passed..], further.saturating_add(1));
    let found =
        view.live_enrollments(key, wanted, further).unwrap().iter().map(|link| link.fact.id()).collect_vec();
    // What it remembers to have passed does not count among the further ones, so it may reach more.
    assert!(ids(rest).starts_with(&found), "{found:?}");
    assert!((ids(&rest[..rest.len().min(most)]).len()..=most).contains(&found.len()), "{found:?}");

    assert_eq!(view.is_enrolled(key).unwrap(), all.iter().any(|link| is_live(view, link)));
    for since in all.iter().step_by(7).flat_map(|link| [link.at, link.at + 1]) {
        let expected = all.iter().any(|link| link.at >= since && is_live(view, link));
        assert_eq!(view.is_enrolled_since(key, since).unwrap(), expected);
    }
    passed
}

/// Old views share the memory of new ones, although what is cut off now was live then.
#[test]
fn searches_find_what_a_plain_walk_does_in_new_views_and_old() {
    let mut long_walks = 0;
    for seed in 0..24 {
        let rng = &mut rng(seed);
        let settings = Settings { flush_after_facts: *[3, 20, 1000].choose(rng).unwrap(), ..settings() };
        let (phone, mut views) = (Phone::with(&roots()[0], settings), Vec::new());
        for batch in world(rng).chunks(8) {
            phone.add(batch);
            match rng.random_range(0..20) {
                0 if phone.compact(&mut |_, _| {}).unwrap().dropped_facts > 0 => views.clear(),
                1..8 => phone.tidy(),
                _ => {}
            }
            views.push(phone.trust().unwrap().view().clone());
            let some = [views.last(), views.choose(rng), views.last()];
            for (view, name, wanted) in iproduct!(some.into_iter().flatten(), TARGETS, SEARCHES) {
                let further = *[0, 1, 5, usize::MAX].choose(rng).unwrap();
                long_walks += usize::from(check(view, &key(name), wanted, further) >= 8);
            }
        }
    }
    assert!(long_walks > 5000, "only {long_walks} walks were long enough to be remembered");
}

/// `count` enrollments of the key `victim`, each by a sponsor of its own, all below a key that is revoked.
fn dead_enrollments(count: usize) -> Vec<Fact> {
    let [root, ..] = roots();
    let thief = root.enroll("thief", Role::Admin, "n");
    let sponsors = (0..count).map(|n| thief.enroll(&format!("puppet{n}"), Role::Admin, "n"));
    let below = sponsors.flat_map(|by| [by.enrollment(), by.enroll("victim", Role::Admin, "n").enrollment()]);
    [thief.enrollment()].into_iter().chain(below).chain([root.revoke(&thief)]).collect()
}

#[test]
fn dead_enrollments_are_walked_once_and_hide_no_later_one() {
    let [root, ..] = roots();
    let phone = Phone::with(&root, Settings::default()).holding(&dead_enrollments(2000));
    phone.tidy();
    let search = || {
        let before = work::so_far().reads;
        (phone.trust().unwrap().view().is_enrolled(&key("victim")).unwrap(), work::so_far().reads - before)
    };
    assert!(matches!(search(), (false, 2000..)));
    assert!(matches!(search(), (false, ..50)), "{:?}", search());
    for role in [Role::Subkey, Role::Admin] {
        phone.add(&root.enroll("victim", role, "n").chain);
        assert!(matches!(search(), (true, ..50)), "{:?}", search());
    }
}

#[test]
fn a_search_that_a_failed_read_cuts_short_leaves_no_wrong_memory() {
    let [root, ..] = roots();
    let facts = [dead_enrollments(12), root.enroll("victim", Role::Admin, "n").chain].concat();
    // With no maintenance, so that each dead enrollment takes a read.
    let phone = Phone::of(&root).holding(&facts);
    for first in 0.. {
        let disk = FaultyDisk::holding(tamper::contents(&*phone.disk));
        let phone = Phone::on(Arc::new(disk.clone()), &root, settings());
        let view = phone.trust().unwrap().view().clone();
        disk.time_out(first, usize::MAX);
        assert!(!matches!(view.is_enrolled(&key("victim")), Ok(false)));
        disk.stop_failing();
        let was_cut_short = disk.has_failed();
        assert!(view.is_enrolled(&key("victim")).unwrap());
        if !was_cut_short {
            return assert!(first > 12);
        }
    }
}
