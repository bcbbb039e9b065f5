//! The questions that an app asks of a device.

pub(super) mod access;
pub(crate) mod answers;
pub(super) mod condition;
pub(super) mod status;
