//! What a device does in the background.

pub(super) mod restoring;
pub(super) mod scrubbing;
pub(super) mod warnings;
