//! What a peer that is refused may still hand over.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use meetsync::fact::{Fact, Role, file};
use meetsync::meeting::wire::Message;
use meetsync_testkit::network::{count_held, is_revoked};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::by_hand::{final_revocations, tell};

#[test]
fn a_revoked_admin_cannot_slip_a_new_key_in_beside_a_members_revocation() {
    let net = Network::new();
    let [thief, .., member] = &net.teams[3][..] else { unreachable!() };
    // Without a second sponsor it would be cut off, and would have no use for its own revocation.
    let (secret, scope) = (member.secret.clone(), member.scope.clone());
    let rescued = net.enroll_key(&net.coordinators[0], secret, Role::Device, scope, Default::default());
    let victim = net.device(member, &[net.depose(3), rescued.enrollment()]);
    let (new_key, revocation) = (net.enroll(thief, Role::Device), net.revoke(thief, member));
    let refuse = |bytes: Vec<u8>| {
        let refusal = Message::Refuse { revocation: bytes.into(), listening: false };
        tell(thief, &victim, vec![vec![refusal]])
    };

    refuse(file::encode([&new_key.enrollment(), &revocation]));
    refuse(new_key.enrollment().bytes().to_vec());
    assert_eq!(count_held(&victim, &[new_key.enrollment()]), 0);

    refuse(revocation.bytes().to_vec());
    assert!(is_revoked(&victim, member), "its revocations still count");
}

#[test]
fn final_revocations_about_a_key_with_very_many_sponsors_hold_up_no_commit() {
    let net = Network::new();
    let (thief, disk) = (&net.teams[3][0], Arc::<FaultyDisk>::default());
    let decoy = net.enroll(thief, Role::Device);
    let sponsored = |_| {
        let sybil = net.enroll(thief, Role::Admin);
        let (secret, scope) = (decoy.secret.clone(), decoy.scope.clone());
        let again = net.enroll_key(&sybil, secret, Role::Device, scope, Default::default());
        [sybil.enrollment(), again.enrollment()]
    };
    let junk: Vec<_> = (0..1000).flat_map(sponsored).chain([decoy.enrollment()]).collect();
    let victim = net.device_on(disk.clone(), &net.teams[20][4], &junk);
    // With no maintenance after it, so that each sponsor takes a read.
    victim.add_facts(&[net.depose(3)]).unwrap();

    let (device, news, (outcome, committed)) = (victim.clone(), net.depose(4), mpsc::channel());
    disk.after_reads(500, move || {
        let (done, is_done) = mpsc::channel();
        std::thread::spawn(move || done.send(device.add_facts(&[news]).is_ok()));
        // Only so that a commit which waits for this very read fails the test instead of hanging it.
        outcome.send(is_done.recv_timeout(Duration::from_secs(60))).unwrap();
    });
    let words = final_revocations(&net.revoke(thief, &decoy));
    tell(thief, &victim, vec![vec![words]]);
    assert_eq!(committed.try_recv(), Ok(Ok(true)));
}

#[test]
fn a_stranger_hands_over_one_revocation_however_often_it_refuses() {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let puppets: Vec<Member> = (0..50).map(|_| net.enroll(thief, Role::Device)).collect();
    let victim = net.device(&net.teams[21][4], &puppets.iter().map(Member::enrollment).collect::<Vec<_>>());
    let revocations: Vec<Fact> = puppets.iter().map(|puppet| net.revoke(thief, puppet)).collect();
    let refusal =
        |fact: &Fact| vec![Message::Refuse { revocation: fact.bytes().to_vec().into(), listening: false }];
    tell(&net.enroll(thief, Role::Subkey), &victim, revocations.iter().map(refusal).collect());
    assert_eq!(count_held(&victim, &revocations), 1);
}
