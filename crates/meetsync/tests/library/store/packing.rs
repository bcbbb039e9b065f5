//! Packed records give every fact back byte for byte, and damage to one costs no other.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::limits::{MAX_GUARDIANS, MAX_LABEL_BYTES, MAX_SCOPE_BYTES};
use meetsync::fact::{Body, Consent, Enrollment, Fact, FactId, Guardians, Key, Role, Roster};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{DiskError, Error, WhenStale};
use meetsync_admin::DeviceExt;
use meetsync_testkit::{FaultyDisk, Member, key, roots, scope, secret};
use proptest::prelude::*;

use super::assert_holds;
use crate::support::tamper::{self, copy_of};
use crate::support::{Phone, settings};

/// A signer summary is the length of the fact before it, then the key, the id and the scope.
const SUMMARY_KEY: usize = 2;
const SUMMARY_FIXED_BYTES: usize = 67;

/// What an enrollment may have beyond the usual.
#[derive(Clone, Debug, Default)]
struct Extras {
    label_bytes: usize,
    guardians: usize,
    /// Its scope is filled up to so many bytes, if its sponsor's is shorter.
    scope_bytes: usize,
    allowance_mb: u32,
}

fn enroll(sponsor: &Member, name: &str, role: Role, extras: &Extras) -> Member {
    let above = sponsor.scope.as_str();
    let scope = match extras.scope_bytes.saturating_sub(above.len() + 1) {
        0 => sponsor.scope.clone(),
        more => scope(format!("{above}/{}", "x".repeat(more)).trim_start_matches('/')),
    };
    let guardians = (0..extras.guardians).map(|n| key(&format!("guardian{n}")));
    let guardians = Guardians::new(guardians, extras.guardians.min(1) as u8);
    let consent = Consent::sign(&secret(name), sponsor.charter.id(), sponsor.key(), guardians).unwrap();
    let (label, allowance_mb) = ("l".repeat(extras.label_bytes).parse().ok(), extras.allowance_mb);
    let body = Enrollment { label, allowance_mb, ..Enrollment::new(consent, role, scope.clone()) };
    let chain = [&sponsor.chain[..], &[sponsor.sign(Body::Enrollment(body))]].concat();
    Member { chain, scope, ..Member::without_chain(name, &sponsor.charter) }
}

fn is_stored_whole(disk: &dyn Disk, fact: &Fact) -> bool {
    let (segment, offset) = tamper::locate(disk, fact);
    tamper::contents(disk)[&segment][offset..].starts_with(fact.bytes())
}

/// The segment with the signer summary of an enrollment, and where that begins.
fn summary_of(disk: &dyn Disk, enrollment: &Fact) -> (String, usize) {
    let (segment, offset) = tamper::locate(disk, enrollment);
    (segment, offset + enrollment.bytes().len())
}

/// Every form of record, in two segments.
struct Fixture {
    root: Member,
    members: [Member; 3],
    facts: Vec<Fact>,
    phone: Phone,
}

impl Fixture {
    fn new() -> Self {
        let [root, ..] = roots();
        let admin = root.enroll("admin", Role::Admin, "n");
        let [one, other, gone] = ["one", "other", "gone"].map(|name| admin.enroll(name, Role::Device, "n"));
        let usual = one.enroll("usual", Role::Subkey, "n");
        let extras = Extras { label_bytes: 3, guardians: 1, scope_bytes: 5, allowance_mb: 1 };
        let special = enroll(&other, "special", Role::Subkey, &extras);
        let unknown = admin.enroll("unknown", Role::Device, "n");
        let mut facts = [&admin, &one, &other, &gone, &usual, &special].map(Member::enrollment).to_vec();
        let phone = Phone::caught_up(&root).holding(&facts[..2]).holding(&facts[2..4]);
        // Records refer only to signer summaries that the index has on disk.
        phone.tidy();
        let phone = phone.holding(&facts[4..5]);
        phone.snapshot(&MemoryDisk::default()).unwrap();
        let packed =
            [admin.roster("n", 1, &[&one, &other]), admin.roster("n/below", 2, &[&one, &other, &unknown])];
        let whole = [
            one.revoke(&usual),
            other.revoke(&special),
            admin.revoke(&gone),
            admin.revoke(&usual),
            admin.notice(&admin.revoke(&unknown)),
            one.sign(Body::Unknown { kind: 200, bytes: vec![7; 9] }),
        ];
        facts.extend([&packed[..], &whole].concat());
        let phone = phone.holding(&facts[..8]).holding(&facts);
        assert!(!facts[4..6].iter().chain(&packed).any(|fact| is_stored_whole(&*phone.disk, fact)));
        assert!(facts[..4].iter().chain(&whole).all(|fact| is_stored_whole(&*phone.disk, fact)));
        Self { root, members: [admin, one, other], facts, phone }
    }

