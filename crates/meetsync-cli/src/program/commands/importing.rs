//! Imports a bundle, asking first if it would fill the disk with junk.
//!
//! Anyone can make a key and revoke it, and a revocation is kept for ever. So an import asks before it stores
//! many revocations of **unknown keys**: those that neither the store nor the bundle so far enrolls.
//! A whole bundle ends with such revocations, and a thief can make many of them. So those wait for the bundle's signature.

use std::collections::{BTreeMap, HashSet};
use std::thread::Builder;

use indicatif::HumanCount;
use itertools::Itertools;
use meetsync::Standing;
use meetsync::fact::{Fact, Key, Role};
use meetsync_admin::fact_file;
use meetsync_cli::{Client, ClientError, InParts};

use super::describe::count;
use super::facts::AddSummary;
use crate::failure::{Failure, Result};
use crate::output::{Output, ProgressDisplay};

const MAX_UNKNOWN_UNASKED: usize = 1000;
/// As many bytes as an export adds in unattached revocations.
const MAX_WAITING_BYTES: usize = 4 << 20;

pub struct Importer {
    pub client: Client,
    pub summary: AddSummary,
    pub parts: InParts,
    output: Output,
    /// The unknown keys whose revocations it has stored. `None` once the operator has agreed to any number.
    strays: Option<HashSet<Key>>,
    /// Further such revocations of this bundle, and their size.
    waiting: Vec<Vec<u8>>,
    waiting_bytes: usize,
    /// Keys that the present part may revoke, and that the store is known to have enrolled.
    enrolled: HashSet<Key>,
}

/// Facts that are stored together, and the revoked keys among them that may be unknown.
#[derive(Default)]
struct Commit<'a> {
    facts: Vec<&'a [u8]>,
    suspects: Vec<Key>,
}

impl Importer {
    pub fn new(client: Client, output: Output, yes: bool) -> Self {
        let (summary, waiting, waiting_bytes, enrolled) = Default::default();
        Self {
            client,
            summary,
            parts: InParts::default(),
            output,
            strays: (!yes).then(HashSet::new),
            waiting,
            waiting_bytes,
            enrolled,
        }
    }

    /// Does `work`, while another connection prepares the part that is to be added `next`. If that fails, adding it only
    /// takes longer.
    pub fn preparing<T>(&mut self, next: Option<&[u8]>, work: impl FnOnce(&mut Self) -> T) -> T {
        let mut client = self.client.clone();
        let mut prepare = move |part| -> Option<HashSet<Key>> {
            let mut keys: HashSet<Key> = fact_file::entries(part).flatten().filter_map(revoked_key).collect();
            for key in client.unenrolled(keys.iter().copied().collect()).ok()? {
                keys.remove(&key);
            }
            Some(keys)
        };
        let (mut checker, counts_strays) = (self.client.clone(), self.strays.is_some());
        std::thread::scope(|scope| {
            let preparer = next.and_then(|part| {
                Builder::new().spawn_scoped(scope, move || checker.check_file_ahead(part).is_ok()).ok()?;
                counts_strays.then(|| Builder::new().spawn_scoped(scope, move || prepare(part)).ok())?
            });
            let result = work(self);
            self.enrolled = preparer.and_then(|preparer| preparer.join().ok()?).unwrap_or_default();
            result
        })
    }

    pub fn add_part(&mut self, part: &[u8], progress: &ProgressDisplay) -> Result<()> {
        if self.strays.is_none() {
            return self.add(part).map(drop);
        }
        let facts = fact_file::entries(part).flatten().collect_vec();
        let suspects = self.suspects_among(&facts)?;
        if self.has_room_for(&suspects) {
            return self.store(part, suspects);
        }
        // Only storing an enrollment shows whether it is valid, so the part goes in several commits.
        let mut commit = Commit::default();
        for next in least_commits(&facts, &suspects.into_iter().collect()) {
            if !self.has_room_for(&[&commit.suspects[..], &next.suspects].concat()) {
                let Commit { facts, suspects } = std::mem::take(&mut commit);
                if !facts.is_empty() {
                    self.store(&fact_file::encode(facts), suspects)?;
                }
                if !self.has_room_for(&next.suspects) {
                    if self.put_off(&next) {
                        continue;
                    }
                    progress.pause(|| self.ask())?;
                }
            }
            commit.facts.extend(next.facts);
            commit.suspects.extend(next.suspects);
        }
        self.store(&fact_file::encode(commit.facts), commit.suspects)
    }

