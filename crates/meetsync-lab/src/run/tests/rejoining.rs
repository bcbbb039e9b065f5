//! A machine that rejoins knows as much of a new node's catching up as it did before, and no more.

use super::*;
use crate::judge::CatchUp;

/// The link is too slow for `d1` to catch up.
const SCENARIO: &str = r#"{"scenario": "t", "world": {"regions": 2, "teams": 2, "team_size": 4, "facts": 10000}, "nodes": 3, "new": ["d1"], "link": {"kbit": 300}}
{"at": 1, "do": "meet", "a": "d1", "b": "d0", "seconds": 5}
{"at": 2, "do": "revoke", "by": "d4", "key": "d5", "to": "d2"}
{"at": 3, "do": "meet", "a": "d2", "b": "d1", "seconds": 5}"#;
const WITH_SPONSOR: usize = 0;
const REVOKE: usize = 1;
const WITH_TEAMMATE: usize = 2;
const BRIEFED: CatchUp = CatchUp::New { is_briefed: true };
const NOT_BRIEFED: CatchUp = CatchUp::New { is_briefed: false };

fn play(machine: &Machine, step: usize) {
    machine.play(&machine.script.steps[step], None).unwrap();
}

/// `d1` meets its sponsor, and the lab takes no note of that.
fn brief(machine: &Machine) {
    let crate::script::Action::Meet(meeting) = &machine.script.steps[WITH_SPONSOR].action else { panic!() };
    let (client, address) = (machine.nodes[&1].daemon.client(), machine.nodes[&0].daemon.address().unwrap());
    crate::link::dial(client, address, meeting.link, meeting.limit, || true).unwrap();
}

/// The machine dies after `before` and rejoins, and a teammate tells `d1` of a revocation. Returns how far the lab
/// takes `d1` to be, how many answers it has checked since, and the violations.
fn after_rejoining(before: impl FnOnce(&Machine)) -> (CatchUp, u64, String) {
    let (folder, scenario) = (TempDir::new().unwrap(), Scenario::parse(SCENARIO).unwrap());
    let options = Options { speed: Playback { factor: 1.0, max_rate: Some(1.0) }, ..options(&folder) };
    before(&Part::resumable(&scenario, None, &options).unwrap().start_nodes(0, &mut |_| {}).unwrap());

    let (part, observer) = (Part::resumable(&scenario, None, &options).unwrap(), &mut |_: &Record| {});
    let machine = part.start_nodes(0, observer).unwrap();
    play(&machine, REVOKE);
    // So that only the answers of `d1` are counted.
    machine.nodes[&2].state().probed = machine.script.named_facts.clone();
    play(&machine, WITH_TEAMMATE);
    let records = MachineHistory::read(folder.path()).unwrap().records;
    let violations = records.iter().flat_map(|record| &record.violations).join("; ");
    let catch_up = machine.nodes[&1].state().disk.catch_up;
    (catch_up, records.last().unwrap().answers_checked, violations)
}

#[test]
fn a_briefing_outlasts_the_machine() {
    assert_eq!(after_rejoining(|machine| play(machine, WITH_SPONSOR)), (BRIEFED, 1, String::new()));
}

#[test]
fn so_does_one_in_a_meeting_that_was_still_open() {
    let open =
        |machine: &Machine| _ = machine.nodes[&1].watch_meeting(machine.nodes[&0].key, || brief(machine));
    assert_eq!(after_rejoining(open), (BRIEFED, 1, String::new()));
}

#[test]
fn a_node_that_was_not_briefed_still_refuses() {
    assert_eq!(after_rejoining(|machine| play(machine, WITH_TEAMMATE)), (NOT_BRIEFED, 0, String::new()));
}

#[test]
fn no_meeting_with_a_teammate_excuses_its_answer() {
    let (catch_up, _, violations) = after_rejoining(|machine| {
        play(machine, WITH_TEAMMATE);
        machine.nodes[&1].watch_meeting(machine.nodes[&2].key, || brief(machine));
    });
    assert_eq!(catch_up, NOT_BRIEFED);
    assert_tells(&violations, &["d1 answered untrusted for d5, but it cannot have caught up"]);
}

#[test]
fn a_call_that_was_given_up_before_it_was_answered_is_no_meeting() {
    let found = after_rejoining(|machine| {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut call = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        remote::send(&mut call, &(machine.run.start, machine.script.steps[WITH_TEAMMATE].line)).unwrap();
        call.shutdown(std::net::Shutdown::Both).unwrap();
        machine.answer(listener.accept().unwrap().0);
        assert!(machine.nodes[&1].state().witnessed.is_empty());
    });
    assert_eq!(found, (NOT_BRIEFED, 0, String::new()));
}

#[test]
fn a_machine_waits_for_the_last_processes_of_its_former_life() {
    let mut dying = None;
    let (.., violations) = after_rejoining(|machine| {
        let daemon = &machine.nodes[&1].daemon;
        daemon.kill();
        let (lock, log) = (daemon.folder.lock().unwrap(), daemon.log.clone());
        // It lets go once a start has been refused, or else when the lab has had ample time for one.
        dying = Some(std::thread::spawn(move || {
            let _lock = lock;
            (0..500).any(|_| {
                std::thread::sleep(std::time::Duration::from_millis(20));
                std::fs::read_to_string(&log).unwrap().contains("in_use")
            })
        }));
    });
    let was_refused = dying.unwrap().join().unwrap();
    assert_eq!((was_refused, violations.as_str()), (false, ""));
}
