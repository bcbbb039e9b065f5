//! A device that had no room for a key's enrollment must not deny that key.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::{AccessError, Error, Need, Staleness};
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use super::stage::{DEVICE_BYTES, Node, TEAM_BYTES, junk, raise, roster};

/// Two friends with the same junk, which leaves no room below `by` for the smallest enrollment.
fn filled<'a>(net: &'a Network, by: &Member, allowance: usize, history: &[Fact]) -> [Node<'a>; 2] {
    let small = (0..60).flat_map(|_| junk(net, by, 200));
    let junk: Vec<Fact> = junk(net, by, allowance - 8000).into_iter().chain(small).collect();
    [16, 17].map(|team| Node::new(net, team, history)).map(|node| {
        give(&node, &junk);
        node
    })
}

#[test]
fn a_declined_subkey_is_refused_across_restarts_and_no_other_key_is() {
    let net = Network::new();
    let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
    let (new, stranger) = (net.enroll(tablet, Role::Subkey), meetsync_testkit::key("stranger"));
    let [mut west, friend] = filled(&net, tablet, DEVICE_BYTES, &[roster(admin, 7, &[tablet], 0)]);
    let carrier = west.hear(&[new.enrollment()]);
    for news in [vec![], vec![], vec![raise(admin, tablet)]] {
        net.clock.advance(Duration::from_secs(30 * 3600));
        give(&west, &news);
        west.restart();
        west.meet(&friend);
        let why = Staleness::FactAwaited { signer: tablet.key(), team: None, version: None };
        assert!(matches!(west.is_trusted(&new.key()), Err(Error::Stale(given)) if given == why));
        assert_eq!(west.status().unwrap().partly_stale, Some(why));
        assert_eq!(west.allows(&new.key(), &admin.scope), None);
        assert_eq!((west.trusts(&stranger), west.version(&admin.scope)), (Some(false), Some(7)));
        assert_eq!(west.allows(&tablet.key(), &admin.scope), Some(true));
    }
    west.meet(&carrier);
    assert_eq!(west.allows(&new.key(), &admin.scope), Some(true));
    assert_eq!(west.status().unwrap().partly_stale, None);
}

#[test]
fn that_refusal_ends_with_the_revocation_of_either_key_or_a_period_after_the_raise() {
    for cure in 0..3 {
        let net = Network::new();
        let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
        let new = net.enroll(tablet, Role::Subkey);
        let [west, friend] = filled(&net, tablet, DEVICE_BYTES, &[]);
        west.hear(&[new.enrollment()]);
        let cures = [net.revoke(admin, tablet), net.revoke(tablet, &new), raise(admin, tablet)];
        give(&west, &cures[cure..=cure]);
        west.meet(&friend);
        if cure == 2 {
            assert_eq!(west.trusts(&new.key()), None);
            net.clock.advance(Duration::from_secs(25 * 3600));
            west.meet(&friend);
        }
        assert_eq!((west.trusts(&new.key()), west.status().unwrap().partly_stale), (Some(false), None));
    }
}

#[test]
fn a_cut_off_key_is_not_denied_once_its_new_enrollment_is_declined() {
    let net = Network::new();
    let (admin, moved) = (&net.teams[0][0], &net.teams[1][3]);
    let [west, friend] = filled(&net, admin, TEAM_BYTES, &[net.depose(1)]);
    west.meet(&friend);
    assert_eq!(west.trusts(&moved.key()), Some(false));
    west.hear(&[net.enroll_again(admin, moved, Role::Device).enrollment()]);
    west.meet(&friend);
    assert_eq!([moved, &net.teams[1][4]].map(|key| west.trusts(&key.key())), [None, Some(false)]);
}

