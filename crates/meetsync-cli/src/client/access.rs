//! Letting a key act for a team, and signed requests.

use meetsync::fact::Challenge;

use super::{Client, Result};
use crate::api;

impl Client {
    /// May this key act for this team? A privileged request.
    pub fn check_access(&mut self, query: &api::AccessQuery) -> Result<api::Decision> {
        self.get("/v1/access", query)
    }

    /// Whether the open connections of `key` must end. It works when stale.
    pub fn must_disconnect(&mut self, key: meetsync::fact::Key) -> Result<bool> {
        Ok(self.get::<api::MustDisconnect>("/v1/must-disconnect", api::KeyQuery { key })?.must_disconnect)
    }

    /// The keys to encrypt a team's file to. A privileged request.
    pub fn recipients(&mut self, query: &api::RecipientsQuery) -> Result<api::Recipients> {
        self.get("/v1/recipients", query)
    }

    pub fn challenge(&mut self) -> Result<Challenge> {
        Ok(self.post::<api::NewChallenge>("/v1/challenges", ())?.challenge)
    }

    pub fn sign_request(&mut self, request: &api::ToSign) -> Result<api::SignedRequest> {
        self.post("/v1/signed-requests", request)
    }

    /// A privileged request. A yes uses up the challenge, so it is given once.
    pub fn verify_request(&mut self, request: &api::ToVerify) -> Result<api::Decision> {
        self.post("/v1/verifications", request)
    }
}
