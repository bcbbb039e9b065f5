//! The library's own types, which cross as they are. UniFFI has to see their fields, so they are declared
//! again here, with the comments that the foreign sources will show. If the two drift apart, this crate no
//! longer compiles: add the new field or variant here.

mod audit;
mod consequences;
mod lists;
mod signing;
mod state;
mod verdicts;
