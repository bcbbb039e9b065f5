mod budgets;
mod hanging_up;
mod histories;
mod waking;

use parking_lot::Mutex;

use super::*;
use crate::fact::{FactId, Key, MembersSecret};
use crate::store::sums::{Digest, Sum};
use crate::transport::holdings::Marks;

const KEY: Key = Key([1; 32]);
const OWN_KEY: Key = Key([0; 32]);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
struct TestClock(Mutex<Duration>);

impl Clock for TestClock {
    fn uptime(&self) -> Duration {
        *self.0.lock()
    }

    fn date(&self) -> u32 {
        0
    }
}

impl TestClock {
    fn pass(&self, time: Duration) {
        *self.0.lock() += time;
    }
}

/// Of a device that holds so many facts, and these revocations.
fn holdings(facts: u64, revoked: &[u8]) -> Holdings {
    let (ids, mut digest) = (revoked.iter().map(|number| FactId([*number; 32])), Digest::default());
    ids.clone().for_each(|id| digest.insert(&id));
    Holdings {
        end: facts + revoked.len() as u64,
        last_revocation: ids.clone().next_back(),
        recently_revoked: revoked
            .iter()
            .map(|number| [KEY, Key([*number; 32])].into_iter().collect())
            .collect(),
        unstored: Vec::new(),
        unattached: Vec::new(),
        decisions: Default::default(),
        is_stale: false,
        marks: Marks { count: revoked.len() as u64, digest },
        members_secret: Some(MembersSecret::from_bytes([7; 32])),
    }
}

fn holding(holdings: Holdings) -> (Schedule, Arc<TestClock>) {
    let clock = Arc::new(TestClock::default());
    let mut schedule = Schedule::new(OWN_KEY, 100 * SECOND, DAY / 4, clock.clone(), [0; 32]);
    schedule.update(holdings);
    (schedule, clock)
}

fn empty() -> (Schedule, Arc<TestClock>) {
    holding(holdings(0, &[]))
}

fn with_one_peer() -> (Schedule, Arc<TestClock>) {
    let (mut schedule, clock) = empty();
    schedule.listed("peer".into());
    (schedule, clock)
}

fn start(schedule: &mut Schedule) -> Option<String> {
    if let Next::Dial { address, .. } = schedule.next_task() { Some(address) } else { None }
}

fn start_all(schedule: &mut Schedule) -> Vec<String> {
    std::iter::from_fn(|| start(schedule)).collect()
}

fn wait(schedule: &mut Schedule) -> Option<Duration> {
    let Next::Wait { time } = schedule.next_task() else { panic!("something is due") };
    time
}

fn end(schedule: &mut Schedule, address: &str, attempt: Attempt, key: Key) {
    let outcome = if attempt == Attempt::Refused { Outcome::Refused } else { Outcome::Complete };
    let facts_received = (attempt == Attempt::News).into();
    let report = Report { outcome, facts_received, peer: Some(key), ..Report::default() };
    schedule.ended(address, (attempt != Attempt::Unreachable).then_some(&report));
}

/// Lets the next tries end so, and gives the pause after each, in seconds and before luck shortens it.
fn pauses(schedule: &mut Schedule, clock: &TestClock, attempts: &[Attempt]) -> Vec<u64> {
    let pause = |attempt: &Attempt| {
        clock.pass(schedule.entries["peer"].due.unwrap().saturating_sub(clock.uptime()));
        let address = start(schedule).unwrap();
        end(schedule, &address, *attempt, KEY);
        let pause = schedule.entries["peer"].pause;
        assert!((pause * 3 / 4..=pause).contains(&wait(schedule).unwrap()));
        pause.as_secs()
    };
    attempts.iter().map(pause).collect()
}

fn next_beacon(schedule: &mut Schedule) -> Vec<u8> {
    let Next::Advertise { beacon } = schedule.next_task() else { panic!("no advertisement is due") };
    beacon.unwrap()
}

