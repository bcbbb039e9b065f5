//! Everything that keeps a revocation when the store cannot: because its disk is full, or it is damaged, lost or put back
//! from a backup.
//!
//! 1. `seals`: renewed first, so that every backup which lacks the revocation can be told to be old.
//! 2. `home`: a write-ahead file in each of the two folders. The revocation is in force once it is durable there.
//! 3. `second_copy`: every revocation, outside the store's folder. The home is emptied once this and the log have it.
//!
//! `committing` orders their syncs. `declined` sends home what a commit has not taken, and `hosting` joins the home to the
//! ledger. `taking_over` sends home those that earlier releases kept elsewhere, and `moving` takes the second copy to
//! another folder.

mod circumstances;
pub(crate) mod committing;
mod declined;
mod home;
mod hosting;
mod moving;
mod seals;
mod second_copy;
mod taking_over;

pub(crate) use circumstances::Circumstances;
pub use home::Unpack;
pub use home::file::{Carrier, HomeFile, HomeRecord, Label, Loss, NAMES, Name, Origin, REVOCATIONS, Reading};
pub(crate) use home::{Ahead, Doubts, Home, STRANGER, Stake};
use seals::file::Seal;
pub use seals::{Seals, SecondWord};
pub(crate) use second_copy::SecondCopy;
use second_copy::file::{CopyEntry, CopyFile};
pub(crate) use taking_over::Migration;
