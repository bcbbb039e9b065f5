//! Meetings that swap nothing but revocations: with a peer that is refused (`final_revocations`), and where one side
//! cannot read its store (`unreadable`, `salvage`).

mod fetching;
pub(super) mod final_revocations;
pub(super) mod outdated;
pub(super) mod refusing;
pub(super) mod salvage;
pub(super) mod unreadable;
