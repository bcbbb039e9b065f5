//! Everything that keeps a revocation when the store cannot, because the store's disk is full, or the store is damaged,
//! lost or restored from a backup. A new revocation passes three places:
//!
//! 1. `stamps`: the **folder stamps** are renewed first, so that any backup which lacks the revocation can be recognised
//!    as old.
//! 2. `wal`: the **revocation write-ahead log** (the **WAL**) is a file in each of the two folders. The revocation is
//!    in force once it is durable there.
//! 3. `second_copy`: the **second copy** holds every revocation, outside the store's folder. The WAL is emptied once
//!    the second copy and the log have its revocations.
//!
//! `committing` orders the syncs of those files. `declined` puts in the WAL the revocations that a commit has not
//! taken, and `hosting` joins the WAL to the ledger. `taking_over` puts in the WAL the revocations that earlier
//! releases kept elsewhere, and `moving` takes the second copy to another folder.

mod circumstances;
pub(crate) mod committing;
mod declined;
mod hosting;
mod moving;
mod second_copy;
mod stamps;
mod taking_over;
mod wal;

pub(crate) use circumstances::Circumstances;
pub(crate) use second_copy::SecondCopy;
use second_copy::file::{CopyEntry, CopyFile};
use stamps::file::FolderStamp;
pub use stamps::{FolderStamps, IndependentWitness};
pub(crate) use taking_over::Migration;
pub use wal::Unpack;
pub use wal::file::{Carrier, Label, Loss, NAMES, Name, Origin, REVOCATIONS, Reading, WalFile, WalRecord};
pub(crate) use wal::{LackedRevocations, RevocationWal, STRANGER, Stake};