    /// Stores the revocations that have waited: unasked if the bundle has a `signer` who is a trusted member.
    pub fn finish_bundle(&mut self, signer: Option<Key>, progress: &ProgressDisplay) -> Result<()> {
        if self.waiting.is_empty() && self.strays.as_ref().is_none_or(HashSet::is_empty) {
            return Ok(());
        }
        let is_vouched_for = !self.members_among(signer.as_slice())?.is_empty();
        match &mut self.strays {
            // Or they would leave no room for the next bundle.
            Some(strays) if is_vouched_for => strays.clear(),
            Some(_) if !self.waiting.is_empty() => progress.pause(|| self.ask())?,
            _ => {}
        }
        self.waiting_bytes = 0;
        for facts in std::mem::take(&mut self.waiting).chunks(MAX_UNKNOWN_UNASKED) {
            self.add(&fact_file::encode(facts))?;
        }
        Ok(())
    }

    /// What is kept of a bundle that cannot be read to its end.
    pub fn kept_so_far(&self) -> String {
        let stored = count(self.summary.stored, "new fact");
        match self.waiting.len() as u64 {
            0 => stored,
            left => format!(
                "{stored}, but for {} of unknown keys that would need --yes",
                count(left, "revocation")
            ),
        }
    }

    /// Only revocations can wait. An enrollment may be needed by the facts that follow it.
    fn put_off(&mut self, commit: &Commit) -> bool {
        let bytes = self.waiting_bytes + commit.facts.iter().map(|fact| fact.len()).sum::<usize>();
        let may_wait = commit.facts.len() == commit.suspects.len() && bytes <= MAX_WAITING_BYTES;
        if may_wait {
            self.waiting.extend(commit.facts.iter().map(|fact| fact.to_vec()));
            self.waiting_bytes = bytes;
        }
        may_wait
    }

    /// A part that changes these must be sent again by a later import, to be counted again.
    pub fn misgivings(&self) -> (u64, u64, Option<usize>, usize) {
        (
            self.summary.refused,
            self.summary.pending,
            self.strays.as_ref().map(HashSet::len),
            self.waiting.len(),
        )
    }

    fn has_room_for(&self, suspects: &[Key]) -> bool {
        self.strays.as_ref().is_none_or(|strays| {
            strays.len() + suspects.iter().filter(|key| !strays.contains(key)).count() <= MAX_UNKNOWN_UNASKED
        })
    }

    fn add(&mut self, file: &[u8]) -> Result<Vec<Key>> {
        self.summary.add_part(&mut self.client, &mut self.parts, file)
    }

    fn store(&mut self, fact_file: &[u8], suspects: Vec<Key>) -> Result<()> {
        let enrolled = self.add(fact_file)?;
        self.enrolled.extend(enrolled);
        // It may have enrolled the strays of an earlier part.
        if let Some(strays) = &self.strays {
            let keys = strays.iter().copied().chain(suspects).unique().collect();
            self.strays = Some(self.unenrolled(keys)?.into_iter().collect());
        }
        Ok(())
    }

