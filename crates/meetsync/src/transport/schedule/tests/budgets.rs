//! What a day may cost, and what no budget holds back.

use super::*;
use crate::store::Subtree;

const MINUTE: Duration = Duration::from_secs(60);
const CAP: u64 = 10_000_000;

fn chain(keys: &[u32]) -> Subtree {
    keys.iter().map(|number| Key(FactId::of(&number.to_le_bytes()).0)).collect()
}

/// A device whose listed peers all answer at once.
struct Phone {
    schedule: Schedule,
    clock: Arc<TestClock>,
    held: Holdings,
    /// What a meeting would move if it had no limit.
    wanted_bytes: u64,
    moved: Vec<(Duration, u64)>,
    saves: usize,
    /// In each meeting.
    facts_sent: u64,
}

impl Phone {
    fn with_peers(peers: usize) -> Self {
        let (mut schedule, clock) = empty();
        (0..peers).for_each(|number| schedule.listed(number.to_string()));
        Self {
            schedule,
            clock,
            held: holdings(0, &[]),
            wanted_bytes: 2500,
            moved: Vec::new(),
            saves: 0,
            facts_sent: 1,
        }
    }

    /// Of a team of 13, with no routine try left.
    fn busy() -> Self {
        let mut phone = Self::with_peers(12);
        phone.live(10 * MINUTE, SECOND, Self::get_fact);
        phone
    }

    fn metered(cap: u64) -> Self {
        let mut phone = Self::with_peers(1);
        phone.schedule.set_metered(["0".into()], Meter::new(cap, 0, Duration::ZERO));
        phone
    }

    fn get_fact(&mut self) {
        self.held.end += 1;
        self.schedule.update(self.held.clone());
    }

    fn get_revocation(&mut self, subtree: Subtree) {
        self.held.marks.count += 1;
        self.held.recently_revoked = vec![subtree];
        self.get_fact();
    }

    fn get_revocation_below(&mut self, sponsor: &[u32]) {
        self.get_revocation(chain(&[sponsor, &[self.new_number()]].concat()));
    }

    fn get_enrollment(&mut self, chain: Subtree) {
        self.held.decisions.membership = Some((self.held.end, chain));
        self.get_fact();
    }

    fn new_number(&self) -> u32 {
        1000 + self.held.end as u32
    }

    fn meet_due(&mut self) -> usize {
        let before = self.moved.len();
        loop {
            match self.schedule.next_task() {
                Next::Dial { address, .. } => {
                    let bytes_sent =
                        self.wanted_bytes.min(self.schedule.byte_limit(&address).unwrap_or(u64::MAX));
                    let outcome =
                        if bytes_sent < self.wanted_bytes { Outcome::Cut } else { Outcome::Complete };
                    self.moved.push((self.clock.uptime(), bytes_sent));
                    self.schedule.ended(
                        &address,
                        Some(&Report {
                            outcome,
                            bytes_sent,
                            facts_sent: self.facts_sent,
                            peer: Some(KEY),
                            ..Report::default()
                        }),
                    );
                }
                Next::SaveMeter { .. } => self.saves += 1,
                Next::HangUp { .. } | Next::Advertise { .. } => {}
                Next::Wait { time } => {
                    assert_ne!(time, Some(Duration::ZERO), "it spins");
                    return self.moved.len() - before;
                }
            }
        }
    }

    /// Gives the number of its meetings.
    fn live(&mut self, time: Duration, step: Duration, mut each_step: impl FnMut(&mut Self)) -> usize {
        let steps = (0..time.div_duration_f64(step) as u32).map(|_| {
            each_step(self);
            self.clock.pass(step);
            self.meet_due()
        });
        steps.sum()
    }
}

