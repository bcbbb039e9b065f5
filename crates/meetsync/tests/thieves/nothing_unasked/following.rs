//! What a device signs again by itself, to follow a takeover, must not stop the answers about its team.

use meetsync::ticket::Invitation;
use meetsync::{Allowances, Error, Settings, WhenStale};
use meetsync_testkit::Network;
use meetsync_testkit::network::{count_held, give};

use crate::support::{complete, dock};

/// The leaver's allowance is 4 MB, and her successor's is 1 MB. A team's admin signs so many rosters after the takeover,
/// before she hears of it. This is the successor's answer about that team once the admin has followed.
fn answer_after_following(rosters: u64) -> Result<bool, Error> {
    let net = Network::new();
    let (leaver, team, heir) = (&net.coordinators[0], &net.teams[0], net.admin(&net.root, "r0"));
    let raised = net.root.amend_on(1 << 20, leaver, |terms| terms.allowance_mb = 4);
    let history = [raised.enrollment(), heir.enrollment(), net.roster(&team[0], 1, team)];
    let allowances = Allowances { region_bytes: 1_000_000, ..Allowances::default() };
    let [successor, admin] = [&heir, &team[0]]
        .map(|owner| net.device_with(owner, &history, Settings { allowances, ..Settings::default() }));
    let invitation = Invitation::new(&heir.charter, &heir.secret, Default::default()).unwrap();
    admin.consent_to_successor(&leaver.key(), &invitation, WhenStale::SignAnyway, || true).unwrap();
    complete(&admin, &successor);
    let plan = successor.plan_takeover(&leaver.key()).unwrap();
    assert!(plan.keys.contains(&team[0].key()));
    successor.take_over(&leaver.key(), &plan.keys, plan.basis).unwrap();

    let later = Vec::from_iter((2..2 + rosters).map(|version| net.roster(&team[0], version, team)));
    give(&admin, &later);
    complete(&admin, &successor);
    let answer = || successor.is_allowed(&team[1].key(), &team[0].scope);
    assert_eq!(count_held(&successor, &later), later.len());
    assert!(answer().unwrap() && successor.status().unwrap().allowances.is_empty());

    admin.follow_handovers().unwrap();
    dock(&admin, &successor);
    let answer = answer();
    let is_full = successor.status().unwrap().allowances.iter().any(|warning| warning.key == heir.key());
    assert!(answer.is_ok() || is_full, "it refuses for another reason: {answer:?}");
    answer
}

#[test]
fn control_a_few_later_rosters_fit_under_the_successor() {
    assert!(answer_after_following(20).unwrap());
}

#[test]
#[should_panic(expected = "her allowance is full")] // Known issue: bug 11918.
fn following_does_not_fill_the_successors_allowance() {
    assert!(answer_after_following(3000).expect("her allowance is full"));
}