fn beacon_of(holdings: Holdings) -> Vec<u8> {
    let (mut schedule, _) = holding(holdings);
    schedule.advertise(Some(0x80));
    next_beacon(&mut schedule)
}

#[test]
fn pauses_double_until_there_is_news() {
    let (mut schedule, clock) = with_one_peer();
    assert_eq!(pauses(&mut schedule, &clock, &[Attempt::NothingNew; 8]), [2, 4, 8, 16, 32, 64, 100, 100]);
    assert_eq!(pauses(&mut schedule, &clock, &[Attempt::News, Attempt::Refused]), [2, 4]);
    assert_eq!(pauses(&mut schedule, &clock, &[Attempt::Unreachable; 4]), [8, 16, 30, 30]);
}

#[test]
fn a_revocation_goes_at_once_and_other_facts_soon() {
    let (mut schedule, clock) = with_one_peer();
    pauses(&mut schedule, &clock, &[Attempt::NothingNew; 8]);
    schedule.update(holdings(0, &[]));
    assert!(wait(&mut schedule).unwrap() > 50 * SECOND);
    schedule.update(holdings(1, &[]));
    assert_eq!(wait(&mut schedule), Some(SHORTEST_PAUSE));
    schedule.update(holdings(1, &[1]));
    assert!(start(&mut schedule).is_some());
}

#[test]
fn a_revocation_during_a_meeting_is_owed_another() {
    let (mut schedule, _) = with_one_peer();
    start(&mut schedule).unwrap();
    schedule.update(holdings(0, &[1]));
    assert_eq!(start(&mut schedule), None, "one try at a time");
    end(&mut schedule, "peer", Attempt::NothingNew, KEY);
    assert!(start(&mut schedule).is_some());
}

#[test]
fn false_announcements_neither_displace_nor_delay_a_proven_peer() {
    let (mut schedule, clock) = empty();
    schedule.found("peer".into(), "peer".into());
    pauses(&mut schedule, &clock, &[Attempt::NothingNew]);
    for number in 0..2 * MAX_FOUND {
        schedule.found(number.to_string(), number.to_string());
    }
    assert_eq!(schedule.peers().len(), MAX_FOUND);
    assert_eq!(start_all(&mut schedule).len(), DialQueue::Unproven.places());
    schedule.update(holdings(0, &[1]));
    assert_eq!(start(&mut schedule).as_deref(), Some("peer"));
}

#[test]
fn a_crowd_that_repeats_its_announcements_is_not_dialed_for_that() {
    let (mut schedule, _) = empty();
    let mut hear_all = |hear: fn(&mut Schedule, String, String)| {
        let mut dialed = 0;
        for number in 0..2 * MAX_FOUND {
            hear(&mut schedule, number.to_string(), number.to_string());
            for address in start_all(&mut schedule) {
                end(&mut schedule, &address, Attempt::NothingNew, Key(FactId::of(address.as_bytes()).0));
                dialed += 1;
            }
        }
        dialed
    };
    assert_eq!(hear_all(Schedule::found), 2 * MAX_FOUND);
    assert_eq!(hear_all(Schedule::found_again), 0);
}

#[test]
fn a_peer_that_false_announcements_pushed_out_is_back_with_its_next_one() {
    let (mut schedule, clock) = empty();
    let has_peer = |schedule: &Schedule| schedule.peers().iter().any(|peer| peer.address == "peer");
    schedule.found("peer".into(), "peer".into());
    clock.pass(SECOND);
    (0..2 * MAX_FOUND).for_each(|number| schedule.found(number.to_string(), number.to_string()));
    assert!(!has_peer(&schedule));
    schedule.found_again("peer".into(), "peer".into());
    assert!(has_peer(&schedule));
}

