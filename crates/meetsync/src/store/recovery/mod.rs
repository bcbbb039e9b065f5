//! Recovers a damaged store. `damage_note` remembers the damage across a start, and `repair` runs the steps: get past
//! `bad_sectors`, put back what is known (`restoring`), read what is left (`salvage`) and build a new index
//! (`reindexing`). `progress` lets a later start continue from there, and `lost_rosters` names the rosters that answers
//! must wait for.

pub(super) mod bad_sectors;
pub(super) mod copies;
pub(super) mod damage_note;
pub(super) mod lost_rosters;
pub(super) mod progress;
pub(super) mod reindexing;
pub(super) mod repair;
pub(super) mod restoring;
pub(super) mod salvage;
pub(super) mod undecodable;
