//! A coordinator leaves, while every device runs.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use meetsync_cli::api::Answer;
use serde_json::json;

use crate::harness::{Device, ERROR, NO, STALE, YES, answering, eventually, text};

const TEAM: &str = "north/water";

/// Stops the thread that asks, even if the test fails.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn running_devices_follow_by_themselves_and_nobody_is_locked_out() {
    let root = Device::founder();
    let [leaver, successor] = [(); 2].map(|()| root.sponsor(&[], &["--role", "admin", "--scope", "north"]));
    let admin = leaver.sponsor(&[], &["--role", "admin", "--scope", TEAM, "--label", "Alma"]);
    let [tablet, stolen] = [(); 2].map(|()| admin.sponsor(&[], &["--team", TEAM, "--new-team"]));
    let app = tablet.sponsor(&[], &["--role", "subkey"]);
    admin.ok(&["revoke", &stolen.key(), "--yes"]);
    let (hub, _running) = (root.serve(), [&successor, &admin, &tablet].map(Device::serve));
    let all_meet = || [&successor, &admin, &tablet].map(|device| device.meet(&hub));
    all_meet();
    all_meet();

    let (is_over, leaver_key) = (AtomicBool::new(false), leaver.key());
    std::thread::scope(|scope| {
        let _stop = SetOnDrop(&is_over);
        scope.spawn(|| {
            let mut clients = [&root, &successor, &admin, &tablet].map(Device::client);
            let expected = [(&tablet, Answer::Allowed), (&app, Answer::Allowed), (&stolen, Answer::Denied)];
            let expected = expected.map(|(device, answer)| (device.key().parse().unwrap(), answer));
            let mut is_last_round = false;
            while !std::mem::replace(&mut is_last_round, is_over.load(SeqCst)) {
                for (client, (key, answer)) in (0..clients.len()).flat_map(|n| expected.map(|one| (n, one))) {
                    assert_eq!(clients[client].check(key, Some(&TEAM.parse().unwrap())).unwrap(), answer);
                }
            }
        });

        let invitation = text(&successor.ok(&["invite"])["invitation"]);
        let (exit, asked) = answering(&admin, &["handover", "consent", &invitation], "n\n");
        assert!(exit == ERROR && asked.contains("FOR EVER") && asked.contains("meetsync rescue"), "{asked}");
        let consent = text(&admin.ok(&["handover", "consent", &invitation, "--yes"])["consent"]);
        assert_eq!(
            root.expect(NO, &["handover", "status", &leaver_key])["to_take_over"],
            json!([admin.key()])
        );

        successor.ok(&["import", &consent]);
        let accept = ["handover", "accept", &leaver_key];
        assert_eq!(successor.error(&accept), "unconfirmed");
        assert_eq!(successor.ok(&[&accept[..], &["--except", &admin.key()]].concat())["keys"], json!([]));
        assert_eq!(successor.error(&[&accept[..], &["--yes"]].concat()), "usage");
        assert_eq!(accept_as_shown(&successor, &leaver_key)["keys"], json!([admin.key()]));
        assert_eq!(successor.ok(&accept)["keys"], json!([]));
        eventually(|| {
            all_meet();
            // On each, since a revocation overtakes the copies: see `journal/decisions/handover.md`.
            let is_complete =
                |device: &Device| device.plain(&["handover", "status", &leaver_key]).exit == YES;
            [&root, &successor, &admin, &tablet].into_iter().all(is_complete)
        });
        assert!(root.plain(&["revoke", &leaver_key, "--preview"]).stdout.contains("costs nothing"));
        root.ok(&["revoke", &leaver_key, "--yes"]);
        all_meet();
    });

    assert_eq!(tablet.expect(NO, &["check", &leaver_key])["answer"], "untrusted");
    let listed = &root.ok(&["list", "devices", "--search", "alma"])["devices"][0];
    assert_eq!((text(&listed["standing"]), text(&listed["sponsor"])), ("trusted".into(), successor.key()));
    let chains = &root.expect(NO, &["explain", &stolen.key()])["chains"];
    assert!(!chains.to_string().contains(&successor.key()), "{chains}");
}

fn accept_as_shown(successor: &Device, leaver: &str) -> serde_json::Value {
    let plan = successor.ok(&["handover", "accept", leaver, "--dry-run"]);
    successor.ok(&["handover", "accept", leaver, "--seen", &text(&plan["basis"])])
}

