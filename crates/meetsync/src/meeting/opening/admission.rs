//! Decides whether a peer gets a meeting.
//!
//! | the peer is | it gets |
//! | --- | --- |
//! | trusted, as a root, admin or device; it may have to show its chain | a full meeting |
//! | revoked or cut off | a revocation for each chain that it shows |
//! | anyone else | nothing |
//!
//! A revoked or cut-off peer may still hand over its **final revocations**. Otherwise a thief could silence
//! an admin's guardians by revoking them first.

use std::collections::VecDeque;

use itertools::Itertools;
use serde_bytes::ByteBuf;

use super::eager;
use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Fact, Key, Role, file};
use crate::meeting::limits::{
    FINAL_REVOCATIONS_BYTES, FORGED_REVOCATION_WEIGHT, MAX_CHAINS, MAX_FINAL_REVOCATIONS, MAX_SHOWN_FACTS,
    MAX_WAITING_BYTES, PROBES_PER_SPONSOR,
};
use crate::meeting::message::Message;
use crate::meeting::transfer::group;
use crate::meeting::{Failure, Host, Result};

use crate::ingest::{Delivery, LedgerView, Obstacle, Refusal};
use crate::store::Subtree;
use crate::trust::Grant;

/// A listener that has admitted this device may send an empty account, a fingerprint, three questions twice, its full
/// subtrees and a window of revocations before it is admitted in turn.
const MAX_EARLY_MESSAGES: usize = 21;
/// This many of the final revocations are those of keys that this device enrolled, subkeys among them.
const OWN_FINAL_REVOCATIONS: usize = 8;
const REVOKED: &str =
    "the peer is revoked; if it is in safe hands, a trusted admin can rescue it under a fresh key";
const DECLINED: &str = "the peer is revoked or cut off by a revocation that this device could not store; free some space on its disk, or repair that";
pub const CUT_OFF: &str =
    "a key above the peer is revoked; a trusted admin must rescue the peer under a fresh key";

const SAYS_SO: &str =
    "the peer says that it is revoked or cut off; a trusted admin must rescue it under a fresh key";

pub enum Admission {
    /// Admitted, with its key under the chain that admits it.
    Full(Subtree),
    /// It may yet show a chain.
    Unknown,
    Refused {
        /// One revocation for each chain that is cut off, as far as they are at hand. The first decides.
        revocations: Vec<Fact>,
        listening: bool,
        reason: &'static str,
    },
}

impl Admission {
    fn nothing(listening: bool, reason: &'static str) -> Self {
        Self::Refused { revocations: Vec::new(), listening, reason }
    }

    /// Whether the chain that a peer has shown is a root's, an admin's or a device's, live or not.
    pub fn is_of_member(&self) -> bool {
        matches!(self, Self::Full(_) | Self::Refused { listening: true, .. })
    }

    /// Refuses a peer whose `chains` are all cut off. If the peer were not told about one of them, it would go on
    /// answering.
    pub fn refused_for(host: &Host, trust: &LedgerView, chains: &[Subtree]) -> Result<Self> {
        let proofs = chains.iter().map(|chain| proof_of_fall(host, trust, chain)).flatten_ok();
        let revocations = proofs.process_results(|all| all.unique_by(Fact::id).take(MAX_CHAINS).collect())?;
        let first = chains.first().map_or(&[][..], |chain| chain);
        let reason =
            match trust.first_revoked(first)?.or(first.iter().position(|key| trust.is_ahead_on(&[*key]))) {
                Some(cut) if cut + 1 == first.len() => REVOKED,
                Some(_) => CUT_OFF,
                None if trust.lacks_revocation_on(first) => DECLINED,
                None => SAYS_SO,
            };
        Ok(Self::Refused { revocations, listening: true, reason })
    }
}

