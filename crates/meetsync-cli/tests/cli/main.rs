//! The real program, driven as a user drives it.

mod api;
mod bad_input;
mod daemon;
mod harness;
mod joining;
mod openapi;
mod revoking;
mod stores;
