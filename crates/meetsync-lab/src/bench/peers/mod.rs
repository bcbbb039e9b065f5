//! Other projects' crates on the same work. Built only with `--features peers`.

pub mod alternatives;
pub mod keyline;
