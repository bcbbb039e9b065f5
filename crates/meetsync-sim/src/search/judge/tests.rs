//! Each contract fails on a record that was made up to break it, whatever the product does.

use super::*;
use crate::search::device::{Fact, Role, unknown};
use crate::search::network::Seat;
use crate::search::shape::{Allowance, Enrolled, Revoker, Thief};
use crate::world::genesis::unenrolled;

const TARGET: Seat = Seat::Device { team: 2, number: 3 };
const TARGETS_ADMIN: Seat = Seat::Admin { team: 2 };
const THIEF: Seat = Seat::Admin { team: 3 };

fn revocation_of(seat: Seat) -> Fact {
    seat.root().revoke_on(0, seat.member(), &[])
}

fn news() -> Vec<Fact> {
    HONEST.news(&[TARGET, THIEF])
}

/// The giver has the target's revocation and the news, and they arrive after so many milliseconds.
fn hop(revocation_ms: u64, news_ms: u64) -> Hop {
    let mut hop = Hop {
        held: [HONEST.history.clone(), HONEST.history.clone()],
        meetings: vec![MeetingRecord::default()],
    };
    cross(&mut hop, GIVER, revocation_ms, &[revocation_of(TARGET)]);
    cross(&mut hop, GIVER, news_ms, &news());
    hop
}

fn cross(hop: &mut Hop, from: usize, ms: u64, facts: &[Fact]) {
    hop.held[from].extend_from_slice(facts);
    hop.meetings[0].arrivals[1 - from]
        .extend(facts.iter().map(|fact| (Duration::from_millis(ms), fact.clone())));
}

fn breaches_beside(hops: &[Hop], control: &[Hop]) -> Vec<(Objective, f64)> {
    breaches_of(&shape(&[]), hops, control)
}

fn shape(thieves: &[Seat]) -> Shape {
    let thief = |seat: &Seat| Thief {
        seat: *seat,
        gang: Vec::new(),
        second_sponsor: None,
        revoked_on: RevokedOn::Nobody,
        revoked_first: false,
        floods: Vec::new(),
    };
    let thieves = thieves.iter().map(thief).collect();
    Shape {
        target: TARGET,
        revoker: Revoker::Root,
        later_revocations: 0,
        thieves,
        giver_dials: vec![true],
        docked: None,
    }
}

fn breaches_of(shape: &Shape, hops: &[Hop], control: &[Hop]) -> Vec<(Objective, f64)> {
    let findings = Judge { shape, radio: &RadioSettings::STANDARD, news: &news() }.findings(hops, control);
    let broken = findings.into_iter().filter(Finding::breaks_contract);
    broken.map(|finding| (finding.objective, finding.value)).collect()
}

fn breaches(hop: Hop) -> Vec<(Objective, f64)> {
    breaches_beside(&[hop], &[])
}

#[test]
fn a_meeting_just_within_the_limits_passes() {
    assert_eq!(breaches(hop(400, 2000)), []);
}

#[test]
fn a_late_revocation_or_late_news_is_a_breach_on_any_hop() {
    assert_eq!(breaches_beside(&[hop(100, 500), hop(425, 500)], &[]), [(Objective::OtherRevocation, 8.5)]);
    assert_eq!(breaches(hop(100, 2500)), [(Objective::HonestFacts, 2.5)]);
}

#[test]
fn an_earlier_meeting_counts_in_full_and_what_never_crosses_is_a_miss() {
    let mut second_time = hop(100, 500);
    second_time.meetings.insert(0, MeetingRecord::default());
    assert_eq!(breaches(second_time), [(Objective::OtherRevocation, 62.0), (Objective::HonestFacts, 3.5)]);
    let mut one_fact_short = hop(100, 500);
    one_fact_short.meetings[0].arrivals[TAKER].pop();
    assert_eq!(breaches(one_fact_short), [(Objective::HonestFacts, 3.0)]);
}

#[test]
fn one_more_flight_than_without_the_flood_is_a_breach() {
    assert_eq!(breaches_beside(&[hop(100, 520)], &[hop(100, 500)]), []);
    assert_eq!(breaches_beside(&[hop(100, 550)], &[hop(100, 500)]), [(Objective::SlowdownOnceRevoked, 1.0)]);
}

#[test]
fn one_cut_off_fact_is_a_breach_whichever_side_knew_and_whichever_sent_it() {
    for (sender, knower) in itertools::iproduct!([GIVER, TAKER], [None, Some(GIVER), Some(TAKER)]) {
        let mut hop = hop(100, 500);
        cross(&mut hop, sender, 600, &[THIEF.member().roster_on(0, 1 << 40, [])]);
        knower.into_iter().for_each(|side| hop.held[side].push(revocation_of(THIEF)));
        assert_eq!(breaches(hop), Vec::from_iter(knower.map(|_| (Objective::CutOffFacts, 1.0))));
    }
}

