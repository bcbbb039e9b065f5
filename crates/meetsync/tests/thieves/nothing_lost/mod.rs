//! Promise 1: no acknowledged fact is lost.

pub mod cut_provisioning;
pub mod smuggling;
pub mod snapshots;
