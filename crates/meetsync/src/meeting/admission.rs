//! Who gets a meeting.
//!
//! | the peer is | it gets |
//! | --- | --- |
//! | trusted, as a root, admin or device; it may have to show its chain | a full meeting |
//! | revoked or cut off | the revocation that decides it |
//! | anyone else | nothing |
//!
//! A revoked or cut-off peer may still hand over revocations. Otherwise a thief could silence an admin's guardians
//! by revoking them first.

use std::collections::VecDeque;

use itertools::Itertools;

use super::limits::{MAX_CHAINS, MAX_GROUP_FACTS, MAX_LAST_WORDS, MAX_WAITING_BYTES, PROBES_PER_SPONSOR};
use super::message::{Bundle, Message};
use super::transfer::group;
use super::{Failure, Host, Result};
use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Fact, Key, Revocation, Role, file};
use crate::ingest::{Delivery, Take};
use crate::store::Subtree;
use crate::trust::{Grant, Trust, may_revoke};

/// A listener that has admitted this device says four things before it is admitted in turn.
const MAX_EARLY_MESSAGES: usize = 4;
pub const CUT_OFF: &str = "a key above the peer is revoked";

pub enum Admission {
    /// With its key under the chain that admits it.
    Full(Subtree),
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

    /// For a peer that has fallen with `key`, or is that key.
    pub fn fallen_with(trust: &Trust, key: &Key, peer: &Key) -> Result<Self> {
        let group = trust.travelling_revocation(key)?.map(|lead| group::whole(trust, lead)).transpose()?;
        let reason = if key == peer { "the peer is revoked" } else { CUT_OFF };
        Ok(Self::Refused { revocation: bundle(&group.unwrap_or_default()), listening: true, reason })
    }
}

/// Judges a peer by the facts held.
pub fn by_store(host: &Host, peer: &Key) -> Result<Admission> {
    let trust = host.ledger.trust()?;
    if *peer == host.link_key.owner() {
        return Ok(Admission::nothing(false, "the peer has this device's own key"));
    }
    if trust.is_revoked(peer)? {
        return Admission::fallen_with(&trust, peer, peer);
    }
    // One that is cut off here may have another sponsor, so it too is asked for its chain.
    Ok(trust.member_grant(peer)?.map_or(Admission::Unknown, |grant| Admission::Full(grant.subtree())))
}

