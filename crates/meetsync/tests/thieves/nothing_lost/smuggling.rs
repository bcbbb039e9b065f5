//! Records of the log, with good checksums, inside a fact of the thief's. A repair that steps over damage to that
//! fact, byte by byte, comes upon them.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::Device;
use meetsync::fact::{Body, Fact, FactId, Role};
use meetsync::platform::{Disk, File, MemoryDisk};
use meetsync_admin::DeviceExt;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain, settings};
use meetsync_testkit::{Member, Network};

use crate::bulk::{dock, says_yes, work_of};

/// A whole record's flags, nonce, checksum of the fact, form and length, and then the fields of its fact before the body.
const HEADER_BYTES: u64 = 1 + 4 + 4 + 3 + 77;

/// `packed` with the checksum that makes it a record of `fact` at `at`, in format 13, which is still read.
fn checksummed(at: u64, packed: &[u8], fact: &[u8]) -> Vec<u8> {
    let checksum = crc32fast::hash(&[&at.to_le_bytes(), packed, fact].concat());
    [packed, &checksum.to_le_bytes()].concat()
}

/// `facts` as whole records, each a commit, that are to lie from `at` on.
fn records(at: u64, facts: &[Fact]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for fact in facts {
        let packed = [&[0xa2, 0][..], &postcard::to_stdvec(fact.bytes()).unwrap(), &[0; 4]].concat();
        bytes.extend(checksummed(at + bytes.len() as u64, &packed, fact.bytes()));
    }
    bytes
}

fn wrapper(thief: &Member, bytes: Vec<u8>) -> Fact {
    thief.sign_on(0, Body::Unknown { kind: 200, bytes })
}

/// A device that tells the thief where its log ends. Else the thief guesses, 30,000 times within a device's allowance.
struct Victim<'a> {
    net: &'a Network,
    disk: Arc<MemoryDisk>,
    device: Device,
    closed: Arc<dyn File>,
    log: Arc<dyn File>,
    log_start: u64,
}

impl<'a> Victim<'a> {
    fn new(net: &'a Network) -> Self {
        let disk = Arc::new(MemoryDisk::default());
        let device = net.device_on(disk.clone(), &net.teams[20][4], &[]);
        // A snapshot begins a new segment.
        device.snapshot(&MemoryDisk::default()).unwrap();
        let segments = disk.list().unwrap().into_iter().filter(|name| name.starts_with("facts-")).sorted();
        let (closed, log) = segments.collect_tuple().unwrap();
        let log_start = u64::from_str_radix(&log["facts-".len()..], 16).unwrap();
        let [closed, log] = [closed, log].map(|name| disk.open(&name).unwrap());
        Self { net, disk, device, closed, log, log_start }
    }

    fn end(&self) -> u64 {
        self.log_start + self.log.size().unwrap()
    }

    /// Takes a fact of the thief's, whose `body` is made for the place where it will lie, and flips two bits of it, since
    /// a repair would correct one.
    fn take_and_damage(&self, thief: &Member, body: impl FnOnce(u64) -> Vec<u8>) {
        let at = self.end();
        give(&self.device, &[wrapper(thief, body(at + HEADER_BYTES))]);
        self.flip(at, 0xc0);
    }

    fn flip(&self, at: u64, bit: u8) {
        let mut byte = [0];
        self.log.read_at(&mut byte, at - self.log_start).unwrap();
        self.log.write_at(&[byte[0] ^ bit], at - self.log_start).unwrap();
    }

    /// Restarts it, and has it find and mend any damage.
    fn mended(self) -> Self {
        drop(self.device);
        let device = self.net.restart(self.disk.clone(), &self.net.teams[20][4], settings());
        drop(device.audit(&mut |_, _| {}));
        maintain(&device);
        Self { device, ..self }
    }
}

/// A device that took a fact with `smuggled` inside, had two bits of it flipped, and has mended its store.
/// If the segment before `overlaps` its own, the repair moves the records first.
fn after_damage(net: &Network, thief: &Member, smuggled: &[Fact], overlaps: bool) -> Device {
    let victim = Victim::new(net);
    victim.take_and_damage(thief, |at| records(at, smuggled));
    if overlaps {
        victim.closed.write_at(&[0], victim.closed.size().unwrap()).unwrap();
    }
    victim.mended().device
}

/// As if `by` had signed it.
fn forged(net: &Network, by: &Member, real: &Fact) -> Fact {
    let mut bytes = net.sign(by, real.body().clone()).bytes().to_vec();
    *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
    Fact::decode(&bytes).unwrap()
}