#[test]
fn neither_one_key_at_many_addresses_nor_peers_that_have_left_delay_one_that_is_here() {
    let (mut schedule, clock) = with_one_peer();
    pauses(&mut schedule, &clock, &[Attempt::NothingNew]);
    for number in 0..2 * DialQueue::Present.places() {
        let (thief, gone) = (format!("a thief {number}"), format!("gone {number}"));
        schedule.found(thief.clone(), thief.clone());
        end(&mut schedule, &thief, Attempt::NothingNew, Key([2; 32]));
        schedule.listed(gone.clone());
        schedule.ended(&gone, None);
    }
    schedule.update(holdings(0, &[1]));
    assert!(start_all(&mut schedule).contains(&"peer".into()));
}

#[test]
fn neither_a_forged_goodbye_nor_a_relay_displaces_a_proven_peer() {
    let (mut schedule, clock) = empty();
    for address in ["peer", "a relay to it"] {
        schedule.found(address.into(), address.into());
        end(&mut schedule, address, Attempt::NothingNew, KEY);
    }
    schedule.lost("peer");
    clock.pass(SECOND);
    for number in 0..2 * MAX_FOUND {
        schedule.found(number.to_string(), number.to_string());
    }
    schedule.update(holdings(0, &[1]));
    assert!(start_all(&mut schedule).contains(&"peer".into()));
}

/// The transport still knows the peer's true name, so it would never report the peer again.
#[test]
fn a_forged_goodbye_does_not_outlast_the_meeting_that_disproves_it() {
    let (mut schedule, clock) = empty();
    schedule.found("peer".into(), "peer".into());
    pauses(&mut schedule, &clock, &[Attempt::NothingNew]);
    schedule.found("peer".into(), "a stranger's name".into());
    schedule.lost("a stranger's name");
    pauses(&mut schedule, &clock, &[Attempt::NothingNew, Attempt::Unreachable]);
    assert_eq!(schedule.peers().len(), 1);
}

#[test]
fn only_a_new_name_makes_an_announcement_news() {
    let (mut schedule, clock) = empty();
    schedule.found("peer".into(), "old".into());
    pauses(&mut schedule, &clock, &[Attempt::NothingNew]);
    schedule.found("peer".into(), "old".into());
    assert_eq!(start(&mut schedule), None);
    schedule.found("peer".into(), "new".into());
    schedule.lost("old");
    start(&mut schedule).unwrap();
    schedule.ended("peer", None);
    assert!(wait(&mut schedule).is_some(), "the goodbye was not in its present name");
    schedule.lost("new");
    start(&mut schedule).unwrap();
    schedule.ended("peer", None);
    assert_eq!(wait(&mut schedule), None);
}

#[test]
fn a_beacon_tells_a_member_who_lacks_revocations() {
    let (mut schedule, _) = holding(holdings(5, &[1, 2]));
    let mut hint = |revoked: &[u8]| schedule.heard("peer", Some(&beacon_of(holdings(9, revoked))));
    assert_eq!(hint(&[2, 1]), Some(Hint::Same));
    assert_eq!(hint(&[1, 2, 3]), Some(Hint::Ahead));
    assert_eq!(hint(&[2]), Some(Hint::Behind));
    assert_eq!(hint(&[1, 3]), Some(Hint::Different));
    assert_eq!(schedule.heard("peer", None), Some(Hint::Different), "only its scan response was missed");
    assert_eq!(schedule.heard("an iPhone", None), Some(Hint::Unknown));
}

#[test]
fn a_foreign_or_altered_beacon_is_not_dialed() {
    let (mut schedule, clock) = empty();
    let members_secret = Some(MembersSecret::from_bytes([8; 32]));
    let own = beacon_of(holdings(0, &[]));
    let mut wrong = vec![beacon_of(Holdings { members_secret, ..holdings(0, &[]) }), own[1..].into(), vec![]];
    for bit in 0..8 * own.len() {
        let mut altered = own.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        wrong.push(altered);
    }
    for beacon in wrong {
        schedule.heard("peer", None);
        assert_eq!(schedule.heard("peer", Some(&beacon)), None);
    }
    clock.pass(SECOND);
    assert_eq!(wait(&mut schedule), None);
}

