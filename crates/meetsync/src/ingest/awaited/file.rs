//! Keeps the list of awaited facts in a file on both disks. The [gap](crate::ingest::gap) stands in for what no disk has
//! taken, and for a list that cannot be read.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;

use super::{Awaited, AwaitedList, Class, Kind, Ledger, List, RETRY_AFTER, Room};
use crate::fact::{FactId, NetworkId};
use crate::ingest::IngestOptions;
use crate::ingest::gap::{Cause, Gap};
use crate::platform::{Clock, Disk};
use crate::store::{Result, Store, StoreError, Subtree, files, write_note};

const FILE: &str = "awaited";

/// The file. An older release skips the last fields, but would drop a list that contained a kind which it does not know.
#[derive(serde::Serialize, serde::Deserialize)]
struct Note {
    network: NetworkId,
    list: List,
    samples: Vec<FactId>,
    /// Since release 0.3.0.
    unstored: Vec<Awaited>,
    /// This and the rest are later.
    held_back: Vec<Awaited>,
    /// The different causes, and for each entry above the place of its own among them.
    causes: Vec<Cause>,
    cause_places: Vec<usize>,
    /// The rosters and admins that a full subtree has declined. Those leave a wait if they are pushed out.
    by_subtree: Vec<FactId>,
}

impl Note {
    fn of(network: NetworkId, list: &List) -> Self {
        let samples = list.facts.iter().filter(|fact| fact.is_sample).map(|fact| fact.id).collect();
        let mut facts = list.facts.clone();
        let [unstored, held_back] = [Class::Unstored, Class::HeldBack]
            .map(|class| facts.extract_if(.., |fact| fact.class() == class).collect_vec());
        let causes = list.facts.iter().map(|fact| fact.cause).sorted().dedup().collect_vec();
        let place = |fact: &Awaited| causes.partition_point(|cause| *cause < fact.cause);
        let cause_places = facts.iter().chain(&unstored).chain(&held_back).map(place).collect();
        Self {
            network,
            list: List { facts, as_of: list.as_of },
            samples,
            unstored,
            held_back,
            causes,
            cause_places,
            by_subtree: list.facts.iter().filter(|it| it.is_declined_by_subtree()).map(|it| it.id).collect(),
        }
    }

    fn into_list(self) -> List {
        let mut list = self.list;
        list.facts.extend(self.unstored.into_iter().chain(self.held_back));
        for (at, fact) in list.facts.iter_mut().enumerate() {
            fact.is_sample = self.samples.contains(&fact.id);
            if self.by_subtree.contains(&fact.id) {
                fact.declined_in = (fact.chain.clone(), 0);
            }
            let cause = self.cause_places.get(at).and_then(|place| self.causes.get(*place));
            fact.cause = cause.copied().unwrap_or_default();
        }
        list
    }

    /// `None` only if the disk has no list of this network.
    fn read(disk: &dyn Disk, network: NetworkId) -> Result<Option<List>> {
        let read = || files::is_there(disk, FILE)?.then(|| files::read_whole(disk, FILE)).transpose();
        let Some(bytes) = files::unless_bad_sector(disk, FILE, read)? else { return Ok(None) };
        // Each zero is an empty list, for a field that an older release has not written.
        let note: Self = postcard::from_bytes(&[bytes, vec![0; 5]].concat())
            .map_err(|_| StoreError::Damaged(format!("{FILE} is malformed")))?;
        Ok((note.network == network).then(|| note.into_list()))
    }
}

pub(in crate::ingest) struct AwaitedFacts {
    /// The store's disk, and the second disk if there is one.
    disks: Vec<Arc<dyn Disk>>,
    network: NetworkId,
    clock: Arc<dyn Clock>,
    pub(super) most_unstored: usize,
    pub(super) gap: Arc<Gap>,
    pub(super) list: Mutex<Arc<List>>,
    /// What the next start would await: the last list that any disk has taken, and what the second folder names.
    pub(super) saved: Mutex<Arc<List>>,
    /// The uptime at the start, until the list has been reviewed. Held while the list is changed and saved.
    pub(super) started: Mutex<Option<Duration>>,
    /// The latest searches in which a peer has [shown](super::reports) all its revoked keys in a full subtree.
    pub(super) shown: Mutex<VecDeque<FactId>>,
    /// The uptime at which to write the list again, if a disk has not taken it.
    save_at: Mutex<Option<Duration>>,
}

impl AwaitedFacts {
    pub fn read(
        store: &Store,
        options: &IngestOptions,
        network: NetworkId,
        gap: Arc<Gap>,
    ) -> Result<Arc<Self>> {
        let (list, copies) = read_both(store, options.second_disk.as_deref(), network)?;
        let is_lost = copies == Copies::Lost;
        let list = Arc::new(list);
        let this = Arc::new(Self {
            disks: [store.shared_disk()].into_iter().chain(options.second_disk.clone()).collect(),
            network,
            clock: options.clock.clone(),
            most_unstored: store.caps().unstored_rosters,
            gap,
            list: list.clone().into(),
            saved: list.into(),
            started: Some(options.clock.uptime()).into(),
            shown: Mutex::default(),
            save_at: (copies == Copies::Unequal).then(|| options.clock.uptime()).into(),
        });
        if is_lost {
            this.gap.open(Cause::Unnamed);
        }
        if is_lost || this.gap.tells_of_lost_list() {
            let mut list = List::clone(&this.list.lock());
            list.add(Awaited::for_lost_list(Subtree::default()), usize::MAX);
            // Or each start would begin the period anew.
            this.save(list);
        }
        let for_store = this.clone();
        store.on_lost_rosters(Box::new(move |rosters| match rosters {
            Some(rosters) => for_store.add_unstored(rosters),
            None => for_store.gap.open(Cause::Unnamed),
        }));
        Ok(this)
    }

