//! The files that only earlier releases have a use for, and the revocations that waited in them outside the store.

use std::sync::Arc;

use itertools::Itertools;

use super::spare::Layout;
use crate::fact::{Fact, Key, NetworkId};
use crate::platform::Disk;
use crate::store::{Result, Subtree, files, unless_damaged};

/// The files, in either folder, that only earlier releases have a use for, and that nothing is taken from.
const OBSOLETE: &[&str] = &["dropped-keys", "given-up", "retiring", "signed-past-a-fall"];
/// The revocations of cut-off keys that a refused peer handed over. A record is a length, a fact and a keyed hash.
const SHELF: &str = "shelf";
/// A note in each folder, with the revocations that came with declined enrollments.
const UNPAID: &str = "unpaid";
const SECTOR_BYTES: usize = 4096;

/// The first bytes of a revoked key.
pub type Name = [u8; 8];

/// What the `spare-` files hold.
#[derive(Default, PartialEq)]
pub struct Waiting {
    pub revocations: Vec<Waiter>,
    /// The names of the keys whose revocations were dropped.
    pub names: Vec<Name>,
    pub loss: OldLoss,
}

/// A revocation in a `spare-` file, by the reason for which it waited.
#[derive(PartialEq)]
pub enum Waiter {
    /// It was passed over with its key's enrollment, or declined.
    Declined(Fact),
    /// It came while the store could not be read.
    Unjudged(Fact),
    /// The store took it and the second copy did not.
    Uncopied(Fact),
    FromOperator(Fact),
    /// Still packed, as it came in an announcement.
    Announced(Vec<u8>),
    /// Still packed, as it came in a datagram.
    Broadcast(Vec<u8>),
}

/// What the `spare-` files say of lost revocations whose keys are not known.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct OldLoss {
    /// Some revocations may be gone, so the store must catch up again.
    pub is_new: bool,
    /// Some revocations are gone that may be at no witness either.
    pub is_alarm: bool,
    /// Some revocations are only in the log.
    pub is_uncopied: bool,
}

/// The old files in the store's folder, and in the second folder if there is one.
pub struct OldFiles {
    pub disks: Vec<Arc<dyn Disk>>,
    pub network: NetworkId,
}

impl OldFiles {
    /// The first file and its twin.
    fn spares(&self) -> [String; 2] {
        ["", "-twin"].map(|end| format!("spare-{:016x}{end}", self.network.short()))
    }

    /// The files' names, in the order of their removal. A twin that was left alone could be behind, and pass for a
    /// loss.
    fn names(&self) -> impl Iterator<Item = String> {
        let others = [SHELF, UNPAID].iter().chain(OBSOLETE);
        self.spares()
            .into_iter()
            .rev()
            .chain(others.flat_map(|name| [name.to_string(), files::temporary_name(name)]))
    }

    pub fn may_be_there(&self) -> bool {
        self.disks.iter().any(|disk| disk.list().map_or(true, |all| self.names().any(|it| all.contains(&it))))
    }

    /// Reads the `spare-` files, on which the answers depend.
    pub fn read_spares(&self) -> Result<Waiting> {
        self.read_spares_in(&self.spares())
    }

    fn read_spares_in(&self, names: &[String]) -> Result<Waiting> {
        let mut waiting = Waiting::default();
        for (disk, layout) in self.disks.iter().zip([Layout::IN_STORE, Layout::BESIDE_COPY]) {
            layout.read(&**disk, names, &mut waiting)?;
        }
        waiting.names = waiting.names.into_iter().unique().collect();
        Ok(waiting)
    }

    /// The revocations of keys that had no live enrollment, and whether every read succeeded.
    pub fn read_quiet(&self) -> (Vec<Fact>, bool) {
        let mut facts = Vec::new();
        let mut is_all = self.read_shelf(&mut facts).unwrap_or(false);
        for disk in &self.disks {
            type List = (NetworkId, Vec<((Key, Subtree), Vec<u8>)>);
            let read = unless_damaged(files::read_whole(&**disk, UNPAID));
            is_all &= read.is_ok();
            let list = read.ok().flatten().and_then(|bytes| postcard::from_bytes::<List>(&bytes).ok());
            let own = list.into_iter().filter(|(of, _)| *of == self.network).flat_map(|(_, list)| list);
            facts.extend(own.filter_map(|(_, bytes)| Fact::decode(&bytes).ok()));
        }
        (facts.into_iter().unique_by(Fact::id).collect(), is_all)
    }

    /// Reads the file `shelf`. It also finds the records behind a damaged, a torn or an unreadable one.
    fn read_shelf(&self, facts: &mut Vec<Fact>) -> Result<bool> {
        let Some(file) = unless_damaged(files::open(&*self.disks[0], SHELF))? else { return Ok(true) };
        let (mut bytes, mut is_all, mut at) = (vec![0; file.size()? as usize], true, 0);
        for (offset, sector) in (0..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES)) {
            is_all &= file.read_at(sector, offset).is_ok();
        }
        while at < bytes.len() {
            let record = self.shelved(&bytes[at..]);
            at += record.as_ref().map_or(1, |(_, len)| *len);
            facts.extend(record.map(|(fact, _)| fact));
        }
        Ok(is_all)
    }

    /// The record with which `bytes` begin, and its length.
    fn shelved(&self, bytes: &[u8]) -> Option<(Fact, usize)> {
        const HASH_BYTES: usize = 16;
        let (len, rest) = bytes.split_first_chunk()?;
        let (fact, rest) = rest.split_at_checked(u16::from_le_bytes(*len).into())?;
        let is_intact =
            |_: &Fact| rest.starts_with(&blake3::keyed_hash(&self.network.0, fact).as_bytes()[..HASH_BYTES]);
        Some((Fact::decode(fact).ok().filter(is_intact)?, len.len() + fact.len() + HASH_BYTES))
    }

    /// Makes room on a full disk, if the first file has all that the twin does. Returns whether it did.
    pub fn remove_twin(&self, of_both: &Waiting) -> bool {
        let [first, twin] = self.spares();
        self.read_spares_in(&[first]).is_ok_and(|of_first| of_first == *of_both)
            && self
                .disks
                .get(1)
                .is_some_and(|disk| disk.remove(&twin).and_then(|()| disk.sync_names()).is_ok())
    }

    pub fn remove_spares(&self) -> Result<()> {
        self.remove(2)
    }

    pub fn remove_all(&self) -> Result<()> {
        self.remove(usize::MAX)
    }

    fn remove(&self, count: usize) -> Result<()> {
        for disk in &self.disks {
            let there = disk.list()?;
            for name in self.names().take(count).filter(|name| there.contains(name)) {
                disk.remove(&name).and_then(|()| disk.sync_names())?;
            }
        }
        Ok(())
    }
}
