//! What `status` says of other devices: whom a revocation has reached, and which teams it can answer for.

use serde_json::json;

use crate::harness::*;

#[test]
fn status_says_whom_a_revocation_has_reached_and_whom_it_has_yet_to_meet() {
    let root = Device::founder();
    let admin = root.sponsor(&[], &["--role", "admin", "--scope", "camp"]);
    let [near, far, stolen] = ["Near", "Far", "Stolen"].map(|label| admin.sponsor(&[], &["--label", label]));
    let (daemon, _near_daemon) = (admin.serve(), near.serve());
    far.meet(&daemon);
    admin.ok(&["revoke", &stolen.key(), "--yes"]);
    near.meet(&daemon);

    let reach = || admin.ok(&["status"])["revocations"][0].clone();
    eventually(|| reach()["reached"][0]["key"] == near.key());
    assert_eq!((&reach()["key"], &reach()["yet_to_meet"]), (&json!(stolen.key()), &json!([far.key()])));
    let printed = admin.plain(&["status"]).stdout;
    assert!(printed.contains(&format!("has reached  {:.8} [\"Near\" in camp]\n", near.key())), "{printed}");
    assert!(printed.contains(&format!("yet to meet  {:.8} [\"Far\" in camp]\n", far.key())), "{printed}");

    drop(daemon);
    let after_restart = reach();
    assert_eq!(after_restart["reached"].as_array().unwrap().len(), 1);
    assert_eq!(
        (&after_restart["reached"][0]["key"], &after_restart["yet_to_meet"]),
        (&json!(near.key()), &json!([far.key()]))
    );

    root.meet(&admin.serve());
    root.ok(&["revoke", &admin.key(), "--yes"]);
    let revocations = root.ok(&["status"])["revocations"].clone();
    assert_eq!(revocations.as_array().unwrap().len(), 1, "meetings no longer compare the tablet's");
    assert_eq!(revocations[0]["cut_off"].as_array().unwrap().len(), 2);
}

#[test]
fn status_says_which_teams_it_answers_for_and_since_when() {
    let root = Device::founder();
    let phone = root.sponsor(&[], &["--scope", "south"]);
    root.ok(&["roster", "sign", "north", "--empty", "--even-if-stale"]);
    let (hub, _daemon) = (root.serve(), phone.serve());
    assert!(phone.plain(&["status"]).stdout.contains("for teams  south: no\n"));

    phone.meet(&hub);
    let coverage = phone.ok(&["status"])["coverage"].clone();
    assert_eq!(coverage["all_teams"]["witness"], root.key());
    assert_eq!([0, 1].map(|place| text(&coverage["teams"][place]["team"])), ["south", "north"]);
    assert!(
        phone
            .plain(&["status"])
            .stdout
            .contains(&format!("for teams  all, as agreed with {:.8}", root.key()))
    );
}

#[test]
fn a_revoked_coordinator_concerns_every_team_of_its_region() {
    let root = Device::founder();
    let [fallen, other] = [(); 2].map(|()| root.sponsor(&[], &["--role", "admin", "--scope", "north"]));
    let [below, beside] = [&fallen, &other].map(|admin| admin.sponsor(&[], &["--scope", "north/water"]));
    root.sponsor(&[], &["--scope", "south"]);
    let hub = root.serve();
    fallen.meet(&hub);
    other.meet(&hub);
    root.ok(&["revoke", &fallen.key(), "--yes"]);

    let reach = root.ok(&["status"])["revocations"][0].clone();
    assert_eq!(reach["yet_to_meet"], json!([other.key(), beside.key()]));
    assert_eq!(reach["cut_off"], json!([below.key()]));
}
