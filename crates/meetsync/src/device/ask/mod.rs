//! The questions that an app asks of a device.

pub(super) mod access;
pub(super) mod answers;
pub(super) mod status;
