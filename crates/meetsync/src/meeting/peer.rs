//! Who gets a meeting.
//!
//! | the peer is | it gets | it counts as a peer met |
//! | --- | --- | --- |
//! | trusted, as a root, admin or device | a full meeting | yes |
//! | cut off, and its enrollment as admin or device was held already | a full meeting | no |
//! | revoked | that revocation | no |
//! | anyone else | nothing | no |
//!
//! A revoked or cut-off peer that is refused may still hand over revocations. Otherwise a thief could silence
//! an admin's guardians by revoking them first.

use std::collections::VecDeque;

use itertools::Itertools;

use super::message::{Bundle, Message};
use super::transfer::group;
use super::{Failure, Host, Result};
use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Fact, Key, Revocation, Role, file};
use crate::store::Section;
use crate::trust::{Delivery, Grant, Take, Trust, may_revoke};

/// The most groups of facts that a refused peer may hand over.
pub const MAX_LAST_WORDS: usize = 32;
/// All that a peer may send unless it is admitted. The largest chain fits, and anyone can open many meetings.
pub const MAX_STRANGERS_BYTES: usize = 256 << 10;
/// The most sponsors that a device shows to a stranger.
const MAX_CHAINS: usize = 8;
/// A listener that has admitted this device says three things before it is admitted in turn.
const MAX_EARLY_MESSAGES: usize = 4;
/// Room for the largest bundle, twice.
const MAX_WAITING_BYTES: usize = 512 << 10;

pub enum Admission {
    Full,
    /// It may yet show a chain.
    Unknown,
    Refused {
        revocation: Bundle,
        listening: bool,
        reason: &'static str,
    },
}

impl Admission {
    fn nothing(listening: bool, reason: &'static str) -> Self {
        Self::Refused { revocation: Bundle::new(), listening, reason }
    }
}

/// Judges a peer by the facts held.
pub fn by_store(host: &Host, peer: &Key) -> Result<Admission> {
    let trust = host.ledger.trust()?;
    if *peer == host.link_key.owner() {
        return Ok(Admission::nothing(false, "the peer has this device's own key"));
    }
    if let Some(revocation) = trust.view().revocations(peer)?.next().transpose()? {
        let revocation = bundle(&group::whole(trust.view(), revocation)?);
        return Ok(Admission::Refused { revocation, listening: true, reason: "the peer is revoked" });
    }
    let is_known = trust.distinct_grants(peer)?.next().transpose()?.is_some_and(|grant| may_meet(&grant));
    Ok(if is_known { Admission::Full } else { Admission::Unknown })
}

/// Judges a stranger by the chain that it shows. That is stored only if it earns a meeting: once held, it
/// would let in any key that a revoked admin cares to make.
pub fn by_chain(host: &Host, peer: &Key, shown: &[u8]) -> Result<Admission> {
    const STRANGER: &str = "the peer is not an admin or a device of this network";
    let trust = host.ledger.trust()?;
    let shown = unbundle(shown).unwrap_or_default();
    let admits_to = |key: &Key| shown.iter().any(|fact| fact.as_revocation().is_some_and(|r| r.key == *key));
    let mut best = None;
    for chain in chains_to(peer, &shown) {
        if let Some(grant) = trust.shown_grant(&chain).filter(may_meet) {
            let is_live = trust.is_live(&grant.lane)? && !grant.lane.iter().chain([peer]).any(admits_to);
            best = Some((chain, is_live));
            if is_live {
                break;
            }
        }
    }
    // Only the chain that decides is verified, or any stranger could have thousands of signatures checked.
    match best.filter(|(chain, _)| is_well_signed(host, chain)) {
        Some((chain, true)) => host.ledger.deliver(&[chain], Take::All)?,
        Some((_, false)) => {
            return Ok(Admission::nothing(true, "the peer is cut off or revoked, and was not known before"));
        }
        None => return Ok(Admission::nothing(false, STRANGER)),
    };
    // A full disk may have refused the chain, and a revocation may have been waiting for it.
    Ok(match by_store(host, peer)? {
        Admission::Unknown => Admission::Full,
        admission => admission,
    })
}

/// Keeps little of what a peer that is not admitted has said, since anyone can open many such meetings.
pub fn limit_waiting(waiting: &mut VecDeque<Message>, is_refused: bool) -> Result<()> {
    waiting.retain(|message| !is_refused || message.is_about_peer());
    if waiting.iter().filter(|message| !message.is_about_peer()).count() > MAX_EARLY_MESSAGES {
        return Err(Failure::Protocol("it says too much before it has shown its chain"));
    }
    // The excess is only dropped: a thief can make a guardian's later last words large, and the first matter most.
    let mut bytes = 0;
    waiting.retain(|message| {
        bytes += message.room();
        bytes <= MAX_WAITING_BYTES
    });
    Ok(())
}

/// Whether meeting this peer says anything about how much of the network's news this device has.
pub fn counts(trust: &Trust, peer: &Key) -> Result<bool> {
    Ok(!trust.is_revoked(peer)? && trust.live_grants(peer)?.next().transpose()?.is_some_and(|g| may_meet(&g)))
}

/// This device's best chains, with the revocations that it knows of the keys on them. One is not enough: the
/// peer may know it to be cut off, and a device that is refused never learns that.
pub fn own_chain(host: &Host) -> Result<Message> {
    let trust = host.ledger.trust()?;
    let owner = host.link_key.owner();
    let live: Vec<Grant> = trust.live_grants(&owner)?.take(MAX_CHAINS).try_collect()?;
    let mut shown = Vec::new();
    for grant in if live.is_empty() { Vec::from_iter(trust.best_grant(&owner)?) } else { live } {
        let Some(enrollment) = trust.view().get(&grant.id)? else { continue };
        let chain = group::whole(trust.view(), enrollment)?;
        if shown.len() + chain.len() <= group::MAX_FACTS {
            shown.extend(chain);
        }
    }
    Ok(Message::Chain(bundle(&shown.into_iter().unique_by(|record| record.at).collect_vec())))
}

