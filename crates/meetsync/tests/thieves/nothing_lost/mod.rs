//! Promise 1: no acknowledged fact is lost.

pub mod smuggling;
pub mod snapshots;