#[test]
fn the_keys_of_a_revoked_leaver_are_sent_to_rescue() {
    let root = Device::founder();
    let leaver = root.sponsor(&[], &["--role", "admin"]);
    let tablet = leaver.member();
    root.expect(STALE, &["handover", "accept", &leaver.key()]);
    root.ok(&["revoke", &leaver.key(), "--yes"]);
    tablet.ok(&["import", &text(&root.ok(&["export", "--urgent"])["bundle"])]);

    let invitation = text(&root.ok(&["invite"])["invitation"]);
    let consent = tablet.plain(&["handover", "consent", &invitation, "--yes", "--even-if-stale"]);
    for refused in [consent, root.plain(&["handover", "accept", &leaver.key(), "--yes"])] {
        assert!(refused.exit == ERROR && refused.stderr.contains("meetsync rescue"), "{}", refused.stderr);
    }
}

#[test]
fn accepting_shows_every_term_and_member_and_takes_no_raise_unasked() {
    let root = Device::founder();
    let daemon = root.serve();
    let leaver = root.sponsor(&[], &["--role", "admin", "--scope", "north"]);
    let (admin, stranger) = (leaver.sponsor(&[], &["--role", "admin", "--scope", TEAM]), root.member());
    leaver.ok(&["allowance", "raise", &admin.key(), "4000000", "--even-if-stale"]);
    leaver.ok(&["roster", "sign", "north/store", &stranger.key(), "--even-if-stale"]);
    admin.ok(&[
        "handover",
        "consent",
        &text(&root.ok(&["invite"])["invitation"]),
        "--yes",
        "--even-if-stale",
    ]);
    for device in [&leaver, &admin, &leaver] {
        device.meet(&daemon);
    }

    let (accept, before) = (["handover", "accept", &leaver.key()], root.ok(&["audit"]));
    let (_, shown) = answering(&root, &accept, "n\n");
    for words in ["4000000 MB", "more than once", "north/store, version 1", &stranger.key()[..8]] {
        assert!(shown.contains(words), "{shown}");
    }
    assert_eq!(root.error(&[&accept[..], &["--yes"]].concat()), "usage");
    assert_eq!(root.ok(&["audit"]), before);
    assert_eq!(answering(&root, &accept, "y\n").0, YES);
}

#[test]
fn accepting_again_takes_no_raise_unasked() {
    let root = Device::founder();
    let daemon = root.serve();
    let leaver = root.sponsor(&[], &["--role", "admin", "--scope", "north"]);
    let admin = leaver.sponsor(&[], &["--role", "admin", "--scope", TEAM]);
    let invitation = text(&root.ok(&["invite"])["invitation"]);
    admin.ok(&["handover", "consent", &invitation, "--yes", "--even-if-stale"]);
    for device in [&leaver, &admin, &leaver] {
        device.meet(&daemon);
    }
    let accept = ["handover", "accept", &leaver.key(), "--yes"];
    assert_eq!(accept_as_shown(&root, &leaver.key())["keys"], json!([admin.key()]));

    leaver.ok(&["allowance", "raise", &admin.key(), "4000000", "--even-if-stale"]);
    leaver.meet(&daemon);
    assert_eq!(root.error(&accept), "usage");
}

#[test]
fn accepting_puts_no_dropped_member_back_unasked() {
    let root = Device::founder();
    let daemon = root.serve();
    let (leaver, dropped) =
        (root.sponsor(&[], &["--role", "admin", "--scope", "north"]), root.member().key());
    root.ok(&["roster", "sign", TEAM, &root.key(), &dropped, "--even-if-stale"]);
    root.ok(&["roster", "remove", TEAM, &dropped, "--even-if-stale"]);
    leaver.meet(&daemon);
    leaver.ok(&["roster", "add", TEAM, &dropped, "--even-if-stale"]);
    leaver.meet(&daemon);

    let accept = ["handover", "accept", &leaver.key()];
    assert_eq!(root.error(&[&accept[..], &["--yes"]].concat()), "usage");
    let (exit, shown) = answering(&root, &accept, "y\n");
    assert!(exit == YES && shown.contains(&format!("LOOK: the roster of {TEAM}")), "{shown}");
}
