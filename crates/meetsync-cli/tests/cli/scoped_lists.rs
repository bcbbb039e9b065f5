//! A list of one region costs the same, whatever the other regions hold.

#![cfg(target_os = "linux")]

use itertools::Itertools;
use meetsync::fact::Role;

use crate::harness::*;

const TEAMS: u64 = 2000;

fn bytes_read(daemon: &Daemon) -> u64 {
    let io = std::fs::read_to_string(format!("/proc/{}/io", daemon.pid())).unwrap();
    io.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

#[test]
#[should_panic(expected = "it goes through the made-up teams")] // Known issue: bug 12106.
fn the_table_of_one_regions_devices_does_not_cost_another_regions_teams() {
    let device = Device::founder();
    let (root, daemon) = (device.as_member(), device.serve());
    let phone = root.enroll("phone", Role::Device, "north/a");
    let thief = root.enroll("thief", Role::Admin, "south");
    let honest = [phone.enrollment(), thief.enrollment(), root.roster("north/a", 1, &[&phone])];
    device.client().add_facts(&honest).unwrap();
    let cost = || {
        eventually(|| !device.client().status().unwrap().maintaining);
        let before = bytes_read(&daemon);
        let table = device.plain(&["list", "devices", "--scope", "north"]);
        assert!(table.exit == YES && table.stdout.matches("north/a").count() == 2, "{}", table.stdout);
        bytes_read(&daemon) - before
    };
    // The daemon's other work can only add to a count.
    let least_cost = || (0..3).map(|_| cost()).min().unwrap();
    let alone = least_cost();

    let held = || device.client().status().unwrap().device.facts;
    let before = held();
    let rosters = (0..TEAMS).map(|number| thief.roster(&format!("south/{number}"), 1, &[&thief]));
    device.client().add_facts(&rosters.collect_vec()).unwrap();
    assert_eq!(held(), before + TEAMS);
    let beside = least_cost();
    assert!(beside < alone + 20 * TEAMS, "it goes through the made-up teams: {alone} bytes, then {beside}");
}