/// Judges a peer by the facts held.
pub fn by_store(host: &Host, peer: &Key) -> Result<Admission> {
    let trust = host.ledger.read()?;
    if *peer == host.link_key.owner() {
        return Ok(Admission::nothing(
            false,
            "the peer has this device's own key; meet another device, and never run two with one key",
        ));
    }
    if trust.may_be_revoked(&[*peer])? {
        return Admission::refused_for(host, &trust, &[Subtree::from_iter([*peer])]);
    }
    // One that is cut off here may have another sponsor, so it too is asked for its chain.
    Ok(held_chain(&trust, peer)?.map_or(Admission::Unknown, Admission::Full))
}

/// The chain by which the facts held admit `peer`.
pub fn held_chain(trust: &LedgerView, peer: &Key) -> Result<Option<Subtree>> {
    let chain = trust.member_grant(peer)?.map(|grant| grant.subtree());
    Ok(chain.filter(|chain| !trust.lacks_revocation_on(chain)))
}

/// The highest revocation on `chain` in the store, or else one that the store has not taken.
fn proof_of_fall(host: &Host, trust: &LedgerView, chain: &[Key]) -> Result<Option<Fact>> {
    Ok(match trust.first_revoked(chain)? {
        Some(cut) => trust.revocation(&chain[cut])?,
        None => chain.iter().find_map(|key| {
            let ahead = trust.ahead().find(|fact| fact.revoked_key() == Some(*key));
            ahead.cloned().or_else(|| host.ledger.unapplied_revocation(key))
        }),
    })
}

/// Judges a peer by the chains that it shows.
pub fn by_chain(host: &Host, peer: &Key, shown: &[u8]) -> Result<Admission> {
    const STRANGER: &str =
        "the peer is not an admin or a device of this network; an admin must enroll it, and then meet it";
    let trust = host.ledger.read()?;
    let shown = unbundle(shown).unwrap_or_default();
    let admits_to = |key: &Key| shown.iter().any(|fact| fact.as_revocation().is_some_and(|r| r.key == *key));
    let (mut best, mut seen, mut news) = (None, Vec::new(), Vec::new());
    for chain in chains_to(peer, &shown) {
        if let Some(grant) = trust.shown_grant(&chain).filter(|grant| grant.role != Role::Subkey) {
            let is_live = !trust.may_be_revoked(&grant.subtree())? && !grant.subtree().iter().any(admits_to);
            seen.insert(0, grant.subtree());
            if news.len() < MAX_CHAINS {
                news.extend(fall_shown(&trust, &chain, &shown)?);
            }
            best = Some((chain, grant.subtree(), is_live));
            if is_live {
                break;
            }
        }
    }
    // Only the chain that decides is verified, or any stranger could have thousands of signatures checked.
    let Some((chain, keys, is_live)) = best.filter(|(chain, ..)| is_well_signed(host, chain)) else {
        return Ok(Admission::nothing(false, STRANGER));
    };
    // A delivery that fails stops the denial of unknown keys, and one failed read is no reason for that.
    let is_lacked = |fact: &Fact| matches!(trust.view().get(&fact.id()), Ok(None));
    if is_live && chain.iter().any(is_lacked) {
        // A full disk or subtree may decline it.
        host.commit(vec![host.ledger.check_in_parallel(&[chain])?], keys.last().copied())?;
    }
    if !news.is_empty() {
        host.deliver(&news)?;
    }
    let trust = host.ledger.read()?;
    if is_live && !trust.may_be_revoked(&keys)? {
        return Ok(Admission::Full(keys));
    }
    Admission::refused_for(host, &trust, &seen)
}

