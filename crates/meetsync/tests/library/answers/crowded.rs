//! One device meets more witnesses than it keeps agreements for, several at once and over links that are cut,
//! while other threads ask it questions. Every witness has all the news, so each yes must be one on all the facts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::{Body, Fact, Role};
use meetsync::platform::MemoryDisk;
use meetsync::{Allowances, Device, Provenance, Settings, provision};
use meetsync_testkit::link::sessions;
use meetsync_testkit::{Member, Model, Network};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const WITNESSES: usize = 72;
const MEETINGS_PER_THREAD: usize = 60;

/// A meeting whose link goes after about so many bytes.
pub fn meet_for(mut bytes: usize, devices: [&Device; 2]) {
    let (mut sessions, mut moved) = (sessions(devices), true);
    while std::mem::take(&mut moved) && bytes > 0 {
        for from in [0, 1] {
            while let Some(flight) = sessions[from].transmit().filter(|_| bytes > 0) {
                sessions[1 - from].receive(&flight[..flight.len().min(bytes)]);
                (bytes, moved) = (bytes.saturating_sub(flight.len()), true);
            }
        }
    }
    sessions.into_iter().for_each(|session| drop(session.finish()));
}

/// What the device holds, what the witnesses hold, and the keys to ask about.
fn facts(net: &Network, random: &mut StdRng) -> (Vec<Fact>, Vec<Fact>, Vec<Member>) {
    let (mut held, mut news, mut keys) = (Vec::new(), Vec::new(), Vec::new());
    for team in &net.teams[..12] {
        let (admin, above) =
            (&team[0], &net.coordinators[usize::from(team[0].scope.as_str().as_bytes()[1] - b'0')]);
        let standby =
            net.enroll_key(above, net.new_key(), Role::Admin, admin.scope.clone(), Default::default());
        let subkey = net.enroll(&team[3], Role::Subkey);
        let again = net.enroll_again(&standby, &team[4], Role::Device);
        let shared = [
            standby.enrollment(),
            subkey.enrollment(),
            net.roster(admin, 1, &team[..3]),
            net.roster(admin, 2, team),
        ];
        held.extend(shared.clone());
        news.extend(shared);
        for _ in 0..random.random_range(1..4) {
            match random.random_range(0..9) {
                0 => news.push(net.revoke(admin, &team[4])),
                1 => news.push(net.revoke(&team[3], &subkey)),
                2 => news.push(net.roster(&standby, 2, &team[..4])),
                3 => news.push(net.roster(&standby, 3, &team[..2])),
                4 => news.push(net.revoke(above, admin)),
                5 => held.push(again.enrollment()),
                // The witnesses know that these are revoked, and have no enrollment of them.
                6 => {
                    let (unheard, signer) = (net.enroll(admin, Role::Device), net.enroll(admin, Role::Admin));
                    held.extend([
                        unheard.enrollment(),
                        signer.enrollment(),
                        net.roster(&signer, 9, std::slice::from_ref(&unheard)),
                    ]);
                    news.extend([net.revoke(admin, &unheard), net.revoke(admin, &signer)]);
                    keys.extend([unheard, signer]);
                }
                7 => {
                    let side = if random.random_bool(0.5) { &mut held } else { &mut news };
                    for _ in 0..*[20, 150, 300].choose(random).unwrap() {
                        let puppet = net.enroll(&standby, Role::Admin);
                        side.extend([puppet.enrollment(), net.enroll(&puppet, Role::Device).enrollment()]);
                        side.extend(random.random_bool(0.3).then(|| net.revoke(&standby, &puppet)));
                    }
                }
                _ => {
                    let junk = || net.sign(&team[5], Body::Unknown { kind: 200, bytes: vec![0; 900] });
                    held.extend(std::iter::repeat_with(junk).take(random.random_range(0..80)));
                    news.extend(std::iter::repeat_with(junk).take(random.random_range(0..80)));
                }
            }
        }
        keys.extend([admin, &standby, &subkey, &team[3], &team[4], &team[5]].map(Member::clone));
    }
    news.extend(net.filler_in(12..24, *[0, 600, 4000].choose(random).unwrap()));
    (held, news, keys)
}

