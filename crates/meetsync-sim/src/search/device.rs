//! A device in a trial, and the little else that the search needs of the library.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use fastrand::Rng;
use meetsync::fact::Body;
pub use meetsync::fact::{Fact, FactId, Key, Role};
use meetsync::platform::work;
use meetsync::store::address::marker_id;
use meetsync::store::sums::{Counts, Sketch, Sum};
use meetsync::{Allowances, Device, Platform, Session, Settings, Side};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::channel;
use meetsync_testkit::{FaultyDisk, Member, VirtualClock};

use super::processor::Effort;
use super::shape::Allowance;
use super::tap::Tap;
use crate::machine::{DeviceClock, SeededEntropy};
use crate::world::HeardPages;

/// An app would hand over a large import in parts, and let maintenance run between them.
const IMPORT_FACTS: usize = 4096;

/// A device failed, although nothing in a search makes its disk or clock fail.
pub type DeviceError = meetsync::Error;

type Result<T> = std::result::Result<T, DeviceError>;

/// A fact of a kind that no version defines yet, with a body that cannot be packed.
pub fn unknown(author: &Member, bytes: u16, serial: u32) -> Fact {
    let mut rng = Rng::with_seed(author.via().short() ^ u64::from(serial));
    author.sign_on(serial, Body::Unknown { kind: u8::MAX, bytes: (0..bytes).map(|_| rng.u8(..)).collect() })
}

/// The id under which devices reconcile that `member` is revoked.
pub fn id_of_mark(member: &Member) -> FactId {
    let sponsors: Vec<Key> = member.chain.iter().map(Fact::author).collect();
    marker_id(&sponsors, member.role(), &member.key())
}

/// Which of a sketch's first cells an id falls in.
pub fn cells_of(id: &FactId, cells: usize) -> Vec<bool> {
    let mut sketch = Sketch::empty(cells);
    sketch.insert(id);
    sketch.to_bytes().chunks(Sketch::CELL_BYTES).map(|cell| cell.iter().any(|byte| *byte != 0)).collect()
}

/// The step, up or down, that an id adds to each counter of the difference estimator.
pub fn steps_of(id: &FactId) -> Vec<i64> {
    let mut tally = Counts::default();
    tally.insert(id);
    tally.ones.iter().map(|one| 2 * i64::from(*one) - 1).collect()
}

/// All that a device has on disk.
#[derive(Clone, Default)]
pub struct Storage(pub FaultyDisk);

impl Storage {
    /// Makes a call into the device that has this disk.
    fn measure<T>(&self, call: impl FnOnce() -> T) -> (T, Effort) {
        let (before, disk_before) = (work::so_far(), self.0.usage());
        let result = call();
        let (after, disk_after) = (work::so_far(), self.0.usage());
        let effort = Effort {
            reads: after.reads - before.reads,
            signatures: after.signatures - before.signatures,
            syncs: disk_after.syncs - disk_before.syncs,
            bytes_written: disk_after.bytes_written - disk_before.bytes_written,
            link_bytes: 0,
        };
        (result, effort)
    }
}

/// A device with the default settings, but for its allowances, whose clock and randomness are the simulator's.
pub struct TrialDevice {
    device: Device,
    storage: Storage,
    /// How far its list of facts has been read.
    cursor: u64,
    member: Member,
    entropy: Arc<SeededEntropy>,
    link_seed: [u8; 32],
    /// The pages of unattached revocations that it has been sent since it was opened.
    pub paged: HeardPages,
}

impl TrialDevice {
    pub fn open(
        member: &Member,
        storage: &Storage,
        time: &VirtualClock,
        allowance: Allowance,
    ) -> Result<Self> {
        let allowances = Allowances {
            device_bytes: allowance.device_bytes(),
            team_bytes: allowance.team_bytes(),
            region_bytes: allowance.region_bytes(),
        };
        let settings = Settings { allowances, ..settings() };
        Self::start(member, storage.clone(), time, |platform| {
            Device::open(platform, member.identity(), settings)
        })
    }