/// The highest revocation on `chain` among the facts `shown`, behind the enrollments down to its key, if that key is
/// unknown here and has no revoked key above it. By itself the revocation would be dropped, and its key's thief let in.
/// This gives a peer nothing: without the revocation, that part of its chain would have been taken as live.
fn fall_shown(trust: &LedgerView, chain: &[Fact], shown: &[Fact]) -> Result<Option<Vec<Fact>>> {
    for (place, enrollment) in chain.iter().enumerate() {
        let Some(key) = enrollment.subject() else { break };
        if trust.may_be_revoked(&[enrollment.author()])? || trust.may_be_revoked(&[key])? {
            break;
        }
        let revokes_it = |fact: &&Fact| fact.as_revocation().is_some_and(|revocation| revocation.key == key);
        if let Some(revocation) = shown.iter().find(revokes_it) {
            let is_unknown = !trust.view().is_enrolled(&key)?;
            return Ok(is_unknown.then(|| chain[..=place].iter().chain([revocation]).cloned().collect()));
        }
    }
    Ok(None)
}

/// A chain that `peer` shows and that leads to it, whether or not that is live. It needs nothing from the store.
pub fn signed_chain(host: &Host, peer: &Key, shown: &[u8]) -> Option<Subtree> {
    let (charter, shown) = (host.ledger.charter(), unbundle(shown)?);
    if let Some(root) = Grant::of_root(charter, peer) {
        return Some(root.subtree());
    }
    let chain = chains_to(peer, &shown).next()?;
    Grant::of_chain(charter, &chain).filter(|_| is_well_signed(host, &chain)).map(|grant| grant.subtree())
}

/// Caps the queued messages of a peer that is not admitted, since anyone can open many such meetings.
pub fn limit_waiting(waiting: &mut VecDeque<Message>, is_refused: bool) -> Result<()> {
    // Digests are about keys below the peer, and no such key is known either.
    let is_of_no_use = |message: &Message| matches!(message, Message::Run(_) | Message::OwnRevocations(_));
    waiting.retain(|message| !is_of_no_use(message) && (!is_refused || message.is_about_peer()));
    if waiting.iter().filter(|message| !message.is_about_peer()).count() > MAX_EARLY_MESSAGES {
        return Err(Failure::Protocol("it says too much before it has shown its chain"));
    }
    // Drop the excess instead of failing, so that a peer's first final revocations still count.
    let mut bytes = 0;
    waiting.retain(|message| {
        bytes += message.memory_bytes();
        bytes <= MAX_WAITING_BYTES
    });
    Ok(())
}

/// The enrollments as a member by which this device still expects a meeting.
pub fn sound_grants(host: &Host, trust: &LedgerView) -> Result<Vec<Grant>> {
    let mut sound = Vec::new();
    for grant in trust.live_grants(&host.link_key.owner())? {
        if grant.role != Role::Subkey && !trust.lacks_revocation_on(&grant.subtree()) {
            sound.push(grant);
        }
    }
    Ok(sound)
}

/// The sound grants, or else its other grants as a member, even if they are cut off. A peer would not listen to a
/// subkey's chain.
fn grants_to_show(host: &Host, trust: &LedgerView) -> Result<Vec<Grant>> {
    let (owner, mut grants) = (host.link_key.owner(), sound_grants(host, trust)?);
    if grants.is_empty() {
        grants = trust.live_grants(&owner)?;
        grants.retain(|grant| grant.role != Role::Subkey);
    }
    if grants.is_empty() {
        // After a handover it has several, and the peer may lack the revocation on any of them.
        grants = trust.all_grants(&owner)?.take(MAX_SHOWN_FACTS).try_collect()?;
        grants =
            grants.into_iter().filter(|grant| grant.role != Role::Subkey).unique_by(Grant::subtree).collect();
    }
    if grants.is_empty() && host.ledger.missing_chain().is_empty() {
        grants.extend(trust.best_grant(&owner)?);
    }
    grants.truncate(MAX_CHAINS);
    Ok(grants)
}

