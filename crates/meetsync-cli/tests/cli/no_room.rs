//! What a full subtree has kept out causes no wrong answer, whatever a thief does in its own.

use meetsync::fact::{Body, Fact, Role};
use meetsync_cli::Config;
use meetsync_testkit::Member;

use crate::allowances::enroll;
use crate::harness::*;

const DEVICE_BYTES: usize = 20_000;
const TEAM_BYTES: usize = 200_000;

/// A root that has room for anything, and two phones with small allowances.
struct Stage {
    root: Device,
    phone: Device,
    friend: Device,
    founder: Member,
    hub: Daemon,
    daemons: Vec<Daemon>,
}

fn junk(by: &Member, count: usize, len: usize) -> Vec<Fact> {
    let fact = |kind| by.sign_on(kind as u32, Body::Unknown { kind: 200, bytes: vec![0; len] });
    (0..count).map(fact).collect()
}

impl Stage {
    fn new() -> Self {
        let root = Device::founder();
        let [phone, friend] = [(); 2].map(|()| root.member());
        let (hub, mut daemons) = (root.serve(), Vec::new());
        for device in [&friend, &phone] {
            device.configure(Config {
                device_allowance_bytes: DEVICE_BYTES as u64,
                team_allowance_bytes: TEAM_BYTES as u64,
                ..Config::default()
            });
            daemons.push(device.serve());
            device.meet(&hub);
        }
        Self { founder: root.as_member(), root, phone, friend, hub, daemons }
    }

    fn give_phones(&self, facts: &[Fact]) {
        for device in [&self.phone, &self.friend] {
            device.client().add_facts(facts).unwrap();
        }
    }

    /// A new key of the root's, below which the phone has no room, and knows that.
    fn full(&self, role: Role, scope: &str) -> Member {
        let member = enroll(&self.founder, role, scope);
        let allowance = if role == Role::Admin { TEAM_BYTES } else { DEVICE_BYTES };
        let filling =
            [vec![member.enrollment()], junk(&member, allowance / 1000, 1000), junk(&member, 20, 0)];
        self.give_phones(&filling.concat());
        self.hear(&[vec![member.enrollment()], junk(&member, 1, 2000)].concat());
        member
    }

    fn hear(&self, facts: &[Fact]) {
        self.root.client().add_facts(facts).unwrap();
        assert_eq!(self.phone.ok(&["meet", &self.hub.address])["outcome"], "partial");
    }

    fn raise(&self, member: &Member) {
        self.give_phones(&[self.founder.amend_on(1, member, |terms| terms.allowance_mb = 50).enrollment()]);
    }

    /// The exit code of a question to the phone, after a complete meeting with its friend.
    fn ask(&self, question: &[&str]) -> i32 {
        self.phone.meet(&self.daemons[0]);
        self.phone.plain(question).exit
    }
}

#[test]
fn a_full_tablets_next_subkey_is_not_denied() {
    let stage = Stage::new();
    let subkey = enroll(&stage.full(Role::Device, "north/a"), Role::Subkey, "north/a");
    stage.hear(&[subkey.enrollment()]);
    assert_eq!(stage.ask(&["check", &subkey.key().to_string()]), STALE);
}

/// Whether the phone refuses about a team whose next roster came beside so many admins of a thief's.
fn awaits_roster_beside(puppets: usize) -> bool {
    let stage = Stage::new();
    let [thief, admin] = ["north/a", "north/b"].map(|team| stage.full(Role::Admin, team));
    // The roster's turn comes after the thief's.
    let mut news = junk(&admin, 10, 3000);
    news.extend((0..puppets).map(|_| enroll(&thief, Role::Admin, "north/a").enrollment()));
    news.push(admin.roster_on(0, 8, []));
    stage.hear(&news);
    stage.raise(&admin);
    stage.ask(&["roster", "show", "north/b"]) == STALE
}

#[test]
fn a_thiefs_admins_do_not_hide_another_teams_roster() {
    assert_eq!([0, 20].map(awaits_roster_beside), [true; 2]);
}

/// What the phone says of a subkey that it was sent with its revocation, and that its friend brings alone after a raise.
fn verdict_after(fault: impl Fn(&Device)) -> i32 {
    let mut stage = Stage::new();
    let tablet = stage.full(Role::Device, "north/a");
    let stolen = enroll(&tablet, Role::Subkey, "north/a");
    stage.hear(&[stolen.enrollment(), tablet.revoke(&stolen)]);
    stage.daemons.pop();
    fault(&stage.phone);
    stage.daemons.push(stage.phone.serve());
    stage.raise(&tablet);
    stage.friend.client().add_facts(&[stolen.enrollment()]).unwrap();
    stage.ask(&["check", &stolen.key().to_string()])
}

