use super::*;

/// Its peer was met just now, and is next due in at least 75 s.
fn at_rest() -> (Schedule, Arc<TestClock>) {
    let (mut schedule, clock) = with_one_peer();
    pauses(&mut schedule, &clock, &[Attempt::NothingNew; 8]);
    schedule.watch_for_sleep();
    (schedule, clock)
}

#[test]
fn a_device_that_stays_awake_keeps_its_pause_in_short_waits() {
    let (mut schedule, clock) = at_rest();
    for _ in 0..24 {
        assert_eq!(wait(&mut schedule), Some(3 * SECOND));
        clock.pass(3 * SECOND);
    }
}

#[test]
fn a_sleep_ends_the_pause_and_a_failed_try_is_soon_repeated() {
    let (mut schedule, clock) = at_rest();
    wait(&mut schedule);
    clock.pass(20 * SECOND);
    assert_eq!(start_all(&mut schedule), ["peer"]);
    end(&mut schedule, "peer", Attempt::Unreachable, KEY);
    clock.pass(2 * SECOND);
    assert_eq!(start_all(&mut schedule), ["peer"]);
}

#[test]
fn a_try_that_a_sleep_has_broken_is_repeated_at_once() {
    let (mut schedule, clock) = at_rest();
    while start_all(&mut schedule).is_empty() {
        clock.pass(3 * SECOND);
    }
    clock.pass(DAY);
    end(&mut schedule, "peer", Attempt::Unreachable, KEY);
    assert_eq!(start_all(&mut schedule), ["peer"]);
}

#[test]
fn a_device_that_wakes_all_the_time_keeps_to_its_budget() {
    let (mut schedule, clock) = at_rest();
    let mut tries = 0;
    for _ in 0..1000 {
        clock.pass(11 * SECOND);
        for address in start_all(&mut schedule) {
            end(&mut schedule, &address, Attempt::NothingNew, KEY);
            tries += 1;
        }
    }
    // It earns three tries in 100 s, and can save up 16.
    assert!((300..=330 + 16).contains(&tries), "{tries}");
}

#[test]
fn with_nothing_planned_it_never_wakes() {
    let (mut schedule, _) = empty();
    schedule.watch_for_sleep();
    assert_eq!(wait(&mut schedule), None);
}
