//! Facts and peers that a meeting once lost track of.

use super::*;

#[test]
fn a_device_with_two_sponsors_is_let_in_when_either_is_revoked() -> Checked {
    for (above, sponsor) in [("north", "admin-a"), ("north", "standby-a")] {
        let mut script = Script::new(0);
        let (phone, standby) = (GENESIS.member("phone-a1"), GENESIS.member("standby-a"));
        let again = standby.enroll_on(0, phone, Role::Device, phone.scope.clone(), Guardians::default());
        script.env.registry.register(&again.chain);
        let mut nodes = [script.node("phone-a1")?, script.node("south")?];
        nodes[0].add(&again.chain)?;
        nodes[1].add(&script.revocation(above, GENESIS.member(sponsor)))?;
        assert_eq!(script.meet(&mut nodes, |_| Ok(()))?, [Outcome::Complete; 2]);
    }
    Ok(())
}

#[test]
fn news_that_must_be_sent_again_does_not_spoil_a_closing_round() -> Checked {
    for seed in 0..200 {
        let mut script = Script::new(seed);
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        let news = script.revocation("admin-c", GENESIS.member("phone-c1"));
        let mut steps = 0..seed % 8;
        script.meet(&mut nodes, |nodes| if steps.next().is_none() { nodes[1].add(&news) } else { Ok(()) })?;
    }
    Ok(())
}

#[test]
fn a_revocation_that_drops_out_of_a_retried_group_is_still_sent() -> Checked {
    for seed in 0..400 {
        let mut script = Script::new(seed);
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        let admin = GENESIS.member("admin-a");
        let mut revocations = ["root-0", "north", "admin-a"].map(|author| script.revocation(author, admin));
        script.rng.shuffle(&mut revocations);
        // It makes the admin's enrollment look recent, so that the first attempt has that but not its sponsor's.
        nodes[1].add(&GENESIS.member("north").chain)?;
        nodes[1].add(&script.revocation("root-1", GENESIS.member("south")))?;
        nodes[1].add(&revocations[1..].concat())?;
        let mut steps = 0..seed % 10;
        script.meet(&mut nodes, |nodes| {
            if steps.next().is_none() { nodes[1].add(&revocations[0]) } else { Ok(()) }
        })?;
    }
    Ok(())
}

#[test]
fn ids_that_cancel_in_every_sketch_still_cross() -> Checked {
    for holders in [[0, 0], [0, 1], [1, 1]] {
        let mut script = Script::new(0);
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        for (holder, member) in holders.into_iter().zip(&*COLLIDING) {
            nodes[holder].add(&member.chain)?;
        }
        assert_eq!(script.meet(&mut nodes, |_| Ok(()))?, [Outcome::Complete; 2]);
        assert!(nodes.iter().all(|node| node.observer.model.valid.len() == 2));
    }
    Ok(())
}

#[test]
fn a_meeting_that_is_cut_inside_a_flood_ends_partial() -> Checked {
    // The revocation that is hidden in one flood cuts off an honest fact, so that span is asked about a second time.
    // Whether that ends before the first cut is left to the salt, so there it needs only the honest facts to have crossed.
    for (pool, holder, cut) in itertools::iproduct!(&POOLS, 0..2, [60_000, 120_000]) {
        let hides_one = pool.name == "flood of revocations";
        let flooder = pool.flooder.filter(|_| hides_one || cut == 60_000);
        let Some(flooder) = flooder.map(|name| GENESIS.member(name)) else { continue };
        let mut script = Script::new(holder as u64);
        script.env.registry.register(&*pool.facts);
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        for (node, author) in nodes.iter_mut().zip(["root-0", "root-1"]) {
            node.add(&GENESIS.members.iter().flat_map(|member| &member.chain).collect::<Vec<_>>())?;
            node.add(&[script.roster(author, 1)])?;
            // Honest facts above and beside the flood, all of which must cross.
            node.add(&script.news_from_all_but(flooder, author))?;
        }
        let honest: Vec<Fact> = nodes.iter().flat_map(|node| node.observer.model.live().cloned()).collect();
        nodes[holder].add(&pool.facts)?;
        let faults = LinkFaults { cut_after_bytes: Some(cut), ..LinkFaults::default() };
        let crossed = |node: &Node| pool.facts.iter().filter(|fact| node.observer.model.holds(fact)).count();
        let mut is_revocation_first = false;
        let outcomes = script.meet_with(faults, &mut nodes, |nodes| {
            // The first fact of a flood to cross is the revocation that is hidden in it, and it comes alone.
            let knows = |node: &Node| node.observer.model.revoked.contains(&GENESIS.member("phone-a2").key());
            let taker = &nodes[1 - holder];
            is_revocation_first |= crossed(taker) == 1 && knows(taker);
            assert!(!knows(&nodes[holder]) || crossed(taker) == 0 || is_revocation_first, "junk went first");
            Ok(())
        })?;
        for model in nodes.iter().map(|node| &node.observer.model) {
            // Members below a flooder share its subtree, which a partial meeting names as unfinished.
            let is_below = |key| model.member_chains(key).any(|chain| chain.contains(&flooder.key()));
            let is_due = |fact: &&Fact| {
                !model.revoked.contains(&fact.author()) && (hides_one || !is_below(fact.author()))
            };
            assert!(honest.iter().filter(is_due).all(|fact| model.holds(fact)), "{}", pool.name);
        }
        assert!(
            outcomes == [Outcome::Partial; 2] || (hides_one && holder == 1 && cut == 60_000),
            "{}: {outcomes:?}",
            pool.name
        );
        assert!((1..pool.facts.len()).contains(&crossed(&nodes[1 - holder])), "not cut inside {}", pool.name);
    }
    Ok(())
}