#[test]
fn routine_tries_are_as_few_with_many_peers_and_fewer_on_a_low_battery() {
    for (peers, is_low, expected) in [(1, false, 108), (12, false, 108), (100, false, 108), (12, true, 18)] {
        let mut phone = Phone::with_peers(peers);
        phone.schedule.set_low_battery(is_low);
        phone.live(10 * MINUTE, SECOND, Phone::get_fact);
        assert!(phone.live(60 * MINUTE, SECOND, Phone::get_fact).abs_diff(expected) <= 1);
        phone.get_revocation_below(&[1]);
        assert_eq!(phone.meet_due(), peers);
    }
}

#[test]
fn a_thief_gets_few_rounds_and_delays_no_revocation_outside_its_subtree() {
    let thieves: [fn(u32) -> Vec<u32>; 4] = [
        |_| vec![1, 2, 66],
        |new_admin| vec![1, 2, 66, 1_000_000 + new_admin],
        |turn| vec![1, 2, 10 + turn % 5, 66],
        |_| vec![1, 2, 3, 4, 5, 66],
    ];
    for sponsor in thieves {
        let (mut phone, mut rounds) = (Phone::busy(), 0);
        phone.live(DAY - MINUTE, 10 * SECOND, |phone| {
            phone.get_revocation_below(&sponsor(phone.new_number()));
            rounds += phone.meet_due();
        });
        let routine = (DAY + 10 * MINUTE).as_secs() as usize * 3 / 100 + 12 + 16;
        assert!(rounds >= 16 * 12 && phone.moved.len() <= routine + 66 * 12, "{}", phone.moved.len());
        for honest in [&[1, 7][..], &[1, 2, 7], &[1, 2, 3, 7], &[1, 2, 3, 4, 5, 7], &[1, 2, 66]] {
            phone.get_revocation(chain(honest));
            assert_eq!(phone.meet_due(), 12, "{honest:?}");
        }
    }
}

#[test]
fn the_last_of_an_honest_burst_of_revocations_waits_no_longer_than_the_burst_took() {
    let mut phone = Phone::busy();
    phone.live(20 * SECOND, SECOND / 10, |phone| phone.get_revocation_below(&[1, 2, 3]));
    assert!(phone.live(20 * SECOND, SECOND, |_| {}) >= 12);
}

#[test]
fn a_thiefs_revocations_do_not_renew_the_advertisement_without_end() {
    let (mut phone, mut renewed) = (Phone::with_peers(0), 0);
    phone.schedule.advertise(None);
    for _ in 0..1000 {
        phone.get_revocation_below(&[1, 2, 66]);
        renewed += usize::from(matches!(phone.schedule.next_task(), Next::Advertise { .. }));
    }
    assert_eq!(renewed, 16);
    phone.get_revocation_below(&[1, 2, 3]);
    next_beacon(&mut phone.schedule);
}

#[test]
fn an_enrollment_goes_to_all_but_on_a_low_battery_only_if_it_was_signed_here() {
    let own = chain(&[1]).child(OWN_KEY);
    for (signer, is_low, goes) in
        [(&own, true, true), (&chain(&[1]), false, true), (&chain(&[1]), true, false)]
    {
        let mut phone = Phone::busy();
        phone.live(60 * MINUTE, SECOND, |phone| phone.get_enrollment(chain(&[1, 66])));
        phone.schedule.set_low_battery(is_low);
        phone.get_enrollment(signer.clone());
        assert_eq!(phone.live(SHORTEST_PAUSE, SECOND, |_| {}) >= 12, goes);
    }
}

#[test]
fn anothers_enrollment_is_not_told_to_a_team_that_has_heard() {
    let mut phone = Phone { facts_sent: 0, ..Phone::busy() };
    phone.get_enrollment(chain(&[1]));
    assert_eq!(phone.live(SHORTEST_PAUSE, SECOND, |_| {}), 2);
    assert_eq!(phone.live(MINUTE, SECOND, |_| {}), 0, "those stand for the next routine tries");
}

