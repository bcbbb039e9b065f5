//! A random search for two honest devices that have finished a meeting with each other, have learnt nothing
//! since, and give different answers with neither refusing. `MEETSYNC_SPLIT_SEEDS` sets its length.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use meetsync::AllowanceWarning;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::network::{bytes_held, give};
use meetsync_testkit::{Member, Network};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use super::stage::{DEVICE_BYTES, Node, REGION_BYTES, TEAM_BYTES, junk, raise, roster, unless_refused};

const STEPS: usize = 60;
/// It is counted, but fails no run. One of the scenes shows it, and says why.
const OPEN: &str = "open: a full tablet's own new subkey is denied on one side";

/// Each question's kind, and its answer unless that is refused.
type Answers = Vec<(&'static str, Option<String>)>;

fn answers(net: &Network, node: &Node, keys: &[Member]) -> Answers {
    let mut all = Answers::new();
    for team in [&net.teams[0][0].scope, &net.teams[3][0].scope] {
        let roster = unless_refused(node.roster(team));
        all.push(("roster", roster.map(|it| format!("{:?}", it.map(|it| (it.version, it.members))))));
        for member in &net.teams[0][1..4] {
            all.push(("allowed", node.allows(&member.key(), team).map(|yes| yes.to_string())));
        }
    }
    for member in keys {
        let kind = if member.role() == Role::Subkey {
            "trusted, of a new subkey"
        } else {
            "trusted, of a new member"
        };
        all.push((kind, node.trusts(&member.key()).map(|yes| yes.to_string())));
    }
    all
}

/// A quiet revocation is news too, although it is not among the facts that are held.
fn learnt_by(node: &Node) -> (u64, usize) {
    let view = node.trust().unwrap().view().clone();
    (view.len(), view.revoked_keys(0..view.end(), usize::MAX).unwrap().len())
}

/// What went wrong, and how many pairs of answers were compared.
fn run(seed: u64) -> (BTreeSet<String>, usize) {
    let (net, rng) = (Network::new(), &mut StdRng::seed_from_u64(seed));
    let (coordinator, admin, tablet) = (&net.coordinators[0], &net.teams[0][0], &net.teams[0][5]);
    let (filler, allowance) =
        [(admin, TEAM_BYTES), (admin, TEAM_BYTES), (coordinator, REGION_BYTES), (tablet, DEVICE_BYTES)]
            [seed as usize % 4];
    let history = junk(&net, filler, allowance - rng.random_range(30_000..120_000));
    let mut nodes = [16, 17, 19, 20, 22].map(|team| Node::new(&net, team, &history));
    let (mut signers, mut keys) = (vec![admin.clone(), admin.clone(), net.teams[3][0].clone()], Vec::new());
    let (mut signed, mut is_raised) = (history.clone(), false);
    let mut handed_in = Vec::new();
    let (mut met, mut faults, mut compared) = (BTreeMap::new(), BTreeSet::new(), 0);
    // Room that is made counts as news: a meeting could now bring what the last one could not.
    let mut rooms_made = [0; 5];
    for _ in 0..STEPS {
        let (one, other) = (rng.random_range(0..5), rng.random_range(0..5));
        let state = |nodes: &[Node], at: usize| (learnt_by(&nodes[at]), rooms_made[at]);
        let signer = signers.choose(rng).unwrap().clone();
        let mut news: Vec<Fact> = Vec::new();
        match rng.random_range(0..100) {
            0..14 => {
                let listed = &net.teams[0][rng.random_range(1..4)];
                let new = roster(&signer, rng.random_range(6..10), &[listed], rng.random_range(0..32_000));
                news = [signer.chain, vec![new]].concat();
            }
            14..24 => {
                let by = [filler, &signer, tablet][rng.random_range(0..3)];
                let small = (0..rng.random_range(0..40)).flat_map(|_| junk(&net, by, 400)).collect();
                news = [by.chain.clone(), junk(&net, by, rng.random_range(0..60_000)), small].concat();
            }
            24..32 => {
                let (by, role) = [(&signer, Role::Admin), (&signer, Role::Device), (tablet, Role::Subkey)]
                    [rng.random_range(0..3)];
                if by.chain.len() < 5 {
                    let new = net.enroll(by, role);
                    news = new.chain.clone();
                    signers.extend((role == Role::Admin).then(|| new.clone()));
                    keys.push(new);
                }
            }
            32..34 if signer.chain.len() > 2 => {
                news = [signer.chain.clone(), vec![net.revoke(&signer, &signer)]].concat()
            }
            34..35 => {
                (news, is_raised) = (vec![raise(coordinator, admin), raise(&net.root, coordinator)], true)
            }
            35..43 => nodes[one].restart(),
            43..45 => nodes[one].fill_disk(),
            45..50 => {
                rooms_made[one] += u32::from(nodes[one].status().unwrap().disk_full);
                nodes[one].disk.make_room();
            }
            50..52 => net.clock.advance(Duration::from_secs(9 * 3600)),
            52..54 => _ = nodes[one].compact(&mut |_, _| {}),
            54..56 => {
                let own = [signer.chain.clone(), vec![roster(&signer, rng.random_range(6..10), &[], 20_000)]]
                    .concat();
                nodes[one].add_facts(&own).unwrap();
                handed_in.extend(own);
            }
            56..58 => {
                let by = keys.choose(rng).unwrap_or(filler);
                nodes[one].hear(&[by.chain.clone(), junk(&net, by, 90_000)].concat());
                news = if keys.is_empty() {
                    Vec::new()
                } else {
                    [by.chain.clone(), vec![net.revoke(by, by)]].concat()
                };
            }
            58..62 => _ = net.meet(&nodes[one], &nodes[(one + 1) % 5], rng.random_range(0.05..0.6)),
            _ if one != other => {
                nodes[one].meet(&nodes[other]);
                met.insert(
                    [one.min(other), one.max(other)],
                    [one.min(other), one.max(other)].map(|at| state(&nodes, at)),
                );
            }
            _ => {}
        }
        if !news.is_empty() {
            nodes[one].hear(&news);
            signed.extend(news);
        }
        let states = [0, 1, 2, 3, 4].map(|at| (learnt_by(&nodes[at]), rooms_made[at]));
        met.retain(|pair, then| pair.map(|at| states[at]) == *then);
        let said = nodes.each_ref().map(|node| answers(&net, node, &keys));
        for [one, other] in met.keys() {
            for ((kind, mine), (_, theirs)) in said[*one].iter().zip(&said[*other]) {
                if mine.is_some() && theirs.is_some() {
                    compared += 1;
                    let denier = &nodes[*if mine.as_deref() == Some("false") { one } else { other }];
                    let is_full = |it: &AllowanceWarning| {
                        it.key == tablet.key() && it.used_bytes + 34_000 > it.allowance_bytes
                    };
                    if mine != theirs {
                        let is_open = kind.ends_with("subkey")
                            && denier.status().unwrap().allowances.iter().any(is_full);
                        faults.insert(if is_open { OPEN.into() } else { format!("split: {kind}") });
                    }
                }
            }
        }
    }
    let signed = signed.into_iter().unique_by(Fact::id).collect_vec();
    let admins = signed
        .iter()
        .filter(|fact| fact.author() == admin.key() && fact.via().is_some())
        .cloned()
        .collect_vec();
    if !is_raised && nodes.iter().any(|node| bytes_held(node, &admins) > TEAM_BYTES) {
        faults.insert("over the allowance".into());
    }

    // Raising the allowances, and room on the disks, must be enough for all to answer alike.
    let carrier = net.device(&net.teams[23][4], &[signed, handed_in].concat());
    let sponsor =
        |member: &Member| signers.iter().find(|it| it.key() == member.enrollment().author()).unwrap();
    give(&carrier, &[raise(&net.root, coordinator), raise(admin, tablet)]);
    for member in &signers {
        give(&carrier, &[raise(if member.chain.len() == 2 { coordinator } else { sponsor(member) }, member)]);
    }
    for node in nodes.iter().cycle().take(10) {
        node.disk.make_room();
        node.meet(&carrier);
    }
    // Each waits for the others, if they have held facts back from its full disk.
    nodes.iter().array_combinations().for_each(|[one, other]| _ = one.meet(other));
    let said = nodes.each_ref().map(|node| answers(&net, node, &keys));
    if !said.iter().all_equal() || said[0].iter().any(|(_, answer)| answer.is_none()) {
        faults.insert("not all answer alike in the end".into());
    }
    (faults, compared)
}

#[test]
fn two_devices_that_have_met_and_learnt_nothing_since_never_answer_differently() {
    let seeds = std::env::var("MEETSYNC_SPLIT_SEEDS").map_or(16, |seeds| seeds.parse().unwrap());
    let runs: Vec<_> = (0..seeds).into_par_iter().map(run).collect();
    let faults =
        (0..seeds).zip(&runs).flat_map(|(seed, (faults, _))| faults.iter().map(move |it| (it, seed)));
    let faults: BTreeMap<_, _> = faults.into_group_map().into_iter().collect();
    println!("{} pairs of answers compared", runs.iter().map(|run| run.1).sum::<usize>());
    faults.iter().for_each(|(what, at)| {
        println!("{what}: {} of {seeds} seeds, {:?}", at.len(), &at[..at.len().min(8)])
    });
    assert!(faults.keys().all(|what| *what == OPEN));
}
