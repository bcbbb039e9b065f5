//! Meetings that swap nothing but revocations: with a peer that is refused (`last_words`), and where one side cannot read its
//! store (`unreadable`, `salvage`).

mod fetching;
pub(super) mod last_words;
pub(super) mod outdated;
pub(super) mod refusing;
pub(super) mod salvage;
pub(super) mod unreadable;
