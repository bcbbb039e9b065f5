//! Promise 7: no flood changes an answer, or takes disk, memory or time without bound.

pub mod airtime;
pub mod allowances;
pub mod dead_subtrees;
pub mod floods;
pub mod full_thieves;
pub mod going_round;
pub mod many_regions;
pub mod notices;
