//! Full subtrees, full disks and lists that overflow.

use meetsync_sim::link::liar::Lie;

use super::*;

#[test]
fn a_key_with_an_unlimited_enrollment_is_not_full_under_a_lesser_one() -> Checked {
    let mut script = Script::new(0);
    let small = Allowances { device_bytes: 1000, ..Allowances::default() };
    let mut nodes = [script.node("root-0")?, script.node_with("root-2", small)?];
    let (sponsor, twice) = (GENESIS.member("root-0"), unenrolled("twice"));
    let [as_admin, as_device] = [Role::Admin, Role::Device]
        .map(|role| sponsor.enroll_on(0, &twice, role, Scope::ALL, Guardians::default()));
    let subkeys = (0..10).map(|n| unenrolled(&format!("subkey-{n}")));
    let subkeys = subkeys
        .flat_map(|key| as_device.enroll_on(0, &key, Role::Subkey, Scope::ALL, Guardians::default()).chain);
    let facts: Vec<Fact> = as_admin.chain.iter().cloned().chain(subkeys).collect();
    script.env.registry.register(&facts);
    nodes[0].add(&facts)?;
    nodes[1].add(&as_admin.chain)?;
    assert_eq!(script.meet(&mut nodes, |_| Ok(()))?, [Outcome::Complete; 2]);
    Ok(())
}

#[test]
fn a_revocation_is_taken_though_the_enrollment_that_it_comes_with_is_declined() -> Checked {
    for (seed, giver, has_both) in itertools::iproduct!(0..10, 0..2, [false, true]) {
        let mut script = Script::new(seed);
        let small = Allowances { team_bytes: 1000, ..Allowances::default() };
        let mut nodes = [script.node("root-0")?, script.node_with("root-1", small)?];
        let [declined, trusted] =
            ["admin-a", "admin-c"].map(|by| script.enroll(GENESIS.member(by), "twice", Role::Device));
        nodes[1].add(&[script.ballast(GENESIS.member("admin-a"), 800), trusted.chain.clone()].concat())?;
        nodes[0].add(&script.revocation("admin-a", &declined))?;
        nodes[0].add(if has_both { &trusted.chain[..] } else { &[] })?;
        nodes.swap(0, giver);
        script.meet(&mut nodes, |_| Ok(()))?;
        let taker = &nodes[1 - giver].observer.model;
        assert!(taker.revoked.contains(&trusted.key()) && !taker.holds(&declined.chain[2]));
    }
    Ok(())
}

#[test]
fn the_revocation_of_a_trusted_key_brings_nothing_else_over_an_allowance() -> Checked {
    for giver in 0..2 {
        let mut script = Script::new(0);
        let small = Allowances { team_bytes: 1000, ..Allowances::default() };
        let mut nodes = [script.node("root-0")?, script.node_with("root-1", small)?];
        let thief = GENESIS.member("admin-a");
        let puppet =
            (0..4).fold(thief.clone(), |above, n| script.enroll(&above, &format!("puppet-{n}"), Role::Admin));
        let [below, trusted] =
            [&puppet, GENESIS.member("admin-c")].map(|by| script.enroll(by, "twice", Role::Device));
        let revocation = puppet.revoke_on(0, &below, &[]);
        script.env.registry.register([&revocation]);
        nodes[0].add(&[&below.chain[..], &trusted.chain, &[revocation]].concat())?;
        nodes[1].add(&[script.ballast(thief, 800), trusted.chain.clone()].concat())?;
        nodes.swap(0, giver);
        script.meet(&mut nodes, |_| Ok(()))?;
        let taker = &nodes[1 - giver].observer.model;
        assert!(taker.revoked.contains(&trusted.key()));
        assert!(!below.chain[thief.chain.len()..].iter().any(|link| taker.holds(link)));
    }
    Ok(())
}

