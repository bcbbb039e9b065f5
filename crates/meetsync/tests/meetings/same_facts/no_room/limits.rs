//! Two limits of promise 8, held to what it says of them.

use meetsync::fact::{Fact, Guardians, Role};
use meetsync::{Error, Staleness};
use meetsync_testkit::network::{bytes_held, give};
use meetsync_testkit::{Member, Network};

use super::stage::{DEVICE_BYTES, Node, TEAM_BYTES, junk, roster};

#[test]
fn tablets_that_fill_their_team_are_named_and_revoking_them_makes_room_without_a_compaction() {
    let net = Network::new();
    let (admin, thieves) = (&net.teams[0][0], &net.teams[0][3..6]);
    let [west, east] = [16, 17].map(|team| Node::new(&net, team, &[roster(admin, 7, &[], 0)]));
    thieves.iter().for_each(|thief| _ = west.hear(&junk(&net, thief, DEVICE_BYTES - 5000)));
    west.meet(&east);
    let why = Staleness::NoRoom { subtree: Some(admin.key()) };
    assert!(matches!(west.roster(&admin.scope), Err(Error::Stale(given)) if given == why));
    assert_eq!(west.version(&net.teams[3][0].scope), Some(0));
    assert!(west.status().unwrap().allowances.iter().any(|warning| warning.key == thieves[0].key()));

    give(&west, &[net.revoke(admin, &thieves[0])]);
    west.hear(&[roster(admin, 8, &[], 30_000)]);
    assert_eq!(west.version(&admin.scope), Some(8));
}

/// Each key is enrolled with no guardians, and revoked under another consent that names sixteen.
#[test]
fn the_largest_revocations_take_a_thief_to_3_4_times_its_allowance_and_no_further() {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let guardians: Vec<Member> = (0..16).map(|_| net.enroll(thief, Role::Device)).collect();
    let (quorum, cosigners) = (Guardians::new(guardians.iter().map(Member::key), 8), &guardians[1..8]);
    let cosigners: Vec<&Member> = cosigners.iter().collect();
    let group = |_| {
        let key = net.enroll_key(thief, net.new_key(), Role::Device, thief.scope.clone(), quorum.clone());
        vec![
            net.enroll_again(thief, &key, Role::Device).enrollment(),
            guardians[0].revoke_with(&key, &cosigners),
        ]
    };
    let (west, groups) = (Node::new(&net, 16, &[]), (0..1000).map(group).collect::<Vec<Vec<Fact>>>());
    west.ledger().deliver(&groups, || ()).unwrap();
    let tenths = bytes_held(&west, &groups.concat()) * 10 / TEAM_BYTES;
    assert!((30..34).contains(&tenths), "{tenths} tenths of its allowance");
}
