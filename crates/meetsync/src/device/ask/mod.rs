//! The questions that an app asks of a device.

pub(super) mod access;
pub(crate) mod answers;
pub(super) mod condition;
mod settling;
pub(super) mod status;
