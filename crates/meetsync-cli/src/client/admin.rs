//! The requests behind an admin's tools: finding keys, previews, rescue and bundles.

use meetsync::Compaction;
use meetsync::fact::{Consent, Fact, Key};
use meetsync_admin::bundle::{BundleStart, StoreCheckpoint};
use meetsync_admin::{
    ExportFile, ExportPart, Preview, SuccessorRoster, UrgentChoice, UrgentExport, fact_file,
};

use super::{Client, ClientError, HttpRequest, Result};
use crate::api;

impl Client {
    /// Up to 20 known keys that begin with these hex digits.
    pub fn keys(&mut self, prefix: &str) -> Result<Vec<Key>> {
        Ok(self.get::<api::KeyList>("/v1/keys", api::PrefixQuery { prefix: prefix.to_owned() })?.keys)
    }

    /// Those of `keys` that are no roots, and of which no valid enrollment is held.
    pub fn unenrolled(&mut self, keys: Vec<Key>) -> Result<Vec<Key>> {
        Ok(self.post::<api::KeyList>("/v1/unenrolled", api::KeysRequest { keys })?.keys)
    }

    /// This device's consent to a second sponsor.
    pub fn consent(&mut self, request: &api::ConsentRequest) -> Result<Consent> {
        self.post("/v1/consents", request)
    }

    /// What revoking the key would change.
    pub fn preview(&mut self, key: Key) -> Result<Preview> {
        self.get("/v1/revocation-preview", api::KeyQuery { key })
    }

    /// A revocation that is signed but not stored, after all that it names.
    pub fn revoke_later(&mut self, request: &api::RevokeRequest) -> Result<Vec<Fact>> {
        Ok(self.post::<api::FactList>("/v1/revocations-for-later", request)?.facts)
    }

    pub fn earlier_keys(&mut self, key: Key) -> Result<api::EarlierKeys> {
        self.get("/v1/earlier-keys", api::KeyQuery { key })
    }

    pub fn replaced_keys(&mut self) -> Result<meetsync::ReplacedKeys> {
        self.get("/v1/replaced-keys", ())
    }

    pub fn plan_move(&mut self, sponsor: Key) -> Result<meetsync::MovePlan> {
        self.get("/v1/move-plan", api::KeyQuery { key: sponsor })
    }

    pub fn review_requests(&mut self, tickets: &[String]) -> Result<Vec<meetsync::RequestReview>> {
        let mut reviews = Vec::new();
        for requests in tickets.chunks(api::MAX_FACTS).map(<[_]>::to_vec) {
            reviews.extend(
                self.post::<api::Reviews>("/v1/request-reviews", api::ReviewRequest { requests })?.reviews,
            );
        }
        Ok(reviews)
    }

    pub fn later_keys(&mut self, key: Key) -> Result<meetsync::LaterKeys> {
        self.get("/v1/later-keys", api::KeyQuery { key })
    }

    pub fn end_earlier_keys(&mut self, request: &api::EndEarlierKeys) -> Result<api::EarlierKeys> {
        self.post("/v1/earlier-keys", request)
    }

    pub fn successor_roster(&mut self, query: &api::SuccessorQuery) -> Result<SuccessorRoster> {
        self.get("/v1/successor-roster", query)
    }

    /// The next part of a bundle of all facts.
    pub fn export(&mut self, after: u64) -> Result<ExportPart> {
        self.get("/v1/export", api::ExportQuery { after })
    }

    /// The same part as bytes, which is faster.
    pub fn export_file(&mut self, after: u64) -> Result<ExportFile> {
        let body = self.exchange(&HttpRequest::get(&format!("/v1/export/file?after={after}")))?;
        let part = body.split_first_chunk().and_then(|(next, rest)| {
            let files = fact_file::entries(rest).map(|file| file.ok().map(Vec::from));
            let next = Some(u64::from_le_bytes(*next)).filter(|next| *next > 0);
            Some(ExportFile { files: files.collect::<Option<_>>()?, next })
        });
        part.ok_or_else(|| ClientError::Unreadable(serde::de::Error::custom("it is cut short")))
    }

    /// What follows those parts.
    pub fn export_orphans(&mut self) -> Result<Vec<Fact>> {
        Ok(self.get::<api::FactList>("/v1/export/orphans", ())?.facts)
    }

    pub fn start_bundle(&mut self) -> Result<BundleStart> {
        self.get("/v1/bundles/start", ())
    }

    pub fn checkpoint(&mut self, since: &str) -> Result<StoreCheckpoint> {
        self.get("/v1/bundles/checkpoint", api::CheckpointQuery { since: since.into() })
    }

    pub fn vouch_for_bundle(&mut self, end: &api::BundleEnd) -> Result<api::Vouched> {
        self.post("/v1/bundles/vouch", end)
    }

    pub fn catch_up_from_bundle(&mut self, end: &api::BundleEnd) -> Result<api::CaughtUp> {
        self.post("/v1/bundles/catch-up", end)
    }

    pub fn compact(&mut self) -> Result<Compaction> {
        self.post("/v1/compaction", ())
    }

    /// Declares, on the operator's behalf, that the device has forgotten no revocation.
    pub fn declare_current(&mut self) -> Result<()> {
        self.post::<serde::de::IgnoredAny>("/v1/declare-current", ()).map(drop)
    }

    /// Declares, on the operator's behalf, that the device has again been given the revocations that it dropped.
    pub fn declare_handed_in_again(&mut self) -> Result<()> {
        self.post::<serde::de::IgnoredAny>("/v1/declare-handed-in-again", ()).map(drop)
    }

    pub fn export_urgent(&mut self, choice: &UrgentChoice) -> Result<UrgentExport> {
        self.post("/v1/urgent-export", choice)
    }

    /// Has the daemon stop and start again, and so read its key and settings anew. It returns at once.
    pub fn restart(&mut self) -> Result<()> {
        self.post::<serde::de::IgnoredAny>("/v1/restart", ()).map(drop)
    }
}