/// This device's best chains, with any revocations that it knows of the keys on them. It sends several,
/// because the peer may know that one is cut off.
pub fn own_chain(host: &Host) -> Result<Message> {
    let trust = host.ledger.read()?;
    let owner = host.link_key.owner();
    let mut shown = Vec::new();
    for grant in grants_to_show(host, &trust)? {
        let Some(enrollment) = trust.view().get(&grant.id)? else { continue };
        let mut chain = group::with_chain(trust.view(), enrollment, |_| true)?
            .into_iter()
            .map(|record| record.fact)
            .collect_vec();
        chain.extend(proof_of_fall(host, &trust, &grant.subtree())?);
        if shown.len() + chain.len() <= MAX_SHOWN_FACTS {
            shown.extend(chain);
        }
    }
    if shown.is_empty() {
        shown = host.ledger.missing_chain();
        let keys = shown.iter().map(Fact::author).chain([owner]).collect_vec();
        let cut = if shown.is_empty() { None } else { trust.first_revoked(&keys)? };
        shown.extend(cut.map(|cut| trust.revocation(&keys[cut])).transpose()?.flatten());
    }
    Ok(Message::Chain(file::encode(shown.into_iter().unique_by(Fact::id)).into()))
}

/// What came of some revocations from a peer that may be anyone.
pub struct Taken {
    /// How many facts were new, and their size.
    pub new: u64,
    pub new_bytes: usize,
    /// How many of the peer's final revocations they count as.
    pub weight: usize,
    /// The disk has declined one.
    pub is_declined: bool,
}

/// Of some revocations from a peer that may be anyone, stores those whose keys are trusted.
pub fn take_revocations(host: &Host, sent: &[ByteBuf]) -> Result<Taken> {
    let facts = sent.iter().filter_map(|bytes| Fact::decode(bytes).ok());
    let taken = eager::take_revocations(host, facts)?;
    let deliveries = || taken.iter().map(|(_, delivery)| delivery);
    let forged = deliveries().filter(|delivery| is_forged(delivery)).count();
    Ok(Taken {
        new: deliveries().map(|delivery| delivery.new as u64).sum(),
        new_bytes: deliveries().map(|delivery| delivery.new_bytes).sum(),
        weight: sent.len() + forged * (FORGED_REVOCATION_WEIGHT - 1),
        is_declined: deliveries().any(Delivery::is_declined),
    })
}

/// Keeps those of `chains` that a refuser's `revocation` cuts off. The store would not check one that it has no use for.
pub fn keep_those_cut_by(host: &Host, revocation: &[u8], chains: &mut Vec<Subtree>) {
    let revocation = Fact::decode(revocation).ok();
    let key = revocation.as_ref().and_then(Fact::revoked_key);
    chains.retain(|chain| key.is_some_and(|key| chain.contains(&key)));
    let is_valid = |fact: Fact| host.ledger.is_proved(&fact) && is_well_signed(host, &[fact]);
    if !chains.is_empty() && !revocation.is_some_and(is_valid) {
        chains.clear();
    }
}

/// Stores those of a refuser's further reasons that lie on `own_chains`, and returns how many were new.
pub fn take_reasons(host: &Host, sent: &[u8], own_chains: &[Subtree]) -> Result<u64> {
    let facts = file::entries(sent).take(MAX_CHAINS).filter_map(|entry| Fact::decode(entry.ok()?).ok());
    let is_own = |key: Key| own_chains.iter().any(|chain| chain.contains(&key));
    let taken = eager::take_revocations(host, facts.filter(|fact| fact.revoked_key().is_some_and(is_own)))?;
    Ok(taken.iter().map(|(_, delivery)| delivery.new as u64).sum())
}

/// The `first` of some final revocations, and those that wait right behind it: as many as would be read even if all were
/// forged. With a commit for each, a slow disk would outlast the peer's patience.
pub fn next_final_revocations(first: ByteBuf, waiting: &mut VecDeque<Message>, left: usize) -> Vec<ByteBuf> {
    let mut some = vec![first];
    while some.len() < left.div_ceil(FORGED_REVOCATION_WEIGHT)
        && let Some(Message::Revocation(next)) = waiting.front_mut()
    {
        some.push(std::mem::take(next));
        waiting.pop_front();
    }
    some
}

