//! Signed requests from anyone, to a device that answers and has one challenge out.

use std::sync::LazyLock;

use meetsync::fact::{Challenge, Key, Scope};
use meetsync::{AccessError, Denial, Device, Need, Side, WhenStale};
use meetsync_testkit::disk::Image;
use meetsync_testkit::{Member, VirtualClock, scope};

use super::fixture::{FIXTURE, OWNER, open};
use super::meeting::meet;
use crate::world::genesis::GENESIS;

const BODY: &[u8] = b"release 20 blankets";

/// Every key's request, with and without what it can carry.
static GENUINE: LazyLock<Vec<(Key, Vec<u8>)>> = LazyLock::new(|| {
    let (verifier, challenge) = verifier();
    let admin = new_device(GENESIS.member("north"));
    let members = GENESIS.members.iter().map(Member::key).collect();
    let roster =
        admin.sign_roster(team(), Some(1 << 62), members, WhenStale::SignAnyway).expect("it is an admin");
    let mut requests = Vec::new();
    for member in &GENESIS.members {
        let signer = new_device(member);
        signer
            .add_facts(&[&GENESIS.member("north").chain[..], std::slice::from_ref(&roster)].concat())
            .expect("the disk is sound");
        for carry in [false, true] {
            let request = signer.sign_request(verifier.key(), challenge, &team(), BODY, carry);
            requests.push((member.key(), request.expect("the body is small")));
        }
    }
    FIXTURE.registry.register([&roster]);
    requests
});

pub fn verify(input: &[u8]) {
    let (genuine, (device, _)) = (&*GENUINE, verifier());
    match device.verify_request(input, &team(), Need::MemberOrAdmin) {
        Ok(accepted) => {
            // The signature comes last.
            let is_it = |request: &[u8]| request.last_chunk::<64>() == input.last_chunk();
            assert!(genuine.iter().any(|(signer, request)| *signer == accepted.signer && is_it(request)));
            assert_eq!(accepted.body, BODY);
            assert!(device.is_trusted(&accepted.signer).expect("it has just answered"));
            let again = device.verify_request(input, &team(), Need::MemberOrAdmin);
            assert!(matches!(again, Err(AccessError::Denied(Denial::Replayed))));
        }
        Err(AccessError::Denied(_)) => {}
        Err(AccessError::NoAnswer(error)) => panic!("a request has silenced the device: {error}"),
    }
    FIXTURE.assert_genuine(&device);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds: Vec<_> = GENUINE.iter().map(|(_, request)| request.clone()).collect();
    let is_let_in = |seed: &Vec<u8>| verifier().0.verify_request(seed, &team(), Need::Member).is_ok();
    assert!(seeds.iter().any(is_let_in), "the fuzzer would never see a yes");
    seeds
}

/// Its randomness is seeded, so the challenge is the same each time.
fn verifier() -> (Device, Challenge) {
    let [device, witness] = [OWNER, "root-1"].map(|name| {
        open(GENESIS.member(name), FIXTURE.store.clone(), &VirtualClock::default()).expect("it opens")
    });
    meet(&device, Side::Dialer, &witness);
    let challenge = device.challenge().expect("there is randomness");
    (device, challenge)
}

fn new_device(member: &Member) -> Device {
    open(member, Image::new(), &VirtualClock::default()).expect("an empty disk opens")
}

fn team() -> Scope {
    scope("north/a")
}