#[test]
fn a_device_without_the_secret_sends_no_beacon_and_dials_anyone_until_it_has_it() {
    let (mut schedule, _) = holding(Holdings { members_secret: None, ..holdings(0, &[]) });
    schedule.advertise(None);
    assert_eq!(schedule.next_task(), Next::Advertise { beacon: None });
    assert_eq!(schedule.heard("peer", Some(&beacon_of(holdings(0, &[])))), Some(Hint::Unknown));
    assert_eq!(start(&mut schedule).as_deref(), Some("peer"));
    schedule.update(holdings(0, &[]));
    next_beacon(&mut schedule);
}

#[test]
fn no_bit_of_a_beacon_outlasts_the_advertisement() {
    let (mut schedule, clock) = empty();
    schedule.advertise(Some(0x80));
    let mut ones = [0; 8 * 13];
    for _ in 0..1000 {
        let beacon = next_beacon(&mut schedule);
        ones.iter_mut()
            .enumerate()
            .for_each(|(bit, ones)| *ones += u32::from(beacon[bit / 8] >> (bit % 8) & 1));
        let life = wait(&mut schedule).unwrap();
        assert!((225..=300).contains(&life.as_secs()));
        clock.pass(life);
    }
    assert!(ones.iter().all(|ones| (420..=580).contains(ones)), "{ones:?}");
}

#[test]
fn a_revocation_that_comes_into_the_spare_again_is_no_news() {
    let (mut schedule, _) = empty();
    schedule.listed("a".into());
    for (key, is_news) in [(1, true), (2, true), (1, false), (2, false)] {
        schedule.update(Holdings { unstored: vec![(Key([key; 32]), None)], ..holdings(0, &[]) });
        assert_eq!(matches!(schedule.next_task(), Next::Dial { .. }), is_news);
        if is_news {
            schedule.ended("a", None);
        }
    }
}

#[test]
fn only_a_revocation_changes_the_advertisement_early() {
    let (mut schedule, _) = empty();
    schedule.advertise(None);
    next_beacon(&mut schedule);
    schedule.update(holdings(10, &[]));
    wait(&mut schedule);
    schedule.update(holdings(10, &[1]));
    next_beacon(&mut schedule);
}

#[test]
fn a_neighbour_whose_revocations_differ_goes_first_but_not_for_ever() {
    let first_after = |seconds| {
        let (mut schedule, clock) = empty();
        schedule.heard("same", Some(&beacon_of(holdings(0, &[]))));
        clock.pass(seconds * SECOND);
        schedule.heard("ahead", Some(&beacon_of(holdings(0, &[1]))));
        clock.pass(SECOND);
        schedule.next_task()
    };
    assert_eq!(first_after(2), Next::Dial { address: "ahead".into(), psm: Some(0x80) });
    assert_eq!(first_after(12), Next::Dial { address: "same".into(), psm: Some(0x80) });
}

#[test]
fn the_carrier_of_a_revocation_dials_first() {
    let ((mut carrier, _), (mut other, _)) = (holding(holdings(0, &[1])), empty());
    carrier.heard("other", Some(&beacon_of(holdings(0, &[]))));
    other.heard("carrier", Some(&beacon_of(holdings(0, &[1]))));
    assert!(start(&mut carrier).is_some());
    assert_eq!(wait(&mut other), Some(SECOND));
}

#[test]
fn a_neighbour_with_the_same_revocations_is_left_alone_until_its_beacon_changes() {
    let (mut schedule, clock) = empty();
    schedule.heard("peer", Some(&beacon_of(holdings(0, &[]))));
    clock.pass(SECOND);
    start(&mut schedule).unwrap();
    end(&mut schedule, "peer", Attempt::NothingNew, KEY);
    schedule.heard("peer", None);
    assert!(wait(&mut schedule).unwrap() > 70 * SECOND);
    schedule.heard("peer", Some(&beacon_of(holdings(0, &[1]))));
    assert_eq!(wait(&mut schedule), Some(SECOND));
}

