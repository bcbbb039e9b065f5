//! A thief plants what look like records of the log in its own facts, and lets them reach into its next fact.
//!
//! It learns the bytes in between from a twin of the victim: another device that has taken the same facts. So these
//! tests hold for any layout in which a record depends on something that only the victim knows.

use meetsync::Settings;
use meetsync::fact::{Body, Fact, Key, Role, Roster};
use meetsync_testkit::network::{count_held, maintain};
use meetsync_testkit::{Member, Network};

use super::support::{BEYOND_CORRECTION, LOG, Tablet, dock, find, says_yes};

/// The fields of a fact of an unknown kind before its body, and those after it.
const HEADER_BYTES: usize = 77;
const SIGNATURE_BYTES: usize = 64;
/// The flags, the form and a length of two bytes.
const RECORD_HEADER_BYTES: usize = 4;

fn wrapper(thief: &Member, bytes: Vec<u8>) -> Fact {
    thief.sign_on(0, Body::Unknown { kind: 200, bytes })
}

fn checksum(at: usize, packed: &[u8], fact: &[u8]) -> [u8; 4] {
    crc32fast::hash(&[&(at as u64).to_le_bytes(), packed, fact].concat()).to_le_bytes()
}

/// A whole record that does not end a commit, without its checksum.
fn whole(fact: &[u8]) -> Vec<u8> {
    [&[0xa0, 0][..], &postcard::to_stdvec(fact).unwrap()].concat()
}

/// The first bytes of a whole record that takes `len` bytes before its checksum. Any bytes may follow them.
fn start_of_cover(thief: &Member, len: usize) -> Vec<u8> {
    let body_len = len - RECORD_HEADER_BYTES - HEADER_BYTES - SIGNATURE_BYTES;
    whole(wrapper(thief, vec![0; body_len]).bytes())[..RECORD_HEADER_BYTES + HEADER_BYTES].to_vec()
}

fn tablet<'a>(net: &'a Network, history: &[Fact]) -> Tablet<'a> {
    Tablet::new(net, &net.teams[20][4], history, Settings::default())
}

/// The log of a device like the victim, once it has taken `facts`.
fn log_of_twin(net: &Network, history: &[Fact], facts: &[Fact]) -> Vec<u8> {
    let twin = tablet(net, history);
    twin.take_from_peer(facts);
    twin.log()
}

/// The thief passes on 50 honest revocations between two facts of its own, and one bit of the first flips.
/// Returns how many of them the device still holds, and for how many of their keys it says yes after a meeting.
fn after_one_flipped_bit(plants_a_record: bool) -> (usize, usize) {
    after_flipped_bits(plants_a_record, 1)
}

fn after_flipped_bits(plants_a_record: bool, bits: u8) -> (usize, usize) {
    let net = Network::new();
    let (thief, team) = (&net.teams[0][4], &net.teams[1]);
    let subkeys: Vec<Member> = (0..50).map(|_| net.enroll(&team[1], Role::Subkey)).collect();
    let history: Vec<Fact> = subkeys.iter().map(Member::enrollment).collect();
    let honest: Vec<Fact> = subkeys.iter().map(|subkey| net.revoke(&team[0], subkey)).collect();
    let between = |first: Vec<u8>, last: Vec<u8>| {
        [vec![wrapper(thief, first)], honest.clone(), vec![wrapper(thief, last)]].concat()
    };

    let blank = vec![1; RECORD_HEADER_BYTES + HEADER_BYTES];
    let draft = log_of_twin(&net, &history, &between(blank.clone(), vec![2; 20]));
    let (start, end) = (find(&draft, &blank), find(&draft, &[2; 20]));
    let first = if plants_a_record { start_of_cover(thief, end - start) } else { blank };
    let cover = &log_of_twin(&net, &history, &between(first.clone(), vec![2; 20]))[start..end];
    let last = [&checksum(start, cover, &cover[RECORD_HEADER_BYTES..])[..], &[2; 16]].concat();

    let victim = tablet(&net, &history);
    victim.take_from_peer(&between(first, last));
    victim.flip(start - 20, bits);
    // Or the second copy would bring the revocations back, whatever became of the log.
    victim.copy.restore(Default::default());
    let victim = victim.mended();
    // Its own admin is honest, but has not heard of those revocations yet.
    dock(&victim.device, &net.device(&net.teams[20][0], &history));
    let yeses = subkeys.iter().filter(|subkey| says_yes(&victim.device, subkey)).count();
    (count_held(&victim.device, &honest), yeses)
}

