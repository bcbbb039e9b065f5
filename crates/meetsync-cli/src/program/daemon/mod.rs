//! The daemon: a running device.
//!
//! One thread runs the local API and accepts peers. Calls into the library block, so they go to a thread pool
//! that is empty when idle, and each meeting has a thread of its own. There are no periodic timers unless the
//! device is set to meet [`peers`] by itself. Otherwise it sleeps in a single system call, for an hour at a
//! time.

mod checked_ahead;
mod console;
mod descriptors;
mod embedded;
mod following;
mod kiss;
mod maintenance;
mod meetings;
mod memory;
mod metrics;
mod node;
mod peers;
mod problems;
mod routes;
mod signals;
mod threads;
mod workers;

use std::io;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use meetsync::{DiskError, Error};
use meetsync_admin::DeviceExt;
use meetsync_cli::api::Ready;
use meetsync_cli::folder::AtPath;
use meetsync_cli::{Address, DeviceFolder, FolderError};
use tokio::net::{TcpListener, TcpSocket, UnixListener};
use tokio::runtime::Runtime;
use tokio::task::{JoinError, JoinSet};

use crate::commands::FOLDER_WAIT;
use crate::failure::{Failure, Result};
pub use console::local_addresses;
pub use embedded::Embedded;
pub use meetings::STALL;
pub use memory::{HEAPS_FOR_JOBS, limit_retention};
use node::Node;
pub use signals::survive_file_size_limit;

/// How long requests under way get to finish at exit. The store survives being stopped at any point.
const GRACE: Duration = Duration::from_secs(2);
/// Set in the environment of a daemon that takes the place of its own process.
const RESTARTED: &str = "MEETSYNC_RESTARTED";
/// Short enough to find the gap between two commands of a script.
const LOCK_POLL: Duration = Duration::from_millis(2);

/// Runs the device until SIGTERM or SIGINT. It does not wait for `on_ready`.
pub fn serve(
    folder: &DeviceFolder,
    listen: Option<Address>,
    bluetooth: bool,
    on_ready: impl FnOnce(Ready) + Send + 'static,
) -> Result<()> {
    signals::install();
    limit_retention(folder, memory::FEW_HEAPS);
    descriptors::raise_limit();
    let mut node = open_node(folder)?;
    let wanted = listen.unwrap_or_else(|| node.config.listen.clone());
    let addresses = wanted.resolve();
    let runtime = runtime()?;
    let result = runtime.block_on(async {
        let stop = signals::stop_signal().map_err(Failure::System)?;
        let peers = addresses.and_then(listen_on).map_err(|error| Failure::Listen(wanted, error))?;
        let listen = peers.local_addr().map_err(Failure::System)?;
        let socket = folder.socket();
        let clients = folder.bind(&node.lock)?;
        let clients =
            clients.set_nonblocking(true).and_then(|()| UnixListener::from_std(clients)).at(&socket)?;
        node.listen = Some(listen);
        let node = Arc::new(node);
        if let Err(error) = node.console.take_over(node.clone()) {
            tracing::warn!(%error, "could not open the console again");
        }

        let (network, key) = (node.device.network(), node.device.key());
        let ready = Ready { listen, socket: socket.clone(), network, key, pid: std::process::id() };
        std::thread::Builder::new().spawn(|| on_ready(ready)).map_err(Failure::System)?;
        let ran = run(node.clone(), peers, bluetooth, clients, stop).await;
        if let Err(error) = std::fs::remove_file(&socket).at(&socket) {
            tracing::warn!(%error, "could not remove the API's socket");
        }
        node.device.prepare_to_stop();
        ran.map_err(|panic| Failure::System(io::Error::other(panic)))?;
        if let Err(error @ Error::Disk(DiskError::FolderReplaced)) = node.device.inspect() {
            return Err(error.into());
        }
        if node.restarts.load(Ordering::SeqCst) && signals::may_restart() {
            crate::log::flush();
            Err(Failure::System(start_again(&node, listen)))
        } else {
            Ok(())
        }
    });
    runtime.shutdown_background();
    result
}