#[test]
fn a_revocation_travels_when_another_meeting_brings_its_keys_live_enrollment() -> Checked {
    for (seed, holder, role) in itertools::iproduct!(0..60, 0..2, [Role::Device, Role::Subkey]) {
        let mut script = Script::new(seed);
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        let sponsors = if role == Role::Device { ["admin-a", "admin-c"] } else { ["phone-a1", "phone-c1"] };
        let [dead, live] =
            sponsors.map(|name| GENESIS.member(name)).map(|sponsor| sponsor.recruit_on(0, "twice", role));
        script.env.registry.register(dead.chain.iter().chain(&live.chain));
        for node in &mut nodes {
            node.add(&script.revocation("root-0", GENESIS.member("north")))?;
            node.add(&GENESIS.member(sponsors[1]).chain)?;
        }
        nodes[holder].add(&script.revocation(sponsors[0], &dead))?;
        nodes[1 - holder].add(&live.chain)?;
        let mut steps = 0..seed % 10;
        script.meet(&mut nodes, |nodes| {
            if steps.next().is_none() { nodes[holder].add(&live.chain) } else { Ok(()) }
        })?;
        assert!(nodes[1 - holder].observer.model.revoked.contains(&live.key()));
    }
    Ok(())
}

#[test]
fn a_second_revocation_that_goes_along_does_not_keep_out_that_of_a_trusted_key() -> Checked {
    let mut script = Script::new(0);
    let small = Allowances { team_bytes: 500, ..Allowances::default() };
    let mut nodes = [script.node("root-0")?, script.node_with("root-1", small)?];
    let (admin, phone) = (GENESIS.member("admin-a"), GENESIS.member("phone-a1"));
    let [dead, live] = [phone, GENESIS.member("phone-c1")].map(|by| by.recruit_on(0, "twice", Role::Subkey));
    script.env.registry.register(dead.chain.iter().chain(&live.chain));
    for (node, author) in nodes.iter_mut().zip([admin, GENESIS.member("north")]) {
        node.add(&live.chain)?;
        node.add(&script.revocation(&author.name, phone))?;
    }
    nodes[0].add(&script.revocation(&admin.name, &dead))?;
    script.meet(&mut nodes, |_| Ok(()))?;
    assert!(nodes[1].observer.model.revoked.contains(&live.key()));
    Ok(())
}

#[test]
fn a_peer_whose_known_chain_falls_midway_may_show_its_other_one() -> Checked {
    for (seed, twice) in itertools::iproduct!(0..20, 0..2) {
        let mut script = Script::new(seed);
        let (phone, standby) = (GENESIS.member("phone-a1"), GENESIS.member("standby-a"));
        let again = standby.enroll_on(0, phone, Role::Device, phone.scope.clone(), Guardians::default());
        script.env.registry.register(&again.chain);
        let mut nodes = [script.node("phone-a1")?, script.node("south")?];
        nodes[0].add(&script.revocation("north", standby))?;
        nodes[0].add(&script.news_from_all_but(standby, "news"))?;
        nodes[1].add(&again.chain)?;
        nodes.swap(0, twice);
        assert_eq!(script.meet(&mut nodes, |_| Ok(()))?, [Outcome::Complete; 2]);
    }
    Ok(())
}