#[test]
fn an_unlisted_key_is_not_kept_out_once_the_enrollment_that_lets_it_in_is_declined() {
    let net = Network::new();
    let ([admin, tablet, ..], guest) = (&net.teams[0][..], &net.teams[1][3]) else { unreachable!() };
    let [west, friend] = filled(&net, tablet, DEVICE_BYTES, &[roster(admin, 7, &[tablet], 0)]);
    west.hear(&[net.enroll_again(tablet, guest, Role::Subkey).enrollment()]);
    west.meet(&friend);
    assert_eq!((west.allows(&guest.key(), &admin.scope), west.trusts(&guest.key())), (None, Some(true)));
}

/// Returns what a device says of the last of so many declined subkeys, of another tablet's, and of a team's roster.
fn after_declining_subkeys(count: usize) -> [bool; 3] {
    let net = Network::new();
    let (thief, honest, admin) = (&net.teams[0][5], &net.teams[0][4], &net.teams[3][0]);
    let [west, friend] = filled(&net, thief, DEVICE_BYTES, &[]);
    let small = (0..60).flat_map(|_| junk(&net, honest, 200));
    give(&west, &junk(&net, honest, DEVICE_BYTES - 8000).into_iter().chain(small).collect::<Vec<_>>());
    give(&west, &junk(&net, admin, TEAM_BYTES - 8000));
    let keys: Vec<Member> =
        [honest].into_iter().chain(vec![thief; count]).map(|by| net.enroll(by, Role::Subkey)).collect();
    let facts = [roster(admin, 8, &[], 20_000)].into_iter().chain(keys.iter().map(Member::enrollment));
    west.ledger().deliver(&facts.map(|fact| vec![fact]).collect::<Vec<_>>(), || ()).unwrap();
    give(&west, &[raise(&net.coordinators[0], admin), raise(&net.teams[0][0], thief)]);
    give(
        &friend,
        &west.ledger().store().view().unwrap().records().map(|it| it.unwrap().fact).collect::<Vec<_>>(),
    );
    west.meet(&friend);
    assert_eq!(west.trusts(&meetsync_testkit::key("stranger")), Some(false));
    [
        west.trusts(&keys[count].key()).is_none(),
        west.trusts(&keys[0].key()).is_none(),
        west.version(&admin.scope).is_none(),
    ]
}

#[test]
fn a_flood_of_declined_subkeys_pushes_out_neither_another_tablets_nor_a_roster() {
    assert_eq!(after_declining_subkeys(60), [true; 3]);
    assert_eq!(after_declining_subkeys(200)[1..], [true; 2]);
}

/// The list is bounded, and to refuse every unknown key would let one tablet stop answers outside its subtree.
#[test]
#[should_panic(expected = "it denies a key whose enrollment it declined")] // Known issue: bug 16.
fn nor_is_one_of_more_subkeys_than_the_list_holds_denied() {
    assert!(after_declining_subkeys(200)[0], "it denies a key whose enrollment it declined");
}

#[test]
fn a_request_that_carries_a_declined_enrollment_is_refused_although_the_list_is_full() {
    let net = Network::new();
    let (admin, thief) = (&net.teams[0][0], &net.teams[0][5]);
    let [west, friend] = filled(&net, thief, DEVICE_BYTES, &[roster(admin, 7, &[thief], 0)]);
    let subkeys = Vec::from_iter((0..200).map(|_| net.enroll(thief, Role::Subkey)));
    west.ledger().deliver(&Vec::from_iter(subkeys.iter().map(|it| vec![it.enrollment()])), || ()).unwrap();
    west.meet(&friend);
    let denied = subkeys.iter().find(|it| west.trusts(&it.key()) == Some(false)).unwrap();
    let app = net.device(denied, &[denied.enrollment()]);
    let request = app.sign_request(west.key(), west.challenge().unwrap(), &admin.scope, b"", true).unwrap();
    let answer = west.verify_request(&request, &admin.scope, Need::Member);
    assert!(matches!(answer, Err(AccessError::NoAnswer(Error::Stale(_)))), "{answer:?}");
}