/// Listens on the first of a host's addresses that this device has.
fn listen_on(addresses: Vec<SocketAddr>) -> io::Result<TcpListener> {
    let listen = |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        // The usual backlog of 128 would make the rest of a crowd call again a second later.
        socket.listen(meetings::MAX_WAITING as u32)
    };
    let mut listener = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in addresses {
        listener = listener.or_else(|_| listen(address));
    }
    listener
}

/// It waits for a command that has the folder as long as other commands do, but for no other daemon. A restart waits
/// for as long as it takes, since nobody is there to try again.
fn open_node(folder: &DeviceFolder) -> Result<Node> {
    let is_restart = std::env::var_os(RESTARTED).is_some();
    let deadline = Instant::now() + FOLDER_WAIT;
    let may_wait = || is_restart || Instant::now() < deadline;
    loop {
        match Node::open(folder, folder.config()?) {
            Err(FolderError::InUse(_)) if may_wait() && folder.connect().is_err() => {
                std::thread::sleep(LOCK_POLL)
            }
            opened => return Ok(opened?),
        }
    }
}

/// It fails if one of the daemon's tasks panics. Nothing would do that task's work again, whereas a daemon that has
/// exited is started again by its service.
async fn run(
    node: Arc<Node>,
    peers: TcpListener,
    bluetooth: bool,
    clients: UnixListener,
    stop: impl Future<Output = ()>,
) -> Result<(), JoinError> {
    let (mut tasks, mut last_to_end) = (JoinSet::new(), JoinSet::new());
    tasks.spawn(kiss::run(node.clone()));
    tasks.spawn(maintenance::run(node.clone(), node.device.put_off_copy_check()));
    tasks.spawn(following::run(node.clone()));
    tasks.spawn(following::pass_on_earlier_keys(node.clone()));
    tasks.spawn(memory::release_when_idle(node.clone()));
    let answering = tasks.spawn(meetings::meet_callers(node.clone()));
    let accepting = tasks.spawn(meetings::accept(node.clone(), peers));
    last_to_end.spawn(peers::run(node.clone(), bluetooth));
    let clients = descriptors::Clients::new(clients);
    // Given the bare router, axum would copy every route for each connection.
    let routes = routes::router(node.clone()).into_make_service();
    let api = axum::serve(clients, routes).with_graceful_shutdown(node.stopped());
    last_to_end.spawn(async { drop(api.await) });

    let ran = tokio::select! {
        () = stop => Ok(()),
        () = node.stopped() => Ok(()),
        panic = first_panic(&mut tasks) => Err(panic),
        panic = first_panic(&mut last_to_end) => Err(panic),
    };
    tracing::info!("stopping");
    accepting.abort();
    answering.abort();
    node.stop();
    if tokio::time::timeout(GRACE, async { while last_to_end.join_next().await.is_some() {} }).await.is_err()
    {
        tracing::warn!("some requests were left unanswered");
    }
    ran
}

/// A task that has nothing to do returns.
async fn first_panic(tasks: &mut JoinSet<()>) -> JoinError {
    while let Some(ended) = tasks.join_next().await {
        if let Err(panic) = ended {
            return panic;
        }
    }
    std::future::pending().await
}

/// Becomes a new daemon with the same process id and address, so that whoever started this one keeps it.
/// It returns only if that fails.
fn start_again(node: &Node, listen: SocketAddr) -> io::Error {
    let mut arguments = std::env::args_os();
    let mut command = Command::new(arguments.next().unwrap_or_default());
    node.console.hand_over(&mut command);
    let listen = format!("--listen={listen}");
    command.env(RESTARTED, "1").args(arguments.filter(|argument| *argument != *listen)).arg(&listen).exec()
}

fn runtime() -> Result<Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(Failure::System)
}
