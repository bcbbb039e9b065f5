//! Remembers the rounds of unattached revocations that have brought nothing.
//!
//! What a round brings depends on the two stores, and on nothing else once no draw can change it. So a device keeps the
//! name of such a round under a digest of its whole store. If the peer has kept the same name under a digest of its
//! own, the round would bring nothing again. Any new record on either side ends that.
//!
//! The name takes the place of the revoked keys in a meeting's first fingerprint. Devices that joined at different times
//! keep different unattached revocations for good, and their idle meetings would otherwise never stop at once.

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::Ledger;
use super::cache_file::{Slot, VAIN_ROUNDS_BYTES};
use crate::fact::Key;
use crate::store::{Result, View};

/// Both sides derive it from the meeting's salt.
type RoundName = [u8; 16];
/// A digest of all that this side puts into a round.
pub(crate) type RoundInputs = [u8; 32];

/// The first bytes of the peer's key, and the round's name.
type Entry = [[u8; 16]; 2];
const REMEMBERED: usize = (VAIN_ROUNDS_BYTES - size_of::<RoundInputs>()) / size_of::<Entry>();

/// `None` until the file has been read.
#[derive(Default)]
pub(super) struct VainRounds(Mutex<Option<WithSameInputs>>);

/// A log only grows, so the rounds with earlier inputs are of no use.
#[derive(Default)]
struct WithSameInputs {
    inputs: RoundInputs,
    rounds: Vec<Entry>,
}

impl Ledger {
    pub(crate) fn round_inputs(&self, view: &View) -> Result<RoundInputs> {
        let mut hasher = blake3::Hasher::new_derive_key("meetsync inputs of a round");
        // Another release may offer or ask for other revocations.
        let settings = (env!("CARGO_PKG_VERSION"), view.caps(), view.keep());
        hasher.update(&view.history_digest()?).update(&view.revoked_digest());
        Ok(hasher.update(format!("{settings:?}").as_bytes()).finalize().into())
    }

    /// The last round with `peer`, if it brought nothing and `view` is what it was then.
    pub(crate) fn vain_round(&self, view: &View, peer: &Key) -> Result<Option<RoundName>> {
        let kept = self.vain_rounds();
        let found = kept.rounds.iter().find(|[start, _]| peer.0.starts_with(start));
        let Some((inputs, name)) = found.map(|[_, name]| (kept.inputs, *name)) else { return Ok(None) };
        drop(kept);
        Ok((inputs == self.round_inputs(view)?).then_some(name))
    }

    /// It is kept for that `peer` only, or a liar could answer for an honest one.
    pub(crate) fn remember_vain_round(&self, inputs: RoundInputs, peer: &Key, salt: &[u8; 32]) {
        let name: RoundName = blake3::derive_key("meetsync 3 name of a round", salt).as_chunks().0[0];
        let mut kept = self.vain_rounds();
        if kept.inputs != inputs {
            *kept = WithSameInputs { inputs, rounds: Vec::new() };
        }
        kept.rounds.retain(|[start, _]| !peer.0.starts_with(start));
        kept.rounds.insert(0, [peer.0.as_chunks().0[0], name]);
        kept.rounds.truncate(REMEMBERED);
        let content = [&inputs, kept.rounds.as_flattened().as_flattened()].concat();
        self.unattached.file.put(Slot::VainRounds, &content);
    }

    fn vain_rounds(&self) -> MappedMutexGuard<'_, WithSameInputs> {
        let read = || {
            let content = self.unattached.file.read(self.store(), [Slot::VainRounds]).pop()??;
            let (inputs, rounds) = content.split_first_chunk()?;
            Some(WithSameInputs { inputs: *inputs, rounds: rounds.as_chunks().0.as_chunks().0.to_vec() })
        };
        MutexGuard::map(self.unattached.vain_rounds.0.lock(), |kept| {
            kept.get_or_insert_with(|| read().unwrap_or_default())
        })
    }
}
