//! The revocation inside a notice proves itself, so a device that acknowledges the notice holds that revocation.

use meetsync::Intake;
use meetsync::fact::Role;
use meetsync_testkit::Network;
use meetsync_testkit::network::give;

use super::support::{assert_no_yes, complete, device};

#[test]
fn a_notice_that_waits_for_its_authors_enrollment_still_revokes() {
    let net = Network::new();
    let (stolen, courier) = (&net.teams[0][4], net.enroll(&net.teams[1][0], Role::Device));
    let own = device(&net, &net.teams[21][4], &[]);
    complete(&device(&net, &net.teams[22][4], &[]), &own);
    let intakes = own.add_facts(&[courier.notice(&net.revoke(&net.teams[0][0], stolen))]).unwrap();
    assert!(!matches!(intakes[0], Intake::Refused(_)));
    assert_no_yes(&own, stolen);
}

/// `proof/examples/Limits.v` has this as `a_notice_finds_its_chain_dropped`.
#[test]
fn two_devices_that_were_handed_the_same_facts_agree_although_one_has_compacted() {
    let net = Network::new();
    let (stolen, author) = (&net.teams[1][4], &net.teams[0][4]);
    let notice = author.notice(&net.revoke(&net.teams[1][0], stolen));
    let standings = [false, true].map(|compacts| {
        let own = device(&net, &net.teams[21][4], &[]);
        give(&own, &[net.depose(0)]);
        if compacts {
            own.compact(&mut |_, _| {}).unwrap();
        }
        own.add_facts(std::slice::from_ref(&notice)).unwrap();
        own.trust().unwrap().standing(&stolen.key()).unwrap()
    });
    assert_eq!(standings[1], standings[0]);
}
