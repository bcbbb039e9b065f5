//! A peer's word that an admin's flood is unfinished silences the device for that admin's teams.

use meetsync::Device;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::Outcome;
use meetsync::meeting::wire::{Message, Open, Proposal};
use meetsync::store::Lane;

use super::tell;
use crate::link::both_ways;
use crate::network::{Member, Network, give};

/// `liar` tells `victim` that it holds `count` facts of a flood by each of `accused`, and closes the round.
pub fn cry_flood(net: &Network, liar: &Member, victim: &Device, accused: &[Member], count: u64) {
    let propose = |admin: &Member| {
        let lane: Lane = admin.chain.iter().map(Fact::author).chain([admin.key()]).collect();
        let mut proposal = Proposal { path: lane.path(), gauge: Default::default(), insist: true };
        proposal.gauge.count = count;
        proposal
    };
    let floods = accused.iter().map(propose).collect();
    let open = Open { caught_up: true, gauge: Default::default(), floods, imprint: [0; 16] };
    let close = Message::Close {
        floods: open.floods.0.iter().map(|flood| flood.gauge.clone()).collect(),
        last: true,
    };
    let flights = vec![vec![Message::UrgentWant([].into_iter().collect()), Message::Open(open)], vec![close]];
    assert_eq!(tell(net, liar, victim, flights).outcome, Outcome::Honest);
}

fn subkeys(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    (0..count).map(|_| net.enroll(by, Role::Subkey).enrollment()).collect()
}

fn answers_for_a_team(net: &Network, device: &Device) -> bool {
    device.roster(&net.teams[6][0].scope).is_ok()
}

#[test]
fn an_old_flood_does_not_keep_a_false_claim_alive() {
    both_ways(|order| {
        let net = Network::new();
        let flooder = &net.teams[1][2];
        let (victim, honest) = net.pair(&[net.revoke(&net.teams[1][0], flooder)]);
        give(&honest, &subkeys(&net, flooder, 3000));
        let [dialer, listener] = order([&victim, &honest]);
        net.meet(dialer, listener, 10.0).assert_both(Outcome::Complete);

        cry_flood(&net, &net.teams[3][3], &victim, std::slice::from_ref(&net.root), 1 << 30);
        assert!(!answers_for_a_team(&net, &victim));
        net.meet(dialer, listener, 10.0).assert_both(Outcome::Complete);
        assert!(answers_for_a_team(&net, &victim));
    });
}

#[test]
fn a_liar_cannot_bear_out_its_claim_against_its_coordinator_with_facts_of_its_own() {
    both_ways(|order| {
        let net = Network::new();
        let (liar, (victim, honest)) = (&net.teams[3][3], net.pair(&[]));
        cry_flood(&net, liar, &victim, &net.coordinators[..1], 1 << 30);
        give(&victim, &subkeys(&net, liar, 200));

        let [dialer, listener] = order([&victim, &honest]);
        net.meet(dialer, listener, 10.0).assert_both(Outcome::Complete);
        assert!(answers_for_a_team(&net, &victim));
        assert_eq!(victim.status().unwrap().floods, vec![]);
    });
}

#[test]
fn a_revoked_admins_spare_key_cannot_silence_a_device() {
    let net = Network::new();
    let spare = net.enroll(&net.teams[3][0], Role::Device);
    let (victim, honest) = net.pair(&[spare.enrollment()]);
    net.meet(&victim, &honest, 10.0).assert_both(Outcome::Complete);
    let silence = || cry_flood(&net, &spare, &victim, std::slice::from_ref(&net.root), 1 << 30);

    silence();
    assert!(!answers_for_a_team(&net, &victim));
    give(&victim, &[net.depose(3)]);
    assert!(answers_for_a_team(&net, &victim), "the claim falls with the admin");
    silence();
    assert!(answers_for_a_team(&net, &victim), "and cannot be made again");
}