#[test]
fn a_commit_that_fails_fills_no_subtree() -> Checked {
    let mut script = Script::new(0);
    let small = Allowances { team_bytes: 1000, ..Allowances::default() };
    let mut nodes = [script.node("root-0")?, script.node_with("root-1", small)?];
    let admin = GENESIS.member("admin-a");
    nodes[0].add(&[script.ballast(admin, 600), script.ballast(admin, 601)].concat())?;
    nodes[1].add(&admin.chain)?;
    nodes[1].disk.fail_after(0, DiskFault::Error);
    assert_eq!(script.meet(&mut nodes, |_| Ok(()))?[1], Outcome::Cut);
    nodes[1].disk.stop_failing();
    script.meet(&mut nodes, |_| Ok(()))?;
    assert_eq!(nodes[1].observer.model.valid.len(), admin.chain.len() + 1);
    Ok(())
}

/// The second node has revoked some keys, and both get their enrollments after so many steps of a meeting.
fn enroll_revoked_keys_midway(script: &mut Script, nodes: &mut [Node; 2], steps: u64) -> Checked {
    let keys = (0..3).map(|n| script.enroll(GENESIS.member("admin-a"), &format!("late-{n}"), Role::Device));
    let (mut revocations, mut enrollments) = (Vec::new(), Vec::new());
    for key in keys {
        revocations.push(key.revoke_on(0, &key, &[]));
        enrollments.extend(key.chain);
    }
    script.env.registry.register(&revocations);
    // A long stream of other facts keeps the meeting open after the members are agreed.
    let stream = (0..40).flat_map(|n| script.ballast(GENESIS.member("root-2"), 2000 + n));
    nodes[1].add(&stream.chain(revocations).collect::<Vec<_>>())?;
    let mut steps = 0..steps;
    let enroll = |nodes: &mut [Node]| nodes.iter_mut().try_for_each(|node| node.add(&enrollments));
    script.meet(nodes, |nodes| if steps.next().is_none() { enroll(nodes) } else { Ok(()) }).map(drop)
}

#[test]
fn a_witness_with_too_many_late_facts_takes_back_what_it_had_agreed() -> Checked {
    for seed in 0..40 {
        let mut script = Script::new(seed);
        script.caps.late_facts = 1;
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        enroll_revoked_keys_midway(&mut script, &mut nodes, seed % 10)?;
    }
    Ok(())
}

#[test]
fn a_full_disk_takes_the_answer_about_a_key() -> Checked {
    answer_about_a_key(|disk| disk.leave_free(0), true)
}

#[test]
fn a_meeting_is_not_complete_if_a_failing_disk_declined_the_answer_about_a_key() -> Checked {
    answer_about_a_key(|disk| disk.fail_writes_after(0, ErrorKind::StorageFull), false)
}

fn answer_about_a_key(fault: fn(&FaultyDisk), is_taken: bool) -> Checked {
    for (seed, holder) in itertools::iproduct!(0..20, 0..2) {
        let mut script = Script::new(seed);
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        let key = script.enroll(GENESIS.member("root-0"), "subkey", Role::Subkey);
        nodes[holder].add(&script.revocation("root-0", &key)[1..])?;
        nodes[1 - holder].add(&key.chain)?;
        fault(&nodes[1 - holder].disk);
        let outcome = script.meet(&mut nodes, |_| Ok(()))?[1 - holder];
        assert_eq!(nodes[1 - holder].observer.model.revoked.contains(&key.key()), is_taken);
        assert!(is_taken || outcome != Outcome::Complete);
    }
    Ok(())
}

