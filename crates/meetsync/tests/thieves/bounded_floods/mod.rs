//! Promise 7: no flood changes an answer, or takes disk, memory or time without bound.

pub mod below_conflicts;
pub mod conflicts;
pub mod crowds;
pub mod cut_off_keys;
pub mod cut_off_room;
pub mod datagrams;
pub mod dead_sponsors;
pub mod filling;
pub mod holdings;
pub mod large_rosters;
pub mod limits;
pub mod long_answers;
pub mod lookalikes;
pub mod memory;
pub mod news;
pub mod nonsense;
pub mod parting;
pub mod planted;
pub mod requests;
pub mod roster_search;
pub mod second_sketch;
pub mod shared_keys;
pub mod signatures;
pub mod unpaid_work;
