//! A team's records, as one document of iroh-docs. Nothing here knows of meetsync.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt};
use iroh::protocol::Router;
use iroh::{Endpoint, EndpointAddr};
use iroh_blobs::store::fs::FsStore;
use iroh_blobs::{BlobsProtocol, Hash};
use iroh_docs::api::Doc;
use iroh_docs::protocol::Docs;
use iroh_docs::store::Query;
use iroh_docs::{AuthorId, Capability, Entry, NamespaceSecret};
use iroh_gossip::net::Gossip;
use serde_json::json;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

/// iroh-docs does not call again after a refusal, which may have been for a staleness that has passed.
const CALL_EVERY: Duration = Duration::from_secs(2);
const LONGEST_DOWNLOAD: Duration = Duration::from_secs(30);
/// An entry of iroh-docs deletes those whose keys begin with its own. So each key ends with a character that no name has.
const END_OF_NAME: char = '=';

pub struct Records {
    router: Router,
    blobs: FsStore,
    document: Doc,
    author: AuthorId,
}

impl Records {
    /// All who give the same `name` open the same document. It is no secret: only the endpoint's hook keeps others out.
    pub async fn open(endpoint: Endpoint, folder: &Path, name: &str) -> Result<Self> {
        std::fs::create_dir_all(folder)?;
        let blobs = FsStore::load(folder.join("blobs")).await?;
        let gossip = Gossip::builder().spawn(endpoint.clone());
        let docs =
            Docs::persistent(folder.into()).spawn(endpoint.clone(), (*blobs).clone(), gossip.clone()).await?;
        let namespace = NamespaceSecret::from_bytes(Hash::new(name).as_bytes());
        let document = docs.import_namespace(Capability::Write(namespace)).await?;
        document.start_sync(Vec::new()).await?;
        let author = docs.author_default().await?;
        let router = Router::builder(endpoint)
            .accept(iroh_blobs::ALPN, BlobsProtocol::new(&blobs, None))
            .accept(iroh_gossip::ALPN, gossip)
            .accept(iroh_docs::ALPN, docs)
            .spawn();
        Ok(Self { router, blobs, document, author })
    }

    pub async fn set(&self, name: &str, text: &str) -> Result<()> {
        self.document.set_bytes(self.author, format!("{name}{END_OF_NAME}"), text.to_owned()).await.map(drop)
    }

    pub async fn keep_calling(&self, peers: &[EndpointAddr]) -> Result<()> {
        loop {
            self.document.start_sync(peers.into()).await?;
            sleep(CALL_EVERY).await;
        }
    }

    /// An entry crosses before its text, and the connection can be refused or dropped in between.
    pub async fn keep_fetching_missing_texts(&self) -> Result<()> {
        let downloader = self.blobs.downloader(self.router.endpoint());
        loop {
            sleep(CALL_EVERY).await;
            let peers = self.document.get_sync_peers().await?.unwrap_or_default();
            let peers = Vec::from_iter(peers.iter().flat_map(iroh::EndpointId::from_bytes));
            for hash in self.latest().await?.iter().map(|entry| entry.content_hash()) {
                if !self.blobs.has(hash).await? {
                    _ = timeout(LONGEST_DOWNLOAD, downloader.download(hash, peers.clone())).await;
                }
            }
        }
    }

    /// Prints the latest text of each record, and then each change.
    pub async fn keep_printing(&self) -> Result<()> {
        let (mut changes, has_changed) = (self.document.subscribe().await?, Arc::new(Notify::new()));
        // The document answers nothing while its events wait, so another task takes them.
        let (change, mut printed) = (has_changed.clone(), BTreeSet::new());
        tokio::spawn(async move {
            while changes.next().await.is_some() {
                change.notify_one();
            }
        });
        loop {
            for entry in self.latest().await? {
                if !printed.contains(&(entry.id().clone(), entry.timestamp()))
                    && let Ok(text) = self.blobs.get_bytes(entry.content_hash()).await
                {
                    let [name, text] = [entry.key(), &text].map(String::from_utf8_lossy);
                    crate::print(
                        json!({"event": "record", "name": name.trim_end_matches(END_OF_NAME), "text": text}),
                    );
                    printed.insert((entry.id().clone(), entry.timestamp()));
                }
            }
            // A text that was fetched above is no change to the document.
            _ = timeout(CALL_EVERY, has_changed.notified()).await;
        }
    }

    /// Writes out what the stores still hold in memory.
    pub async fn close(&self) -> Result<()> {
        Ok(self.router.shutdown().await?)
    }

    async fn latest(&self) -> Result<Vec<Entry>> {
        self.document.get_many(Query::single_latest_per_key()).await?.try_collect().await
    }
}
