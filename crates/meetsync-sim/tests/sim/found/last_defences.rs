//! Scenes in which one defence stands alone. In a seed another nearly always covers for it, and hides a bug planted there.

use super::*;

#[test]
fn a_repair_loses_no_record_to_reads_that_fail_for_a_time() -> Checked {
    for after in 0..50 {
        let mut script = Script::new(0);
        let mut node = script.node("north")?;
        node.add(&Vec::from_iter((0..30).flat_map(|n| script.ballast(&node.member, 10_000 + n))))?;
        node.stop(DiskFault::Kill);
        let before = node.disk.image();
        node.disk.corrupt("manifest", |bytes| bytes[2] ^= 1);
        node.note_corruption(
            Corruption::FlippedBit,
            script.env.registry.destroyed(&before, &node.disk.image()),
        );
        node.start(Device::open)?;
        node.disk.time_out(after, 5);
        node.maintain(10)?;
    }
    Ok(())
}

/// The holder has no room for their enrollments, and names too few of its unattached revocations.
#[test]
fn every_trusted_key_is_asked_about_where_the_peer_is_full() -> Checked {
    for holder in 0..2 {
        let mut script = Script::new(0);
        script.caps = Caps {
            unattached_per_group: 1,
            unattached_per_offer: 1,
            unattached_pages: 0,
            probes_per_subtree: 1,
            probes_per_meeting: 1,
            ..script.caps
        };
        let (small, admin) =
            (Allowances { team_bytes: 1000, ..Allowances::default() }, GENESIS.member("admin-a"));
        let mut nodes =
            vec![script.node_with("root-0", small)?, script.node("root-1")?, script.node("root-2")?];
        let keys = Vec::from_iter((0..300).map(|n| script.enroll(admin, &format!("lost-{n}"), Role::Device)));
        let revocations = keys.iter().map(|key| key.revoke_on(0, key, &[])).collect();
        nodes[0].add(&[script.ballast(admin, 800), script.env.registry.registered(revocations)].concat())?;
        nodes[1].add(&script.ballast(admin, 801))?;
        nodes[2].add(&Vec::from_iter(keys.iter().flat_map(|key| key.chain.clone())))?;
        // From then on the holder tells its peers that it is full, and is sent only a few of those enrollments.
        script.meet(&mut nodes, |_| Ok(()))?;
        nodes.swap_remove(1);
        nodes.swap(0, holder);
        script.meet(&mut nodes, |_| Ok(()))?;
        assert!(keys.iter().all(|key| nodes[1 - holder].observer.model.revoked.contains(&key.key())));
    }
    Ok(())
}

/// It takes the markers below it out of the sums before they have crossed, and later revocations hide it.
#[test]
fn a_sponsors_revocation_that_comes_midway_is_passed_on() -> Checked {
    for (steps, holder) in itertools::iproduct!(0..8, 0..2) {
        let mut script = Script::new(steps);
        script.caps = Caps { least_slice: 4, sketched_slice: 8, ..script.caps };
        let (mut nodes, sponsor) =
            ([script.node("root-0")?, script.node("root-1")?], GENESIS.member("phone-a1"));
        let subkeys = (0..40).map(|n| script.enroll(sponsor, &format!("subkey-{n}"), Role::Subkey));
        let others =
            (0..9).map(|n| script.enroll(GENESIS.member("admin-c"), &format!("other-{n}"), Role::Device));
        let (subkeys, others) = (Vec::from_iter(subkeys), Vec::from_iter(others));
        let enrollments = Vec::from_iter(subkeys.iter().chain(&others).flat_map(|key| key.chain.clone()));
        nodes.iter_mut().try_for_each(|node| node.add(&enrollments))?;
        nodes[holder]
            .add(&Vec::from_iter(subkeys.iter().flat_map(|key| script.revocation("phone-a1", key))))?;
        let mut late = script.revocation("admin-a", sponsor);
        late.extend(others.iter().flat_map(|key| script.revocation("admin-c", key)));
        let mut step = 0..;
        script.meet(&mut nodes, |nodes| {
            if step.next() == Some(steps) { nodes[holder].add(&late) } else { Ok(()) }
        })?;
    }
    Ok(())
}
