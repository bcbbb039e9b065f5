//! An admin's tools, where the field guide does not go: mistakes, refusals and the questions that are asked.

use image::imageops::{FilterType, blur, overlay, resize, rotate90};
use meetsync::fact::{Role, SecretKey, Signer};
use serde_json::json;

use crate::harness::*;

fn standing(device: &Device, key: &str) -> String {
    let explanation = device.plain(&["--json", "explain", key]).stdout;
    text(&serde_json::from_str::<serde_json::Value>(&explanation).unwrap()["standing"])
}

#[test]
fn revoking_shows_what_falls_and_what_comes_back_before_it_asks() {
    let root = Device::founder();
    let admin = root.sponsor(&["--name", "alma"], &["--role", "admin"]);
    let dropped = root.sponsor(&["--name", "dan"], &["--team", "team", "--new-team"]);
    let facts = [admin.forge_roster(2), admin.forge_enrollment(&SecretKey::from_seed([1; 32]), Role::Device)];
    root.ok(&["add", &root.file("facts", meetsync::fact::file::encode(facts))]);

    let (exit, shown) = answering(&root, &["revoke", "alma"], "n\n");
    let lets_in = format!("LETS IN dan ({:.8})", dropped.key());
    for words in [&admin.key(), "Cut off for good: 1 device.", "version 2 goes", &lets_in, "[y/N]"] {
        assert!(shown.contains(words), "{shown}");
    }
    assert_eq!((exit, standing(&root, "alma").as_str()), (ERROR, "trusted"));
    assert_eq!(answering(&root, &["revoke", "alma"], "y\n").0, YES);
    assert_eq!(standing(&root, "alma"), "revoked");
    assert!(
        dropped
            .plain(&["revoke", &root.key(), "--yes"])
            .stderr
            .contains(&format!("do it on {:.8}", root.key()))
    );
}

#[test]
fn a_key_is_named_by_a_nickname_or_by_digits_that_fit_no_other() {
    let root = Device::founder();
    let ana = root.sponsor(&["--name", "ana"], &[]);
    let impostor = root.sponsor(&["--name", "ana"], &[]);
    assert_eq!(root.ok(&["name"])["names"], json!({ "ana": ana.key() }));
    assert_eq!(root.error(&["name", "ana", &impostor.key()]), "usage");
    for bad in ["self", "facade", "аna", "a b"] {
        assert_eq!(root.error(&["name", bad, &ana.key()]), "usage");
    }
    assert_eq!(root.expect(STALE, &["explain", &impostor.key()[..7]])["key"], impostor.key());
    assert_eq!(root.error(&["explain", &impostor.key()[..5]]), "usage");

    let mut seen = std::collections::HashMap::new();
    let secrets = (0u64..).map(|n| SecretKey::from_seed(std::array::from_fn(|i| n.to_le_bytes()[i % 8])));
    let twin =
        |secret: SecretKey| Some([seen.insert(format!("{:.6}", secret.key()), secret.clone())?, secret]);
    let twins = secrets.filter_map(twin).next().unwrap();
    let enrollments = twins.each_ref().map(|secret| root.forge_enrollment(secret, Role::Device));
    root.ok(&["add", &root.file("twins", meetsync::fact::file::encode(enrollments))]);
    let refused = root.plain(&["revoke", &format!("{:.6}", twins[0].key()), "--yes"]);
    assert!(
        refused.exit == ERROR && twins.iter().all(|twin| refused.stderr.contains(&twin.key().to_string()))
    );

    std::fs::write(root.dir.join("names.toml"), "damaged").unwrap();
    assert_eq!(root.error(&["revoke", "ana", "--yes"]), "bad_folder");
    assert_eq!(root.plain(&["revoke", &ana.key(), "--yes"]).exit, YES);
}

#[test]
fn a_qr_code_is_read_from_a_photo_and_from_the_terminal() {
    let root = Device::founder();
    let shown = root.plain(&["invite", "--qr", "--qr-file", &root.path("code.png")]).stderr;

    let code = rotate90(&image::open(root.path("code.png")).unwrap().into_luma8());
    let mut photo = image::GrayImage::from_pixel(1600, 1200, [120].into());
    overlay(&mut photo, &resize(&code, 830, 900, FilterType::Triangle), 400, 100);
    photo.enumerate_pixels_mut().for_each(|(x, _, grey)| grey[0] = grey[0] / 2 + (x / 20) as u8);
    blur(&photo, 1.5).save(root.path("photo.jpg")).unwrap();

    let rows: Vec<Vec<char>> = shown.lines().skip(1).map(|line| line.chars().collect()).collect();
    let is_dark =
        |x: u32, y: u32| ['█', ['▀', '▄'][y as usize % 2]].contains(&rows[y as usize / 2][x as usize]);
    let pixel = |x, y| [if is_dark(x / 4, y / 4) { 0 } else { 255 }].into();
    let screen = image::GrayImage::from_fn(rows[0].len() as u32 * 4, rows.len() as u32 * 8, pixel);
    screen.save(root.path("screen.png")).unwrap();
    for name in ["photo.jpg", "screen.png"] {
        Device::new().ok(&["join", &root.path(name)]);
    }

    image::GrayImage::new(700, 1).save(root.path("blank.png")).unwrap();
    let cut = root.file("cut.png", &std::fs::read(root.path("code.png")).unwrap()[..200]);
    for bad in [root.path("blank.png"), cut] {
        assert_eq!(Device::new().error(&["join", &bad]), "usage");
    }
    assert_eq!(root.error(&["invite", "--qr-file", &root.path("code.png")]), "bad_folder");
}

