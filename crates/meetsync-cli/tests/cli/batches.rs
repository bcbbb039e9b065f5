//! A folder of requests, enrolled against a sheet.

use std::time::Instant;

use itertools::Itertools;
use meetsync::fact::{Consent, Guardians, RescueProof, Signer};
use meetsync::ticket::{Request, Ticket};
use meetsync_testkit::secret;
use serde_json::{Value, json};

use crate::harness::{Device, ERROR, NO, STALE, YES, text};

fn key(name: &str) -> String {
    secret(name).key().to_string()
}

struct Office {
    admin: Device,
    blank: Request,
}

impl Office {
    fn new() -> Self {
        let admin = Device::founder().sponsor(&[], &["--role", "admin", "--scope", "north"]);
        std::fs::create_dir(admin.path("requests")).unwrap();
        let (network, sponsor) =
            (admin.folder().identity().unwrap().charter.id(), admin.key().parse().unwrap());
        let consent = Consent::sign(&secret("nobody"), network, sponsor, Guardians::default()).unwrap();
        Self { admin, blank: Request { network, sponsor, consent, name: None, rescue: None } }
    }

    fn request(&self, name: &str) -> Request {
        let Request { network, sponsor, .. } = self.blank;
        let consent = Consent::sign(&secret(name), network, sponsor, Guardians::default()).unwrap();
        Request { network, sponsor, consent, name: None, rescue: None }
    }

    fn receive(&self, names: &[&str]) {
        names.iter().for_each(|name| self.put(name, &self.request(name)));
    }

    fn put(&self, name: &str, request: &Request) {
        self.admin.file(&format!("requests/{name}.txt"), request.to_text());
    }

    #[track_caller]
    fn run(&self, exit: i32, sheet: &str, options: &[&str]) -> Value {
        let (requests, sheet) = (self.admin.path("requests"), self.admin.file("sheet.csv", sheet));
        self.admin.expect(exit, &[&["enroll-all", &requests, &sheet], options].concat())
    }

    fn facts(&self) -> u64 {
        self.admin.ok(&["status"])["facts"].as_u64().unwrap()
    }

    fn members(&self, team: &str) -> Vec<String> {
        let teams = self.admin.ok(&["list", "teams", "--scope", team]);
        teams["teams"][0]["roster"]["members"].as_array().unwrap().iter().map(text).collect()
    }
}

const SIGN: &[&str] = &["--yes", "--even-if-stale", "--new-teams"];
/// As a spreadsheet saves it where the comma is the decimal sign.
const SHEET: &str = "\u{feff}Request;Label;Team;Role;Notes\r\n\
    a;Ana Pérez;north/water;admin;leads\r\nb;محمد;north/water;;\r\n;;;;\r\nc.txt;\"Tablet; 3\";north/food;;\r\n";

#[test]
fn a_batch_signs_one_roster_for_each_team_and_only_once() {
    let office = Office::new();
    office.receive(&["a", "b", "c", "stranger"]);
    let before = office.facts();
    let dry = office.run(YES, SHEET, &["--dry-run"]);
    assert_eq!(
        (&dry["rosters"], &dry["unlisted"]),
        (&json!(["north/food", "north/water"]), &json!(["stranger.txt"]))
    );
    assert_eq!(office.run(ERROR, SHEET, &["--yes", "--even-if-stale"])["error"]["code"], "usage");
    assert_eq!(office.run(ERROR, SHEET, &["--new-teams", "--even-if-stale"])["error"]["code"], "unconfirmed");
    office.run(STALE, SHEET, &["--yes", "--new-teams"]);
    // Nobody is asked about what would then be refused.
    office.run(STALE, SHEET, &["--new-teams"]);
    assert_eq!(office.facts(), before);

    assert_eq!(office.run(YES, SHEET, SIGN)["enrolled"], dry["enrolled"]);
    assert_eq!(office.run(YES, SHEET, &[])["already_enrolled"], dry["enrolled"]);
    assert_eq!(office.facts(), before + 3 + 2 * 2, "three enrollments, and two rosters with their edits");
    assert_eq!(office.members("north/water"), ["a", "b"].map(key).into_iter().sorted().collect_vec());
    let ana = &office.admin.ok(&["list", "devices", "--search", "perez"])["devices"][0];
    assert_eq!(["key", "role", "scope"].map(|field| text(&ana[field])), [&key("a"), "admin", "north/water"]);
}

#[test]
fn a_second_run_finishes_the_first_and_undoes_nothing_that_was_done_since() {
    let office = Office::new();
    let sheet = "request,team\na,north/t\nb,north/t\nc,north/t\nd,north/t\n";
    office.receive(&["a", "b"]);
    office.run(NO, sheet, SIGN);
    office.admin.ok(&["revoke", &key("a"), "--yes"]);
    // Without a and b, and with c, as a run that was cut short after its rosters leaves it.
    office.admin.ok(&["roster", "sign", "north/t", &key("c"), "--even-if-stale"]);

    office.receive(&["c"]);
    let second = office.run(NO, sheet, SIGN);
    assert_eq!((&second["enrolled"][0]["key"], &second["rosters"]), (&json!(key("c")), &json!([])));
    office.receive(&["d"]);
    assert_eq!(office.run(NO, sheet, SIGN)["left_out"].as_array().unwrap().len(), 2);
    assert_eq!(office.members("north/t"), ["c", "d"].map(key).into_iter().sorted().collect_vec());
}

