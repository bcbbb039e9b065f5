//! Meetings with the programs of releases 0.1.0 and 0.2.0, replayed from the bytes that they sent.
//!
//! The device's randomness is fixed, so the handshake gives the keys and the salt of the recording. A recording holds
//! only while the device asks what it asked then. If a change of its choices breaks one, record them again with that
//! same program, which checks the meetings as it goes: `RELEASED=path cargo test record_0_2_0 -- --ignored`.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::sync::Arc;

use itertools::{Itertools, iproduct};
use meetsync::fact::{Fact, Role, file};
use meetsync::platform::{Entropy, MemoryDisk};
use meetsync::{Allowances, Device, Outcome, Platform, Session, Settings, Side};
use meetsync_testkit::network::{count_held, give, open_caught_up};
use meetsync_testkit::{VirtualClock, roots};

/// A tablet's allowance, on the side that is full. It takes about ten subkeys.
const SMALL_ALLOWANCE: u64 = 5000;

#[derive(Clone, Copy)]
struct Release {
    file: &'static str,
    gets_full_meetings: bool,
}

/// Commit `867e3b94`.
const RELEASE_0_1_0: Release = Release { file: "meetings-0.1.0.json", gets_full_meetings: false };
/// Commit `077a285c`.
const RELEASE_0_2_0: Release = Release { file: "meetings-0.2.0.json", gets_full_meetings: true };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Story {
    Same,
    /// Each side has subkeys, a revocation and an unattached revocation that the other lacks.
    Differing,
    /// A tablet has more subkeys than this side has room for, and a revoked one.
    FullHere,
    FullAtPeer,
}

struct Fixed;

impl Entropy for Fixed {
    fn seed(&self) -> std::io::Result<[u8; 32]> {
        Ok([5; 32])
    }
}

struct Scene {
    name: String,
    release: Release,
    story: Story,
    side: Side,
    device: Device,
    peers_facts: Vec<Fact>,
    /// What both sides must hold afterwards.
    due: Vec<Fact>,
}

fn scenes(release: Release) -> impl Iterator<Item = Scene> {
    let stories = [Story::Same, Story::Differing, Story::FullHere, Story::FullAtPeer];
    iproduct!(stories, [Side::Dialer, Side::Listener]).map(move |(story, side)| {
        let [root, ..] = roots();
        let [tablet, other, stolen, lost, unknown, unheard] =
            ["tablet", "other", "stolen", "lost", "unknown", "unheard"]
                .map(|name| root.enroll(name, Role::Device, "north"));
        let members = [&tablet, &other, &stolen, &lost].map(|member| member.enrollment());
        let subkey = tablet.enroll("subkey", Role::Subkey, "north");
        let flood = [vec![subkey.enrollment(), tablet.revoke(&subkey)], tablet.subkeys(30)].concat();
        let [own, peers] = match story {
            Story::Same => [vec![root.revoke(&unknown)], vec![root.revoke(&unknown)]],
            Story::Differing => [
                [tablet.subkeys(5), vec![root.revoke(&stolen), root.revoke(&unknown)]].concat(),
                [other.subkeys(5), vec![root.revoke(&lost), root.revoke(&unheard)]].concat(),
            ],
            Story::FullHere => [vec![root.revoke(&unknown)], flood],
            Story::FullAtPeer => [flood, vec![root.revoke(&unheard)]],
        };
        let is_due = |fact: &&Fact| match release.gets_full_meetings {
            true => story == Story::Differing || fact.as_revocation().is_some(),
            // Each side takes only the revocations of keys that it knows.
            false => fact.revoked_key().is_some_and(|key| [stolen.key(), lost.key()].contains(&key)),
        };
        let due = own.iter().chain(&peers).filter(is_due).cloned().collect();
        let platform = Platform {
            clock: Arc::new(VirtualClock::default()),
            entropy: Arc::new(Fixed),
            ..Platform::on(Arc::new(MemoryDisk::default()))
        };
        let mut allowances = Allowances::default();
        if story == Story::FullHere {
            allowances.device_bytes = SMALL_ALLOWANCE;
        }
        let device =
            open_caught_up(platform, &root, root.identity(), Settings { allowances, ..Settings::default() });
        give(&device, &[&members[..], &own].concat());
        let peers_facts = [&members[..], &peers].concat();
        Scene { name: format!("{story:?}, as the {side:?}"), release, story, side, device, peers_facts, due }
    })
}

impl Scene {
    fn outcome(&self) -> Outcome {
        if !self.release.gets_full_meetings {
            Outcome::Refused
        } else if matches!(self.story, Story::Same | Story::Differing) {
            Outcome::Complete
        } else {
            Outcome::Partial
        }
    }