#[test]
fn a_revocation_is_hurried_only_to_the_neighbours_that_lack_it() {
    let (mut schedule, _) = empty();
    schedule.heard("has it", Some(&beacon_of(holdings(0, &[1]))));
    schedule.heard("lacks it", Some(&beacon_of(holdings(0, &[]))));
    schedule.update(holdings(0, &[1]));
    assert_eq!(start_all(&mut schedule), ["lacks it"]);
}

#[test]
fn a_neighbour_is_dialed_only_while_it_is_heard() {
    let (mut schedule, clock) = empty();
    schedule.heard("peer", None);
    clock.pass(20 * SECOND);
    assert_eq!(wait(&mut schedule), None);
    schedule.heard("peer", None);
    start(&mut schedule).unwrap();
    end(&mut schedule, "peer", Attempt::News, KEY);
    clock.pass(SHORTEST_PAUSE);
    assert_eq!(wait(&mut schedule), None, "it may have another address by now");
    schedule.heard("peer", None);
    assert!(start(&mut schedule).is_some());
    schedule.ended("peer", None);
    clock.pass(ADVERTISEMENT_LIFE);
    wait(&mut schedule);
    assert!(schedule.peers().is_empty());
}

#[test]
fn advertisers_without_a_beacon_take_no_place_from_one_with() {
    let (mut schedule, _) = holding(holdings(0, &[1]));
    for number in 0..2 * MAX_FOUND {
        schedule.heard(&number.to_string(), None);
    }
    assert_eq!((schedule.peers().len(), start_all(&mut schedule).len()), (MAX_FOUND, 2));
    schedule.heard("peer", Some(&beacon_of(holdings(0, &[]))));
    assert_eq!(start_all(&mut schedule), ["peer"]);
}

#[test]
fn a_crowd_of_one_kind_does_not_push_out_a_neighbour_that_waits_for_its_turn() {
    let crowds: [fn(&mut Schedule, &str); 2] = [
        |schedule, address| schedule.found(address.into(), address.into()),
        |schedule, address| _ = schedule.heard(address, None),
    ];
    for add in crowds {
        let (mut schedule, clock) = holding(holdings(0, &[1]));
        schedule.heard("peer", Some(&beacon_of(holdings(0, &[2]))));
        clock.pass(SECOND / 1000);
        (0..2 * MAX_FOUND).for_each(|number| add(&mut schedule, &number.to_string()));
        clock.pass(SECOND);
        assert!(start_all(&mut schedule).contains(&"peer".into()));
    }
}

#[test]
fn the_pause_after_dialing_a_strangers_bait_does_not_outlast_the_address() {
    let (mut schedule, clock) = empty();
    for _ in 0..5 {
        clock.pass(LONGEST_PAUSE_IF_UNREACHABLE);
        schedule.heard("bait", None);
        start(&mut schedule).unwrap();
        schedule.ended("bait", None);
    }
    schedule.advertise(None);
    next_beacon(&mut schedule);
    schedule.heard("bait", None);
    assert_eq!(start_all(&mut schedule), ["bait"], "any other device would dial it at once");
}

#[test]
fn other_facts_go_soon_to_a_peer_that_was_refused_since_they_may_enroll_it() {
    for (attempt, is_soon) in [(Attempt::Refused, true), (Attempt::Unreachable, false)] {
        let (mut schedule, clock) = with_one_peer();
        pauses(&mut schedule, &clock, &[attempt; 8]);
        schedule.update(holdings(1, &[]));
        assert_eq!(wait(&mut schedule) == Some(SHORTEST_PAUSE), is_soon);
    }
}