#[test]
fn neighbours_that_change_their_addresses_are_within_the_budget_unless_their_revocations_differ() {
    let (mut phone, same) = (Phone::with_peers(0), beacon_of(holdings(0, &[])));
    let met = phone.live(60 * MINUTE, SECOND, |phone| {
        let epoch = phone.clock.uptime().as_secs() / 100;
        (0..12).for_each(|number| _ = phone.schedule.heard(&format!("{number}/{epoch}"), Some(&same)));
    });
    assert!((108..=108 + 16).contains(&met), "{met}");
    phone.schedule.heard("carrier", Some(&beacon_of(holdings(0, &[1]))));
    phone.clock.pass(SECOND);
    assert!(start_all(&mut phone.schedule).contains(&"carrier".into()));
}

#[test]
fn peers_that_are_absent_or_refuse_take_no_turn_from_one_that_answers() {
    let (mut phone, mut met) = (Phone::with_peers(21), 0);
    for _ in 0..3600 {
        phone.get_fact();
        phone.clock.pass(SECOND);
        for address in start_all(&mut phone.schedule) {
            let attempt = match address.parse().unwrap() {
                0 => Attempt::News,
                1..=10 => Attempt::Refused,
                _ => Attempt::Unreachable,
            };
            met += usize::from(attempt == Attempt::News);
            end(&mut phone.schedule, &address, attempt, KEY);
        }
    }
    assert!(met >= 108, "{met}");
}

#[test]
fn a_depot_that_cannot_call_is_asked_in_every_pause_however_many_neighbours_there_are() {
    for is_metered in [false, true] {
        let mut phone = if is_metered { Phone::metered(CAP) } else { Phone::with_peers(1) };
        for address in (1..=200).map(|number| number.to_string()) {
            if is_metered {
                phone.schedule.listed(address);
            } else {
                phone.schedule.found(address.clone(), address);
            }
        }
        phone.live(10 * MINUTE, SECOND, |_| {});
        let mut dialed = Vec::new();
        for _ in 0..3600 {
            phone.clock.pass(SECOND);
            for address in start_all(&mut phone.schedule) {
                end(&mut phone.schedule, &address, Attempt::NothingNew, KEY);
                dialed.push(address);
            }
        }
        let asked = dialed.iter().filter(|address| *address == "0").count();
        assert!((35..=55).contains(&asked) && dialed.len() <= 109, "{asked} of {}", dialed.len());
    }
}

#[test]
#[should_panic(expected = "it waits for routine tries")] // Known issue: bug 1542.
fn each_of_a_regions_sixty_honest_revocations_in_ten_hours_goes_to_all_at_once() {
    let mut phone = Phone::busy();
    for team in 100..160 {
        phone.live(10 * MINUTE, 10 * SECOND, Phone::get_fact);
        phone.get_revocation_below(&[1, 2, team]);
        assert_eq!(phone.meet_due(), 12, "in team {team} it waits for routine tries");
    }
}

#[test]
#[should_panic(expected = "the flood has put off the next call")] // Known issue: bug 1543.
fn a_metered_peer_is_asked_as_often_under_a_flood() {
    let mut phone = Phone { wanted_bytes: u64::MAX, ..Phone::metered(CAP) };
    phone.live(60 * MINUTE, 10 * SECOND, |_| {});
    let longest = phone.moved.iter().tuple_windows().map(|(a, b)| b.0 - a.0).max().unwrap();
    assert!(longest <= 5 * MINUTE, "the flood has put off the next call for {longest:?}");
}

#[test]
#[should_panic(expected = "beyond the quota")] // Known issue: bug 1541.
fn a_thiefs_revocations_do_not_make_a_team_meet_at_every_new_beacon() {
    let (mut phone, mut met) = (Phone::with_peers(0), 0);
    for epoch in 0..288 {
        // Each neighbour has sealed its beacon just before the next revocation.
        let beacon = beacon_of(phone.held.clone());
        phone.get_revocation_below(&[1, 2, 66]);
        phone.held.marks.digest.insert(&FactId::of(&phone.new_number().to_le_bytes()));
        met += phone.live(5 * MINUTE, 10 * SECOND, |phone| {
            (0..12).for_each(|number| _ = phone.schedule.heard(&format!("{number}/{epoch}"), Some(&beacon)));
        });
    }
    // It is called as often as it dials.
    assert!(2 * met <= 3000, "it dials {met} times, far beyond the quota");
}

