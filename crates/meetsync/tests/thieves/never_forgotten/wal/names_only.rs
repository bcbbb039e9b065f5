//! What a device does about a key of whose revocation it has kept only the name.

use meetsync::fact::KeyUse;
use meetsync::ticket::{Request, WholeRequest};

use super::*;

#[test]
fn its_rescue_is_refused_as_that_of_a_revoked_key() {
    let scene = Scene::new();
    let (tablet, ..) = scene.crowded_out();
    let (sponsor, new) = (&scene.net.teams[21][4], scene.net.new_key());
    let (network, consent) = (sponsor.charter.id(), sponsor.consent_of(&new, Default::default()));
    let mut whole =
        WholeRequest::from(Request { network, sponsor: sponsor.key(), consent, name: None, rescue: None });
    whole.follow(&scene.stolen().secret, KeyUse::Member, None, &new).unwrap();
    assert_eq!(tablet.review_requests(&[whole]).unwrap()[0].revoked, Some(scene.stolen().key()));
}

#[test]
#[should_panic(expected = "crosses alone")] // Known issue: bug 772.
fn its_enrollment_is_not_passed_on() {
    let scene = Scene::new();
    let (history, junk) = scene.junk(&scene.net.teams[1][0], Role::Device, 1500);
    let tablet = scene.full_tablet(&history);
    meet(&scene.net.device(&scene.net.teams[20][4], &[&history[..], &junk].concat()), &tablet);
    let peer = scene.net.device(&scene.net.teams[8][4], &[]);
    meet(&tablet, &peer);
    assert_eq!(count_held(&peer, &history), count_held(&peer, &junk), "an enrollment crosses alone");
}
