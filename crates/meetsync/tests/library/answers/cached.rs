//! Every question is asked after every step, so each fact finds the caches full. They must change no verdict.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Body, Fact, Key, Role, Roster};
use meetsync::platform::work;
use meetsync::store::Result;
use meetsync::trust::{Memos, Trust};
use meetsync::{Device, Settings};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, Network, scope};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

const TEAMS: [&str; 2] = ["r0/a", "r0/b"];

/// A preview uses neither cache, and that of a key which nobody has changes nothing.
fn compare(trust: &Trust, keys: &[Key]) -> Result<()> {
    for team in TEAMS.map(scope) {
        let memos = Memos::default();
        let uncached = trust.supposing_revoked(Key([7; 32]), &memos);
        let roster =
            |trust: &Trust| Result::<_>::Ok(trust.apparent_roster(&team)?.map(|it| (it.version, it.members)));
        assert_eq!(roster(trust)?, roster(&uncached)?);
        for key in keys {
            let verdicts = |trust: &Trust| {
                let grants = trust.live_grants(key)?.iter().map(|grant| grant.id).collect_vec();
                Result::<_>::Ok((trust.standing(key)?, trust.looks_allowed(key, &team)?, grants))
            };
            assert_eq!(verdicts(trust)?, verdicts(&uncached)?);
        }
    }
    Ok(())
}

/// In nearly the order in which they were signed, so that some are pending, and some revocations come first.
fn history(net: &Network, random: &mut StdRng) -> (Vec<Key>, Vec<Fact>) {
    let mut admins = vec![net.admin(&net.root, "r0")];
    let (mut members, mut facts) = (admins.clone(), vec![admins[0].enrollment()]);
    for step in 0..100 {
        let by = admins[admins.len().saturating_sub(5)..].choose(random).unwrap().clone();
        let other = members[members.len().saturating_sub(10)..].choose(random).unwrap().clone();
        let role = *[Role::Admin, Role::Admin, Role::Device, Role::Subkey].choose(random).unwrap();
        let new = match random.random_range(0..10) {
            0 | 1 if by.chain.len() < 4 => net.enroll(&by, role),
            2 if by.chain.len() < 4 && !by.subtree().contains(&other.key()) => {
                net.enroll_again(&by, &other, role)
            }
            0..=3 => net.admin(&net.root, "r0"),
            kind @ (4 | 5) => {
                let revocation = net.revoke(&net.root, &other);
                facts.push(if kind == 4 { by.notice(&revocation) } else { revocation });
                continue;
            }
            _ => {
                let listed = members.iter().map(Member::key).filter(|_| random.random()).collect_vec();
                let team = scope(TEAMS.choose(random).unwrap());
                facts.push(net.sign(&by, Body::Roster(Roster::new(team, step / 8, listed))));
                continue;
            }
        };
        facts.push(new.enrollment());
        admins.extend((new.enrollment().as_enrollment().unwrap().role == Role::Admin).then(|| new.clone()));
        members.push(new);
    }
    facts.chunks_mut(random.random_range(1..30)).for_each(|some| some.shuffle(random));
    (members.iter().map(Member::key).unique().collect(), facts)
}

/// The digest must be that of a new store which is given only the same revocations.
fn compare_digest(net: &Network, trust: &Trust, keys: &[Key]) {
    let revocations = keys.iter().filter_map(|key| trust.revocation(key).unwrap()).collect_vec();
    let other = net.new_device(&net.root);
    let mut digests = BTreeSet::from([other.trust().unwrap().view().revoked_digest()]);
    for revocation in &revocations {
        other.add_facts(&[revocation]).unwrap();
        assert!(digests.insert(other.trust().unwrap().view().revoked_digest()));
    }
    assert_eq!(trust.view().revoked_digest(), other.trust().unwrap().view().revoked_digest());
}

fn run(net: &Network, seed: u64) -> usize {
    let (mut random, disk) = (StdRng::seed_from_u64(seed), Arc::<FaultyDisk>::default());
    let ((keys, facts), mut compared) = (history(net, &mut random), 0);
    for facts in facts.chunks(40) {
        let device = net.restart(disk.clone(), &net.root, Settings { flush_after_facts: 8, ..settings() });
        let mut views = VecDeque::new();
        for facts in facts.chunks(random.random_range(1..3)) {
            match random.random_range(0..24) {
                0..=2 => disk.leave_free(0),
                3..=6 => disk.fail_after(random.random_range(0..4), DiskFault::Error),
                7 => _ = device.compact(&mut |_, _| {}),
                8 => {
                    for name in disk.image().keys().filter(|name| name.starts_with("index-")) {
                        disk.corrupt(name, |bytes| bytes.fill(0));
                    }
                    _ = device.audit(&mut |_, _| {});
                }
                _ => {}
            }
            for is_retry in [false, true] {
                if is_retry {
                    maintain(&device);
                }
                _ = device.add_facts(facts);
                disk.stop_failing();
                views.extend(device.trust().ok());
                views.drain(..views.len().saturating_sub(4));
                // An old view fills the caches too, and the newest is asked both first and last.
                for trust in views.back().into_iter().chain(&views).filter(|it| it.view().check().is_ok()) {
                    compare(trust, &keys).unwrap();
                    compared += 1;
                }
                disk.make_room();
            }
        }
        compare_digest(net, &device.trust().unwrap(), &keys);
    }
    compared
}

#[test]
fn cached_verdicts_and_the_digest_follow_every_fact_under_faults() {
    let net = Network::new();
    for seed in 0..4 * super::seeds() {
        println!("seed {seed}");
        assert!(run(&net, seed) > 100);
    }
}

/// The daemon asks for these on the thread that accepts peers.
#[test]
fn a_verdict_at_hand_takes_no_read_whoever_the_witness_is() {
    let net = Network::new();
    let (team, thief) = (&net.teams[2], &net.teams[8][0]);
    let mut history = vec![net.roster(&team[0], 1, team)];
    history.extend((0..200).map(|_| net.enroll_again(thief, &net.teams[8][1], Role::Device).enrollment()));
    let (key, team) = (team[3].key(), Some(&team[3].scope));
    let at_hand = |device: &Device, disk: &FaultyDisk| {
        let before = (work::so_far().reads, disk.usage().reads);
        let answer = device.verdict_at_hand(&key, team);
        assert_eq!((work::so_far().reads, disk.usage().reads), before);
        let slow = device.verdict(&key, team).unwrap();
        answer.map(|answer| assert_eq!(answer, slow)).is_some()
    };
    for (witness, is_usual) in [(&net.teams[9][1], true), (&net.teams[8][1], false), (&net.root, false)] {
        let disk = Arc::<FaultyDisk>::default();
        let device = net.device_on(disk.clone(), &net.teams[3][1], &history);
        meet(&device, &net.device(&net.teams[7][1], &history));
        device.release_memory().unwrap();
        assert!(!at_hand(&device, &disk) && at_hand(&device, &disk));
        meet(&device, &net.device(witness, &history));
        at_hand(&device, &disk);
        assert!(at_hand(&device, &disk) || !is_usual);
        give(&device, &[net.depose(2)]);
        assert!(!at_hand(&device, &disk) && !device.verdict(&key, team).unwrap().value);
    }
}
