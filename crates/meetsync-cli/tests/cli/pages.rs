//! Long lists come in pages, and cost what they return.

use itertools::Itertools;
use meetsync::fact::Role;
use serde_json::Value;

use crate::harness::*;

#[test]
fn the_pages_of_each_list_add_up_to_the_whole() {
    let device = Device::founder();
    let (root, _daemon) = (device.as_member(), device.serve());
    for team in ["north", "north-east", "north/a", "north/b", "north/b/c", "south"] {
        let admin = root.enroll(&format!("admin of {team}"), Role::Admin, team);
        let [kept, lost] =
            ["kept", "lost"].map(|name| admin.enroll(&format!("{name} in {team}"), Role::Device, team));
        let again = root.enroll(&format!("kept in {team}"), Role::Device, "west");
        let enrollments = [&admin, &kept, &lost, &again].map(|key| key.enrollment());
        let others = [admin.roster(team, 1, &[&kept]), admin.revoke(&lost)];
        device.client().add_facts(&[&enrollments[..], &others].concat()).unwrap();
    }
    for (what, counts) in [("devices", [19, 12]), ("teams", [6, 4]), ("revocations", [6, 4])] {
        for (list, count) in
            [&["list", what][..], &["list", what, "--scope", "north"]].into_iter().zip(counts)
        {
            let rows =
                |page: &Value| page[what].as_array().unwrap().iter().map(Value::to_string).collect_vec();
            let whole = rows(&device.ok(list));
            assert_eq!(whole.len(), count, "{list:?}");
            let (mut paged, mut from) = (Vec::new(), Vec::new());
            while paged.len() < count {
                let exit = if paged.len() + 2 < count { NO } else { YES };
                let words =
                    list.iter().copied().chain(["--limit", "2"]).chain(from.iter().map(String::as_str));
                let page = device.expect(exit, &words.collect_vec());
                assert_eq!(page["next"].is_null(), exit == YES);
                paged.extend(rows(&page));
                from =
                    page["next"].as_str().map_or(Vec::new(), |next| vec!["--from".to_owned(), next.into()]);
            }
            // A key with two enrollments may be on the page of the other.
            assert_eq!(paged.iter().sorted().collect_vec(), whole.iter().sorted().collect_vec(), "{list:?}");
            assert!(what == "devices" || paged == whole);
        }
    }
    assert_eq!(device.error(&["list", "revocations", "--from", &device.key()]), "unknown_cursor");
    assert_eq!(device.error(&["list", "devices", "--from", "north"]), "bad_request");
}

#[cfg(target_os = "linux")]
#[test]
fn the_list_of_revocations_does_not_read_those_of_subkeys() {
    let device = Device::founder();
    let (root, daemon) = (device.as_member(), device.serve());
    let [phone, lost] = ["phone", "lost"].map(|name| root.enroll(name, Role::Device, "north"));
    let apps = (0..2000).map(|number| phone.enroll(&number.to_string(), Role::Subkey, "north"));
    let mut facts = vec![phone.enrollment(), lost.enrollment(), root.revoke(&lost)];
    facts.extend(apps.flat_map(|app| [app.enrollment(), phone.revoke(&app)]));
    device.client().add_facts(&facts).unwrap();
    let reads = || {
        assert_eq!(device.ok(&["list", "revocations"])["revocations"].as_array().unwrap().len(), 1);
        eventually(|| !device.client().status().unwrap().maintaining);
        let io = std::fs::read_to_string(format!("/proc/{}/io", daemon.pid())).unwrap();
        io.lines().find_map(|line| line.strip_prefix("syscr: ")).unwrap().parse::<u64>().unwrap()
    };
    let before = reads();
    let second = reads() - before;
    assert!(second < 200, "{second} reads");
}
