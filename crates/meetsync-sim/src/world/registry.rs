//! Knows every fact that was really signed, so the checks need not trust the library's own verification.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use meetsync::fact::{Fact, FactId, Key, SignError, Signature, Signer};
use meetsync_testkit::disk::Image;
use parking_lot::Mutex;

use crate::machine::log::{Log, Position, Stored};

/// The purpose byte of a large fact's signature, in `docs/protocol.md`.
const LARGE_FACT: u8 = 6;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Registry {
    /// Facts by their last eight bytes.
    facts: Arc<Mutex<HashMap<[u8; 8], Fact>>>,
    /// A signer sees only the hash of a large fact. These are its signatures, each after the hash that it signed.
    large_facts: Arc<Mutex<BTreeSet<Vec<u8>>>>,
}

/// What a corruption has taken from a log.
#[derive(Default)]
pub struct Destroyed {
    pub facts: BTreeSet<FactId>,
    /// Those of the facts whose own bytes are intact.
    pub unattached: BTreeSet<FactId>,
    /// The positions by which other records refer to theirs.
    pub anchors: BTreeSet<Position>,
}

/// What one key has signed.
pub type Signed = Arc<Mutex<Vec<Fact>>>;

struct Watched(Arc<dyn Signer>, Registry, Signed);

impl Registry {
    pub fn register<'a>(&self, facts: impl IntoIterator<Item = &'a Fact>) {
        let by_tail = facts.into_iter().filter_map(|fact| Some((*fact.bytes().last_chunk()?, fact.clone())));
        self.facts.lock().extend(by_tail);
    }

    pub fn registered(&self, facts: Vec<Fact>) -> Vec<Fact> {
        self.register(&facts);
        facts
    }

    /// Every revocation that anyone has signed of one of `keys`, in a fixed order.
    pub fn revocations_of(&self, keys: &BTreeSet<Key>) -> Vec<Fact> {
        let is_wanted = |fact: &&Fact| fact.as_revocation().is_some_and(|body| keys.contains(&body.key));
        let mut facts: Vec<Fact> = self.facts.lock().values().filter(is_wanted).cloned().collect();
        facts.sort_by_key(Fact::id);
        facts
    }

    /// The keys that `sponsor` has enrolled, and that anyone has revoked.
    pub fn revoked_keys_of(&self, sponsor: Key) -> BTreeSet<Key> {
        let facts =
            self.facts.lock().values().filter(|fact| fact.author() == sponsor).cloned().collect::<Vec<_>>();
        let enrolled = facts.iter().filter_map(|fact| Some(fact.as_enrollment()?.key)).collect();
        self.revocations_of(&enrolled).iter().filter_map(Fact::revoked_key).collect()
    }

    /// The fact that was signed with exactly these bytes.
    pub fn find(&self, bytes: &[u8]) -> Option<Fact> {
        self.ending_in(bytes).or_else(|| self.register_if_large(bytes)).filter(|fact| fact.bytes() == bytes)
    }

    fn register_if_large(&self, bytes: &[u8]) -> Option<Fact> {
        let (unsigned, signature) = bytes.split_last_chunk::<{ size_of::<Signature>() }>()?;
        let signed = [blake3::hash(unsigned).as_bytes().as_slice(), signature].concat();
        let fact = self.large_facts.lock().contains(&signed).then(|| Fact::decode(bytes).ok())??;
        self.register([&fact]);
        Some(fact)
    }

    /// The fact whose signature ends as `bytes` do.
    pub fn ending_in(&self, bytes: &[u8]) -> Option<Fact> {
        self.facts.lock().get(bytes.last_chunk()?).cloned()
    }

    /// The facts whose signatures end somewhere in `bytes`, however the rest of them is packed.
    pub fn spot(&self, bytes: &[u8]) -> Vec<Fact> {
        let facts = self.facts.lock();
        bytes.array_windows().filter_map(|tail| facts.get(tail).cloned()).collect()
    }

    /// A signer whose facts are registered even if its device dies before it can return them.
    pub fn watch(&self, signer: Arc<dyn Signer>, signed: Signed) -> Arc<dyn Signer> {
        Arc::new(Watched(signer, self.clone(), signed))
    }

    /// The records of `before` that cannot be read in `after` any more: their own bytes are damaged, or both copies
    /// of an enrollment that they rest on.
    pub fn destroyed(&self, before: &Image, after: &Image) -> Destroyed {
        let records = |image| Log::of(image, Some(self)).records().into_iter();
        let place = |record: &Stored| (record.segment, record.bytes.start, record.fact.id());
        let left: HashMap<_, _> = records(after).map(|record| (place(&record), record.is_readable)).collect();
        let mut destroyed = Destroyed::default();
        for record in records(before) {
            let is_readable = left.get(&place(&record));
            if is_readable.is_none_or(|is_readable| record.is_readable && !is_readable) {
                destroyed.facts.insert(record.fact.id());
                destroyed.anchors.insert(record.anchor);
                destroyed.unattached.extend(is_readable.map(|_| record.fact.id()));
            }
        }
        destroyed
    }

    /// The records that cannot be read for lack of those at `anchors`. A device may write one before it finds the
    /// damage.
    pub fn unattached(&self, image: &Image, anchors: &BTreeSet<Position>) -> Destroyed {
        let mut unattached = Destroyed::default();
        for record in Log::of(image, Some(self)).records().iter().filter(|record| !record.is_readable) {
            if record.rests_on.iter().any(|at| anchors.contains(at) || unattached.anchors.contains(at)) {
                unattached.facts.insert(record.fact.id());
                unattached.anchors.insert(record.anchor);
            }
        }
        unattached
    }
}

impl Signer for Watched {
    fn key(&self) -> Key {
        self.0.key()
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, SignError> {
        let signature = self.0.sign(message)?;
        // The message is some context and then, if it is for a fact, all of that but its signature.
        let signed = [message, &signature.0].concat();
        let fact = (0..message.len()).find_map(|start| Fact::decode(&signed[start..]).ok());
        if let Some([LARGE_FACT, network_and_hash @ ..]) = signed.strip_prefix(b"meetsync") {
            self.1.large_facts.lock().insert(network_and_hash[size_of::<FactId>()..].to_vec());
        }
        self.1.register(&fact);
        self.2.lock().extend(fact);
        Ok(signature)
    }
}

#[cfg(test)]
mod tests {
    use meetsync::fact::{Author, Body};
    use meetsync_testkit::Member;

    use super::*;

    #[test]
    fn a_large_fact_is_found_only_if_a_watched_signer_has_signed_exactly_its_bytes() {
        let (registry, root) = (Registry::default(), Member::founder("root"));
        let signer = registry.watch(root.identity().signer, Signed::default());
        let body = |byte| Body::Unknown { kind: u8::MAX, bytes: vec![byte; 20_000] };
        let fact = Author { signer: &*signer, ..root.author() }.sign(0, body(1)).unwrap();
        let mut forged = fact.bytes().to_vec();
        forged[1000] ^= 1;

        assert_eq!(registry.find(&forged), None);
        assert_eq!(registry.find(root.sign(body(2)).bytes()), None);
        assert_eq!(registry.find(fact.bytes()), Some(fact));
        assert_eq!(registry.find(&forged), None);
    }
}