/// Whether the revocation of a trusted key was verified and found to be false.
pub fn is_forged(delivery: &Delivery) -> bool {
    delivery.new == 0 && delivery.obstacle != Some(Obstacle::Refused(Refusal::DiskFull))
}

/// The revocations to hand to a peer that refuses this device.
pub fn final_revocations(host: &Host) -> Result<Vec<Message>> {
    Ok(that_fit(most_needed(host)?.iter().chain(&host.ledger.unapplied_revocations(MAX_FINAL_REVOCATIONS))))
}

/// Stored revocations, most needed first: those of whoever revoked this device, those on its own chain and those of
/// the keys that it enrolled. Then the latest take turns with the recent ones of each subtree, which a thief's junk
/// cannot push out.
pub fn most_needed(host: &Host) -> Result<Vec<Fact>> {
    let trust = host.ledger.read()?;
    let (view, owner) = (trust.view(), host.link_key.owner());
    let mut suspects = Vec::new();
    if let Some(revocation) = view.revocation(&owner)? {
        suspects.push(revocation.author());
        suspects.extend(
            trust.best_grant(&revocation.author())?.iter().flat_map(|grant| grant.chain.iter().rev()),
        );
    }
    suspects.extend(grants_to_show(host, &trust)?.iter().take(1).flat_map(|grant| grant.chain.iter().rev()));
    let of_suspects = suspects.iter().map(|key| view.revoking(key)).flatten_ok();
    let enrolled =
        view.enrollments_by(&owner)?.take(PROBES_PER_SPONSOR).filter_map_ok(|record| record.fact.subject());
    let of_enrolled = enrolled.map(|key| view.revoking(&key?)).flatten_ok().take(OWN_FINAL_REVOCATIONS);
    let latest = eager::member_revocations_since(view, 0, MAX_FINAL_REVOCATIONS)?.into_iter().map(Ok);
    let recent = view.recently_revoked_in_turns();
    let of_recent = recent.iter().map(|key| view.revoking(key)).flatten_ok();
    let all = of_suspects.chain(of_enrolled).chain(latest.interleave(of_recent));
    let chosen: Vec<_> =
        all.process_results(|all| all.unique_by(|record| record.at).take(MAX_FINAL_REVOCATIONS).collect())?;
    Ok(chosen.iter().filter_map(|record| record.fact.revocation().cloned()).collect())
}

/// The first of `revocations`, as many as a peer takes outside an exchange.
pub fn that_fit<'f>(revocations: impl Iterator<Item = &'f Fact>) -> Vec<Message> {
    let mut bytes = 0;
    let revocations = revocations.take(MAX_FINAL_REVOCATIONS).take_while(|fact| {
        bytes += fact.bytes().len();
        bytes <= FINAL_REVOCATIONS_BYTES
    });
    revocations.map(|fact| Message::Revocation(fact.bytes().to_vec().into())).collect()
}

/// The ways in which the enrollments among `facts` lead down to `key`, each root first.
fn chains_to(key: &Key, facts: &[Fact]) -> impl Iterator<Item = Vec<Fact>> {
    let above = |fact: &&Fact| facts.iter().find(|other| Some(other.id()) == fact.via());
    let lasts =
        facts.iter().filter(|fact| fact.as_enrollment().is_some_and(|enrollment| enrollment.key == *key));
    lasts.map(move |last| {
        let mut chain = std::iter::successors(Some(last), above).take(MAX_CHAIN).cloned().collect_vec();
        chain.reverse();
        chain
    })
}

fn is_well_signed(host: &Host, facts: &[Fact]) -> bool {
    host.ledger.verify(facts).iter().all(|fact| fact.is_ok())
}

fn unbundle(bundle: &[u8]) -> Option<Vec<Fact>> {
    let facts = file::entries(bundle).take(MAX_SHOWN_FACTS + 1).map(|entry| Fact::decode(entry?));
    facts.collect::<Result<Vec<_>, _>>().ok().filter(|facts| facts.len() <= MAX_SHOWN_FACTS)
}