#[test]
fn a_flipped_bit_in_ordinary_junk_costs_no_other_fact() {
    assert_eq!(after_one_flipped_bit(false), (50, 0));
}

#[test]
fn nor_does_one_in_a_fact_with_a_planted_record() {
    assert_eq!(after_one_flipped_bit(true), (50, 0));
}

/// The repair then searches the fact byte by byte.
#[test]
fn nor_does_damage_to_it_that_cannot_be_corrected() {
    assert_eq!(after_flipped_bits(true, BEYOND_CORRECTION), (50, 0));
}

/// The attacks here also founder on other parts of the layout, so they do not show this by themselves.
#[test]
fn no_records_checksum_can_be_learnt_from_a_twin() {
    let net = Network::new();
    let facts: Vec<Fact> = (0..20).map(|n| wrapper(&net.teams[0][4], vec![n])).collect();
    let logs = [(); 2].map(|()| log_of_twin(&net, &[], &facts));
    for fact in &facts {
        let [one, other] =
            logs.each_ref().map(|log| &log[find(log, fact.bytes()) + fact.bytes().len()..][..4]);
        assert_ne!(one, other);
    }
}

/// An input for which `affine`, a function over the field of two elements, gives zero.
fn root_of(affine: impl Fn(u64) -> u32) -> u64 {
    let mut basis: Vec<(u32, u64)> = Vec::new();
    let reduce = |basis: &[(u32, u64)], start: (u32, u64)| {
        basis.iter().fold(start, |(value, input), (other, its_input)| {
            if value ^ other < value { (value ^ other, input ^ its_input) } else { (value, input) }
        })
    };
    for bit in 0..64 {
        basis.push(reduce(&basis, (affine(1 << bit) ^ affine(0), 1 << bit)));
    }
    let (rest, input) = reduce(&basis, (affine(0), 0));
    assert_eq!(rest, 0);
    input
}

/// Four facts of the thief's, and the position of a byte in the second. If bit 1 of that flips, the log reads as
/// other records from end to end, `forged` among them. No signature is searched for.
///
/// The last planted record must end where a true one does, in a checksum that covers the thief's signature. It is a
/// packed revocation, which unpacks to 206 bytes. In a fact of that length the signature adds the same to both checksums.
///
/// `log_with` gives the segment that begins at `base`, once it has taken some facts in one commit.
pub fn facts_that_forge(
    thief: &Member,
    forged: &Fact,
    base: usize,
    log_with: impl Fn(&[Fact]) -> Vec<u8>,
) -> (Vec<Fact>, usize) {
    let checksum = |at: usize, packed: &[u8], fact: &[u8]| checksum(base + at, packed, fact);
    const BODY_BYTES: usize = 1000;
    const LAST_BODY_BYTES: usize = 206 - HEADER_BYTES - SIGNATURE_BYTES;
    let facts = |second: &[u8], third: &[u8]| {
        [&[0; 2 * BODY_BYTES], second, third, &[]].map(|body| wrapper(thief, body.to_vec())).to_vec()
    };
    let draft_facts = facts(&[1; BODY_BYTES], &[2; LAST_BODY_BYTES]);
    let draft = log_with(&draft_facts);
    let [at, third_at] = [1, 2].map(|n| find(&draft, draft_facts[n].bytes()) - RECORD_HEADER_BYTES);
    let body_at = |record: usize| record + RECORD_HEADER_BYTES + HEADER_BYTES;
    let last_at = body_at(third_at) + LAST_BODY_BYTES - 8;

    // With the bit flipped, the second is a packed subkey, whose author's signer summary is found among the zeros of the first.
    let blank = [&draft_facts[1].bytes()[..HEADER_BYTES], &[0; BODY_BYTES + SIGNATURE_BYTES]].concat();
    let mut bytes = whole(&blank)[..RECORD_HEADER_BYTES + 165].to_vec();
    bytes[1] = 2;
    let [date, signature, key, consent] = [0..4, 4..68, 68..100, 100..164].map(|field| &blank[field]);
    let (network, date) = (&blank[2..7], date.iter().rev().copied().collect::<Vec<_>>());
    let subkey = [&[3, 1], network, &[0; 64], &date, &[1], key, &[2], &[0; 8], consent, signature].concat();
    bytes.extend(checksum(at, &bytes, &subkey));
    let (forged_at, record) = (at + bytes.len(), whole(forged.bytes()));
    bytes.extend([&record[..], &checksum(forged_at, &record, forged.bytes())].concat());
    let cover_at = at + bytes.len();
    bytes.extend(start_of_cover(thief, last_at - 4 - cover_at));
    bytes.resize(body_at(0) + BODY_BYTES, 0);
    let second = bytes.split_off(body_at(0));

    let log = log_with(&facts(&second, &[2; LAST_BODY_BYTES]));
    let last = [&[0xa0, 4][..], &postcard::to_stdvec(&(last_at - at)).unwrap(), &[0; 4]].concat();
    let third = |free: u64| {
        let start = [&free.to_le_bytes()[..], &[0; LAST_BODY_BYTES - 8 - 4 - 8]].concat();
        let cover = [&log[cover_at..body_at(third_at)], &start].concat();
        [&start[..], &checksum(cover_at, &cover, &cover[RECORD_HEADER_BYTES..]), &last].concat()
    };
    let any = &[0; SIGNATURE_BYTES][..];
    let revocation = [&[3, 2], network, &[0; 32 + 4], key, &[1, 1, 0], consent, any].concat();
    let of_last = checksum(last_at, &[&last, any].concat(), &revocation);
    let free = root_of(|free| {
        let fact = [&draft_facts[2].bytes()[..HEADER_BYTES], &third(free), any].concat();
        u32::from_le_bytes(checksum(third_at, &whole(&fact), &fact)) ^ u32::from_le_bytes(of_last)
    });
    (facts(&second, &third(free)), at + 1)
}