    /// The facts whose records a repair cannot find after `spoil`. All others must be back in force with those.
    fn lost_to(&self, spoil: impl FnOnce(&dyn Disk)) -> Vec<Fact> {
        let disk = tamper::without_wal(&*self.phone.disk);
        spoil(&*disk);
        let phone = self.mended(disk);
        let lost = lacking(&phone, &self.facts);
        assert_eq!(phone.status().unwrap().caught_up, lost.is_empty());
        assert_holds(&phone.holding(&lost).restart(), &self.facts);
        lost
    }

    /// It must find the damage, and give no wrong fact before.
    fn mended(&self, disk: Arc<dyn Disk>) -> Phone {
        let phone = Phone::on(disk, &self.root, settings());
        for fact in &self.facts {
            match phone.fact(&fact.id()) {
                Ok(held) => assert_eq!(held.as_ref().map(Fact::bytes), Some(fact.bytes())),
                Err(error) => assert!(matches!(error, Error::Disk(DiskError::Damaged(_)))),
            }
        }
        assert!(matches!(phone.audit(&mut |_, _| {}), Err(Error::Disk(DiskError::Damaged(_)))));
        phone.tidy();
        phone
    }
}

/// Those of `facts` that are neither in force nor waiting for their `via`. It must have no others.
fn lacking(phone: &Phone, facts: &[Fact]) -> Vec<Fact> {
    let waiting = phone.pending_facts().unwrap().map(Result::unwrap);
    let held: HashSet<_> =
        waiting.chain(phone.arrivals(0, usize::MAX).unwrap().facts).map(|it| it.id()).collect();
    assert!(held.is_subset(&facts.iter().map(Fact::id).collect()));
    facts.iter().filter(|fact| !held.contains(&fact.id())).cloned().collect()
}

fn places_in_log(disk: &dyn Disk) -> impl Iterator<Item = (String, usize)> {
    let segments = tamper::contents(disk).into_iter().filter(|(name, _)| name.starts_with("facts-"));
    segments.flat_map(|(name, bytes)| (0..bytes.len()).map(move |offset| (name.clone(), offset)))
}

#[test]
fn a_flipped_bit_costs_nothing() {
    let fixture = Fixture::new();
    let sound = tamper::contents(&*fixture.phone.disk);
    for (name, offset) in places_in_log(&*fixture.phone.disk) {
        let disk = copy_of(&*fixture.phone.disk);
        tamper::flip_bit(&*disk, &name, offset);
        let phone = fixture.mended(disk);
        assert!(tamper::contents(&*phone.disk)[&name] == sound[&name], "a bit at {offset} of {name}");
        assert!(phone.status().unwrap().caught_up, "a bit at {offset} of {name}");
        assert_holds(&phone, &fixture.facts);
    }
}

#[test]
fn a_spoilt_byte_costs_one_fact_unless_it_is_in_a_signer_summary() {
    let fixture = Fixture::new();
    let is_in_summary = |name: &String, offset: usize| {
        let mut summaries = fixture.facts[..4].iter().map(|fact| summary_of(&*fixture.phone.disk, fact));
        summaries.any(|(segment, summary)| {
            segment == *name && (summary..=summary + SUMMARY_FIXED_BYTES).contains(&offset)
        })
    };
    let mut losses = HashSet::new();
    for (name, offset) in places_in_log(&*fixture.phone.disk) {
        let lost = fixture.lost_to(|disk| tamper::spoil_byte(disk, &name, offset));
        assert_eq!(
            lost.len(),
            usize::from(!is_in_summary(&name, offset)),
            "{offset} of {name} cost {lost:?}"
        );
        losses.extend(lost.iter().map(Fact::id));
    }
    assert_eq!(losses.len(), fixture.facts.len());
}