    /// A root that starts the network, and so has caught up.
    pub fn found(root: &Member, time: &VirtualClock) -> Result<Self> {
        Self::start(root, Storage::default(), time, |platform| {
            Device::found(platform, root.identity(), settings())
        })
    }

    fn start(
        member: &Member,
        storage: Storage,
        time: &VirtualClock,
        open: impl FnOnce(Platform) -> Result<Device>,
    ) -> Result<Self> {
        // As in the test kit, `MEETSYNC_SEED` tries other salts.
        let run = std::env::var("MEETSYNC_SEED").map_or(0, |run| FactId::of(run.as_bytes()).short());
        let entropy = Arc::new(SeededEntropy::new(Rng::with_seed(member.via().short() ^ run)));
        let clock = Arc::new(DeviceClock::boot(time));
        let device =
            open(Platform { clock, entropy: entropy.clone(), ..Platform::on(Arc::new(storage.0.clone())) })?;
        Ok(Self {
            device,
            storage,
            cursor: 0,
            member: member.clone(),
            link_seed: entropy.last(),
            entropy,
            paged: HeardPages::default(),
        })
    }

    /// It may decline some. Only [`TrialDevice::newly_held`] says what it holds.
    pub fn add(&self, facts: &[Fact]) -> Result<()> {
        for part in facts.chunks(IMPORT_FACTS) {
            self.device.add_facts(part)?;
            self.maintain()?;
        }
        Ok(())
    }

    pub fn maintain(&self) -> Result<()> {
        while self.device.maintain()? {}
        Ok(())
    }

    /// The facts that became durable since the last call. The first call gives all that it holds.
    pub fn newly_held(&mut self) -> Result<Vec<Fact>> {
        let arrivals = self.device.arrivals(self.cursor, usize::MAX)?;
        self.cursor = arrivals.next;
        Ok(arrivals.facts)
    }

    /// Its answer to an app, or `None` if it refuses as stale.
    pub fn is_trusted(&self, key: Key) -> Result<Option<bool>> {
        unless_stale(self.device.is_trusted(&key))
    }

    /// Whether it says which roster is in force for an admin's team, instead of refusing as stale.
    pub fn answers_for_team_of(&self, admin: &Member) -> Result<bool> {
        Ok(unless_stale(self.device.roster(&admin.scope))?.is_some())
    }

    pub fn meet(&self, dials: bool) -> Result<LinkEnd> {
        Ok(self.meet_with_tap(dials)?.0)
    }

    pub fn meet_with_tap(&self, dials: bool) -> Result<(LinkEnd, Tap)> {
        let side = if dials { Side::Dialer } else { Side::Listener };
        let session = self.device.meet(side)?;
        let channel = channel(&self.member, self.link_seed, side, self.entropy.last());
        let tap = Tap::new(channel);
        Ok((LinkEnd { session, storage: self.storage.clone(), received: tap.unread.clone() }, tap))
    }
}

fn unless_stale<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(meetsync::Error::Stale(_)) => Ok(None),
        answer => Ok(Some(answer?)),
    }
}

/// Trials already run on every core.
fn settings() -> Settings {
    Settings { verify_threads: 1, ..Settings::default() }
}

/// One side of a meeting. Each call says what it took.
pub struct LinkEnd {
    session: Session,
    storage: Storage,
    received: Rc<RefCell<Vec<u8>>>,
}

impl LinkEnd {
    pub fn transmit(&mut self) -> (Option<Vec<u8>>, Effort) {
        let (bytes, effort) = self.storage.measure(|| self.session.transmit());
        let link_bytes = bytes.as_ref().map_or(0, Vec::len) as u64;
        (bytes, Effort { link_bytes, ..effort })
    }

    pub fn receive(&mut self, bytes: &[u8]) -> Effort {
        self.received.borrow_mut().extend(bytes);
        let ((), effort) = self.storage.measure(|| self.session.receive(bytes));
        Effort { link_bytes: bytes.len() as u64, ..effort }
    }

    pub fn is_over(&self) -> bool {
        self.session.is_over()
    }

    /// The report is dropped, since it is only the device's own claim.
    pub fn hang_up(self) -> Effort {
        self.storage.measure(|| self.session.finish()).1
    }
}
