//! All that meetsync adds to an iroh app: a hook that judges every connection, of every protocol and in both directions.

use std::time::Duration;

use iroh::EndpointId;
use iroh::endpoint::{AfterHandshakeOutcome, Connection, EndpointHooks, VarInt, WeakConnectionHandle};
use serde_json::json;
use tokio::time::sleep;

use crate::daemon::Daemon;

/// Well within the second that a revoked peer may stay. Asking on a timer misses nothing when the daemon restarts.
const ASK_EVERY: Duration = Duration::from_millis(200);
/// iroh keeps a connection open for days, so a yes must not last as long. Otherwise a removed member would go on reading.
const ADMISSION_LASTS: Duration = Duration::from_secs(5);
const NOT_ADMITTED: VarInt = VarInt::from_u32(403);

#[derive(Clone, Debug)]
pub struct Gate {
    pub daemon: Daemon,
    pub team: String,
}

impl EndpointHooks for Gate {
    async fn after_handshake(&self, connection: &Connection) -> AfterHandshakeOutcome {
        let peer = connection.remote_id();
        match self.daemon.require_allowed(peer, &self.team).await {
            Ok(()) => {
                tokio::spawn(self.clone().watch(peer, connection.weak_handle()));
                AfterHandshakeOutcome::Accept
            }
            Err(why) => {
                crate::print(
                    json!({"event": "refused", "peer": peer.to_string(), "why": format!("{why:#}")}),
                );
                // A stranger is not told why.
                AfterHandshakeOutcome::Reject { error_code: NOT_ADMITTED, reason: Vec::new() }
            }
        }
    }
}

impl Gate {
    async fn watch(self, peer: EndpointId, connection: WeakConnectionHandle) {
        let why = tokio::select! {
            _ = connection.closed() => return,
            why = self.revoked(peer) => why,
            why = self.no_longer_allowed(peer) => why,
        };
        if let Some(connection) = connection.upgrade() {
            connection.close(NOT_ADMITTED, b"");
            crate::print(json!({"event": "dropped", "peer": peer.to_string(), "why": why}));
        }
    }

    /// It asks at once, since the revocation may have come just after the yes.
    async fn revoked(&self, peer: EndpointId) -> String {
        while !self.daemon.must_disconnect(peer).await.unwrap_or(false) {
            sleep(ASK_EVERY).await;
        }
        "revoked or cut off".into()
    }

    async fn no_longer_allowed(&self, peer: EndpointId) -> String {
        loop {
            sleep(ADMISSION_LASTS).await;
            if let Err(why) = self.daemon.require_allowed(peer, &self.team).await {
                return format!("{why:#}");
            }
        }
    }
}