fn run(seed: u64) -> (usize, usize) {
    let (net, mut random) = (Network::new(), StdRng::seed_from_u64(seed));
    let (held, news, keys) = facts(&net, &mut random);
    let tight = Allowances { device_bytes: 40_000, team_bytes: 120_000, region_bytes: 900_000 };
    let allowances = if random.random_bool(0.5) { tight } else { Allowances::default() };
    let settings = Settings { verify_threads: 3, flush_after_facts: 300, allowances, ..Settings::default() };
    let snapshot = Arc::new(MemoryDisk::default());
    net.device(&net.root, &news).snapshot(&*snapshot).unwrap();
    let witness = |member: &Member| {
        let platform = net.platform();
        provision(&platform, snapshot.clone(), Provenance::ThisMachine, &settings, &mut |_, _| {}).unwrap();
        Device::open(platform, member.identity(), settings.clone()).unwrap()
    };
    let witnesses = net.teams[12..].iter().flatten().take(WITNESSES).map(witness).collect_vec();
    let device = net.device_with(&net.coordinators[0], &held, settings.clone());
    let model = Model::of(device.charter(), &[net.enrollments(), held, news].concat());
    let rosters = keys.iter().map(|key| model.roster(&key.scope)).collect_vec();

    let (is_over, yeses, wrong) = (AtomicBool::new(false), AtomicUsize::new(0), Mutex::new(Vec::new()));
    let ask = || {
        for (member, roster) in keys.iter().zip(&rosters) {
            let (key, members) = (member.key(), roster.as_ref().map_or(&[][..], |(_, members)| members));
            let judge = |what, is_yes: bool, is_right: bool| {
                yeses.fetch_add(is_yes.into(), Ordering::Relaxed);
                wrong.lock().extend((is_yes && !is_right).then_some((what, key)));
            };
            judge("trusted", matches!(device.is_trusted(&key), Ok(true)), model.is_trusted(key));
            let is_allowed = matches!(device.is_allowed(&key, &member.scope), Ok(true));
            judge("allowed", is_allowed, model.is_allowed(key, members));
            if let Ok(given) = device.roster(&member.scope) {
                judge("roster", true, given.map(|one| (one.version, one.members)) == *roster);
            }
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                ask();
            }
        });
        let meet = |thread: u64| {
            let mut random = StdRng::seed_from_u64(seed << 8 | thread);
            for _ in 0..MEETINGS_PER_THREAD {
                let peer = witnesses.choose(&mut random).unwrap();
                let pair = if random.random_bool(0.5) { [&device, peer] } else { [peer, &device] };
                let most = *[8_000, 20_000, 40_000, 90_000].choose(&mut random).unwrap();
                meet_for(random.random_range(1_500..most), pair);
                ask();
                match random.random_range(0..100) {
                    0 => drop(device.compact(&mut |_, _| {})),
                    1..30 => drop((device.maintain(), peer.maintain())),
                    _ => net.clock.advance(Duration::from_millis(1)),
                }
            }
        };
        thread::scope(|scope| (0..2).for_each(|thread| drop(scope.spawn(move || meet(thread)))));
        is_over.store(true, Ordering::Relaxed);
    });
    ask();
    let wrong = wrong.into_inner();
    assert!(wrong.is_empty(), "seed {seed}: {:?}", wrong.iter().unique().collect_vec());
    (yeses.into_inner(), device.status().unwrap().facts as usize)
}

#[test]
fn no_yes_is_wrong_among_many_cut_meetings_at_once() {
    for seed in 0..super::seeds() {
        let (yeses, facts) = run(seed);
        println!("seed {seed}: {yeses} yeses, {facts} facts");
    }
}