#[test]
fn a_roster_takes_each_member_from_whichever_copy_is_left() {
    let fixture = Fixture::new();
    for [first, second] in fixture.members.iter().map(Member::enrollment).array_combinations() {
        for (without_fact, without_summary) in [(&first, &second), (&second, &first)] {
            let lost = fixture.lost_to(|disk| {
                let (segment, summary) = summary_of(disk, without_summary);
                disk.open(&segment).unwrap().write_at(&[0; SUMMARY_FIXED_BYTES], summary as u64).unwrap();
                let (segment, fact) = tamper::locate(disk, without_fact);
                // In its key, where it still decodes.
                tamper::spoil_byte(disk, &segment, fact + 90);
                tamper::remove_index(disk);
            });
            assert_eq!(lost, [first.clone(), second.clone()]);
        }
    }
}

#[test]
fn only_all_three_copies_take_along_what_rests_on_them_and_nothing_else() {
    let fixture = Fixture::new();
    let spoil_both = |disk: &dyn Disk| {
        let (segment, summary) = summary_of(disk, &fixture.members[1].enrollment());
        tamper::flip_bit(disk, &segment, summary - 1);
        tamper::flip_bit(disk, &segment, summary + SUMMARY_KEY);
    };
    assert_eq!(fixture.lost_to(spoil_both), fixture.facts[1..2]);
    let lost = fixture.lost_to(|disk| {
        spoil_both(disk);
        tamper::remove_index(disk);
    });
    // The device, its subkey, and the two rosters that list it.
    assert_eq!(lost, [1, 4, 6, 7].map(|place| fixture.facts[place].clone()));
}

#[test]
fn nothing_new_rests_on_a_record_that_a_repair_gave_up() {
    let Fixture { members: [admin, one, other], facts, phone, .. } = Fixture::new();
    let (segment, summary) = summary_of(&*phone.disk, &one.enrollment());
    tamper::spoil_byte(&*phone.disk, &segment, summary - 1);
    phone.audit(&mut |_, _| {}).unwrap_err();
    phone.tidy();
    let phone = phone.holding(&facts);
    assert_holds(&phone, &facts);
    phone.release_memory().unwrap();
    let later = [admin.roster("n", 3, &[&one, &other])];
    let phone = phone.holding(&later);

    tamper::flip_bit(&*phone.disk, &segment, summary + SUMMARY_KEY);
    phone.audit(&mut |_, _| {}).unwrap_err();
    // Or the spare signer summary would make up for it.
    tamper::remove_index(&*phone.disk);
    phone.tidy();
    assert_eq!(phone.fact(&later[0].id()).unwrap().as_ref(), Some(&later[0]));
}

#[test]
fn a_segment_from_another_history_hides_no_signer_summary_and_a_bad_sector_in_it_ends_the_repair() {
    let fixture = Fixture::new();
    let astray = Phone::caught_up(&fixture.root).holding(&fixture.facts[..1]);
    astray.snapshot(&MemoryDisk::default()).unwrap();
    let foreign = fixture.members[0].subkeys(3);
    let astray = astray.holding(&foreign);
    let (name, offset) = tamper::locate(&*astray.disk, &foreign[0]);

    let disk = copy_of(&*fixture.phone.disk);
    disk.create(&name).unwrap().write_at(&tamper::contents(&*astray.disk)[&name], 0).unwrap();
    tamper::remove_index(&*disk);
    let disk = Arc::new(FaultyDisk::holding(tamper::contents(&*disk)));
    let phone = Phone::on(disk.clone(), &fixture.root, settings());
    disk.spoil(&name, offset);
    assert!(matches!(phone.maintain(), Err(Error::Disk(DiskError::Io(_)))));
    disk.stop_failing();
    phone.tidy();
    assert_holds(&phone.restart(), &[fixture.facts, foreign].concat());
}

#[test]
fn what_a_device_signs_itself_stays_whole_through_a_compaction() {
    let Fixture { root, members: [admin, one, _], facts, .. } = Fixture::new();
    let junk = root.enroll("junk", Role::Device, "n");
    let cut_off = [junk.enrollment(), junk.subkeys(1).remove(0), root.revoke(&junk)];
    let phone = Phone::caught_up(&admin).holding(&facts[..4]);
    phone.release_memory().unwrap();
    let phone = phone.holding(&facts).holding(&cut_off);
    let own = phone.sign_roster(scope("n"), None, vec![one.key()], WhenStale::SignAnyway).unwrap();
    assert!(is_stored_whole(&*phone.disk, &own));
    assert_eq!(phone.compact(&mut |_, _| {}).unwrap().dropped_facts, 1);
    assert!(is_stored_whole(&*phone.disk, &own) && !is_stored_whole(&*phone.disk, &facts[6]));
}

