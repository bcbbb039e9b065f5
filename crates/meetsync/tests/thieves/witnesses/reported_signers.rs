//! No answer rests on the roster of an admin whom a peer above her has reported as revoked (bug 13420).

use std::slice::from_ref;
use std::time::Duration;

use meetsync::fact::{Fact, Role, Scope};
use meetsync::meeting::wire::{Message, NewsMessage};
use meetsync::{Device, Error, Side, Staleness};
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::{Member, Network};

use super::cut_short_accounts::{gate_with, revoked};
use super::cut_short_at_once::{FIRST_BYTES, cut_after};
use crate::by_hand::tell;
use crate::support::{complete, device, says_yes};

/// Two admins of one team below a coordinator, and a tablet that the honest one has enrolled.
struct Team {
    net: Network,
    scope: Scope,
    coordinator: Member,
    honest: Member,
    stolen: Member,
    tablet: Member,
}

impl Team {
    fn new() -> Self {
        let net = Network::new();
        let coordinator = net.admin(&net.root, "far");
        let [honest, stolen] = [(); 2].map(|()| net.admin(&coordinator, "far/team"));
        let tablet = net.enroll(&honest, Role::Device);
        Self { net, scope: "far/team".parse().unwrap(), coordinator, honest, stolen, tablet }
    }

    /// Its enrollments, and for each signer and version a roster that lists the tablet or is empty.
    fn facts(&self, rosters: &[(&Member, u64, bool)]) -> Vec<Fact> {
        let members = [&self.coordinator, &self.honest, &self.stolen, &self.tablet];
        let rosters = rosters.iter().map(|(signer, version, lists_tablet)| {
            self.net.roster(signer, *version, if *lists_tablet { from_ref(&self.tablet) } else { &[] })
        });
        members.into_iter().map(Member::enrollment).chain(rosters).collect()
    }

    fn allows_tablet(&self, gate: &Device) -> Result<bool, Error> {
        gate.is_allowed(&self.tablet.key(), &self.scope)
    }

    fn is_refused(&self, gate: &Device) -> bool {
        let names_her = |error| matches!(error, Error::Stale(Staleness::NotAgreed { subtree }) if subtree == Some(self.stolen.key()));
        self.allows_tablet(gate).is_err_and(names_her) && gate.roster(&self.scope).is_err_and(names_her)
    }

    fn gate_after_report(&self, reporter: &Member, rosters: &[(&Member, u64, bool)]) -> Device {
        let gate = gate_with(&self.net, &self.facts(rosters));
        let names = [*self.stolen.key().0.first_chunk().unwrap()].into_iter().collect();
        tell(reporter, &gate, vec![vec![Message::News(NewsMessage::RevokedBelow(names))]]);
        gate
    }
}

#[test]
fn her_roster_gives_no_yes_after_a_cut_meeting() {
    let team = Team::new();
    let Team { net, coordinator, honest, stolen, tablet, .. } = &team;
    let revocation = net.revoke(coordinator, stolen);
    // These later revocations fill the announcement, so that hers waits for its turn.
    let (mut known, mut later) = (team.facts(&[(honest, 1, false), (stolen, 2, true)]), Vec::new());
    for sponsor in [&net.root].into_iter().chain(&net.coordinators) {
        let (_, enrollments, revocations) = revoked(net, [sponsor; 2], Role::Admin, 12);
        known.extend(enrollments);
        later.extend(revocations);
    }
    for side in [Side::Dialer, Side::Listener] {
        let carrier = device(net, coordinator, &known);
        give(&carrier, from_ref(&revocation));
        give(&carrier, &later);
        let gate = gate_with(net, &known);
        assert!(team.allows_tablet(&gate).unwrap());
        cut_after(FIRST_BYTES, &carrier, side, &gate);
        assert!(!is_revoked(&gate, stolen));
        assert!(says_yes(&gate, tablet));
        assert!(team.is_refused(&gate), "{:?}", team.allows_tablet(&gate));

        net.clock.advance(Duration::from_secs(1));
        complete(&carrier, &gate);
        assert!(!team.allows_tablet(&gate).unwrap());
    }
}

#[test]
fn nor_does_an_older_roster_that_her_conflict_keeps_in_force() {
    let team = Team::new();
    let Team { coordinator, honest, stolen, .. } = &team;
    let rosters = [(honest, 1, true), (honest, 2, false), (stolen, 2, true)];
    assert!(team.is_refused(&team.gate_after_report(coordinator, &rosters)));
}

#[test]
fn a_team_is_answered_if_her_roster_is_outdated_or_another_admin_has_signed_it_too() {
    let team = Team::new();
    let Team { coordinator, honest, stolen, .. } = &team;
    for rosters in [
        [(stolen, 1, false), (honest, 2, true)],
        [(stolen, 1, true), (honest, 1, true)],
        [(honest, 1, true), (stolen, 1, true)],
    ] {
        let gate = team.gate_after_report(coordinator, &rosters);
        assert!(!says_yes(&gate, stolen) && team.allows_tablet(&gate).unwrap());
    }
}

#[test]
fn a_false_report_counts_only_from_above_her_and_for_her_team_until_the_next_meeting() {
    let team = Team::new();
    let Team { net, coordinator, honest, stolen, .. } = &team;
    let rosters = [(stolen, 1, true)];
    for reporter in [honest, &net.coordinators[0]] {
        assert!(team.allows_tablet(&team.gate_after_report(reporter, &rosters)).unwrap());
    }
    let gate = team.gate_after_report(coordinator, &rosters);
    assert!(team.is_refused(&gate));
    assert!(gate.roster(&"far/other".parse().unwrap()).is_ok());

    net.clock.advance(Duration::from_secs(1));
    complete(&device(net, &net.teams[22][4], &[]), &gate);
    assert!(team.allows_tablet(&gate).unwrap());
}
