use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};

use meetsync::fact::{Date, Role, Signer};
use meetsync::{Broadcast, Device, Identity, Standing};
use meetsync_admin::{DeviceExt, FleetSurvey};
use meetsync_cli::api::Progress;
use meetsync_cli::folder::FolderLock;
use meetsync_cli::{Config, Credentials, DeviceFolder, FolderError};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::checked_ahead::CheckedAhead;
use super::console::Console;
use super::meetings::Meetings;
use super::metrics::Metrics;
use super::peers::PeerFinder;
use super::problems::Problems;
use crate::output;

/// An open device, with all that the daemon keeps beside it.
pub struct Node {
    pub device: Device,
    pub signer: Arc<dyn Signer>,
    pub config: Config,
    pub lock: FolderLock,
    pub listen: Option<SocketAddr>,
    pub meetings: Meetings,
    pub peers: PeerFinder,
    pub problems: Problems,
    pub metrics: Metrics,
    pub console: Console,
    pub checked_ahead: CheckedAhead,
    pub fleet_survey: Mutex<Weak<Mutex<FleetSurvey>>>,
    /// Joins the pieces of datagrams that clients post. It sends nothing, and is made for the first piece.
    pub joiner: Mutex<Option<Broadcast>>,
    /// How many threads are in [`Device::maintain`].
    pub maintainers: AtomicUsize,
    /// An audit takes every core and much memory, so they take turns.
    pub audit_turn: Arc<tokio::sync::Mutex<()>>,
    pub compaction_turn: Arc<tokio::sync::Mutex<()>>,
    pub audit_progress: Mutex<Option<Progress>>,
    pub compaction_progress: Mutex<Option<Progress>>,
    /// Told whenever a request, a meeting or maintenance ends.
    pub worked: Notify,
    /// Whether the daemon is to start again once it has stopped.
    pub restarts: AtomicBool,
    pub folder: DeviceFolder,
    /// What the credentials file holds.
    credentials: Mutex<Credentials>,
    changes: watch::Sender<()>,
    stopping: watch::Sender<bool>,
}

impl Node {
    pub fn open(folder: &DeviceFolder, config: Config) -> Result<Self, FolderError> {
        let lock = folder.lock()?;
        if let Err(error) = folder.clear_new_store() {
            tracing::warn!(%error, "could not clear what an interrupted `provision` left");
        }
        if let Err(error) = folder.remove_leftover_notes() {
            tracing::warn!(%error, "could not remove an earlier release's notes on keys");
        }
        let Identity { signer, charter, chain, members_secret } = folder.identity()?;
        let credentials = Credentials { charter, chain, members_secret };
        let device = folder.open_device(config.settings(), &mut output::ProgressDisplay::of_conversion())?;

        let changes = watch::Sender::new(());
        let announcer = changes.clone();
        device.on_change(move || announcer.send_replace(()));
        let node = Self {
            peers: PeerFinder::new(&device, &config)?,
            device,
            signer,
            meetings: Meetings::new(config.max_meetings),
            problems: Problems::default(),
            metrics: Metrics::default(),
            console: Console::default(),
            checked_ahead: CheckedAhead::default(),
            fleet_survey: Mutex::default(),
            joiner: Mutex::default(),
            config,
            lock,
            listen: None,
            maintainers: AtomicUsize::new(0),
            audit_turn: Arc::default(),
            compaction_turn: Arc::default(),
            audit_progress: Mutex::default(),
            compaction_progress: Mutex::default(),
            worked: Notify::new(),
            restarts: AtomicBool::new(false),
            folder: folder.clone(),
            credentials: Mutex::new(credentials),
            changes,
            stopping: watch::Sender::new(false),
        };
        node.keep_credentials();
        Ok(node)
    }

    /// Wakes after facts arrive, damage is found, or maintenance changes something.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Cuts every meeting and ends every long poll and stream.
    pub fn stop(&self) {
        self.stopping.send_replace(true);
        self.meetings.cut_all();
        self.console.close();
    }

    pub fn stopped(&self) -> impl Future<Output = ()> + use<> {
        let mut stopping = self.stopping.subscribe();
        async move {
            // An error means that the node is gone, which is as good.
            let _ = stopping.wait_for(|stopping| *stopping).await;
        }
    }

    /// Makes sure that a wipe would leave the members' secret, and a live chain if the store has one.
    /// Call it after facts arrive, and when [`Node::has_unkept_secret`].
    pub fn keep_credentials(&self) {
        if let Err(error) = self.try_keep_credentials() {
            tracing::warn!(%error, "could not bring the credentials up to date");
        }
    }

    /// By the founder's clock.
    pub fn founding_date(&self) -> Date {
        self.credentials.lock().charter.date()
    }

    /// Whether its credentials are those of a root, or of an admin that a root has enrolled.
    pub fn is_near_a_root(&self) -> bool {
        match &self.credentials.lock().chain[..] {
            [] => true,
            [only] => only.as_enrollment().is_some_and(|enrollment| enrollment.role == Role::Admin),
            _ => false,
        }
    }

    pub fn has_unkept_secret(&self) -> bool {
        self.credentials.lock().members_secret.is_none() && self.device.members_secret().is_some()
    }

    pub fn try_keep_credentials(&self) -> Result<(), FolderError> {
        let mut written = self.credentials.lock();
        let key = self.device.key();
        let standing = self.device.inspect()?.standing(&key)?;
        let current = match standing {
            Standing::Trusted => self.device.credentials(&key)?,
            _ => Credentials { members_secret: self.device.members_secret().cloned(), ..written.clone() },
        };
        if current != *written {
            self.folder.write_credentials(&current)?;
            *written = current;
        }
        Ok(())
    }
}
