//! The real program, driven as a user drives it.

mod admin;
mod advice;
mod agreement;
mod allowances;
mod api;
mod bad_input;
mod confirming;
mod conflicts;
mod console;
mod crowding;
mod daemon;
mod datagrams;
mod discovery;
mod field_guide;
mod fresh_keys;
mod harness;
mod joining;
mod labels;
mod openapi;
mod peers;
mod revoking;
mod slips;
mod stores;
mod strangers;
mod strays;
mod watching;