#[test]
fn a_repair_takes_no_forged_record_from_inside_a_damaged_fact() {
    let net = Network::new();
    let (thief, honest) = (&net.teams[0][4], &net.teams[1][0]);
    let (by_root, by_thief) = (net.enroll(&net.root, Role::Admin), net.enroll(thief, Role::Admin));
    let smuggled = [
        forged(&net, &net.root, &by_root.enrollment()),
        by_thief.enrollment(),
        forged(&net, &net.coordinators[1], &net.revoke(&net.coordinators[1], honest)),
    ];
    for overlaps in [false, true] {
        let victim = after_damage(&net, thief, &smuggled, overlaps);
        let trusted =
            [&by_root, &by_thief].map(|puppet| victim.trust().unwrap().looks_trusted(&puppet.key()).unwrap());
        assert_eq!((trusted, is_revoked(&victim, honest)), ([false; 2], false));
        dock(&victim, &net.device(&net.root, &[]));
        assert!(says_yes(&victim, honest));
    }
}

/// Its right cannot be judged during the repair, since its author is enrolled only later.
#[test]
fn nor_does_a_compaction_put_one_in_force_that_was_left_waiting() {
    let net = Network::new();
    let thief = &net.teams[0][4];
    let subkey = net.enroll(thief, Role::Subkey);
    let puppet = net.enroll(&subkey, Role::Admin);
    let victim = after_damage(&net, thief, &[puppet.enrollment()], false);
    let other = &net.teams[1];
    let dropped = net.enroll(&other[1], Role::Subkey).enrollment();
    give(&victim, &[subkey.enrollment(), dropped.clone(), net.roster(&other[0], 1, &[])]);
    give(&victim, &[net.revoke(&net.coordinators[1], &other[0])]);
    victim.compact(&mut |_, _| {}).unwrap();
    assert_eq!(victim.fact(&dropped.id()).unwrap(), None);
    assert!(!victim.trust().unwrap().looks_trusted(&puppet.key()).unwrap());
}

/// One bit turns the record into a shorter one, of a subkey, whose checksum the thief has put in place. So the
/// first bytes that fail a check lie behind the forged records.
#[test]
fn nor_is_one_taken_that_comes_before_any_sign_of_damage() {
    const BODY_BYTES: usize = 1000;
    let net = Network::new();
    let (thief, puppet) = (&net.teams[0][4], net.enroll(&net.root, Role::Admin));
    for (overlaps, is_acknowledged) in [(false, true), (true, true), (false, false)] {
        let victim = Victim::new(&net);
        // The fact's length becomes the distance to its author's signer summary, which is found among these zeros.
        give(&victim.device, &[wrapper(thief, vec![0; 2 * BODY_BYTES])]);
        let (at, blank) = (victim.end(), wrapper(thief, vec![0; BODY_BYTES]));
        let stored = postcard::to_stdvec(blank.bytes()).unwrap();
        let packed = [&[0xa2, 2], &stored[..2 + 164 + 1 + 4]].concat();
        let [date, signature, key, consent] =
            [0..4, 4..68, 68..100, 100..164].map(|field| &blank.bytes()[field]);
        let (header, date) = (&blank.bytes()[2..7], date.iter().rev().copied().collect_vec());
        let subkey =
            [&[3, 1], header, &[0; 64], &date, &[1], key, &[2], &[0; 8], consent, signature].concat();
        let mut bytes = checksummed(at, &packed, &subkey);
        bytes.extend(records(at + bytes.len() as u64, &[forged(&net, &net.root, &puppet.enrollment())]));
        bytes.resize(HEADER_BYTES as usize + BODY_BYTES, 0);
        let (head, mut old_head) = (victim.disk.open("head").unwrap(), vec![0; 8192]);
        let len = head.read_at(&mut old_head, 0).unwrap();
        give(&victim.device, &[wrapper(thief, bytes.split_off(HEADER_BYTES as usize))]);
        // As that bit leaves a record of format 13, which an upgraded store may still have.
        victim.log.write_at(&bytes, at - victim.log_start).unwrap();
        // A start takes bad bytes beyond the head for a torn write, and makes no repair.
        if !is_acknowledged {
            head.write_at(&old_head[..len], 0).unwrap();
            victim.disk.remove("acknowledged").unwrap();
        }
        if overlaps {
            victim.closed.write_at(&[0], victim.closed.size().unwrap()).unwrap();
        }
        assert!(!victim.mended().device.trust().unwrap().looks_trusted(&puppet.key()).unwrap());
    }
}