#[test]
fn a_subtree_that_gets_room_in_the_middle_of_a_meeting_is_agreed_on_after_all() -> Checked {
    for (seed, taker) in itertools::iproduct!(0..30, 0..2) {
        let mut script = Script::new(seed);
        let small = Allowances { team_bytes: 500, ..Allowances::default() };
        let mut nodes = [script.node("root-0")?, script.node_with("root-1", small)?];
        let admin = GENESIS.member("admin-a");
        let raised = GENESIS.member("north").amend_on(0, admin, |terms| terms.allowance_mb = 1);
        script.env.registry.register(&raised.chain);
        let stream = (0..20).flat_map(|n| script.ballast(GENESIS.member("root-2"), 2000 + n));
        nodes[0].add(&script.ballast(admin, 600).into_iter().chain(stream).collect::<Vec<_>>())?;
        nodes.swap(1, taker);
        let mut steps = 0..seed % 10;
        let raise = |nodes: &mut [Node]| nodes.iter_mut().try_for_each(|node| node.add(&raised.chain));
        let outcomes =
            script.meet(&mut nodes, |nodes| if steps.next().is_none() { raise(nodes) } else { Ok(()) })?;
        let answers = nodes[taker].ask(&Question::Trusted(GENESIS.member("stranger").key()))?;
        assert_eq!(answers, outcomes[taker] == Outcome::Complete);
    }
    Ok(())
}

#[test]
fn revocations_are_asked_for_in_all_that_is_left_out_for_too_many_full_subtrees() -> Checked {
    for (taker, other) in itertools::iproduct!(0..2, ["admin-b", "admin-c"]) {
        let mut script = Script::new(0);
        let small = Allowances { team_bytes: 500, ..Allowances::default() };
        let mut nodes = vec![script.node_with("root-0", small)?];
        script.caps.left_out = 1;
        nodes.push(script.node_with("root-1", small)?);
        for (node, bytes) in nodes.iter_mut().zip([600, 601]) {
            node.add(&["admin-a", other].map(|name| script.ballast(GENESIS.member(name), bytes)).concat())?;
        }
        script.meet(&mut nodes, |_| Ok(()))?;
        // So many that the span is divided, and the two full subtrees come up before any of these is sent.
        let keys = (0..100)
            .map(|n| script.enroll(GENESIS.member("standby-a"), &format!("subkey-{n}"), Role::Subkey));
        let keys: Vec<Member> = keys.collect();
        nodes[taker].add(&keys.iter().flat_map(|key| &key.chain).collect::<Vec<_>>())?;
        nodes[1 - taker].add(&script.revocation("standby-a", &keys[0])[keys[0].chain.len()..])?;
        script.meet(&mut nodes, |_| Ok(()))?;
        assert!(nodes[taker].observer.model.revoked.contains(&keys[0].key()));
    }
    Ok(())
}

#[test]
fn a_dialer_that_hears_of_too_many_full_subtrees_holds_back_no_revocation_outside_them() -> Checked {
    for (seed, other) in itertools::iproduct!(0..4, ["admin-b", "admin-c"]) {
        let mut script = Script::new(seed);
        let small = Allowances { team_bytes: 500, ..Allowances::default() };
        let listener = script.node_with("root-0", small)?;
        script.caps.left_out = 1;
        let mut nodes = vec![script.node_with("root-1", Allowances::default())?, listener];
        // Revocations go first, and these take along enrollments for which the listener has no room.
        for admin in ["admin-a", other] {
            for n in 0..4 {
                let key = script.enroll(GENESIS.member(admin), &format!("{admin}-{n}"), Role::Device);
                nodes[0].add(&script.revocation(admin, &key))?;
            }
        }
        let keys = (0..100)
            .map(|n| script.enroll(GENESIS.member("standby-a"), &format!("subkey-{n}"), Role::Subkey));
        let keys: Vec<Member> = keys.collect();
        nodes[1].add(&keys.iter().flat_map(|key| &key.chain).collect::<Vec<_>>())?;
        for key in &keys {
            nodes[0].add(&script.revocation("standby-a", key))?;
        }
        script.meet(&mut nodes, |_| Ok(()))?;
        assert!(keys.iter().all(|key| nodes[1].observer.model.revoked.contains(&key.key())));
    }
    Ok(())
}

