//! The items of a set with every class of fact and of marker, and their sums.

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::Estimator;
use meetsync::store::address::{self, Tier};
use meetsync::store::sums::{Counts, Digest, Sketch, Sum};
use meetsync_testkit::roots;

use super::{Section, assert_is_frozen, encode};
use crate::frozen::FROZEN;
use crate::support::Phone;

pub fn today() -> Section {
    let [root, ..] = roots();
    let mut facts: Vec<Fact> = FROZEN.facts[1..].iter().map(|(_, fact)| fact.clone()).collect();
    let (courier, stolen) =
        (root.enroll("courier", Role::Device, "south"), root.enroll("stolen", Role::Admin, "east"));
    // A revoked device, a second enrollment in the slot of a revoked admin, and a fact that is cut off.
    facts.extend([
        courier.enrollment(),
        root.revoke(&courier),
        stolen.enrollment(),
        stolen.roster("east", 1, &[]),
    ]);
    let phone = Phone::of(&root).holding(&facts);
    phone.tidy();
    let (view, all) = (phone.trust().unwrap().view().clone(), address::everything());

    let items = view.items(&all, usize::MAX).unwrap().into_iter();
    let mut sums: Section = items.map(|item| (format!("address of {}", item.id), item.address)).collect();
    let tiers = Tier::ALL.iter().enumerate().map(|(number, tier)| (format!("tier {number}"), tier.span()));
    for (name, span) in tiers.chain([("all".into(), all)]) {
        let sketch = |cells| view.sum(&span, &Sketch::empty(cells)).unwrap().to_bytes();
        let (tally, digest) = (view.sum(&span, &Counts::default()), view.sum(&span, &Digest::default()));
        sums.extend([
            (format!("{name}: estimator"), encode(&Estimator::of(&tally.unwrap(), 64))),
            (format!("{name}: 8 cells"), sketch(8)),
            (format!("{name}: hash of 2,048 cells"), blake3::hash(&sketch(2048)).as_bytes().to_vec()),
            (format!("{name}: fingerprint"), digest.unwrap().fingerprint(&[3; 32]).to_vec()),
        ]);
    }
    sums
}

#[test]
fn a_set_still_has_the_same_items_addresses_and_sums() {
    assert_is_frozen("sums", today());
}