/// Numbers choose among the members so far, and a name that comes again is a second enrollment of its key.
#[derive(Clone, Debug)]
enum Step {
    Enroll {
        sponsor: usize,
        name: u8,
        role: Role,
        extras: Extras,
    },
    Roster {
        admin: usize,
        version: u64,
        listed: usize,
        unknown: usize,
        is_for_its_scope: bool,
    },
    Revoke {
        target: usize,
        by_sponsor: bool,
    },
    NewSegment,
    /// Of one copy of a member's enrollment, which leaves a gap in the log.
    Repair {
        member: usize,
        of_summary: bool,
    },
}

fn step() -> impl Strategy<Value = Step> {
    let edges = |most: usize| prop_oneof![3 => Just(0), 1 => Just(most), 1 => most - 2..=most, 1 => 0..=most];
    let extras =
        (edges(MAX_LABEL_BYTES), edges(MAX_GUARDIANS), edges(MAX_SCOPE_BYTES + 1), edges(u32::MAX as usize));
    let extras = extras.prop_map(|(label_bytes, guardians, scope_bytes, allowance)| Extras {
        label_bytes,
        guardians,
        scope_bytes: scope_bytes.min(MAX_SCOPE_BYTES),
        allowance_mb: allowance as u32,
    });
    let role = prop::sample::select(vec![Role::Admin, Role::Device, Role::Subkey, Role::Subkey]);
    prop_oneof![
        8 => (any::<usize>(), 0..24u8, role, extras)
            .prop_map(|(sponsor, name, role, extras)| Step::Enroll { sponsor, name, role, extras }),
        4 => (any::<(usize, u64, bool)>(), prop_oneof![0..8usize, 62..67usize], 0..3usize).prop_map(
            |((admin, version, is_for_its_scope), listed, unknown)| {
                Step::Roster { admin, version, listed, unknown, is_for_its_scope }
            }
        ),
        4 => any::<(usize, bool)>().prop_map(|(target, by_sponsor)| Step::Revoke { target, by_sponsor }),
        1 => Just(Step::NewSegment),
        1 => any::<(usize, bool)>().prop_map(|(member, of_summary)| Step::Repair { member, of_summary }),
    ]
}

struct Story {
    phone: Phone,
    /// Each with its sponsor.
    members: Vec<(Member, Member)>,
    /// Enough devices for the longest roster, whose signer summaries lie far apart.
    crowd: Vec<Key>,
    facts: Vec<Fact>,
    repaired: HashSet<FactId>,
}

impl Story {
    fn new() -> Self {
        let [root, ..] = roots();
        let admin = root.enroll("admin", Role::Admin, "");
        let crowd = (0..66).map(|n| admin.enroll(&format!("crowd{n}"), Role::Device, "n")).collect_vec();
        let facts = [&admin].into_iter().chain(&crowd).map(Member::enrollment).collect_vec();
        let (phone, crowd) =
            (Phone::caught_up(&root).holding(&facts), crowd.iter().map(Member::key).collect());
        Self { phone, members: vec![(admin, root)], crowd, facts, repaired: HashSet::new() }
    }

    /// One whose role passes, which the first always does.
    fn member(&self, number: usize, passes: impl Fn(Role) -> bool) -> (Member, Member) {
        let role = |member: &Member| member.enrollment().as_enrollment().unwrap().role;
        let able = self.members.iter().filter(|(member, _)| passes(role(member))).collect_vec();
        able[number % able.len()].clone()
    }

