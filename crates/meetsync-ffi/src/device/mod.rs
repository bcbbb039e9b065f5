//! The device, as an app sees it.

mod access;
mod asking;
mod batches;
mod browsing;
mod credentials;
mod datagrams;
mod folders;
mod handover;
mod provision;
mod second_sponsor;
pub(crate) mod signing;

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Charter, FactId, Key, MembersSecret};
use meetsync::{CallerError, DiskError, Identity, Side};
use parking_lot::Mutex;

use crate::background::Background;
use crate::error::{MeetsyncError, Result, check_process};
use crate::subscription::Watchers;
use crate::tickets::joining::save_request;
use crate::{EventListener, Invitation, Meeting, Schedule, Settings, Signer, Subscription};
pub use asking::EncodedFacts;
pub use credentials::read_credentials;
pub use datagrams::Broadcast;
use folders::platform;
pub use folders::{ProcessMemory, abandon_former_folder, use_process_memory};
pub use handover::HandoverStatus;
pub use provision::{Progress, provision};
pub use second_sponsor::Owner;

/// One key and its store. Any thread may call it, but calls wait for the disk, so keep them off a UI thread.
/// In a process that was forked since it was opened, they throw `InUse`.
#[derive(uniffi::Object)]
pub struct Device {
    key: Key,
    network: FactId,
    /// Empty once it is shut down.
    open: Mutex<Option<meetsync::Device>>,
    background: Background,
    watchers: Watchers,
}

#[uniffi::export]
impl Device {
    /// Opens the store in `folder`, or makes an empty one. The device is stale until it has met a peer.
    /// `credentials` are what `Device.credentials` gave for this key, on the sponsor's device or the founder's.
    /// The store of an earlier release is converted first. That can take minutes, and only then is `progress` called.
    #[uniffi::constructor(default(settings = None, progress = None))]
    pub fn open(
        folder: String,
        signer: Arc<Signer>,
        credentials: Vec<u8>,
        settings: Option<Settings>,
        progress: Option<Arc<dyn Progress>>,
    ) -> Result<Self> {
        let identity = credentials::identity(&signer, &credentials)?;
        let (platform, settings) = (platform(&folder, &settings)?, Settings::resolve(settings));
        let report = &mut provision::reporting_to(progress);
        Self::start(&signer, meetsync::Device::open_with_progress(platform, identity, settings, report)?)
    }

    /// As `open`, for the first start of a fresh key, in an empty folder. Such a device cannot have forgotten a
    /// revocation, so it needs no confirming. Call this once for a key, and never because its folder is missing:
    /// a wiped device calls `open`.
    #[uniffi::constructor(default(settings = None))]
    pub fn join(
        folder: String,
        signer: Arc<Signer>,
        credentials: Vec<u8>,
        settings: Option<Settings>,
    ) -> Result<Self> {
        let identity = credentials::identity(&signer, &credentials)?;
        Self::start(
            &signer,
            meetsync::Device::join(platform(&folder, &settings)?, identity, Settings::resolve(settings))?,
        )
    }

    /// As `join`, for a fresh key that has answered `invitation` and has no credentials yet. It gets them when
    /// it meets its sponsor: keep `credentials(key())` then.
    #[uniffi::constructor(default(settings = None))]
    pub fn join_invited(
        folder: String,
        signer: Arc<Signer>,
        invitation: Arc<Invitation>,
        settings: Option<Settings>,
    ) -> Result<Self> {
        let identity = invitation.identity(&signer);
        Self::start(
            &signer,
            meetsync::Device::join(platform(&folder, &settings)?, identity, Settings::resolve(settings))?,
        )
    }

    /// As `open`, for the later starts of a key that still has no credentials, and for a rescued device, which
    /// keeps its old folder. After a move or a rescue, give the `old_credentials`: their members' secret opens datagrams.
    #[uniffi::constructor(default(settings = None, old_credentials = None))]
    pub fn open_invited(
        folder: String,
        signer: Arc<Signer>,
        invitation: Arc<Invitation>,
        settings: Option<Settings>,
        old_credentials: Option<Vec<u8>>,
    ) -> Result<Self> {
        let mut identity = invitation.identity(&signer);
        if let Some(old) = old_credentials {
            let old = credentials::decode(&old)?;
            identity.members_secret = old.members_secret.filter(|_| old.charter == identity.charter);
        }
        Self::start(
            &signer,
            meetsync::Device::open(platform(&folder, &settings)?, identity, Settings::resolve(settings))?,
        )
    }

