//! Random small worlds. `WORLDS` sets how many of each kind are played, and `FIRST_WORLD` the first seed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meetsync::fact::{Body, Fact, FactId, Key, Notice, Role};
use meetsync::{Allowances, Device, Outcome, Settings};
use meetsync_testkit::link::meet_through;
use meetsync_testkit::network::{give, maintain};
use meetsync_testkit::{Member, Network};

use super::revoked_keys;

const DEVICES: usize = 4;
const STEPS: usize = 45;
const TICK: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Debug)]
enum Kind {
    Plain,
    /// An admin has revoked more keys than may travel once it has fallen.
    Flooded,
    /// A device has 300 subkeys, and fills its subtree in several ways.
    Full,
}

struct Dice(u64, u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.1 += 1;
        let id = FactId::of(format!("{}/{}", self.0, self.1).as_bytes()).0;
        u32::from_le_bytes([id[0], id[1], id[2], id[3]]) as usize % bound
    }

    fn pick<'a, T>(&mut self, all: &'a [T]) -> &'a T {
        &all[self.below(all.len())]
    }
}

/// A key under one sponsor, with the members above it.
#[derive(Clone)]
struct Actor(Member, Role, Vec<Member>);

struct World {
    net: Network,
    dice: Dice,
    actors: Vec<Actor>,
    /// What has been signed, in the portions in which an operator may hand it in.
    papers: Vec<Vec<Fact>>,
    devices: Vec<Device>,
    /// For each device, the keys that a peer held revoked in a finished meeting, and whether the device had room.
    told: Vec<BTreeMap<Key, bool>>,
    /// For each device, its complete meetings: when, with whom, and what that one held revoked.
    met: Vec<Vec<(Duration, Key, BTreeSet<Key>)>>,
    seen: BTreeSet<&'static str>,
    questions: [usize; 2],
}

impl World {
    fn new(seed: u64, kind: Kind) -> Self {
        let net = Network::new();
        let (top, admin) = (net.coordinators[0].clone(), net.teams[0][0].clone());
        let phone = net.teams[0][4].clone();
        let mut actors = vec![
            Actor(top.clone(), Role::Admin, vec![net.root.clone()]),
            Actor(admin.clone(), Role::Admin, vec![top.clone()]),
            Actor(net.teams[1][0].clone(), Role::Admin, vec![net.coordinators[1].clone()]),
            Actor(phone.clone(), Role::Device, vec![top.clone(), admin.clone()]),
        ];
        let (mut history, mut papers) = (Vec::new(), Vec::new());
        if kind == Kind::Flooded {
            for _ in 0..2 {
                let (keys, facts) = revoked_keys(&net, &admin, Role::Device, 270);
                actors.push(Actor(keys[269].clone(), Role::Device, vec![admin.clone()]));
                papers.push(facts);
            }
        }
        let allowances = Allowances { device_bytes: 200_000, ..Allowances::default() };
        let settings = Settings { allowances, verify_threads: 1, ..Settings::default() };
        if kind == Kind::Full {
            let keys: Vec<Member> = (0..300).map(|_| net.enroll(&phone, Role::Subkey)).collect();
            history.extend(keys.iter().map(Member::enrollment));
            actors
                .extend(keys[297..].iter().map(|key| Actor(key.clone(), Role::Subkey, vec![phone.clone()])));
            let junk = || net.sign(&phone, Body::Unknown { kind: 200, bytes: vec![0; 20_000] });
            papers.extend((0..3).map(|_| (0..3).map(|_| junk()).collect()));
        }
        let open = |team: usize| net.device_with(&net.teams[2 + 3 * team][4], &history, settings.clone());
        let devices: Vec<Device> = (0..DEVICES).map(open).collect();
        papers.iter().zip(&devices).for_each(|(paper, device)| give(device, paper));
        let (told, met) = (vec![BTreeMap::new(); DEVICES], vec![Vec::new(); DEVICES]);
        let (dice, seen) = (Dice(seed, 0), BTreeSet::new());
        Self { net, dice, actors, papers: Vec::new(), devices, told, met, seen, questions: [0; 2] }
    }

    /// Somebody signs something, and returns the paper that has it.
    fn sign(&mut self) -> Vec<Fact> {
        let (net, dice) = (&self.net, &mut self.dice);
        let Actor(by, role, above) = dice.pick(&self.actors).clone();
        let line = [&above[..], std::slice::from_ref(&by)].concat();
        let with_chain = |member: &Member| member.identity().chain;
        let depth = with_chain(&by).len();
        let paper = match dice.below(10) {
            0..=2 if role != Role::Subkey && depth < 6 => {
                let roles = [Role::Subkey, Role::Device, Role::Device, Role::Admin];
                let role = if role == Role::Admin { *dice.pick(&roles) } else { Role::Subkey };
                self.actors.push(Actor(net.enroll(&by, role), role, line));
                with_chain(&self.actors.last().unwrap().0)
            }
            // A sponsor that never falls takes the key on.
            0..=4 => {
                let again = net.enroll_again(&net.teams[23][0], &by, role);
                with_chain(&again)
            }
            _ => {
                let author = dice.pick(&line);
                let revocation = net.revoke(author, &by);
                match dice.below(3) {
                    0 => vec![revocation],
                    1 => [with_chain(&by), vec![revocation]].concat(),
                    _ => {
                        let notice = net.sign(author, Body::Notice(Notice { revocation }));
                        [with_chain(author), vec![notice]].concat()
                    }
                }
            }
        };
        self.papers.push(paper.clone());
        paper
    }

