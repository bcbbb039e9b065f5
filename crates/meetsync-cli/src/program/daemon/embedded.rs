//! A daemon inside a command, for when none is running. It serves the same routes over socket pairs, so a
//! command works the same way in both cases, and no other process can reach it.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use meetsync_admin::DeviceExt;
use meetsync_cli::{Client, Config, DeviceFolder};
use tokio::sync::mpsc;

use super::{Node, maintenance, routes};
use crate::failure::{Failure, Result};

pub struct Embedded {
    node: Arc<Node>,
    connections: mpsc::UnboundedSender<UnixStream>,
}

impl Embedded {
    pub fn open(folder: &DeviceFolder, config: Config) -> Result<Self> {
        let node = Arc::new(Node::open(folder, config)?);
        let (connections, waiting) = mpsc::unbounded_channel();
        let (runtime, served) = (super::runtime()?, node.clone());
        let serve = move || {
            // A command ends only after the check of the second copy, so putting that off would only make it wait.
            runtime.spawn(maintenance::run(served.clone(), None));
            runtime.block_on(async { axum::serve(Pairs(waiting), routes::router(served)).await })
        };
        std::thread::Builder::new().name("api".into()).spawn(serve).map_err(Failure::System)?;
        Ok(Self { node, connections })
    }

    pub fn client(&self) -> Client {
        let connections = self.connections.clone();
        Client::over(move || {
            let (near, far) = UnixStream::pair()?;
            far.set_nonblocking(true)?;
            connections.send(far).map_err(io::Error::other)?;
            Ok(near)
        })
    }

    pub fn is_damaged(&self) -> bool {
        self.node.device.inspect().is_err()
    }

    /// Finishes the maintenance that a daemon would have gone on with.
    pub fn settle(&self) -> Result<()> {
        loop {
            maintenance::work(&self.node)?;
            if !maintenance::is_under_way(&self.node) {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

struct Pairs(mpsc::UnboundedReceiver<UnixStream>);

impl axum::serve::Listener for Pairs {
    type Io = tokio::net::UnixStream;
    type Addr = ();

    async fn accept(&mut self) -> (Self::Io, ()) {
        while let Some(stream) = self.0.recv().await {
            if let Ok(stream) = Self::Io::from_std(stream) {
                return (stream, ());
            }
        }
        std::future::pending().await
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}
