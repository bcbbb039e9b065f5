//! The real program, driven as a user drives it.

mod admin;
mod api;
mod bad_input;
mod daemon;
mod field_guide;
mod harness;
mod joining;
mod openapi;
mod revoking;
mod stores;