/// Whether the device trusts a made-up admin of the whole network after that bit has flipped, or the next one.
fn trusts_a_forged_admin(bit: u8) -> bool {
    let net = Network::new();
    let (thief, puppet) = (&net.teams[0][4], net.enroll(&net.root, Role::Admin));
    let mut forged = puppet.enrollment().bytes().to_vec();
    *forged.iter_mut().nth_back(40).unwrap() ^= 1;
    let (facts, at) =
        facts_that_forge(thief, &Fact::decode(&forged).unwrap(), 0, |facts| log_of_twin(&net, &[], facts));

    // The second stands in for the thief, which claims to hold the same.
    let [victim, liar] = [(); 2].map(|()| {
        let tablet = tablet(&net, &[]);
        tablet.take_from_peer(&facts);
        tablet.flip(at, bit);
        tablet
    });
    let (victim, liar) = (victim.restart(), Tablet { owner: thief, ..liar }.restart());
    [&victim.device, &liar.device].into_iter().for_each(maintain);
    dock(&victim.device, &liar.device);
    says_yes(&victim.device, &puppet)
}

#[test]
fn a_flipped_bit_that_the_thief_did_not_plan_for_forges_nothing() {
    assert!(!trusts_a_forged_admin(4));
}

#[test]
fn nor_does_the_one_that_it_planned_for() {
    assert!(!trusts_a_forged_admin(2));
}

