//! A thief can send a verifier any number of signed requests, with whatever it likes in them.

use meetsync::fact::Role;
use meetsync::{AccessError, Denial, Device, Need};
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use crate::bulk::{dock, work_of};

/// An accomplice enrolls the thief's key again and again, half of the time under a puppet that it then revokes.
#[test]
fn the_work_for_a_request_does_not_grow_with_the_signers_enrollments() {
    let [few, many] = [100, 1000].map(|enrollments| {
        let net = Network::new();
        let (thief, accomplice, team) = (&net.teams[0][4], &net.teams[1][0], &net.teams[0][0].scope);
        let puppet = net.enroll(accomplice, Role::Admin);
        let mut history = vec![net.roster(&net.teams[0][0], 1, &[]), puppet.enrollment()];
        let sponsors = [&puppet, accomplice].into_iter().cycle().take(enrollments);
        history.extend(sponsors.map(|by| net.enroll_again(by, thief, Role::Admin).enrollment()));
        history.push(net.revoke(accomplice, &puppet));
        let (verifier, witness) = net.pair(&history);
        dock(&verifier, &witness);
        let challenge = verifier.challenge().unwrap();
        let request = net.new_device(thief).sign_request(verifier.key(), challenge, team, b"", true).unwrap();
        let refuse = || {
            let answer = verifier.verify_request(&request, team, Need::MemberOrAdmin);
            assert!(matches!(answer, Err(AccessError::Denied(Denial::NotOnRoster))), "{answer:?}");
        };
        refuse();
        work_of(refuse)
    });
    assert!(many <= 2 * few, "{few} reads, and then {many}");
}

fn ask(net: &Network, verifier: &Device, signer: &Member, team: &Member) -> Result<(), AccessError> {
    let (device, challenge) = (net.new_device(signer), verifier.challenge()?);
    let request = device.sign_request(verifier.key(), challenge, &team.scope, b"", true)?;
    verifier.verify_request(&request, &team.scope, Need::MemberOrAdmin).map(drop)
}

#[test]
fn a_stolen_admin_gets_into_no_other_team_by_what_it_carries() {
    let net = Network::new();
    let (thief, admin) = (&net.teams[1][0], &net.teams[0][0]);
    let (verifier, witness) = net.pair(&[net.roster(admin, 1, &net.teams[0][1..])]);
    dock(&verifier, &witness);
    let stolen = &net.teams[0][4];
    ask(&net, &verifier, stolen, admin).unwrap();
    give(&verifier, &[net.revoke(admin, stolen)]);

    // The roster still lists the revoked key, which tries a new sponsor and a subkey.
    let again = net.enroll_again(thief, stolen, Role::Admin);
    for (signer, denial) in [
        (net.enroll(&again, Role::Subkey), Denial::CutOff),
        (again, Denial::Revoked),
        (net.enroll(thief, Role::Admin), Denial::NotOnRoster),
    ] {
        let answer = ask(&net, &verifier, &signer, admin);
        assert!(matches!(answer, Err(AccessError::Denied(why)) if why == denial), "{answer:?}");
    }
}
