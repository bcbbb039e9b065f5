//! A team with so many signers that the revoked ones are read from a list, instead of being looked up one by one.

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync_admin::DeviceExt;
use meetsync_testkit::{roots, scope};

use super::deliver_roughly;
use super::judge::{check_phone, model_of};
use crate::support::Phone;

const SIGNERS: u64 = 300;

/// Admins below the roots who put every version from 2 up in conflict. Version 1 is in force.
fn crowd() -> Vec<Fact> {
    let roots = roots();
    let signed = |n: u64| {
        let signer = roots[n as usize / 2 % 3].enroll(&format!("signer{n}"), Role::Admin, "n");
        [signer.enrollment(), signer.roster("n", 2 + n / 2, &[&roots[n as usize % 2]])]
    };
    (0..3 * SIGNERS).flat_map(signed).chain([roots[0].roster("n", 1, &[])]).collect()
}

/// The root whose signers come last in the index, after hundreds of others.
fn last_root() -> usize {
    roots().iter().position_max_by_key(|root| root.key()).unwrap()
}

fn in_force(phone: &Phone) -> Option<u64> {
    phone.trust().unwrap().apparent_roster(&scope("n")).unwrap().map(|roster| roster.version)
}

#[test]
fn a_signer_falls_whichever_consent_its_revocation_carries_and_whichever_came_first() {
    let (root, other) = (&roots()[last_root()], &roots()[(last_root() + 1) % 3]);
    let mut facts = crowd();
    let mut phone = Phone::of(root).holding(&facts);
    let ways = [Role::Admin, Role::Subkey].into_iter().cartesian_product([false, true]);
    for (n, (named_as, is_revoked_first)) in ways.enumerate() {
        let name = format!("fallen{n}");
        let (admin, named) = (root.enroll(&name, Role::Admin, "n"), other.enroll(&name, named_as, "n"));
        let deputy = admin.enroll(&format!("deputy{n}"), Role::Admin, "n");
        let rosters = [&admin, &deputy].map(|signer| signer.roster("n", 1000, &[]));
        let signing = [&deputy.chain[..], &rosters].concat();
        let revoking = vec![named.enrollment(), other.revoke(&named)];
        let [first, then] = if is_revoked_first { [revoking, signing] } else { [signing, revoking] };
        phone = phone.holding(&first).restart();
        assert_eq!(in_force(&phone), Some(if is_revoked_first { 1 } else { 1000 }), "way {n}");
        phone = phone.holding(&then).restart();
        assert_eq!(in_force(&phone), Some(1), "way {n}");
        facts.extend(first.into_iter().chain(then));
    }
    check_phone(&model_of(&facts), &deliver_roughly(&facts, 1, |_, _| {}));
}

#[test]
fn a_revoked_root_and_a_previewed_revocation_are_heeded_among_many_signers() {
    let root = &roots()[last_root()];
    let admin = root.enroll("admin", Role::Admin, "n");
    let phone =
        Phone::of(root).holding(&[crowd(), vec![admin.enrollment(), admin.roster("n", 1000, &[])]].concat());
    let preview = phone.preview(&admin.key()).unwrap();
    let changes = preview.rosters.iter().map(|change| change.after.as_ref().map(|roster| roster.version));
    assert_eq!((in_force(&phone), changes.collect_vec()), (Some(1000), vec![Some(1)]));

    let phone = phone.holding(&[root.revoke(root)]);
    assert_eq!(in_force(&phone), (last_root() != 0).then_some(1));
}