#[test]
fn a_bad_request_is_left_out_and_spoils_no_other() {
    let office = Office::new();
    office.receive(&["good", "swapped", "original"]);
    office.put("clone", &office.request("original"));
    let consent = Consent { key: secret("forged").key(), ..office.request("good").consent };
    office.put("forged", &Request { consent, ..office.request("good") });
    office.put("elsewhere", &Request { sponsor: secret("other").key(), ..office.request("elsewhere") });
    let rescue = RescueProof::sign(&secret("old"), office.blank.network, secret("rescue").key()).ok();
    office.put("rescue", &Request { rescue, ..office.request("rescue") });
    office.admin.file("requests/damaged", "meetsync-request:AAAA");

    let bad = ["original", "clone", "forged", "elsewhere", "rescue", "damaged", "../sheet.csv"];
    let rows = bad.iter().map(|name| format!("{name},north/t,\n")).join("");
    let sheet =
        format!("request,team,key\ngood,north/t,{:.8}\nswapped,north/t,{}\n{rows}", key("good"), key("true"));
    assert_eq!(office.run(NO, &sheet, SIGN)["left_out"].as_array().unwrap().len(), 1 + bad.len());
    assert_eq!(office.members("north/t"), [key("good")]);
}

#[test]
fn a_mistake_in_the_sheet_stops_all_of_it() {
    let office = Office::new();
    office.receive(&["a", "b"]);
    let (before, too_long) = (office.facts(), format!("b,,,{}", "é".repeat(33)));
    for row in ["b,south/t,,", "b,North,,", "b,,boss,", "b,,admin,", "a,,,", ",north/t,,", &too_long] {
        let refused = office.run(ERROR, &format!("request,team,role,label\na,north/t,,\n{row}\n"), SIGN);
        assert!(text(&refused["error"]["message"]).contains("row 3: "), "{refused}");
    }
    assert_eq!(office.facts(), before);
}

#[test]
fn a_real_device_takes_its_welcome_and_the_label_that_it_asked_for() {
    let (office, tablet) = (Office::new(), Device::new());
    let request = tablet.ok(&["join", &text(&office.admin.ok(&["invite"])["invitation"]), "--label", "Вера"]);
    office.admin.file("requests/t1", text(&request["request"]));
    office.run(YES, "request\nt1\n", &[SIGN, &["--welcomes", &office.admin.path("out")]].concat());
    tablet.ok(&["accept", &office.admin.path("out/t1.welcome")]);
    assert!(tablet.plain(&["status"]).stdout.contains(r#"["Вера" in north]"#));
}

/// The figures of `journal/decisions/fleet-tools.md`.
#[test]
#[ignore = "a measurement: run it with --ignored --nocapture"]
fn forty_thousand() {
    let office = Office::new();
    let mut sheet = "request,label,team,role\n".to_owned();
    for n in 0..40_000 {
        office.receive(&[&format!("t{n}")]);
        sheet += &format!(
            "t{n},Tablette n° {n},north/team-{},{}\n",
            n / 16,
            if n % 16 == 0 { "admin" } else { "" }
        );
    }
    let timed = |what: &str, work: &dyn Fn() -> Value, list: &str, expected: usize| {
        let started = Instant::now();
        let result = work();
        println!("{what}: {:.1?}", started.elapsed());
        assert_eq!(result[list].as_array().unwrap().len(), expected);
    };
    timed("dry run", &|| office.run(YES, &sheet, &["--dry-run"]), "enrolled", 40_000);
    timed("run", &|| office.run(YES, &sheet, SIGN), "rosters", 2_500);
    timed("second run", &|| office.run(YES, &sheet, SIGN), "already_enrolled", 40_000);
    timed("list devices", &|| office.admin.ok(&["list", "devices"]), "devices", 40_002);
    timed("list teams", &|| office.admin.ok(&["list", "teams"]), "teams", 2_500);
    timed("search", &|| office.admin.ok(&["list", "devices", "--search", "n° 39999"]), "devices", 1);
}

#[test]
fn a_dry_run_says_what_the_real_one_will_need() {
    let office = Office::new();
    office.receive(&["a"]);
    let dry_run = |label: &str| {
        let sheet = office.admin.file("sheet.csv", format!("request,label,team\na,{label},north/t\n"));
        office.admin.plain(&["enroll-all", &office.admin.path("requests"), &sheet, "--dry-run"]).stderr
    };
    let advice = dry_run("Ana");
    assert!(advice.contains("--new-teams") && advice.contains("--even-if-stale"), "{advice}");
    assert!(!advice.contains("members' secret"), "{advice}");
    assert!(dry_run(&"प".repeat(30)).contains("21 of its 30 characters fit"));
}

#[test]
fn an_admin_that_its_new_devices_cannot_meet_is_told_the_way_out() {
    let (root, admin, tablet) = (Device::founder(), Device::new(), Device::new());
    let request_of = |device: &Device, sponsor: &Device| {
        text(&device.ok(&["join", &text(&sponsor.ok(&["invite"])["invitation"])])["request"])
    };
    // The root stays offline, and its bundle does not hold the members' secret.
    let enrolled =
        root.ok(&["enroll", &request_of(&admin, &root), "--role=admin", "--even-if-stale", "--yes"]);
    root.ok(&["export", &root.path("facts")]);
    admin.ok(&["import", &root.path("facts")]);
    let advice = admin.plain(&["enroll", &request_of(&tablet, &admin), "--even-if-stale", "--yes"]).stderr;
    assert!(advice.contains("a new device cannot meet it yet"), "{advice}");
    let daemon = admin.serve();
    let refused = tablet.plain(&["meet", &daemon.address]).stdout;
    assert!(refused.contains("a welcome from its own sponsor"), "{refused}");

    admin.ok(&["accept", &text(&enrolled["welcome"])]);
    tablet.meet(&daemon);
}
