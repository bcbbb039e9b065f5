//! Looking at a snapshot before provisioning a device from it.

use std::sync::Arc;

use meetsync::Error;
use meetsync::device::Attestation;
use meetsync::fact::{Fact, Key};
use meetsync::platform::Disk;
use meetsync::store::Snapshot;

/// What a snapshot says of itself. Nothing here is verified: provisioning does that.
#[derive(Clone, Debug)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct SnapshotInfo {
    /// The charter of its network.
    pub charter: Fact,
    /// The device that signed that the snapshot holds all that it had, if any did.
    pub vouched_by: Option<Key>,
    /// The keys from which alone that device had its knowledge.
    pub repeats: Vec<Key>,
}

impl SnapshotInfo {
    /// Reads it from a snapshot's files, without reading the facts.
    pub fn read(snapshot: Arc<dyn Disk>) -> Result<Self, Error> {
        let snapshot = Snapshot::open(snapshot)?;
        let (vouched_by, repeats) =
            Attestation::of(&snapshot)?.map(|it| (it.signer, it.repeats.to_vec())).unzip();
        Ok(Self { charter: snapshot.charter().clone(), vouched_by, repeats: repeats.unwrap_or_default() })
    }
}