    /// The unknown keys that these facts revoke, but for those whose revocation a trusted member has signed.
    fn suspects_among(&mut self, facts: &[&[u8]]) -> Result<Vec<Key>> {
        let decoded = facts.iter().filter_map(|fact| Fact::decode(fact).ok());
        let revoked =
            decoded.filter_map(|fact| Some((fact.as_revocation()?.key, fact.author()))).collect_vec();
        let mut unknown =
            revoked.iter().map(|(key, _)| *key).filter(|key| !self.enrolled.contains(key)).collect_vec();
        // Most are enrolled by the same part, and the rest are looked up once it is stored.
        if !self.has_room_for(&unknown) {
            unknown = self.unenrolled(unknown)?;
        }
        if self.has_room_for(&unknown) {
            return Ok(unknown);
        }
        let members =
            self.members_among(&revoked.iter().map(|(_, signer)| *signer).unique().collect_vec())?;
        let by_others: HashSet<_> =
            revoked.iter().filter(|(_, signer)| !members.contains(signer)).map(|(key, _)| key).collect();
        Ok(unknown.into_iter().filter(|key| by_others.contains(key)).collect())
    }

    /// Those that are trusted roots, admins or devices.
    fn members_among(&mut self, keys: &[Key]) -> Result<HashSet<Key>> {
        let known = match self.client.summaries(keys) {
            // A store that is being repaired can tell nothing of a key.
            Err(ClientError::Api(_)) => Vec::new(),
            known => known?,
        };
        let members =
            known.iter().filter(|one| one.standing == Standing::Trusted && one.role != Some(Role::Subkey));
        Ok(members.map(|one| one.key).collect())
    }

    fn unenrolled(&mut self, mut keys: Vec<Key>) -> Result<Vec<Key>> {
        keys.retain(|key| !self.enrolled.contains(key));
        if keys.is_empty() {
            return Ok(keys);
        }
        match self.client.unenrolled(keys.clone()) {
            // A store that is damaged or cannot be read still keeps the revocations that it is handed.
            Err(ClientError::Api(_)) => Ok(keys),
            unenrolled => Ok(unenrolled?),
        }
    }

    fn ask(&mut self) -> Result<()> {
        let what = format!(
            "bundle has more than {} revocations of keys that nobody is known to have enrolled so far. Anyone can make \
             such revocations, and they are never deleted. An honest device's bundle has them too if its store was wiped, \
             or a large branch was cut off",
            HumanCount(MAX_UNKNOWN_UNASKED as u64)
        );
        if self.output.ask(&format!("This {what}. Store them all?"))? != Some(true) {
            let kept = count(self.summary.stored, "new fact");
            return Err(Failure::Usage(format!(
                "this {what}. The import has stopped, and kept {kept}. To store the rest, add --yes"
            )));
        }
        self.strays = None;
        Ok(())
    }
}

/// The smallest commits in which the facts can be stored so that no key is ever enrolled without its
/// revocation.
fn least_commits<'a>(facts: &[&'a [u8]], suspects: &HashSet<Key>) -> Vec<Commit<'a>> {
    let (mut of_enrolled, mut of_suspects) = (Commit::default(), BTreeMap::<Key, Commit>::new());
    let mut others = Vec::new();
    for &fact in facts {
        match revoked_key(fact) {
            Some(key) if suspects.contains(&key) => {
                let commit = of_suspects.entry(key).or_default();
                commit.facts.push(fact);
                commit.suspects.push(key);
            }
            Some(_) => of_enrolled.facts.push(fact),
            None => others.push(fact),
        }
    }
    let mut commits = vec![of_enrolled];
    for fact in others {
        let enrolled = Fact::decode(fact).ok().and_then(|fact| Some(fact.as_enrollment()?.key));
        let mut commit = enrolled.and_then(|key| of_suspects.remove(&key)).unwrap_or_default();
        commit.facts.insert(0, fact);
        commits.push(commit);
    }
    commits.into_iter().chain(of_suspects.into_values()).collect()
}

/// A notice does not count, since only a member can sign one.
fn revoked_key(fact: &[u8]) -> Option<Key> {
    Some(Fact::decode(fact).ok()?.as_revocation()?.key)
}