    fn take(&mut self, step: Step) {
        let fact = match step {
            Step::Enroll { sponsor, name, role, extras } => {
                let may_enroll = |own| own == Role::Admin || (own, role) == (Role::Device, Role::Subkey);
                let (sponsor, name) = (self.member(sponsor, may_enroll).0, name.to_string());
                let is_on_chain = sponsor.chain.iter().any(|link| link.subject() == Some(key(&name)));
                if is_on_chain || sponsor.chain.len() > 5 {
                    return;
                }
                let member = enroll(&sponsor, &name, role, &extras);
                self.members.push((member.clone(), sponsor));
                member.enrollment()
            }
            Step::Roster { admin, version, listed, unknown, is_for_its_scope } => {
                let admin = self.member(admin, |role| role == Role::Admin).0;
                let is_below = !is_for_its_scope && admin.scope.as_str().is_empty();
                let team = if is_below { scope("n/team") } else { admin.scope.clone() };
                let known = self.members.iter().map(|(member, _)| member.key()).chain(self.crowd.clone());
                let members = (0..unknown).map(|n| key(&format!("unknown{n}"))).chain(known).unique();
                admin.sign(Body::Roster(Roster::new(team, version, members.take(listed))))
            }
            Step::Revoke { target, by_sponsor } => {
                let (target, sponsor) = self.member(target, |_| true);
                if by_sponsor { sponsor.revoke(&target) } else { target.revoke(&target) }
            }
            Step::NewSegment => return self.phone.snapshot(&MemoryDisk::default()).unwrap(),
            Step::Repair { member, of_summary } => return self.repair(member, of_summary),
        };
        self.add(fact);
    }

    fn add(&mut self, fact: Fact) {
        self.phone.add(std::slice::from_ref(&fact));
        // A flush, so that the next fact can be packed against this one.
        self.phone.release_memory().unwrap();
        if !self.facts.contains(&fact) {
            self.facts.push(fact);
        }
    }

    fn repair(&mut self, member: usize, of_summary: bool) {
        let enrollment = self.member(member, |role| role != Role::Subkey).0.enrollment();
        if !self.repaired.insert(enrollment.id()) {
            return;
        }
        let (segment, summary) = summary_of(&*self.phone.disk, &enrollment);
        tamper::spoil_byte(
            &*self.phone.disk,
            &segment,
            if of_summary { summary + SUMMARY_KEY } else { summary - 1 },
        );
        self.phone.audit(&mut |_, _| {}).unwrap_err();
        self.phone.tidy();
        // It has a second record if its `via` was once lost.
        assert!(lacking(&self.phone, &self.facts).iter().all(|lost| *lost == enrollment));
        self.add(enrollment);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_valid_fact_comes_back_byte_for_byte(steps in prop::collection::vec(step(), 1..60)) {
        let mut story = Story::new();
        steps.into_iter().for_each(|step| story.take(step));
        let phone = story.phone.restart();
        assert_holds(&phone, &story.facts);
        assert_eq!(lacking(&phone, &story.facts), []);
        phone.sound_audit();
    }
}

/// No signature covers them, so a planted record could otherwise cover a true one with them.
#[test]
fn a_record_with_a_false_hint_is_not_read_even_under_a_good_checksum() {
    let fixture = Fixture::new();
    let roster = fixture.facts.iter().find(|fact| fact.as_roster().is_some()).unwrap();
    let members = roster.as_roster().unwrap().members.iter().flat_map(|key| &key.0[..6]);
    let hints = roster.via().unwrap().0[..4].iter().chain(members).copied().collect_vec();
    let (name, image) =
        (tamper::locate(&*fixture.phone.disk, roster).0, tamper::contents(&*fixture.phone.disk));
    let segment = u64::from_str_radix(name.strip_prefix("facts-").unwrap(), 16).unwrap();
    let at = image[&name].windows(hints.len()).position(|it| it == hints).unwrap();
    let end = at + hints.len();
    let checksum = |log: &[u8], start: usize| {
        crc32fast::hash(&[&(segment + start as u64).to_le_bytes(), &log[start..end]].concat()).to_le_bytes()
    };
    let start =
        (0..at).rfind(|start| image[&name][end..].starts_with(&checksum(&image[&name], *start))).unwrap();
    for (byte, change) in (at..end).map(|byte| (byte, 1)).chain([(at, 0)]) {
        let mut image = image.clone();
        let log = image.get_mut(&name).unwrap();
        log[byte] ^= change;
        let good = checksum(log, start);
        log[end..][..good.len()].copy_from_slice(&good);
        let phone = Phone::on(tamper::disk_with(image), &fixture.root, settings());
        assert_eq!(phone.fact(&roster.id()).is_ok_and(|held| held.is_some()), change == 0, "byte {byte}");
    }
}