/// An honest enrollment, well signed, with a signer summary that names another key. What that admin signs later is packed
/// against the signer summary.
#[test]
fn a_false_signer_summary_costs_no_fact_that_is_acknowledged_later() {
    let net = Network::new();
    let (thief, admin) = (&net.teams[0][4], net.admin(&net.coordinators[1], "r1/new"));
    let victim = Victim::new(&net);
    victim.take_and_damage(thief, |at| {
        let fact = admin.enrollment();
        // The fact that ends at the signer summary is then one that begins in the bytes before the record.
        let mut outer = wrapper(thief, vec![0; 4 + fact.bytes().len() - 64]).bytes()[..77].to_vec();
        let start = outer.len();
        outer.extend([&[0xa0, 1][..], &postcard::to_stdvec(fact.bytes()).unwrap()].concat());
        let summary =
            [&(outer.len() as u16).to_le_bytes()[..], &[7; 32], &FactId::of(&outer).0, &[0]].concat();
        let packed = [&outer[start..], &summary].concat();
        [&outer[..start], &checksummed(at + start as u64, &packed, fact.bytes())].concat()
    });
    let victim = victim.mended();
    let subkey = net.enroll(&admin, Role::Subkey);
    let later = [admin.enrollment(), subkey.enrollment(), net.revoke(&admin, &subkey)];
    give(&victim.device, &later);
    assert_eq!(count_held(&victim.mended().device, &later), later.len());
}

/// The thief need not know where its fact lies.
#[test]
fn what_only_looks_like_a_roster_costs_a_repair_little() {
    let net = Network::new();
    let cost = |body: Vec<u8>| {
        let victim = Victim::new(&net);
        victim.take_and_damage(&net.teams[0][4], |_| body);
        work_of(|| drop(victim.mended()))
    };
    // It has 16,000 members, all on one signer summary among the zeros before it.
    let roster = [&[0xa0, 3, 68][..], &[0; 70], &[0x80, 0x7d], &[68], &[0; 16_010]].concat();
    let body = [&[0; 70][..], &roster].concat();
    assert!(cost(body.clone()) < 2 * cost(vec![0; body.len()]));
}

/// A roster of the thief's, well signed, says where two honest keys have their signer summaries. One place reads right only as a
/// signer summary, and the other only as the end of a fact. An honest roster that was packed against both could not be read.
#[test]
fn nor_do_false_places_of_signer_summaries() {
    let net = Network::new();
    let (thief, team) = (&net.teams[0][0], &net.teams[1]);
    let victim = Victim::new(&net);
    let first_summary = victim.end() + HEADER_BYTES;
    let summary =
        |member: &Member| [&[0; 2][..], &member.key().0, &member.enrollment().id().0, &[0]].concat();
    let only_a_summary = [&summary(&team[1])[..66], &[1, b'!']].concat();
    let summaries = [only_a_summary, summary(thief), team[2].enrollment().bytes().into(), vec![0; 67]];
    let [as_summary, signer, _, as_fact] =
        [0, 1, 2, 3].map(|n| first_summary + summaries[..n].concat().len() as u64);
    give(&victim.device, &[wrapper(thief, summaries.concat())]);
    victim.take_and_damage(thief, |at| {
        let mut bytes = Vec::new();
        for (member, summary) in [(&team[1], as_summary), (&team[2], as_fact)] {
            let (at, roster) =
                (at + bytes.len() as u64, net.roster(thief, summary, std::slice::from_ref(member)));
            let signature = &roster.bytes()[roster.bytes().len() - 64..];
            let packed = [
                postcard::to_stdvec(&(0xa0u8, 3u8, at - signer, roster.date().to_le_bytes())).unwrap(),
                signature.into(),
                postcard::to_stdvec(&(Some(&thief.scope), summary, vec![at - summary], 0u8)).unwrap(),
            ];
            bytes.extend(checksummed(at, &packed.concat(), roster.bytes()));
        }
        bytes
    });
    let victim = victim.mended();
    // The device reads the thief's rosters to pass them on.
    dock(&victim.device, &net.device(&net.root, &[]));
    let honest = [net.roster(&team[0], 1, &team[1..3])];
    give(&victim.device, &honest);
    assert_eq!(count_held(&victim.mended().device, &honest), 1);
}
