//! Opening the stores of earlier releases. The log has not changed, so only the index is made again.

use serde::Deserialize;

use super::error::Result;
use super::log::{Extent, Log, Position};
use super::manifest::{Header, Manifest};
use super::subtree::Subtree;
use super::view::View;
use super::{Health, Store};
use crate::fact::{Key, NetworkId};

/// Stores before this held facts of another encoding.
pub const FIRST_FORMAT: u32 = 9;

/// How the manifest began in formats 9 and 10, which had no header.
#[derive(Deserialize)]
struct Start {
    network: NetworkId,
    closed: Vec<Extent>,
    segment: Position,
    _runs: Vec<u64>,
    _fingerprint: u64,
    indexed: Position,
    history: u32,
}

type BacklogOfFormat10 = (Vec<(Vec<u8>, Vec<u8>)>, Vec<(Key, Vec<u8>)>);

/// The header of a manifest, from the bytes that follow its format.
pub fn header(format: u32, bytes: &[u8]) -> postcard::Result<Header> {
    let (start, caught_up, doubted, damage): (Start, bool, Option<Subtree>, Option<String>) = match format {
        9 => {
            postcard::from_bytes(bytes).map(|(start, caught_up, damage)| (start, caught_up, None, damage))?
        }
        10 => {
            let (start, _, caught_up, doubted, damage): (_, BacklogOfFormat10, _, _, _) =
                postcard::from_bytes(bytes)?;
            (start, caught_up, doubted, damage)
        }
        _ => return postcard::from_bytes(bytes),
    };
    let Start { network, closed, segment, indexed, history, .. } = start;
    Ok(Header { closed, segment, indexed, history, caught_up, doubted, damage, ..Header::empty(network, 0) })
}

impl Store {
    /// Indexes afresh as much of the log as the old runs covered. Neither the log nor the head is written, and the
    /// manifest only at the end, so after a crash the next start simply begins again.
    pub(super) fn convert(&self, manifest: &mut Manifest) -> Result<()> {
        let disk = &*self.disk;
        tracing::info!(bytes = manifest.indexed, "converting the store of an earlier release");
        // The old index goes first, to make room for the new.
        manifest.remove_other_runs(disk)?;
        let health = Health::silent();
        let log = Log::open(disk, &manifest.extents(), health.clone())?;
        let mut view = View::empty(manifest.network, self.options.roots.clone(), log, health);
        for record in view.log.records(0, manifest.indexed) {
            self.index_privately(&mut view, &record?)?;
        }
        self.seal_privately(&mut view)?;
        manifest.update(disk, |manifest| manifest.take_index_of(&view))
    }
}
