//! Knows every fact that was really signed, so the checks need not trust the library's own verification.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use meetsync::fact::{Fact, FactId, Key, SignError, Signature, Signer};
use parking_lot::Mutex;

use crate::machine::Image;

/// How much of a record lies before its fact, and after it.
const HEADER_BYTES: usize = 7;
const CHECKSUM_BYTES: usize = 4;

/// Facts by their last eight bytes. Clones share it.
#[derive(Clone, Default)]
pub struct Notary(Arc<Mutex<HashMap<[u8; 8], Fact>>>);

struct Watched(Arc<dyn Signer>, Notary);

impl Notary {
    pub fn register<'a>(&self, facts: impl IntoIterator<Item = &'a Fact>) {
        let by_tail = facts.into_iter().filter_map(|fact| Some((*fact.bytes().last_chunk()?, fact.clone())));
        self.0.lock().extend(by_tail);
    }

    pub fn registered(&self, facts: Vec<Fact>) -> Vec<Fact> {
        self.register(&facts);
        facts
    }

    /// The fact that was signed with exactly these bytes.
    pub fn find(&self, bytes: &[u8]) -> Option<Fact> {
        self.0.lock().get(bytes.last_chunk()?).filter(|fact| fact.bytes() == bytes).cloned()
    }

    /// The facts whose signatures end somewhere in `bytes`, however the rest of them is packed.
    pub fn spot(&self, bytes: &[u8]) -> Vec<Fact> {
        let facts = self.0.lock();
        bytes.array_windows().filter_map(|tail| facts.get(tail).cloned()).collect()
    }

    /// A signer whose facts are registered even if its device dies before it can return them.
    pub fn watch(&self, signer: Arc<dyn Signer>) -> Arc<dyn Signer> {
        Arc::new(Watched(signer, self.clone()))
    }

    /// The facts of which a copy that was in `before` is not intact in `after`.
    pub fn destroyed(&self, before: &Image, after: &Image) -> BTreeSet<FactId> {
        let facts = self.0.lock();
        let mut destroyed = BTreeSet::new();
        for (name, old) in before.iter().filter(|(name, old)| after.get(*name) != Some(old)) {
            for (at, tail) in old.array_windows().enumerate() {
                if let Some(fact) = facts.get(tail) {
                    let end = at + tail.len();
                    let start = end.saturating_sub(fact.bytes().len() + HEADER_BYTES);
                    let record = start..old.len().min(end + CHECKSUM_BYTES);
                    let is_intact =
                        after.get(name).and_then(|new| new.get(record.clone())) == old.get(record);
                    destroyed.extend((!is_intact).then(|| fact.id()));
                }
            }
        }
        destroyed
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
        self.1.register(&fact);
        Ok(signature)
    }
}
