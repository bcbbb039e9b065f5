//! What a device does in the background.

mod copy_check;
pub(super) mod restoring;
pub(super) mod resuming;
pub(super) mod scrubbing;
pub(super) mod warnings;
