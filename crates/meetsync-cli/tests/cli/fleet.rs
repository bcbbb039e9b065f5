//! What headquarters sees of its fleet, and of the builds in it.

use std::time::{Duration, SystemTime};

use itertools::Itertools;
use meetsync::fact::{Body, Bulletin, Fact, Guardians, Role};
use meetsync_admin::Fleet;
use meetsync_cli::Client;
use meetsync_testkit::{Member, scope};

use crate::harness::{Device, text};

const DAY: u32 = 24 * 60 * 60;

/// Each team, how many days ago it last signed, and whether it is silent.
fn teams(fleet: &Fleet) -> Vec<(&str, Option<u32>, bool)> {
    let all = fleet.regions.iter().flat_map(|region| &region.teams);
    all.map(|it| (it.team.as_str(), it.last_signed.map(|date| (fleet.now - date) / DAY), it.silent)).collect()
}

#[test]
fn it_shows_the_bulletins_the_silent_teams_and_what_grows_by_the_word_of_trusted_keys_alone() {
    let hq = Device::founder();
    let (root, _daemon, mut client) = (hq.as_member(), hq.serve(), Client::new(&hq.dir));
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
    let enroll = |by: &Member, name: &str, role, path, days| {
        by.enroll_on(now - days * DAY, name, role, scope(path), Guardians::default())
    };
    let work = |by: &Member, date, size| by.sign_on(date, Body::Unknown { kind: 200, bytes: vec![0; size] });
    let [north, south] = ["north", "south"].map(|name| enroll(&root, name, Role::Admin, name, 100));
    let [busy, quiet, robbed, mute] = ["north/busy", "north/quiet", "north/robbed", "north/mute"]
        .map(|name| enroll(&north, name, Role::Admin, name, 90));
    let new = enroll(&south, "new", Role::Device, "south/new", 1);
    let (phone, thief) = (
        enroll(&busy, "phone", Role::Device, "north/busy", 80),
        enroll(&robbed, "thief", Role::Admin, "north/robbed/made-up", 30),
    );
    let subkey = enroll(&phone, "subkey", Role::Subkey, "north/busy", 70);
    let bulletin = north.sign_on(now - 9 * DAY, Bulletin::new([1; 32], [thief.key()]).body());
    let mut facts: Vec<Fact> =
        [&subkey, &thief, &quiet, &mute, &new].iter().flat_map(|it| it.chain.clone()).collect();
    // The newest does not come last, and one is dated a year ahead.
    facts.extend([
        work(&subkey, now - 2 * DAY, 100),
        work(&phone, now - 50 * DAY, 0),
        work(&thief, now, 9000),
    ]);
    facts.extend([work(&quiet, now - 20 * DAY, 0), work(&quiet, now + 365 * DAY, 0), bulletin.clone()]);
    client.add_facts(&facts).unwrap();

    let fleet = client.fleet(None).unwrap().shown;
    let mut expected = vec![
        ("north/busy", Some(2), false),
        ("north/mute", None, true),
        ("north/quiet", Some(20), true),
        ("north/robbed", Some(30), true),
        ("north/robbed/made-up", Some(0), false),
        ("south/new", None, false),
    ];
    assert_eq!((teams(&fleet), fleet.dated_ahead, fleet.stale.is_some()), (expected.clone(), 1, true));
    let signers = fleet.regions.iter().flat_map(|region| &region.signers);
    let signers = signers.map(|it| (it.key, it.bulletin.map(|it| (it.id, it.listed)))).collect_vec();
    assert_eq!(signers, [(root.key(), None), (north.key(), Some((bulletin.id(), 1))), (south.key(), None)]);
    let growing = |fleet: &Fleet| fleet.growing.iter().map(|it| (it.key, it.busiest, it.facts)).collect_vec();
    assert_eq!(
        growing(&fleet),
        [(robbed.key(), thief.key(), 1), (south.key(), south.key(), 1), (busy.key(), phone.key(), 1)]
    );
    let month = client.fleet(Some(Duration::from_secs((25 * DAY).into()))).unwrap().shown;
    assert_eq!(teams(&month)[2], ("north/quiet", Some(20), false));

    client.add_facts(&[robbed.revoke(&thief), work(&mute, now, 0)]).unwrap();
    expected[1] = ("north/mute", Some(0), false);
    expected.retain(|(team, ..)| *team != "north/robbed/made-up");
    for _ in 0..2 {
        let fleet = client.fleet(None).unwrap().shown;
        assert_eq!(teams(&fleet), expected);
        assert_eq!(
            growing(&fleet),
            [(south.key(), south.key(), 1), (busy.key(), phone.key(), 1), (mute.key(), mute.key(), 1)]
        );
        hq.ok(&["compact", "--yes"]);
    }
    let printed = hq.plain(&["fleet"]).stdout;
    assert!(
        printed.contains("Signed nothing in the last 7 days: 2 of 5 trusted teams")
            && printed.contains("MAY BE BEHIND"),
        "{printed}"
    );
    assert!(!printed.contains("south/new") && hq.plain(&["fleet", "--teams"]).stdout.contains("south/new"));
}

#[test]
fn ten_days_are_called_ten_days_and_no_team_is_called_silent() {
    let hq = Device::founder();
    let (root, _daemon, mut client) = (hq.as_member(), hq.serve(), Client::new(&hq.dir));
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
    let admin =
        root.enroll_on(now - 30 * DAY, "admin", Role::Admin, scope("north/water"), Guardians::default());
    client.add_facts(&admin.chain).unwrap();
    client
        .add_facts(&[admin.sign_on(now - 10 * DAY - DAY * 3 / 4, Body::Unknown { kind: 200, bytes: vec![] })])
        .unwrap();
    let printed = hq.plain(&["fleet"]).stdout;
    let row = printed.lines().find(|line| line.starts_with("north/water")).unwrap();
    assert_eq!(row.split_whitespace().join(" "), "north/water 10 days ago signed nothing");
    assert!(!printed.to_lowercase().contains("silent"), "{printed}");
}

#[test]
fn the_version_the_status_and_a_peers_report_name_the_same_build() {
    let root = Device::founder();
    let (phone, hub) = (root.member(), root.serve());
    let build = text(&root.ok(&["status"])["build"]);
    assert!(build.len() == 5 && root.plain(&["--version"]).stdout.contains(&format!("(build {build}")));
    assert!(root.plain(&["status"]).stdout.contains(&format!("build      {build}\n")));
    assert_eq!(phone.ok(&["meet", &hub.address])["peer_build"], build);
}