#[test]
fn a_device_that_has_gone_stale_borrows_some_tries() {
    let mut phone = Phone::busy();
    phone.held.is_stale = true;
    phone.get_fact();
    assert_eq!(phone.meet_due(), 4);
}

#[test]
fn no_24_hours_of_an_endless_backlog_go_over_the_cap_and_no_quarter_hour_is_without_a_meeting() {
    let mut phone = Phone { wanted_bytes: u64::MAX, ..Phone::metered(CAP) };
    phone.live(3 * DAY, 10 * SECOND, Phone::get_fact);
    let day_from = |start: Duration| -> u64 {
        phone.moved.iter().filter(|(at, _)| (start..start + DAY).contains(at)).map(|(_, bytes)| bytes).sum()
    };
    let most = phone.moved.iter().map(|(at, _)| day_from(*at)).max().unwrap();
    assert!((CAP * 9 / 10..=CAP).contains(&most), "{most}");
    assert!(phone.moved.iter().tuple_windows().all(|(a, b)| b.0 - a.0 < 15 * MINUTE));
    phone.get_revocation_below(&[1]);
    assert_eq!((phone.meet_due(), phone.moved.last().unwrap().1), (1, 64 << 10));
}

#[test]
fn with_a_cap_of_nothing_it_meets_only_to_stay_fresh_and_for_revocations() {
    let mut phone = Phone::metered(0);
    assert_eq!(phone.live(DAY, MINUTE, |phone| phone.get_enrollment(chain(&[1]))), 4);
    phone.live(MINUTE * 5, MINUTE, |_| {});
    phone.get_revocation_below(&[1]);
    let address = start(&mut phone.schedule).unwrap();
    phone.schedule.ended(&address, None);
    phone.clock.pass(MINUTE);
    let address = start(&mut phone.schedule).unwrap();
    phone.schedule.ended(&address, Some(&Report::default()));
    assert_eq!(phone.live(MINUTE, SECOND, |_| {}), 1, "it is still owed when the link is back");
}

#[test]
fn a_days_calls_to_a_metered_peer_that_proves_no_key_cost_less_than_one_revocation_may() {
    let (mut phone, mut calls) = (Phone::metered(0), 0);
    phone.get_revocation_below(&[1]);
    for _ in 0..DAY.as_secs() {
        if let Some(address) = start(&mut phone.schedule) {
            phone.schedule.ended(&address, Some(&Report { bytes_sent: 1 << 10, ..Report::default() }));
            calls += 1;
        }
        phone.clock.pass(SECOND);
    }
    assert!((4..=20).contains(&calls), "{calls} calls of 1 KiB");
}

#[test]
fn idle_meetings_on_a_metered_link_write_nothing() {
    let mut phone = Phone::metered(CAP);
    assert!(phone.live(DAY, 10 * SECOND, |_| {}) > 800);
    assert_eq!(phone.saves, 0);
}

#[test]
fn a_link_that_drops_every_meeting_is_dialed_again_at_once_only_while_much_crosses() {
    let tries = |facts_received: u64| {
        let ((mut schedule, clock), mut tries) = (with_one_peer(), 0);
        let (peer, fault) = (Some(KEY), Some(crate::Fault::Link));
        let report = Report {
            facts_received,
            bytes_received: 3000 + 150 * facts_received,
            peer,
            fault,
            ..Report::default()
        };
        for _ in 0..100 {
            if let Some(address) = start(&mut schedule) {
                schedule.ended(&address, Some(&report));
                tries += 1;
            }
            clock.pass(SHORTEST_PAUSE);
        }
        tries
    };
    assert_eq!(tries(200), 100);
    assert!(tries(1) <= 1 + 3 + 16 + 6 + 7);
}
