//! A consent gives away the right to revoke for good. Its owner may take any time to answer.

use std::time::Duration;

use meetsync::fact::Guardians;
use meetsync::ticket::Invitation;
use meetsync::{Device, WhenStale};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::is_revoked;
use meetsync_testkit::{Member, Network};

use super::{fresh, is_stale};

fn invitation_of(sponsor: &Member) -> Invitation {
    Invitation::new(&sponsor.charter, &sponsor.secret, Guardians::default()).unwrap()
}

/// A meeting in the background brings the revocation of `thief`.
fn hear_of_theft(net: &Network, device: &Device, thief: &Member, history: &[meetsync::fact::Fact]) {
    let news = [history, &[net.revoke(&net.root, thief)]].concat();
    meet(device, &net.device(&net.teams[5][4], &news));
    assert!(is_revoked(device, thief));
}

#[test]
fn no_consent_goes_to_a_sponsor_whose_revocation_came_while_the_owner_was_asked() {
    let net = Network::new();
    let (tablet, thief) = (fresh(&net, &net.teams[0][4], &[]), &net.teams[1][0]);
    let consent = |owner: &dyn Fn() -> bool| {
        tablet.consent(&invitation_of(thief), Guardians::default(), WhenStale::Refuse, owner)
    };
    assert!(consent(&|| true).is_ok());

    let given = consent(&|| {
        hear_of_theft(&net, &tablet, thief, &[]);
        true
    });
    assert!(consent(&|| true).is_err(), "the control: asked anew, it refuses");
    assert!(given.is_err(), "it consented to a key whose revocation it holds");
}

#[test]
fn no_consent_goes_to_a_successor_whose_revocation_came_while_the_owner_was_asked() {
    let net = Network::new();
    let (leaver, thief) = (&net.coordinators[0], net.admin(&net.root, "r0"));
    let admin = fresh(&net, &net.teams[0][0], &thief.chain);
    let given = admin.consent_to_successor(&leaver.key(), &invitation_of(&thief), WhenStale::Refuse, || {
        hear_of_theft(&net, &admin, &thief, &thief.chain);
        true
    });
    assert!(given.is_err(), "it published a consent to a key whose revocation it holds");
}

#[test]
fn no_consent_is_signed_once_the_period_has_lapsed_while_the_owner_was_asked() {
    let net = Network::new();
    let (tablet, sponsor) = (fresh(&net, &net.teams[0][4], &[]), &net.teams[1][0]);
    let given = tablet.consent(&invitation_of(sponsor), Guardians::default(), WhenStale::Refuse, || {
        net.clock.advance(Duration::from_secs(7 * 24 * 60 * 60));
        true
    });
    assert!(is_stale(&tablet.is_trusted(&sponsor.key())), "the control: it is stale");
    assert!(is_stale(&given), "it signed a week after its last meeting");
}
