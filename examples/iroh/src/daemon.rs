//! The questions that this app asks its meetsync daemon, over the local API.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use http_body_util::BodyExt;
use hyper::Request;
use hyper_util::rt::TokioIo;
use iroh::EndpointId;
use serde_json::Value;
use tokio::net::UnixStream;

const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Daemon {
    socket: PathBuf,
}

impl Daemon {
    pub fn in_folder(folder: &Path) -> Self {
        Self { socket: folder.join("api.sock") }
    }

    pub async fn network(&self) -> Result<String> {
        Ok(self.get("status", &[]).await?["network"].as_str().context("the status names no network")?.into())
    }

    /// Fails unless the key may act for the team. So it also fails while the device is stale or the daemon is down.
    pub async fn require_allowed(&self, key: EndpointId, team: &str) -> Result<()> {
        // An endpoint's id is an Ed25519 key, and both programs write that in hex.
        match self.get("allowed", &[("key", &key.to_string()), ("team", team)]).await?["answer"].as_str() {
            Some("allowed") => Ok(()),
            _ => bail!("denied: it may not act for {team}"),
        }
    }

    /// Whether the key is revoked or cut off. Unlike the question above, this is answered while the device is stale.
    pub async fn must_disconnect(&self, key: EndpointId) -> Result<bool> {
        Ok(self.get("must-disconnect", &[("key", &key.to_string())]).await?["must_disconnect"] == true)
    }

    async fn get(&self, route: &str, query: &[(&str, &str)]) -> Result<Value> {
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(query).finish();
        let request =
            Request::get(format!("/v1/{route}?{query}")).header("host", "meetsync").body(String::new())?;
        let exchange = async {
            let stream = UnixStream::connect(&self.socket).await?;
            let (mut sender, connection) =
                hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
            tokio::spawn(connection);
            anyhow::Ok(sender.send_request(request).await?.collect().await?.to_bytes())
        };
        let body = tokio::time::timeout(PATIENCE, exchange).await.map_err(Into::into).flatten();
        let body = body.with_context(|| format!("no daemon answers at {}", self.socket.display()))?;
        let answer: Value = serde_json::from_slice(&body)?;
        if let Some(error) = answer.get("error") {
            let [code, message] = ["code", "message"].map(|field| error[field].as_str().unwrap_or_default());
            bail!("{code}: {message}");
        }
        Ok(answer)
    }
}
