//! A key with very many dead sponsors. Whatever a peer says about it, they are gone through at most once.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Settings};
use meetsync_testkit::network::give;
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::bulk::{device, dock};
use crate::by_hand::{final_revocations, raw, tell};

const SPONSORS: usize = 1000;
/// Going through them takes a read for each.
const ONCE: usize = 2 * SPONSORS;

struct Planted {
    disk: Arc<FaultyDisk>,
    victim: Device,
    /// Under its last sponsor, who has signed this revocation of it.
    key: Member,
    revocation: Fact,
}

/// The admin of team 0 gives a key many sponsors, and revokes the puppet above them all.
fn plant(net: &Network) -> Planted {
    let thief = &net.teams[0][0];
    let (top, key) = (net.enroll(thief, Role::Admin), net.enroll(thief, Role::Admin));
    let (mut junk, mut last) = (vec![top.enrollment()], None);
    for _ in 0..SPONSORS {
        let sponsor = net.enroll(&top, Role::Admin);
        let slot = net.enroll_again(&sponsor, &key, Role::Admin);
        junk.extend([sponsor.enrollment(), slot.enrollment()]);
        last = Some((sponsor, slot));
    }
    junk.push(net.revoke(thief, &top));
    let disk = Arc::<FaultyDisk>::default();
    drop(net.device_on(disk.clone(), &net.teams[21][4], &junk));
    let (victim, (sponsor, key)) =
        (net.restart(disk.clone(), &net.teams[21][4], Settings::default()), last.unwrap());
    Planted { disk, victim, revocation: net.revoke(&sponsor, &key), key }
}

/// T1.
#[test]
fn a_message_that_repeats_its_revocation_goes_through_them_once() {
    let net = Network::new();
    let Planted { disk, victim, revocation, .. } = plant(&net);
    let flights = vec![vec![raw(&vec![revocation; 50])]; 4];
    let reads = disk.reads_during(|| drop(tell(&net.teams[1][4], &victim, flights)));
    assert!(reads < ONCE, "{reads} reads");
}

/// T2.
#[test]
fn so_do_the_final_revocations_of_a_revoked_thief_in_any_number_of_meetings() {
    let net = Network::new();
    let Planted { disk, victim, revocation, .. } = plant(&net);
    give(&victim, &[net.depose(0)]);
    let meet = |_| drop(tell(&net.teams[0][0], &victim, vec![vec![final_revocations(&revocation); 32]]));
    let reads = disk.reads_during(|| (0..4).for_each(meet));
    assert!(reads < ONCE, "{reads} reads");
}

/// T2.
#[test]
fn so_do_all_questions_while_the_key_is_the_latest_witness() {
    let net = Network::new();
    let Planted { disk, victim, key, .. } = plant(&net);
    let live = net.enroll_again(&net.teams[0][0], &key, Role::Device);
    give(&victim, &[live.enrollment()]);
    let top = victim.trust().unwrap().revocation(&key.chain[2].subject().unwrap()).unwrap().unwrap();
    dock(&device(&net, &live, &[key.chain[2].clone(), top]), &victim);
    let ask = |team: &Vec<Member>| assert!(victim.is_trusted(&team[3].key()).unwrap());
    let reads = disk.reads_during(|| net.teams.iter().for_each(ask));
    assert!(reads < SPONSORS, "{reads} reads for 24 questions");
}