/// Judges a peer by the chains that it shows.
pub fn by_chain(host: &Host, peer: &Key, shown: &[u8]) -> Result<Admission> {
    const STRANGER: &str = "the peer is not an admin or a device of this network";
    let trust = host.ledger.trust()?;
    let shown = unbundle(shown).unwrap_or_default();
    let admits_to = |key: &Key| shown.iter().any(|fact| fact.as_revocation().is_some_and(|r| r.key == *key));
    let mut best = None;
    for chain in chains_to(peer, &shown) {
        if let Some(grant) = trust.shown_grant(&chain).filter(|grant| grant.role != Role::Subkey) {
            let is_live = trust.is_live(&grant.chain)? && !grant.subtree().iter().any(admits_to);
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
    if is_live {
        // A full disk or subtree may decline it, and a revocation may have been waiting for it.
        host.ledger.deliver(&[chain], Take::All)?;
    }
    let trust = host.ledger.trust()?;
    match trust.first_revoked(&keys)? {
        Some(cut) => Admission::fallen_with(&trust, &keys[cut], peer),
        None if is_live => Ok(Admission::Full(keys)),
        None => Ok(Admission::nothing(true, "the peer says that it is revoked or cut off")),
    }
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

/// This device's best chains, with the revocations that it knows of the keys on them. One is not enough: the
/// peer may know it to be cut off, and a device that is refused never learns that.
pub fn own_chain(host: &Host) -> Result<Message> {
    let trust = host.ledger.trust()?;
    let owner = host.link_key.owner();
    let live: Vec<Grant> = trust.live_grants(&owner)?.take(MAX_CHAINS).try_collect()?;
    let mut shown = Vec::new();
    for grant in if live.is_empty() { Vec::from_iter(trust.best_grant(&owner)?) } else { live } {
        let Some(enrollment) = trust.view().get(&grant.id)? else { continue };
        let chain = group::whole(&trust, enrollment)?;
        if shown.len() + chain.len() <= MAX_GROUP_FACTS {
            shown.extend(chain);
        }
    }
    Ok(Message::Chain(bundle(&shown.into_iter().unique_by(|record| record.at).collect_vec())))
}

/// Stores the revocation that a peer gave as its reason for refusing. Returns how many facts were new.
pub fn take_own_revocation(host: &Host, revocation: &[u8]) -> Result<u64> {
    let (trust, owner) = (host.ledger.trust()?, host.link_key.owner());
    let grants: Vec<Grant> = trust.live_grants(&owner)?.take(MAX_CHAINS).try_collect()?;
    let is_own = |key: &Key| grants.iter().any(|grant| grant.subtree().contains(key));
    take_revocation(host, revocation, |key| Ok(is_own(key) && trust.looks_trusted(key)?))
}

pub fn take_last_words(host: &Host, group: &[u8]) -> Result<u64> {
    let trust = host.ledger.trust()?;
    take_revocation(host, group, |key| Ok(trust.looks_trusted(key)?))
}

/// The revocations that a peer who refuses this device most needs: those of whoever revoked it, those of
/// its own chain, those of its own admins and devices, and the latest.
pub fn last_words(host: &Host) -> Result<Vec<Message>> {
    let trust = host.ledger.trust()?;
    let (view, owner) = (trust.view(), host.link_key.owner());
    let mut suspects = Vec::new();
    for revocation in view.revocations(&owner)?.take(4) {
        suspects.extend(view.chain_of(&revocation?.fact)?.iter().rev());
    }
    suspects.extend(trust.best_grant(&owner)?.iter().flat_map(|grant| grant.chain.iter().rev()));
    let mut of_suspects: Vec<_> =
        suspects.iter().map(|key| trust.travelling_revocation(key)).flatten_ok().try_collect()?;
    let enrolled =
        view.enrollments_by(&owner)?.take(PROBES_PER_SPONSOR).filter_map_ok(|record| record.fact.subject());
    for revocation in
        enrolled.map(|key| trust.travelling_revocation(&key?)).flatten_ok().take(MAX_LAST_WORDS / 4)
    {
        of_suspects.push(revocation?);
    }
    let all = of_suspects.into_iter().map(Ok).chain(view.latest_urgent()?);
    let chosen: Vec<_> =
        all.process_results(|all| all.unique_by(|record| record.at).take(MAX_LAST_WORDS).collect())?;
    chosen.into_iter().map(|record| Ok(Message::Revocation(bundle(&group::whole(&trust, record)?)))).collect()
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
fn take_revocation(host: &Host, bundle: &[u8], is_wanted: impl Fn(&Key) -> Result<bool>) -> Result<u64> {
    let facts = unbundle(bundle).unwrap_or_default();
    let revocations = facts.iter().filter_map(|fact| Some((fact, fact.as_revocation()?)));
    for (fact, revocation) in revocations.unique_by(|(_, revocation)| revocation.key) {
        if is_wanted(&revocation.key)? {
            if !is_entitled(host, fact, revocation, &facts)? {
                break;
            }
            let delivery =
                host.ledger.deliver(std::slice::from_ref(&facts), Take::RevocationsOfTrustedKeys)?.pop();
            return Ok(if let Some(Delivery::Held { new, .. }) = delivery { new as u64 } else { 0 });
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
    let facts = file::entries(bundle).take(MAX_GROUP_FACTS + 1).map(|entry| Fact::decode(entry?));
    facts.collect::<Result<Vec<_>, _>>().ok().filter(|facts| facts.len() <= MAX_GROUP_FACTS)
}