    pub fn current(&self) -> AwaitedList {
        AwaitedList(self.list.lock().clone())
    }

    pub(super) fn change(&self, change: impl FnOnce(&mut List)) {
        let (_turn, before) = (self.started.lock(), self.list.lock().clone());
        let mut list = List::clone(&before);
        change(&mut list);
        if list.facts != before.facts {
            self.save(list);
        }
    }

    /// The caller holds `started`.
    pub(super) fn save(&self, list: List) {
        let list = Arc::new(list);
        *self.list.lock() = list.clone();
        self.write(list);
    }

    /// Writes the list, if a disk has not taken it. Returns whether any disk has it now.
    pub(super) fn retry_saving(&self) -> bool {
        let (_turn, list) = (self.started.lock(), self.list.lock().clone());
        let is_on_both = self.save_at.lock().is_none();
        is_on_both || self.write(list)
    }

    /// Returns whether any disk has taken it.
    fn write(&self, list: Arc<List>) -> bool {
        let note = Note::of(self.network, &list);
        let write = |disk: &dyn Disk| match list.facts[..] {
            // Damage to an empty list would open the gap for nothing.
            [] => files::remove_if_there(disk, FILE).and_then(|()| Ok(disk.sync_names()?)),
            _ => write_note(disk, FILE, &note),
        };
        let written = self.disks.iter().map(|disk| write(&**disk)).collect_vec();
        let is_saved = written.iter().any(Result::is_ok);
        if is_saved {
            *self.saved.lock() = list;
            self.gap.open_at_next_start(Vec::new());
        } else {
            let saved = self.saved.lock().clone();
            let ids: HashSet<FactId> = saved.facts.iter().map(|fact| fact.id).collect();
            let unsaved = list.facts.iter().filter(|fact| fact.hides_rosters() && !ids.contains(&fact.id));
            let mut revocations = list.facts.iter().filter(|fact| fact.is_of_revocations());
            let are_saved = revocations.all(|new| saved.facts.iter().any(|old| old.has_revocations_of(new)));
            let causes = unsaved.map(|fact| fact.cause).chain((!are_saved).then_some(Cause::LostList));
            self.gap.open_at_next_start(causes.unique().collect());
        }
        let written: Result<()> = written.into_iter().collect();
        let save_at = written.is_err().then(|| self.clock.uptime() + RETRY_AFTER);
        let before = std::mem::replace(&mut *self.save_at.lock(), save_at);
        if let (Err(error), None) = (written, before) {
            tracing::warn!(%error, "could not save the list of declined rosters, and will try again");
        }
        is_saved
    }
}

/// What a start has found of the list.
#[derive(Clone, Copy, PartialEq)]
enum Copies {
    Equal,
    /// One is damaged, missing or old. It must learn what the other has, or one further fault would lose that.
    Unequal,
    /// There was a list, of which no copy can be read.
    Lost,
}

/// Unites the lists of both disks.
fn read_both(store: &Store, second_disk: Option<&dyn Disk>, network: NetworkId) -> Result<(List, Copies)> {
    let mut has_unreadable = false;
    // A second disk that fails must not keep the device from starting.
    let mut second = second_disk.and_then(|disk| {
        let is_listed = || disk.list().is_ok_and(|names| names.iter().any(|name| name == FILE));
        Note::read(disk, network).inspect_err(|_| has_unreadable = is_listed()).ok()?
    });
    let first = Note::read(store.disk(), network).or_else(|error| {
        has_unreadable = true;
        if second.is_some() || matches!(error, StoreError::Damaged(_)) { Ok(None) } else { Err(error) }
    })?;
    let copies = match (&first, &second) {
        (None, None) if has_unreadable => Copies::Lost,
        (Some(first), Some(second)) if first.facts != second.facts => Copies::Unequal,
        (Some(_), None) | (None, Some(_)) if second_disk.is_some() => Copies::Unequal,
        _ => Copies::Equal,
    };
    // The second disk's list may be left from another store, with another log.
    for fact in second.iter_mut().flat_map(|list| &mut list.facts) {
        if let Kind::Revocations { since, .. } = &mut fact.kind {
            *since = 0;
        }
    }
    let mut lists = first.into_iter().chain(second);
    let mut list = lists.next().unwrap_or_default();
    // Either write may have failed. Their waiting begins anew, since it was counted up to another time.
    let anew = |fact: Awaited| Awaited { waited: fact.waited.filter(|_| fact.is_quiet()), ..fact };
    let others = lists.flat_map(|other| other.facts).map(anew);
    let (unstored, others): (Vec<_>, Vec<_>) = others.partition(|fact| fact.class() == Class::Unstored);
    others.into_iter().for_each(|fact| list.add(fact, store.caps().awaited_facts));
    list.add_unstored(unstored, store.caps().unstored_rosters, Room::Ample);
    Ok((list, copies))
}

impl Ledger {
    pub(crate) fn awaited_save_at(&self) -> Option<Duration> {
        self.gap.save_at().into_iter().chain(*self.awaited.save_at.lock()).min()
    }

    /// Writes the gap and the list, if a disk has not taken them.
    pub(crate) fn retry_saving_awaited(&self) {
        self.gap.retry_saving();
        self.awaited.retry_saving();
    }
}
