//! Other projects' crates on the same work. Built only with `--features rivals`.

pub mod alternatives;