#[test]
fn a_paper_revokes_nothing_until_someone_agrees_to_import_it() {
    let root = Device::founder();
    let [tablet, finder] = [(); 2].map(|()| root.member());
    let held = root.ok(&["audit"]);
    let paper = text(&root.ok(&["revoke", &tablet.key(), "--for-later", "--yes"])["paper"]);
    assert_eq!(root.ok(&["audit"]), held);

    assert_eq!(answering(&finder, &["import", &paper], "\n").0, ERROR);
    assert_eq!(standing(&finder, &tablet.key()), "unknown");
    assert_eq!(answering(&finder, &["import", &paper], "y\n").0, YES);
    assert_eq!(standing(&finder, &tablet.key()), "revoked");
}

#[test]
fn a_bundle_is_verified_and_is_no_meeting() {
    let root = Device::founder();
    let [tablet, far] = [(); 2].map(|()| root.member());
    assert_eq!(root.error(&["export", "--urgent"]), "usage");
    root.ok(&["revoke", &tablet.key(), "--yes"]);
    root.ok(&["export", &root.path("all")]);
    assert_eq!(root.error(&["export", "--urgent", "--max-bytes", "225"]), "usage");
    assert_eq!(root.ok(&["export", "--urgent", "--max-bytes", "233"])["bytes"], 226);

    let whole = std::fs::read(root.path("all")).unwrap();
    for (length, so_far) in [(200, "unknown"), (300, "revoked")] {
        assert_eq!(far.error(&["import", &far.file("cut", &whole[..length])]), "usage");
        assert_eq!(standing(&far, &tablet.key()), so_far);
    }
    let mut forged = root.forge_roster(1).bytes().to_vec();
    forged[76] ^= 1;
    let forged = far.file("forged", meetsync_admin::bundle::encode(&[forged]).unwrap());
    assert_eq!(far.expect(ERROR, &["import", &forged])["refusals"][0]["code"], "badly_signed");
    assert_eq!(Device::founder().expect(ERROR, &["import", &root.path("all")])["stored"], 0);

    let _daemon = far.serve();
    far.ok(&["import", &root.path("all")]);
    assert_eq!(far.ok(&["audit"]), root.ok(&["audit"]));
    far.expect(STALE, &["check", "self"]);
}

#[test]
fn a_rescue_keeps_the_store_and_grants_no_more_than_the_admin_agrees_to() {
    let root = Device::founder();
    let stolen = root.sponsor(&[], &["--role", "admin"]);
    let deputy = stolen.sponsor(&[], &["--role", "admin", "--scope", "team", "--team", "team", "--new-team"]);
    let hub = root.serve();
    stolen.meet(&hub);
    deputy.meet(&hub);
    let (old, held) = (deputy.key(), deputy.ok(&["status"])["facts"].clone());
    root.ok(&["revoke", &stolen.key(), "--yes"]);
    let invitation = text(&root.ok(&["invite"])["invitation"]);

    let lost = deputy.ok(&["rescue", &invitation, "--yes", "--give-up-key"]);
    assert_eq!(deputy.ok(&["rescue", &invitation, "--yes"]), lost);
    assert_ne!(deputy.key(), old);
    assert_eq!(deputy.ok(&["status"])["facts"], held);
    let (exit, shown) = answering(&root, &["enroll", &text(&lost["request"]), "--even-if-stale"], "y\nn\n");
    assert!(
        exit == YES && shown.contains("Sign that roster?") && shown.contains("It is not signed"),
        "{shown}"
    );
    let explanation = root.plain(&["explain", &deputy.key(), "--team", "team"]).stdout;
    assert!(explanation.contains("a device of team") && explanation.contains("roster add"), "{explanation}");
    deputy.meet(&hub);
    assert_eq!(deputy.folder().credentials().unwrap().unwrap().chain.len(), 1);

    let thiefs = text(&stolen.ok(&["rescue", &invitation, "--yes", "--give-up-key"])["request"]);
    assert_eq!(root.error(&["enroll", &thiefs, "--even-if-stale", "--yes"]), "usage");
    root.ok(&["enroll", &thiefs, "--even-if-stale", "--even-if-revoked", "--yes"]);
}

#[test]
fn a_roster_is_changed_one_key_at_a_time() {
    let root = Device::founder();
    let ana = root.sponsor(&["--name", "ana"], &["--team", "team", "--new-team"]);
    root.ok(&["roster", "add", "team", "self", "--even-if-stale"]);
    let roster = root.ok(&["roster", "remove", "team", "self", "--even-if-stale"]);
    assert_eq!((&roster["body"]["version"], &roster["body"]["members"]), (&json!(3), &json!([ana.key()])));
    assert_eq!(root.error(&["roster", "remove", "team", "self", "--even-if-stale"]), "usage");
}

#[test]
fn bash_completes_commands_and_options() {
    let nobody = Device::new();
    let script = nobody.plain(&["completions", "bash"]).stdout
        + "COMP_WORDS=(meetsync revoke --for); COMP_CWORD=2; _meetsync meetsync --for revoke; echo $COMPREPLY";
    let completed = std::process::Command::new("bash").arg(nobody.file("script", script)).output().unwrap();
    assert_eq!(completed.stdout, b"--for-later\n");
}