/// The files in one of the phone's folders that have revocations.
fn files_with_revocations(phone: &Device, folder: &str) -> Vec<std::path::PathBuf> {
    let has_them = |name: &str| ["facts-", "home-", "revocations-"].iter().any(|it| name.starts_with(it));
    let all = std::fs::read_dir(phone.dir.join(folder)).unwrap().map(Result::unwrap);
    all.filter(|file| has_them(&file.file_name().to_string_lossy())).map(|file| file.path()).collect()
}

#[test]
fn one_lost_or_damaged_file_does_not_lose_a_revocation_that_waits_for_its_key() {
    let homes = |phone: &Device| {
        let files = files_with_revocations(phone, "store").into_iter();
        files.filter(|file| file.file_name().unwrap().to_string_lossy().starts_with("home-"))
    };
    let lose = |phone: &Device| homes(phone).for_each(|file| std::fs::remove_file(file).unwrap());
    let damage = |phone: &Device| homes(phone).for_each(|file| std::fs::write(file, [0; 64]).unwrap());
    let lose_each_in_turn = |phone: &Device| {
        files_with_revocations(phone, "store.revocations")
            .iter()
            .for_each(|it| std::fs::remove_file(it).unwrap());
        drop(phone.serve());
        lose(phone);
    };
    assert_eq!([verdict_after(|_| ()), verdict_after(lose), verdict_after(damage)], [NO; 3]);
    assert_eq!(verdict_after(lose_each_in_turn), NO);
    let lose_all_in_the_store = |phone: &Device| {
        files_with_revocations(phone, "store").iter().for_each(|it| std::fs::remove_file(it).unwrap());
        // Any command repairs the store first.
        phone.plain(&["status"]);
    };
    assert_eq!(verdict_after(lose_all_in_the_store), NO);
}

/// What the phone says of a subkey whose revocation waits, after it is given a snapshot that has only the enrollment.
fn verdict_after_snapshot(provision: impl Fn(&Device, &str)) -> i32 {
    let mut stage = Stage::new();
    let tablet = stage.full(Role::Device, "north/a");
    let (stolen, snapshot) = (enroll(&tablet, Role::Subkey, "north/a"), stage.root.path("snapshot"));
    stage.root.client().add_facts(&[stolen.enrollment()]).unwrap();
    stage.root.ok(&["snapshot", &snapshot]);
    stage.hear(&[tablet.revoke(&stolen)]);
    stage.daemons.pop();
    provision(&stage.phone, &snapshot);
    stage.daemons.push(stage.phone.serve());
    stage.raise(&tablet);
    stage.friend.client().add_facts(&[stolen.enrollment()]).unwrap();
    stage.ask(&["check", &stolen.key().to_string()])
}

#[test]
fn a_snapshot_that_enrolls_its_key_does_not_lose_a_revocation_that_waits() {
    let verdicts = [
        verdict_after_snapshot(|_, _| ()),
        verdict_after_snapshot(|phone, snapshot| _ = phone.ok(&["provision", snapshot])),
        verdict_after_snapshot(|phone, snapshot| _ = phone.ok(&["provision", snapshot, "--same-machine"])),
        verdict_after_snapshot(|phone, snapshot| {
            phone.ok(&["provision", snapshot]);
            std::fs::remove_dir_all(phone.dir.join("store.revocations")).unwrap();
        }),
    ];
    assert_eq!(verdicts, [NO; 4]);
}

#[test]
fn nor_does_an_enrollment_that_came_while_its_other_copies_were_out_of_sight() {
    let mut stage = Stage::new();
    let tablet = stage.full(Role::Device, "north/a");
    let stolen = enroll(&tablet, Role::Subkey, "north/a");
    stage.hear(&[stolen.enrollment(), tablet.revoke(&stolen)]);
    stage.daemons.pop();
    let mut files =
        ["store", "store.revocations"].map(|it| files_with_revocations(&stage.phone, it)).concat();
    files.retain(|file| !file.file_name().unwrap().to_string_lossy().starts_with("facts-"));
    files.sort_by_key(|file| std::cmp::Reverse(file.metadata().unwrap().len()));
    let home = std::fs::read(&files[0]).unwrap();
    files.iter().for_each(|file| std::fs::remove_file(file).unwrap());
    stage.daemons.push(stage.phone.serve());
    stage.give_phones(&[stolen.enrollment()]);
    stage.daemons.pop();
    std::fs::write(&files[0], home).unwrap();
    stage.daemons.push(stage.phone.serve());
    stage.raise(&tablet);
    assert_eq!(stage.ask(&["check", &stolen.key().to_string()]), NO);
}