#[test]
fn a_probe_is_answered_although_the_same_revocation_has_just_failed_to_cross() -> Checked {
    for (seed, giver, role) in itertools::iproduct!(0..20, 0..2, [Role::Device, Role::Subkey]) {
        let mut script = Script::new(seed);
        let small = Allowances { team_bytes: 1000, ..Allowances::default() };
        let mut nodes = [script.node_with("root-0", small)?, script.node_with("root-1", small)?];
        let admin = GENESIS.member("admin-a");
        let [old, new] = ["old", "new"].map(|name| script.enroll(admin, name, Role::Admin));
        let [trusted, declined] = [&old, &new].map(|sponsor| script.enroll(sponsor, "twice", role));
        nodes[1].add(&trusted.chain)?;
        nodes[0].add(&new.chain)?;
        if seed % 2 == 0 {
            // Then each knows beforehand that the subtree is full.
            nodes[0].add(&script.ballast(admin, 200))?;
            script.meet(&mut nodes, |_| Ok(()))?;
        }
        nodes[0].add(&script.revocation("admin-a", &declined))?;
        nodes.swap(0, giver);
        script.meet(&mut nodes, |_| Ok(()))?;
        assert!(nodes[1 - giver].observer.model.revoked.contains(&trusted.key()));
    }
    Ok(())
}

#[test]
fn a_peer_whose_enrollment_is_declined_is_no_witness() -> Checked {
    let mut script = Script::new(0);
    let small = Allowances { team_bytes: 100, ..Allowances::default() };
    let mut nodes = [script.node("phone-a1")?, script.node_with("root-1", small)?];
    script.meet(&mut nodes, |_| Ok(()))?;
    assert!(!nodes[1].ask(&Question::Trusted(GENESIS.member("north").key()))?);
    Ok(())
}

#[test]
fn a_leader_does_not_ask_for_ever_about_agreement_that_it_cannot_keep() -> Checked {
    let mut script = Script::new(0);
    script.caps.agreed_spans = 1;
    let small = Allowances { team_bytes: 500, ..Allowances::default() };
    let mut nodes = [script.node("root-0")?, script.node_with("root-1", small)?];
    nodes[0].add(&["admin-a", "admin-c"].map(|name| script.ballast(GENESIS.member(name), 600)).concat())?;
    let mut steps = 0..1000;
    script.meet(&mut nodes, |_| {
        assert!(steps.next().is_some(), "the meeting does not end");
        Ok(())
    })?;
    Ok(())
}

/// The first ballast does not fit, so the commit measures what is cut off before the notice comes.
#[test]
fn a_notice_that_cuts_off_only_itself_is_forgiven_in_the_same_commit() -> Checked {
    for bytes in (0..3000).step_by(150) {
        let mut script = Script::new(0);
        let mut node =
            script.node_with("root-0", Allowances { team_bytes: 3000, ..Allowances::default() })?;
        let admin = GENESIS.member("admin-a");
        let leaver = script.enroll(admin, "leaver", Role::Device);
        let notice = leaver.notice(&leaver.revoke(&leaver));
        script.env.registry.register([&notice, notice.revocation().unwrap()]);
        let (too_large, last) = (script.ballast(admin, 4000), script.ballast(admin, bytes));
        node.add(&[too_large, leaver.chain, vec![notice], last].concat())?;
    }
    Ok(())
}

