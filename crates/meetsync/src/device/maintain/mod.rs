//! What a device does in the background.

pub(super) mod ballast;
mod copy_check;
pub(super) mod restoring;
pub(super) mod resuming;
pub(super) mod scrubbing;
pub(super) mod warnings;