/// Stores the revocation that a peer gave as its reason for refusing. Returns how many facts were new.
///
/// Nothing may come with it that it does not need: a revoked admin would add new keys, and so get meetings.
pub fn take_own_revocation(host: &Host, revocation: &[u8]) -> Result<u64> {
    let (trust, owner) = (host.ledger.trust()?, host.link_key.owner());
    let is_wanted = |key: &Key| Ok(*key == owner && !trust.is_revoked(key)?);
    take_revocation(host, revocation, is_wanted, Take::RevocationsOf(owner))
}

pub fn take_last_words(host: &Host, group: &[u8]) -> Result<u64> {
    let trust = host.ledger.trust()?;
    take_revocation(host, group, |key| Ok(trust.looks_trusted(key)?), Take::RevocationsOfTrustedKeys)
}

/// The revocations that a peer who refuses this device most needs: those of whoever revoked it, those of
/// its own chain, those that it signed, and the latest.
pub fn last_words(host: &Host) -> Result<Vec<Message>> {
    let trust = host.ledger.trust()?;
    let (view, owner) = (trust.view(), host.link_key.owner());
    let mut suspects = Vec::new();
    for revocation in view.revocations(&owner)?.take(4) {
        suspects.extend(view.lane_of(&revocation?.fact)?.iter().rev());
    }
    suspects.extend(trust.best_grant(&owner)?.iter().flat_map(|grant| grant.lane.iter().rev()));
    let of_suspects = suspects
        .iter()
        .filter_map(|key| view.revocations(key).and_then(|mut r| r.next().transpose()).transpose());
    let signed = view.revocations_under(&owner, Section::Urgent, true, 0)?.map_ok(|(_, record)| record);
    let all = of_suspects.chain(signed.take(MAX_LAST_WORDS / 4)).chain(view.latest_urgent()?);
    let chosen: Vec<_> =
        all.process_results(|all| all.unique_by(|record| record.at).take(MAX_LAST_WORDS).collect())?;
    chosen.into_iter().map(|record| Ok(Message::LastWords(bundle(&group::whole(view, record)?)))).collect()
}

fn may_meet(grant: &Grant) -> bool {
    grant.role != Role::Subkey
}

/// The ways in which the enrollments among `facts` lead down to `key`, each root first.
fn chains_to(key: &Key, facts: &[Fact]) -> impl Iterator<Item = Vec<Fact>> {
    let above = |fact: &&Fact| facts.iter().find(|other| other.id() == fact.via());
    let lasts =
        facts.iter().filter(|fact| fact.as_enrollment().is_some_and(|enrollment| enrollment.key == *key));
    lasts.map(move |last| {
        let mut chain = std::iter::successors(Some(last), above).take(MAX_CHAIN).cloned().collect_vec();
        chain.reverse();
        chain
    })
}

/// Stores a bundle from a peer that may be anyone. It can hold two thousand signatures, so they are checked only
/// once its first wanted revocation has proved to be by keys that have the right.
fn take_revocation(
    host: &Host,
    bundle: &[u8],
    is_wanted: impl Fn(&Key) -> Result<bool>,
    take: Take,
) -> Result<u64> {
    let facts = unbundle(bundle).unwrap_or_default();
    let revocations = facts.iter().filter_map(|fact| Some((fact, fact.as_revocation()?)));
    for (fact, revocation) in revocations.unique_by(|(_, revocation)| revocation.key) {
        if is_wanted(&revocation.key)? {
            if !is_entitled(host, fact, revocation, &facts)? {
                break;
            }
            let delivery = host.ledger.deliver(std::slice::from_ref(&facts), take)?.pop();
            return Ok(if let Some(Delivery::Held(new)) = delivery { new as u64 } else { 0 });
        }
    }
    Ok(0)
}

/// Whether those who signed `fact` may revoke the enrollment that it names, which is held or among `shown`.
fn is_entitled(host: &Host, fact: &Fact, revocation: &Revocation, shown: &[Fact]) -> Result<bool> {
    let trust = host.ledger.trust()?;
    let (mut unverified, mut named) = (vec![fact.clone()], revocation.enrollment);
    let mut target = trust.grant(&named, &revocation.key)?;
    if target.is_none() {
        let mut chain = Vec::new();
        while let Some(next) =
            shown.iter().find(|fact| fact.id() == named).filter(|_| chain.len() < MAX_CHAIN)
        {
            named = next.via();
            chain.insert(0, next.clone());
        }
        unverified.extend(chain.iter().cloned());
        let held = if trust.view().link(&named)?.is_some() { trust.ancestry(&named)? } else { Vec::new() };
        target = trust.shown_grant(&[held, chain].concat());
    }
    Ok(target.is_some_and(|target| {
        target.key == revocation.key && may_revoke(&target, &fact.author(), &revocation.cosignatures)
    }) && is_well_signed(host, &unverified))
}

fn is_well_signed(host: &Host, facts: &[Fact]) -> bool {
    host.ledger.verify(facts).iter().all(|fact| fact.is_ok())
}

fn bundle(group: &[crate::store::Record]) -> Bundle {
    file::encode(group.iter().map(|record| &record.fact)).into()
}

fn unbundle(bundle: &[u8]) -> Option<Vec<Fact>> {
    let facts = file::entries(bundle).take(group::MAX_FACTS + 1).map(|entry| Fact::decode(entry?));
    facts.collect::<Result<Vec<_>, _>>().ok().filter(|facts| facts.len() <= group::MAX_FACTS)
}
