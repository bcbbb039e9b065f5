//! Ends the open connections of a key once it is revoked or cut off.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread;
use std::time::{Duration, Instant};

use meetsync::Device;
use meetsync::fact::Key;

/// Nothing announces that a read which failed would now succeed.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A peer can cause any number of changes, and asking must not take a whole core.
const REST_PER_WORK: u32 = 4;

/// Closes each connection that it [watches](Self::watch) once [`Device::must_disconnect`] says so. Clones share one thread,
/// which ends with the last clone and the last [`Watch`]. While the device cannot read its store, connections stay open.
///
/// ```
/// # use std::net::{Shutdown, TcpStream};
/// # use meetsync_tls::{OpenConnections, peer_key};
/// # fn example(device: meetsync::Device, tls: rustls::ServerConnection, socket: TcpStream) -> std::io::Result<()> {
/// let open = OpenConnections::new(device)?;
///
/// // For each connection, once its handshake is done:
/// let (key, to_close) = (peer_key(&tls).expect("the handshake is done"), socket.try_clone()?);
/// let watch = open.watch(key, move || _ = to_close.shutdown(Shutdown::Both));
/// while !watch.is_closed() {
///     // Serve one request.
/// }
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct OpenConnections(Arc<Shared>);

/// Keep it for as long as the connection is open. Dropping it ends the watching, and closes nothing.
#[must_use = "the connection is watched only until this is dropped"]
pub struct Watch {
    shared: Arc<Shared>,
    id: Id,
}

/// A connection's key, and its serial number.
type Id = (Key, u64);
type Close = Box<dyn FnOnce() + Send>;

struct Shared {
    device: Device,
    open: Mutex<BTreeMap<Id, Close>>,
    next_serial: AtomicU64,
    wake: SyncSender<()>,
}

impl OpenConnections {
    /// Starts the thread. One of these serves all connections of a device.
    pub fn new(device: Device) -> io::Result<Self> {
        let (wake, woken) = mpsc::sync_channel(1);
        let shared =
            Arc::new(Shared { device, open: Mutex::default(), next_serial: 0.into(), wake: wake.clone() });
        shared.device.on_change(move || _ = wake.try_send(()));
        let weak = Arc::downgrade(&shared);
        thread::Builder::new().name("meetsync-tls".into()).spawn(move || keep_asking(&weak, &woken))?;
        Ok(Self(shared))
    }

    /// Calls `close` once `key`, the connection's [`peer_key`](crate::peer_key), is revoked or cut off: before this
    /// returns, if that has happened since the handshake. `close` must neither wait nor panic. Have it shut the socket
    /// down, or cancel a task.
    pub fn watch(&self, key: Key, close: impl FnOnce() + Send + 'static) -> Watch {
        let id = (key, self.0.next_serial.fetch_add(1, Ordering::Relaxed));
        self.0.open().insert(id, Box::new(close));
        self.0.close_if_due(key);
        Watch { shared: self.0.clone(), id }
    }
}

impl Watch {
    /// Whether the connection was closed for its key. Requests that arrived earlier can still be read from a socket that
    /// is shut down, so ask before carrying one out.
    pub fn is_closed(&self) -> bool {
        !self.shared.open().contains_key(&self.id)
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        // The app's closure is dropped without the lock.
        let _close = self.shared.open().remove(&self.id);
    }
}

impl Shared {
    fn open(&self) -> MutexGuard<'_, BTreeMap<Id, Close>> {
        self.open.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn close_if_due(&self, key: Key) {
        if matches!(self.device.must_disconnect(&key), Ok(true)) {
            let of_key: RangeInclusive<Id> = (key, 0)..=(key, u64::MAX);
            let mut open = self.open();
            let ids = Vec::from_iter(open.range(of_key).map(|(id, _)| *id));
            let due = Vec::from_iter(ids.iter().filter_map(|id| open.remove(id)));
            drop(open);
            due.into_iter().for_each(|close| close());
        }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        _ = self.wake.try_send(());
    }
}

fn keep_asking(shared: &Weak<Shared>, woken: &Receiver<()>) {
    while let Some(shared) = shared.upgrade() {
        let (start, mut keys) = (Instant::now(), Vec::from_iter(shared.open().keys().map(|(key, _)| *key)));
        keys.dedup();
        keys.into_iter().for_each(|key| shared.close_if_due(key));
        drop(shared);
        thread::sleep((start.elapsed() * REST_PER_WORK).min(ASK_AGAIN_AFTER));
        _ = woken.recv_timeout(ASK_AGAIN_AFTER);
    }
}
