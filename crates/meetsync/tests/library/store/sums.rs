//! Sums over ranges of the index, against adding up the same facts one by one.

use std::collections::BTreeSet;

use itertools::Itertools;
use meetsync::Settings;
use meetsync::fact::{Fact, FactId, Role};
use meetsync::store::sums::{Digest, Sketch, Sum, Tally};
use meetsync::store::{Lane, Path, Section, View};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::support::{Member, Phone, rng, roots, settings};

/// A fact, and where the test expects it to be filed.
struct Filed {
    fact: Fact,
    section: Section,
    path: Path,
}

fn filed(by: &Member, section: Section, fact: Fact) -> Filed {
    let lane: Lane = by.chain.iter().map(Fact::author).chain([by.key()]).collect();
    Filed { path: Path::of(&lane, &fact.id()), section, fact }
}

/// Lanes from a few facts to more than two of the longest stride. The enrollments of authors come first.
fn lanes() -> (Vec<Filed>, Vec<Filed>) {
    let (mut authors, mut rest) = (Vec::new(), Vec::new());
    let sizes = [0, 1, 127, 129, 700, 1100, 2500, 2 * Sketch::STRIDE + 100];
    for (n, (size, root)) in sizes.into_iter().zip(roots().iter().cycle()).enumerate() {
        let admin = root.enroll(&format!("admin{n}"), Role::Admin, "n");
        authors.push(filed(root, Section::Rest, admin.enrollment()));
        rest.extend((0..size).map(|version| filed(&admin, Section::Rest, admin.roster("n", version, &[]))));
        for m in 0..40 {
            let device = admin.enroll(&format!("device{n}/{m}"), Role::Device, "n");
            let subkey = device.enroll(&format!("subkey{n}/{m}"), Role::Subkey, "n");
            authors.push(filed(&admin, Section::Rest, device.enrollment()));
            authors.push(filed(&device, Section::Rest, subkey.enrollment()));
            rest.push(filed(&device, Section::SubkeyRevocations, device.revoke(&subkey)));
            rest.push(filed(&admin, Section::Urgent, admin.revoke(&device)));
        }
    }
    (authors, rest)
}

fn agrees<S: Sum + PartialEq>(
    view: &View,
    sections: &[Section],
    path: &Path,
    ids: &[FactId],
    empty: S,
) -> bool {
    let mut expected = empty.clone();
    ids.iter().for_each(|id| expected.insert(id));
    view.sum(sections, path, &empty).unwrap() == expected
}

fn check_range(view: &View, all: &[Filed], sections: &[Section], path: &Path) {
    let inside = all.iter().filter(|filed| sections.contains(&filed.section) && path.holds(&filed.path));
    let inside = inside.sorted_by_key(|filed| (filed.section, &filed.path)).collect_vec();
    let ids = inside.iter().map(|filed| filed.fact.id()).collect_vec();
    let listed = sections.iter().flat_map(|section| view.filed(*section, path, &[], usize::MAX).unwrap());
    assert!(listed.map(|(id, _)| id).eq(ids.iter().copied()), "the list of {sections:?} {path:?}");
    assert!(agrees(view, sections, path, &ids, Tally::default()), "the tally of {sections:?} {path:?}");
    assert!(agrees(view, sections, path, &ids, Digest::default()), "the digest of {sections:?} {path:?}");
    for cells in [40, Sketch::MAX_CELLS] {
        assert!(
            agrees(view, sections, path, &ids, Sketch::empty(cells)),
            "a sketch of {sections:?} {path:?}"
        );
    }
    if path.is_own() {
        let branches = inside
            .iter()
            .filter_map(|filed| filed.path.0.get(..=path.0.len()))
            .map(|bytes| Path(bytes.to_vec()));
        assert_eq!(view.branches(sections, path, 1, 256).unwrap(), Some(branches.collect::<BTreeSet<_>>()));
    }
}

#[test]
fn the_sum_of_any_range_is_that_of_its_facts() {
    let mut rng = rng(0);
    let (mut all, mut rest) = lanes();
    rest.shuffle(&mut rng);
    all.extend(rest);
    let facts = all.iter().map(|filed| filed.fact.clone()).collect_vec();
    // One run that passes every stride more than once, smaller ones beside it, and some facts in memory.
    let mut phone = Phone::with(&roots()[0], Settings { seal_after_facts: 100, ..settings() });
    let (most, last) = (facts.len() - 2050, facts.len() - 50);
    for batch in [&facts[..most]].into_iter().chain(facts[most..last].chunks(400)).chain([&facts[last..]]) {
        phone = phone.holding(batch);
        phone.tidy();
    }
    let phone = phone.restart();
    let trust = phone.trust().unwrap();

    let whole_lanes = all.iter().map(|filed| filed.path.split().0).filter(|lane| lane.len() <= 2).unique();
    let mut paths =
        whole_lanes.flat_map(|lane| [lane.path(), lane.own_path()]).chain([Path::default()]).collect_vec();
    for _ in 0..150 {
        let full = &all.choose(&mut rng).unwrap().path.0;
        let len = if rng.random() { rng.random_range(1..=full.len()) } else { full.len() - 31 };
        let mut path = Path(full[..len].to_vec());
        if rng.random_bool(0.2) {
            path.0[len - 1] = *[0, 0xff].choose(&mut rng).unwrap();
        }
        paths.push(path);
    }
    for path in &paths {
        for sections in [&Section::ALL[..], &Section::ALL[..1], &Section::ALL[1..]] {
            check_range(trust.view(), &all, sections, path);
        }
    }
    phone.sound_audit();
}
