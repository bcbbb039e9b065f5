//! Promise 3: no revocation is forgotten.

pub mod after_a_wipe;
pub mod declined;
pub mod declined_and_restarted;
pub mod full_disk;
pub mod kept;
pub mod long_full_disk;
mod notices;
pub mod old_stores;
pub mod passed_over;
pub mod second_copy;
mod uncopied;
pub mod unstored;
pub mod wal;