    fn keys(&self, test: impl Fn(&Key) -> bool) -> BTreeSet<Key> {
        self.actors.iter().map(|actor| actor.0.key()).filter(test).collect()
    }

    /// One in four is cut, and in one in three a paper reaches one side midway.
    fn meeting(&mut self) {
        let first = self.dice.below(DEVICES);
        let pair = [first, (first + 1 + self.dice.below(DEVICES - 1)) % DEVICES];
        let trusts = pair.map(|one| self.devices[one].clone());
        let revoked =
            trusts.each_ref().map(|one| self.keys(|key| one.trust().unwrap().is_revoked(key).unwrap()));
        let trusted =
            trusts.each_ref().map(|one| self.keys(|key| one.trust().unwrap().looks_trusted(key).unwrap()));
        let cut = if self.dice.below(4) == 0 { 1 + self.dice.below(6) } else { usize::MAX };
        let midway = (self.dice.below(3) == 0).then(|| (self.dice.below(8), self.dice.below(2), self.sign()));
        let (mut flight, began) = (0, self.net.clock.now());
        let reports = meet_through(&trusts[0], &trusts[1], |to, bytes| {
            if let Some((_, side, paper)) = midway.as_ref().filter(|(when, ..)| *when == flight) {
                give(&trusts[*side], paper);
            }
            if flight < cut {
                to.receive(bytes);
            }
            flight += 1;
        });
        trusts.iter().for_each(maintain);
        if cut == usize::MAX && reports.iter().any(|report| report.outcome == Outcome::Cut) {
            self.seen.insert("note: a meeting ended as cut by itself");
        }
        for side in 0..2 {
            let (is_complete, is_finished) = match reports[side].outcome {
                Outcome::Complete => (true, true),
                // Until a meeting has run to its end, this says only what is agreed so far.
                Outcome::Partial => (false, cut == usize::MAX),
                _ => (false, false),
            };
            for key in revoked[1 - side].iter().filter(|_| is_finished) {
                *self.told[pair[side]].entry(*key).or_default() |= is_complete || trusted[side].contains(key);
            }
            let is_behind = |key: &&Key| !trusts[side].trust().unwrap().is_revoked(key).unwrap();
            if is_complete && revoked[1 - side].iter().any(|key| is_behind(&key)) {
                self.seen.insert("left behind by a complete meeting");
            }
            if is_complete {
                self.met[pair[side]].push((began, trusts[1 - side].key(), revoked[1 - side].clone()));
            }
        }
    }

    fn judge(&mut self) {
        for (index, device) in self.devices.iter().enumerate() {
            for key in self.keys(|_| true) {
                let answer = device.verdict(&key, None);
                self.questions[usize::from(answer.is_err())] += 1;
                let Some(answer) = answer.ok().filter(|answer| answer.value) else { continue };
                match self.told[index].get(&key) {
                    Some(true) => _ = self.seen.insert("yes after a holder"),
                    Some(false) => {
                        _ = self.seen.insert("yes for a key that lay unknown in a left-out subtree")
                    }
                    None => {}
                }
                let then = self.net.clock.now() - Duration::from_secs(answer.age_seconds);
                let knew = |(at, witness, revoked): &(Duration, Key, BTreeSet<Key>)| {
                    (*at, Some(*witness)) == (then, answer.witness) && revoked.contains(&key)
                };
                if self.met[index].iter().any(knew) {
                    self.seen.insert("yes on a holder's word");
                }
            }
        }
    }

    fn play(&mut self) {
        for _ in 0..STEPS {
            self.net.clock.set(self.net.clock.now() + TICK);
            let device = self.dice.pick(&self.devices).clone();
            match self.dice.below(20) {
                0..=7 => give(&device, &self.sign()),
                8..=9 if !self.papers.is_empty() => give(&device, self.dice.pick::<Vec<Fact>>(&self.papers)),
                10 => _ = device.compact(&mut |_, _| {}).unwrap(),
                _ => self.meeting(),
            }
            self.judge();
        }
    }
}

/// How many worlds showed each thing.
fn search(kind: Kind, usual: u64) -> BTreeMap<&'static str, Vec<u64>> {
    let setting = |name, usual| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    let (first, worlds) = (setting("FIRST_WORLD", 0), setting("WORLDS", usual));
    let (mut found, mut questions) = (BTreeMap::<_, Vec<u64>>::new(), [0; 2]);
    for seed in first..first + worlds {
        let mut world = World::new(seed, kind);
        world.play();
        world.seen.iter().for_each(|what| found.entry(*what).or_default().push(seed));
        questions = [0, 1].map(|index| questions[index] + world.questions[index]);
    }
    println!("{kind:?}: {worlds} worlds, {} answers, {} refusals", questions[0], questions[1]);
    for (what, seeds) in &found {
        println!("{kind:?}: {what}: {} worlds, first {:?}", seeds.len(), &seeds[..seeds.len().min(5)]);
    }
    found
}

#[test]
fn no_yes_follows_a_meeting_with_a_holder() {
    let found = search(Kind::Plain, 200);
    assert!(found.keys().all(|what| what.starts_with("note")));
}

#[test]
fn nor_in_a_full_subtree_for_a_key_that_was_trusted() {
    let found = search(Kind::Full, 60);
    assert!(!found.contains_key("yes after a holder") && !found.contains_key("yes on a holder's word"));
}

#[test]
fn past_the_cap_no_yes_rests_on_a_holder() {
    assert!(!search(Kind::Flooded, 40).contains_key("yes on a holder's word"));
}