    /// Founds a network in an empty folder, with this key and `other_roots` as its roots. `quorum` of the
    /// others may revoke a root. Keep `credentials(key())` at once: the folder cannot be opened without them.
    #[uniffi::constructor(default(other_roots = [], quorum = 0, settings = None))]
    pub fn found(
        folder: String,
        signer: Arc<Signer>,
        other_roots: Vec<Key>,
        quorum: u8,
        settings: Option<Settings>,
    ) -> Result<Self> {
        let platform = platform(&folder, &settings)?;
        if !platform.disk.list().map_err(|error| meetsync::Error::from(DiskError::Io(error)))?.is_empty() {
            return Err(meetsync::Error::Caller(CallerError::NotEmpty).into());
        }
        let secret = MembersSecret::from_bytes(platform.entropy.seed().map_err(meetsync::Error::Entropy)?);
        let charter = Charter::new(other_roots.into_iter().chain([signer.key()]), quorum, &secret);
        let charter = charter.sign(&*signer.0, platform.clock.date())?;
        let identity =
            Identity { signer: signer.0.clone(), charter, chain: Vec::new(), members_secret: Some(secret) };
        Self::start(&signer, meetsync::Device::found(platform, identity, Settings::resolve(settings))?)
    }

    pub fn key(&self) -> Key {
        self.key
    }

    /// The id of the network's charter.
    pub fn network(&self) -> FactId {
        self.network
    }

    /// Starts a meeting on a link that has just come up. No packet of it is longer than `packet_bytes`.
    /// It is cut once it has moved `byte_limit` bytes, both ways together.
    #[uniffi::method(default(byte_limit = None))]
    pub fn meet(&self, side: Side, packet_bytes: u32, byte_limit: Option<u64>) -> Result<Meeting> {
        if packet_bytes == 0 {
            return Err(MeetsyncError::invalid("a packet must have room for at least one byte"));
        }
        Ok(Meeting::new(self.inner()?.meet(side)?, packet_bytes as usize, byte_limit))
    }

    /// Starts an empty schedule, which says whom to dial and what to advertise. When nothing is new it meets
    /// each peer about once in `every_seconds`.
    #[uniffi::method(default(every_seconds = 300))]
    pub fn schedule(&self, every_seconds: u64) -> Result<Schedule> {
        Schedule::start(&self.background, self.inner()?, Duration::from_secs(every_seconds))
    }

    /// Tells `listener` how the device stands, and then of what changes. With an earlier `Subscription.cursor` as
    /// `after`, it first hears of the facts that have come since.
    #[uniffi::method(default(after = None))]
    pub fn subscribe(&self, listener: Arc<dyn EventListener>, after: Option<u64>) -> Result<Subscription> {
        let device = self.inner()?;
        let watcher = after.map_or_else(|| Ok(device.watch()), |cursor| device.watch_from(cursor))?;
        Subscription::start(&self.background, self.watchers.hold(watcher), listener)
    }

    /// Call it when the app wakes. Timers stand still while a phone sleeps, so the `Stale` event can be late
    /// without it. Answers are refused on time either way.
    pub fn resumed(&self) {
        self.background.bell().ring();
    }

    /// Frees the few megabytes that only save work. Call it when the system is short of memory. No answer changes.
    pub fn release_memory(&self) -> Result<()> {
        Ok(self.inner()?.release_memory()?)
    }

    /// Ends the subscriptions and schedules, waits for the maintenance under way, and frees the folder once every meeting
    /// is finished. No fact is lost if an app is killed without it.
    pub fn shut_down(&self) {
        if self.background.bell().opener.is_current() {
            self.open.lock().take();
            self.background.stop();
            self.watchers.release();
        }
    }
}

impl Device {
    fn start(signer: &Signer, device: meetsync::Device) -> Result<Self> {
        let request = signer.1.lock().clone();
        request.iter().for_each(|request| save_request(&device, request));
        let background = Background::start(&device, request)?;
        Ok(Self {
            key: device.key(),
            network: device.network(),
            open: Mutex::new(Some(device)),
            background,
            watchers: Watchers::default(),
        })
    }

    pub(crate) fn inner(&self) -> Result<meetsync::Device> {
        check_process(self.background.bell().opener)?;
        self.open.lock().clone().ok_or_else(MeetsyncError::shut_down)
    }
}

/// For a process that was just forked: lets go of its parent's folders, which would otherwise stay locked after the
/// parent was killed. Python calls it by itself.
#[uniffi::export]
pub fn release_inherited_folders() {
    meetsync::platform::release_inherited_folders();
}
