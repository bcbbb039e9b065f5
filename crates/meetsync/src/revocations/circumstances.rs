//! What a store knows of a revocation besides its bytes. The second copy keeps that too, so that a store which has been
//! wiped offers its peers the same revocations, in the same order, as one that has not.

use crate::fact::Key;
use crate::revocations::Origin;
use crate::store::{Position, Record, Result, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Circumstances {
    pub is_quiet: bool,
    /// The revocation is quiet, and [came before any enrollment](View::came_unenrolled) of its key.
    pub came_unenrolled: bool,
    /// The revoked key is known as a root, an admin or a device. If nothing shows its role, it is taken to be one of
    /// those.
    pub is_of_member: bool,
}

impl Circumstances {
    /// Reads the circumstances from the store. `record` is the record that has revoked `key`.
    pub(crate) fn in_store(view: &View, key: &Key, record: &Record) -> Result<Self> {
        let is_quiet = view.is_quiet(record)?;
        Ok(Self {
            is_quiet,
            came_unenrolled: is_quiet && view.came_unenrolled(key, record)?,
            is_of_member: view.roots().contains(key) || view.is_revoked_member(key)?,
        })
    }

    pub(crate) fn in_wal(origin: Origin) -> Self {
        let came_unenrolled = matches!(origin, Origin::QuietAndUnenrolled(_));
        Self {
            is_quiet: came_unenrolled || matches!(origin, Origin::Quiet(_)),
            came_unenrolled,
            is_of_member: true,
        }
    }

    /// The origin for the WAL's record of a quiet revocation, and `None` for any other. `log_end` is where the durable
    /// log ends.
    pub(crate) fn quiet_origin(self, log_end: Position) -> Option<Origin> {
        let origin = if self.came_unenrolled { Origin::QuietAndUnenrolled } else { Origin::Quiet };
        self.is_quiet.then(|| origin(log_end))
    }
}
