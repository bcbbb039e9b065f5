//! What an answer rests on, and whose word a new device takes.

use meetsync_cli::{Config, DeviceFolder};
use serde_json::json;

use crate::harness::*;
use crate::watching::page;

#[test]
fn each_answer_says_with_whom_it_was_agreed_and_when() {
    let root = Device::founder();
    let phone = root.member();
    root.ok(&["roster", "sign", "north", &phone.key(), "--even-if-stale"]);
    phone.ok(&["name", "hq", &root.key()]);
    let (hub, _daemon) = (root.serve(), phone.serve());
    phone.meet(&hub);

    let questions: [(i32, &[&str]); 4] = [
        (YES, &["check", "self"]),
        (YES, &["check", "self", "--team", "north"]),
        (NO, &["check", "hq", "--team", "north"]),
        (YES, &["roster", "show", "north"]),
    ];
    for (exit, question) in questions {
        assert_eq!(phone.expect(exit, question)["witness"], root.key());
        eventually(|| phone.expect(exit, question)["age_seconds"].as_u64().unwrap() > 0);
        assert!(phone.plain(question).stderr.contains("As agreed with hq ("));
    }
    assert_eq!(phone.plain(&["check", "self"]).stdout, "trusted\n");
}

#[test]
fn a_new_device_and_a_further_root_are_confirmed_by_their_first_witness() {
    let (root, further, restored) = (Device::new(), Device::new(), Device::new());
    let key = text(&further.ok(&["key"])["key"]);
    let welcome = text(&root.ok(&["found", "--root", &key])["welcome"]);
    // The same key, put back from a copy: nothing says that it has never had a store.
    DeviceFolder::create_unjoined(&restored.dir, &further.folder().secret().unwrap(), &Config::default())
        .unwrap();
    let [phone, neighbour] = [(); 2].map(|()| root.member());
    neighbour.meet(&root.serve());
    let next_door = neighbour.serve();
    for root in [&further, &restored] {
        root.ok(&["accept", &welcome]);
    }
    for (device, is_confirmed) in [(&phone, true), (&further, true), (&restored, false)] {
        device.meet(&next_door);
        assert_eq!(device.ok(&["status"])["confirmed"], is_confirmed);
    }
}

#[test]
fn a_wiped_device_that_has_met_one_branch_says_so_and_what_would_confirm_it() {
    let root = Device::founder();
    let [phone, neighbour] = [(); 2].map(|()| root.member());
    std::fs::remove_dir_all(phone.folder().store()).unwrap();
    let (hub, next_door, _daemon) = (root.serve(), neighbour.serve(), phone.serve());
    neighbour.meet(&hub);

    assert!(phone.plain(&["meet", &next_door.address]).stderr.contains("not confirmed yet"));
    let status = phone.ok(&["status"]);
    assert_eq!((&status["caught_up"], &status["confirmed"]), (&json!(true), &json!(false)));
    assert!(phone.plain(&["status"]).stdout.contains("confirmed  no"));
    assert!(page(&phone, "/v1/metrics").contains("\nmeetsync_confirmed 0\n"));
    phone.ok(&["check", &root.key()]);
    let refused = &phone.expect(STALE, &["check", &neighbour.key()])["error"];
    assert_eq!(refused["stale"], json!({"reason": "unconfirmed", "branch": neighbour.key()}));
    assert!(text(&refused["message"]).contains("a confirmed device outside that branch"));

    phone.meet(&hub);
    assert!(phone.plain(&["status"]).stdout.contains("confirmed  yes"));
    phone.ok(&["check", &neighbour.key()]);
}