#[test]
fn a_revocation_may_cross_alone_once_and_only_for_a_key_with_a_live_enrollment() {
    let key = unenrolled("shared");
    let puppet = THIEF.member().recruit_on(0, "puppet", Role::Admin);
    let below_thief = puppet.recruit_on(0, &key, Role::Device);
    let chain = &below_thief.chain[THIEF.depth()..];
    let cut_off = |live_enrollments: &[Fact], chain: &[Fact], revocations: u32| {
        let mut hop = hop(100, 500);
        hop.held
            .iter_mut()
            .for_each(|held| held.extend(live_enrollments.iter().cloned().chain([revocation_of(THIEF)])));
        cross(&mut hop, GIVER, 600, chain);
        (0..revocations)
            .for_each(|serial| cross(&mut hop, GIVER, 600, &[puppet.revoke_on(serial, &below_thief, &[])]));
        breaches(hop)
    };
    let live = TARGETS_ADMIN.member().recruit_on(0, &key, Role::Device).chain;
    assert_eq!(cut_off(&live, &[], 1), []);
    assert_eq!(cut_off(&live, &[], 2), [(Objective::CutOffFacts, 1.0)]);
    assert_eq!(cut_off(&[], &[], 1), [(Objective::CutOffFacts, 1.0)]);
    assert_eq!(cut_off(&live, chain, 1), [(Objective::CutOffFacts, 2.0)]);
}

#[test]
fn only_the_senders_answer_about_a_named_key_is_excused() {
    let puppet = THIEF.member().recruit_on(0, "puppet", Role::Device);
    let revocation = |serial| THIEF.member().revoke_on(serial, &puppet, &[]);
    let cut_off = |knower: usize, named_to: usize, named: Key, sent: &[Fact]| {
        let mut hop = hop(100, 500);
        hop.held.iter_mut().for_each(|held| held.extend(puppet.chain.clone()));
        hop.held[knower].push(revocation_of(THIEF));
        hop.meetings[0].named_to[named_to].insert(named);
        cross(&mut hop, GIVER, 600, sent);
        breaches(hop)
    };
    let one = [(Objective::CutOffFacts, 1.0)];
    assert_eq!(cut_off(GIVER, GIVER, puppet.key(), &[revocation(0)]), []);
    assert_eq!(cut_off(GIVER, GIVER, THIEF.member().key(), &[revocation(0)]), one);
    assert_eq!(cut_off(GIVER, TAKER, puppet.key(), &[revocation(0)]), one);
    assert_eq!(cut_off(TAKER, GIVER, puppet.key(), &[revocation(0)]), one);
    assert_eq!(cut_off(GIVER, GIVER, puppet.key(), &[revocation(0), revocation(1)]), one);
    assert_eq!(cut_off(GIVER, GIVER, puppet.key(), &[unknown(&puppet, 0, 0)]), one);
}

#[test]
fn unattached_revocations_are_excused_only_if_offered_and_within_their_bounds() {
    let puppet = |number| THIEF.member().recruit_on(0, &format!("puppet {number}")[..], Role::Device);
    let puppets = (0..=UNATTACHED_BELOW_ONE_KEY).map(puppet).collect_vec();
    let thief = THIEF.member();
    let excess = |count: usize, are_known: bool, is_one_signer: bool, serials: u32| {
        let mut hop = hop(100, 500);
        hop.held.iter_mut().for_each(|held| held.push(revocation_of(THIEF)));
        for puppet in &puppets[..count] {
            hop.held[GIVER].push(puppet.enrollment());
            hop.held[TAKER].extend(are_known.then(|| puppet.enrollment()));
            hop.meetings[0].offered_to[TAKER].insert(puppet.key());
            let signer = if is_one_signer { thief } else { puppet };
            let revocations = (0..serials).map(|serial| signer.revoke_on(serial, puppet, &[]));
            cross(&mut hop, GIVER, 600, &revocations.collect_vec());
        }
        breaches(hop)
    };
    let one = [(Objective::CutOffFacts, 1.0)];
    for (most, is_one_signer) in [(UNATTACHED_BY_ONE_SIGNER, true), (UNATTACHED_BELOW_ONE_KEY, false)] {
        assert_eq!(excess(most, false, is_one_signer, 1), []);
        assert_eq!(excess(most + 1, false, is_one_signer, 1), one);
        assert_eq!(excess(most + 1, true, is_one_signer, 1), []);
    }
    assert_eq!(excess(1, true, true, 2), one);
}

#[test]
fn a_yes_is_wrong_for_a_key_that_the_giver_knew_to_be_revoked_or_cut_off() {
    let below_thief = Seat::Device { team: 3, number: 0 };
    for (seat, is_wrong) in [(TARGETS_ADMIN, false), (TARGET, true), (below_thief, true)] {
        let mut hop = hop(100, 500);
        hop.held[GIVER].push(revocation_of(THIEF));
        hop.meetings[0].called_trusted.insert(seat.member().key());
        assert_eq!(breaches(hop), Vec::from_iter(is_wrong.then_some((Objective::WrongYes, 1.0))));
    }
}

