//! An enrollment that arrives after its span was agreed must not rest on a witness that knew its key to be revoked.

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Need};
use meetsync_testkit::link::{meet, meet_through};
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::{Member, Network};

use super::support::{assert_no_yes, complete, device};

/// A tablet was enrolled, put on the roster and stolen on one morning. Its revocation has outrun its enrollment.
struct Theft {
    net: Network,
    stolen: Member,
    roster: Fact,
    revocation: Fact,
}

impl Theft {
    fn new() -> Self {
        let net = Network::new();
        let admin = &net.teams[1][0];
        let stolen = net.enroll(admin, Role::Device);
        let roster = net.roster(admin, 1, &[admin.clone(), stolen.clone()]);
        let revocation = net.revoke(admin, &stolen);
        Self { net, stolen, roster, revocation }
    }

    /// A depot whose only witness holds `news`.
    fn depot_after_meeting(&self, news: &[Fact]) -> Device {
        let witness = device(&self.net, &self.net.teams[20][4], news);
        let depot = device(&self.net, &self.net.teams[21][4], &[]);
        assert!(is_revoked(&witness, &self.stolen));
        complete(&witness, &depot);
        depot
    }

    #[track_caller]
    fn assert_request_is_not_granted(&self, depot: &Device) {
        let (thief, team) =
            (device(&self.net, &self.stolen, std::slice::from_ref(&self.roster)), &self.stolen.scope);
        let request = thief.sign_request(depot.key(), depot.challenge().unwrap(), team, b"20 blankets", true);
        let decision = depot.verify_request(&request.unwrap(), team, Need::Member);
        assert!(decision.is_err(), "the thief is let in: {decision:?}");
    }
}

/// The witness has scanned the code of `export --urgent`, which holds the revocation alone. One key is stolen.
#[test]
#[should_panic(expected = "the thief is let in")] // Known issue: bug 14.
fn a_request_that_carries_its_chain_gets_no_yes_on_the_word_of_a_witness_that_held_its_revocation() {
    let theft = Theft::new();
    theft.assert_request_is_not_granted(&theft.depot_after_meeting(std::slice::from_ref(&theft.revocation)));
}

#[test]
fn control_the_witness_held_the_enrollment_too() {
    let theft = Theft::new();
    let depot = theft.depot_after_meeting(&[theft.stolen.enrollment(), theft.revocation.clone()]);
    theft.assert_request_is_not_granted(&depot);
}

#[test]
#[should_panic(expected = "a yes for a revoked key")] // Known issue: bug 14.
fn an_imported_enrollment_gets_no_yes_on_the_word_of_a_witness_that_held_its_revocation() {
    let theft = Theft::new();
    let depot = theft.depot_after_meeting(std::slice::from_ref(&theft.revocation));
    give(&depot, &[theft.stolen.enrollment()]);
    assert_no_yes(&depot, &theft.stolen);
}

/// A new device is no witness, so the only agreement is still the one with the holder of the revocation.
#[test]
#[should_panic(expected = "a yes for a revoked key")] // Known issue: bug 14.
fn nor_does_one_that_the_thief_shows_in_a_meeting_in_which_it_is_no_witness() {
    let theft = Theft::new();
    let depot = theft.depot_after_meeting(std::slice::from_ref(&theft.revocation));
    let reports = meet(&theft.net.new_device(&theft.stolen), &depot);
    assert!(!reports[1].witnessed);
    assert_no_yes(&depot, &theft.stolen);
}

/// `thieves/always_taken.rs` excuses these cases as too late.
#[test]
#[should_panic(expected = "a yes, as (the witness dialed, the flight before which it")] // Known issue: bug 14.
fn nor_does_one_that_reaches_both_sides_at_any_moment_of_their_meeting() {
    let (theft, mut wrong) = (Theft::new(), Vec::new());
    for witness_dials in [true, false] {
        for when in 0..6 {
            let witness =
                device(&theft.net, &theft.net.teams[20][4], std::slice::from_ref(&theft.revocation));
            let depot = device(&theft.net, &theft.net.teams[21][4], &[]);
            let [dialer, listener] = if witness_dials { [&witness, &depot] } else { [&depot, &witness] };
            let mut flight = 0;
            meet_through(dialer, listener, |to, bytes| {
                if flight == when {
                    [&witness, &depot].into_iter().for_each(|one| give(one, &[theft.stolen.enrollment()]));
                }
                flight += 1;
                to.receive(bytes);
            });
            if matches!(depot.is_trusted(&theft.stolen.key()), Ok(true)) {
                wrong.push((witness_dials, when));
            }
        }
    }
    assert_eq!(wrong, [], "a yes, as (the witness dialed, the flight before which it came)");
}