/// A record that is covered whole adds the same to a checksum whatever its nonce is, since it ends in its own. So a
/// thief can predict a cover if the damage takes the end of its first fact, and the cover ends where its second does.
#[test]
fn nor_does_a_lost_sector_that_ends_with_the_thiefs_fact_cost_the_records_behind_it() {
    const SECTOR: usize = 512;
    /// The length, the flags and a checksum that is not looked at.
    const FORMAT_12_HEADER_BYTES: usize = 7;
    /// The flags, the nonce, the fact's checksum, the form and the length.
    const TRUE_HEADER_BYTES: usize = 12;
    let net = Network::new();
    let (thief, team) = (&net.teams[0][4], &net.teams[1]);
    let honest: Vec<Fact> = (1..=50).map(|version| net.roster(&team[0], version, team)).collect();
    let between = |planted: &[u8]| {
        let first = wrapper(thief, [planted, &[0; 2 * SECTOR]].concat());
        [vec![first], honest.clone(), vec![wrapper(thief, Vec::new())]].concat()
    };
    let blank = vec![1; FORMAT_12_HEADER_BYTES + HEADER_BYTES + size_of::<u64>()];
    let mut twin = log_of_twin(&net, &[], &between(&blank));
    let (start, end) = (find(&twin, &blank), twin.len() - 4);
    let lost_end = find(&twin, honest[0].bytes()) - TRUE_HEADER_BYTES;
    let lose_sector = |log: &mut Vec<u8>| log[lost_end - SECTOR..lost_end].fill(0);
    lose_sector(&mut twin);
    let len = end - start - FORMAT_12_HEADER_BYTES;
    let cover = wrapper(thief, vec![0; len - HEADER_BYTES - SIGNATURE_BYTES]);
    let planted = |free: u64| {
        [&(len as u16).to_le_bytes()[..], &[0; 5], &cover.bytes()[..HEADER_BYTES], &free.to_le_bytes()]
            .concat()
    };
    let free = root_of(|free| {
        let of_cover = checksum(start, &planted(free), &twin[start + blank.len()..end]);
        u32::from_le_bytes(of_cover) ^ u32::from_le_bytes(twin[end..].try_into().unwrap())
    });

    let victim = tablet(&net, &[]);
    victim.take_from_peer(&between(&planted(free)));
    victim.store.corrupt(LOG, lose_sector);
    assert_eq!(count_held(&victim.mended().device, &honest), honest.len());
}

/// A packed roster may list a member many times, so a well-signed one can reach across a sector of zeros. Its checksum
/// then ends in the first byte of the next true record, which the thief can predict.
#[test]
fn nor_does_a_well_signed_roster_that_is_planted_there_cost_the_next_record() {
    const SECTOR: usize = 512;
    const TRUE_HEADER_BYTES: usize = 12;
    /// The roster's first members, each of which is one of two keys.
    const FREE: usize = u64::BITS as usize;
    /// The rest of the thief's fact takes 64 bytes and its record's checksum 4, of which the planted checksum has 3.
    const ZEROS: usize = 32 * 20 - SIGNATURE_BYTES - 1;
    let net = Network::new();
    let (thief, team) = (&net.teams[0][4], &net.teams[1]);
    let honest = [net.roster(&team[0], 1, team), net.roster(&team[0], 2, team)];
    let keys = [0, 1, 2].map(|byte| Key([byte; 32]));
    let roster = thief.sign_on(0, Body::Roster(Roster::new(thief.scope.clone(), 1, keys)));
    // The flags and the form; the signer summary, the date and the signature; no team, version 1 and no signer
    // summaries; the members.
    let planted = |to_summary: usize, free: u64| {
        let (to_summary, signature) = (postcard::to_stdvec(&to_summary).unwrap(), roster.signature().0);
        let members = (0..FREE).flat_map(|bit| keys[1 + (free >> bit & 1) as usize].0).collect::<Vec<_>>();
        let fields = [0, 1, 0, FREE as u8 + 20];
        [&[0xa0, 3][..], &to_summary, &[0; 4], &signature, &fields, &members, &[0; ZEROS]].concat()
    };
    let before_honest = |planted: Vec<u8>| [vec![wrapper(thief, planted)], honest.to_vec()].concat();
    let summary =
        find(&tablet(&net, &[]).log(), thief.enrollment().bytes()) + thief.enrollment().bytes().len();
    let blank = planted(tablet(&net, &[]).log().len() - summary, 0);
    let twin = log_of_twin(&net, &[], &before_honest(blank.clone()));
    let (start, lost_end) = (find(&twin, &blank), find(&twin, honest[0].bytes()) - TRUE_HEADER_BYTES);
    let free = root_of(|free| {
        let mut record = planted(start - summary, free);
        record.resize(lost_end - 3 - start, 0);
        u32::from_le_bytes(checksum(start, &record, roster.bytes())) ^ u32::from(twin[lost_end]) << 24
    });

    let held_after = |free: u64| {
        let victim = tablet(&net, &[]);
        victim.take_from_peer(&before_honest(planted(start - summary, free)));
        victim.store.corrupt(LOG, |log| log[lost_end - SECTOR..lost_end].fill(0));
        count_held(&victim.mended().device, &honest)
    };
    assert_eq!(held_after(free ^ 1), honest.len(), "with a wrong checksum");
    assert_eq!(held_after(free), honest.len(), "the planted record hid it");
}