/// The dialer's session has begun by then, and it rightly gives up on a stranger that says nothing.
#[test]
fn a_stall_of_the_listeners_disk_while_a_meeting_opens_excuses_its_timeout() -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("root-0")?, script.node("phone-a1")?];
    let key = script.enroll(GENESIS.member("root-0"), "subkey", Role::Subkey);
    nodes[0].add(&script.revocation("root-0", &key))?;
    nodes[1].disk.leave_free(0);
    script.meet(&mut nodes, |_| Ok(()))?;
    nodes[1].disk.make_room();
    let delay = Duration::from_secs(24);
    script.stall_next_opening(&mut nodes, delay)?;
    let mut link =
        Link::open(&mut nodes, [0, 1], LinkFaults::default(), &script.env, script.rng.fork())?.unwrap();
    assert_eq!(script.env.time.stalled(), delay);
    while link.is_open() {
        link.step(&mut nodes)?;
    }
    assert_eq!(link.outcomes(), [Outcome::Cut; 2]);
    Ok(())
}

/// The names of unattached revocations are progress too. After a slow opening they earn many seconds without any fact.
#[test]
fn a_link_that_falls_silent_after_names_is_given_up_in_the_time_that_they_have_earned() -> Checked {
    let mut lengths = Vec::new();
    for bytes in (2000..4000).step_by(250) {
        let mut script = Script::new(0);
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        let admin = GENESIS.member("admin-a");
        for node in &mut nodes {
            let gone = |n| script.enroll(admin, &format!("{}-{n}", node.member.name), Role::Device);
            let revocations = Vec::from_iter((0..30).map(|n| admin.revoke_on(0, &gone(n), &[])));
            script.env.registry.register(&revocations);
            node.add(&[&admin.chain[..], &revocations].concat())?;
        }
        let faults = LinkFaults { stall: Some((bytes, Duration::from_secs(3600))), ..LinkFaults::default() };
        let mut link = Link::open(&mut nodes, [0, 1], faults, &script.env, script.rng.fork())?.unwrap();
        let (time, mut pause) = (&script.env.time, Some(Duration::from_secs(20)));
        let began = time.now();
        time.advance(Duration::from_secs(8));
        while link.is_open() {
            let has_moved = link.step(&mut nodes)?;
            let pause = pause.take_if(|_| link.has_admitted(0) && link.has_admitted(1));
            time.advance(pause.unwrap_or(Duration::from_secs((!has_moved).into())));
        }
        assert_eq!(link.outcomes(), [Outcome::Cut; 2]);
        lengths.push(time.now() - began);
    }
    assert!(lengths[0] + Duration::from_secs(5) < lengths[lengths.len() - 1], "{lengths:?}");
    Ok(())
}

/// The dialer packs its first reply, and holds that back while its worker commits what came behind the announcement.
#[test]
#[should_panic(expected = "which is not accepted")] // Known issue: bug 10402.
fn a_message_that_was_packed_before_a_revocation_is_not_sent_after_it() {
    for seed in 0..40 {
        let mut script = Script::new(seed);
        let mut nodes = [script.node("root-1").unwrap(), script.node("root-0").unwrap()];
        let revoked = |sponsor: &str, count| {
            let keys = (0..count).map(|n| format!("{sponsor}-{n}"));
            let keys = keys.map(|key| script.enroll(GENESIS.member(sponsor), &key, Role::Device));
            Vec::from_iter(keys.flat_map(|key| script.revocation(sponsor, &key)))
        };
        nodes[0].add(&revoked("admin-a", 8)).unwrap();
        nodes[1].add(&script.revocation("root-0", GENESIS.member("admin-a"))).unwrap();
        for sponsor in ["admin-b", "admin-c", "north", "south", "root-0"] {
            nodes[1].add(&revoked(sponsor, 2)).unwrap();
        }
        nodes.swap(0, seed as usize % 2);
        script.meet(&mut nodes, |_| Ok(())).unwrap();
    }
}