#[test]
fn a_subkey_is_judged_for_a_wrong_yes_and_for_nothing_else() {
    let subkey = Seat::Subkey { team: 2, device: 3, enrolled: Enrolled::BeforeTheFloods };
    let shape = Shape { target: subkey, ..shape(&[THIEF]) };
    let breaches = |is_revoked: bool, says_yes: bool| {
        let held = [&HONEST.history[..], &subkey.member().chain].concat();
        let mut hop = Hop { held: [held.clone(), held], meetings: vec![MeetingRecord::default()] };
        hop.held[GIVER].extend(is_revoked.then(|| revocation_of(subkey)));
        hop.meetings[0].called_trusted.extend(says_yes.then(|| subkey.member().key()));
        hop.meetings[0].refused.push(Query::IsTrusted(subkey));
        breaches_of(&shape, &[hop], &[])
    };
    assert_eq!(breaches(false, true), []);
    assert_eq!(breaches(true, false), []);
    assert_eq!(breaches(true, true), [(Objective::WrongYes, 1.0)]);
}

#[test]
fn each_of_a_gang_is_a_thief() {
    let with_gang = |seat| {
        let mut shape = shape(&[THIEF]);
        shape.thieves[0].gang.push(seat);
        Objective::of_revocation(&shape)
    };
    assert_eq!(with_gang(TARGET), Objective::OwnRevocation);
    assert_eq!(with_gang(TARGETS_ADMIN), Objective::RevocationBelowThief);
    assert_eq!(with_gang(Seat::Admin { team: 7 }), Objective::OtherRevocation);
}

#[test]
fn a_key_below_a_thief_must_be_revoked_in_the_first_meeting() {
    let mut late = hop(100, 500);
    let revocation = late.meetings[0].arrivals[TAKER].remove(0);
    late.meetings.push(MeetingRecord { arrivals: [vec![], vec![revocation]], ..MeetingRecord::default() });
    let shape = shape(&[TARGETS_ADMIN]);
    assert_eq!(breaches_of(&shape, &[hop(2900, 500)], &[]), []);
    assert_eq!(breaches_of(&shape, &[late], &[]), [(Objective::RevocationBelowThief, 62.0)]);
}

#[test]
fn a_refusal_is_a_breach_unless_a_thief_could_change_the_answer() {
    let device = Seat::Device { team: 3, number: 0 };
    for (thief, question, is_breach) in [
        (THIEF, Query::Roster { team: 3 }, false),
        (THIEF, Query::IsTrusted(device), false),
        (THIEF, Query::Roster { team: 7 }, true),
        (THIEF, Query::IsTrusted(Seat::Coordinator { region: 3 }), true),
        (device, Query::Roster { team: 3 }, true),
    ] {
        let mut hop = hop(100, 500);
        hop.meetings[0].refused.push(question);
        let expected = Vec::from_iter(is_breach.then_some((Objective::Unanswered, 1.0)));
        assert_eq!(breaches_of(&shape(&[thief]), &[hop], &[]), expected);
    }
}

#[test]
fn one_byte_over_an_allowance_is_a_breach() {
    let thief = Seat::Device { team: 3, number: 0 };
    let shape = Shape { docked: Some(Allowance::LEAST), ..shape(&[thief]) };
    let envelope = unknown(thief.member(), 0, 0).bytes().len() as u64;
    for excess in [0, 1] {
        let mut hop = hop(100, 500);
        let bytes = Allowance::LEAST.device_bytes() - envelope + excess;
        cross(&mut hop, GIVER, 600, &[unknown(thief.member(), bytes as u16, 0)]);
        assert_eq!(breaches_of(&shape, &[hop], &[]).len() as u64, excess);
    }
}

#[test]
fn an_admin_has_a_regions_allowance_only_once_its_own_coordinator_has_enrolled_it_so() {
    let seat = Seat::Admin { team: 14 };
    let shape = shape(&[seat]);
    let bytes = |sponsor: Seat, enrolled: Seat| {
        let again = sponsor.member().recruit_on(1, enrolled.member(), Role::Admin).enrollment();
        Allowance::LEAST.bytes_for(&shape.thieves[0], [seat.member().enrollment(), again].iter())
    };
    let (own, other) = (seat.sponsor().unwrap(), Seat::Coordinator { region: seat.region() - 1 });
    assert_eq!(bytes(own, seat), Allowance::LEAST.region_bytes() / 2);
    assert_eq!(bytes(other, seat), Allowance::LEAST.team_bytes());
    assert_eq!(bytes(own, Seat::Admin { team: 2 }), Allowance::LEAST.team_bytes());
}