/// It cannot list the rosters that decide, so any revocation that it awaits below an admin of the team may matter.
#[test]
fn a_team_with_too_many_admins_and_conflicts_waits_for_any_revocation_below_its_admins() -> Checked {
    for conflicts in [1, 2] {
        let mut script = Script::new(0);
        script.caps.team_admins = 1;
        let small = Allowances { team_bytes: 1000, ..Allowances::default() };
        let mut nodes = [script.node("root-0")?, script.node_with("root-1", small)?];
        let admin = GENESIS.member("admin-a");
        for n in 0..300 {
            let key = script.enroll(admin, &format!("lost-{n}"), Role::Device);
            nodes[0].add(&script.revocation("admin-a", &key))?;
        }
        nodes[1].add(&script.ballast(admin, 800))?;
        script.meet(&mut nodes, |_| Ok(()))?;
        nodes[1].stop(DiskFault::Kill);
        (nodes[1].settings.allowances, nodes[1].observer.allowances) = Default::default();
        nodes[1].start(Device::open)?;
        for (version, listed) in itertools::iproduct!(1..=conflicts, ["phone-a1", "phone-a2"]) {
            let roster = Roster::new(scope("north/a"), version, [GENESIS.member(listed).key()]);
            nodes[1].add(&[script.sign("root-0", Body::Roster(roster))])?;
        }
        for witness in ["root-2", "south"] {
            nodes[0] = script.node(witness)?;
            script.meet(&mut nodes, |_| Ok(()))?;
        }
        assert_eq!(nodes[1].ask(&Question::Roster(scope("north/a")))?, conflicts == 1);
    }
    Ok(())
}

/// Where both sides know a subtree to be full, it is left out before the liar has sent or acknowledged any fact.
#[test]
fn a_liar_that_drops_its_empty_account_and_says_that_it_is_full_may_cause_a_wait() -> Checked {
    // It drops that in one meeting of eight.
    for seed in 0..60 {
        let mut script = Script::new(seed);
        let small = Allowances { team_bytes: 1000, ..Allowances::default() };
        let mut nodes = [script.node_with("root-0", small)?, script.node_with("root-1", small)?];
        let admin = GENESIS.member("admin-a");
        let lost = script.enroll(admin, "lost", Role::Device);
        for (node, bytes) in nodes.iter_mut().zip([300, 301]) {
            node.add(&[script.revocation("admin-a", &lost), script.ballast(admin, bytes)].concat())?;
        }
        script.meet(&mut nodes, |_| Ok(()))?;
        let faults = LinkFaults { lie: Lie::Disorder, lying_end: Some(0), ..LinkFaults::default() };
        let mut link = Link::open(&mut nodes, [0, 1], faults, &script.env, script.rng.fork())?.unwrap();
        while link.is_open() && link.step(&mut nodes)? {}
        drop(link);
        nodes[1].stop(DiskFault::Kill);
        (nodes[1].settings.allowances, nodes[1].observer.allowances) = Default::default();
        nodes[1].start(Device::open)?;
        let new = script.enroll(admin, "new", Role::Device);
        nodes[1].add(&new.chain)?;
        for witness in ["root-2", "south"] {
            nodes[0] = script.node(witness)?;
            script.meet(&mut nodes, |_| Ok(()))?;
        }
        nodes[1].ask(&Question::Trusted(new.key()))?;
    }
    Ok(())
}

/// It came with an enrollment that had no room, and so was quiet. Then the operator hands in the same, or another.
#[test]
fn a_quiet_revocation_is_offered_once_the_operator_has_handed_it_in() {
    let story = |author| {
        let mut script = Script::new(0);
        let small = Allowances { team_bytes: 100, ..Allowances::default() };
        let mut nodes = [script.node("root-0")?, script.node_with("root-1", small)?];
        let lost = script.enroll(GENESIS.member("admin-a"), "lost", Role::Device);
        let facts = script.revocation("north", &lost);
        nodes[0].add(&facts)?;
        script.meet(&mut nodes, |_| Ok(()))?;
        nodes[0] = script.node("root-2")?;
        script.meet(&mut nodes, |_| Ok(()))?;
        nodes[1].add(&script.revocation(author, &lost)[lost.chain.len()..])?;
        nodes[1].observer.read_through_next();
        nodes[1].call(|_| ())?;
        script.meet(&mut nodes, |_| Ok(())).map(|_| nodes[0].observer.model.revoked.contains(&lost.key()))
    };
    assert_eq!([story("north"), story("root-0")], [Ok(true), Ok(true)]);
}