    fn check(&self, session: Session) {
        assert!(session.is_over(), "{}: {:?}", self.name, session.report());
        let report = session.finish();
        assert_eq!(report.outcome, self.outcome(), "{}: {report:?}", self.name);
        assert_eq!(count_held(&self.device, &self.due), self.due.len(), "{}", self.name);
        assert!(self.release.gets_full_meetings || !report.witnessed, "{}", self.name);
    }
}

#[test]
fn release_0_1_0_swaps_revocations_in_either_role() {
    replay(RELEASE_0_1_0);
}

#[test]
fn release_0_2_0_gets_a_full_meeting_in_either_role() {
    replay(RELEASE_0_2_0);
}

fn replay(release: Release) {
    let recorded: BTreeMap<String, Vec<String>> =
        serde_json::from_slice(&std::fs::read(super::super::path_of(release.file)).unwrap()).unwrap();
    for scene in scenes(release) {
        let mut session = scene.device.meet(scene.side).unwrap();
        while session.transmit().is_some() {}
        for flight in &recorded[&scene.name] {
            session.receive(&hex::decode(flight).unwrap());
            while session.transmit().is_some() {}
        }
        scene.check(session);
    }
}

#[test]
#[ignore = "needs the program of release 0.1.0"]
fn record_0_1_0() {
    record_meetings(RELEASE_0_1_0);
}

#[test]
#[ignore = "needs the program of release 0.2.0"]
fn record_0_2_0() {
    record_meetings(RELEASE_0_2_0);
}

fn record_meetings(release: Release) {
    let recorded: BTreeMap<_, _> =
        scenes(release).map(|scene| (scene.name.clone(), record(&scene))).collect();
    let text = serde_json::to_string_pretty(&recorded).unwrap() + "\n";
    std::fs::write(super::super::path_of(release.file), text).unwrap();
}

fn record(scene: &Scene) -> Vec<String> {
    let (folder, [_, peer, _]) = (tempfile::tempdir().unwrap(), roots());
    let write = |name: &str, bytes: &[u8]| {
        std::fs::write(folder.path().join(name), bytes).unwrap();
        std::fs::set_permissions(folder.path().join(name), PermissionsExt::from_mode(0o600)).unwrap();
    };
    write("secret.key", hex::encode(peer.secret.seed()).as_bytes());
    write("credentials", &scene.device.credentials(&peer.key()).unwrap().encode());
    let part = file::encode(&scene.peers_facts);
    let (length, hash) = ((part.len() as u32).to_le_bytes(), blake3::hash(&part));
    write("facts", &[b"MSB1", &length[..], &part, &hash.as_bytes()[..4], &[0; 4]].concat());
    if scene.story == Story::FullAtPeer {
        write("config.toml", format!("device_allowance_bytes = {SMALL_ALLOWANCE}\n").as_bytes());
    }
    let program = |arguments: &[&str]| {
        let mut command = Command::new(std::env::var("RELEASED").unwrap());
        command
            .current_dir(folder.path())
            .args(["--dir", ".", "--json"])
            .args(arguments)
            .stdout(Stdio::piped());
        command
    };
    assert!(program(&["import", "--yes", "facts"]).status().unwrap().success());

    let (mut child, mut link) = if scene.side == Side::Listener {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let child = program(&["meet", &listener.local_addr().unwrap().to_string()]).spawn().unwrap();
        (child, listener.accept().unwrap().0)
    } else {
        let mut child = program(&["serve", "--listen", "127.0.0.1:0"]).spawn().unwrap();
        let line = BufReader::new(child.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let address = serde_json::from_str::<serde_json::Value>(&line).unwrap()["listen"].clone();
        (child, TcpStream::connect(address.as_str().unwrap()).unwrap())
    };
    let (mut session, mut flights, mut buffer) =
        (scene.device.meet(scene.side).unwrap(), Vec::new(), [0; 65536]);
    loop {
        link.write_all(&std::iter::from_fn(|| session.transmit()).concat()).unwrap();
        let length @ 1.. = link.read(&mut buffer).unwrap() else { break };
        session.receive(&buffer[..length]);
        flights.push(hex::encode(&buffer[..length]));
    }
    drop(link);
    scene.check(session);
    if scene.side == Side::Dialer {
        child.kill().unwrap();
    }
    let said = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    let outcome = serde_json::to_string(&scene.outcome()).unwrap();
    assert!(scene.side == Side::Dialer || said.contains(&outcome), "{}: {said}", scene.name);
    assert!(program(&["export", "exported"]).output().unwrap().status.success());
    let exported = std::fs::read(folder.path().join("exported")).unwrap();
    let is_held = |fact: &Fact| exported.windows(fact.bytes().len()).contains(&fact.bytes());
    assert!(scene.due.iter().all(is_held), "{}: the peer lacks a fact", scene.name);
    flights
}
