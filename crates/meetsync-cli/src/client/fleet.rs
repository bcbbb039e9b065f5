//! The requests for batches and handovers.

use meetsync::fact::{Basis, Key};
use meetsync::{BatchPlan, MemberDecision, Takeover};
use meetsync_admin::{HandoverNeeds, HandoverProgress, KeyPaper};

use super::{Client, Result};
use crate::api;

impl Client {
    /// Signs them all in one commit.
    pub fn enroll_all(&mut self, enrollments: Vec<api::EnrollRequest>) -> Result<api::BatchEnrolled> {
        self.post("/v1/enrollment-batches", api::BatchRequest { enrollments })
    }

    pub fn plan_revocations(&mut self, keys: Vec<Key>) -> Result<api::Held<BatchPlan>> {
        self.post("/v1/revocation-batch-plans", api::KeysRequest { keys })
    }

    /// After an error some may be revoked, and the same call finishes the work.
    pub fn revoke_all(&mut self, keys: Vec<Key>) -> Result<api::BatchRevoked> {
        self.post("/v1/revocation-batches", api::KeysRequest { keys })
    }

    /// Revocations that are signed but not stored.
    pub fn papers(&mut self, keys: Vec<Key>) -> Result<Vec<KeyPaper>> {
        Ok(self.post::<api::Papers>("/v1/revocation-batches-for-later", api::KeysRequest { keys })?.papers)
    }

    pub fn consent_to_successor(&mut self, request: &api::SuccessorConsentRequest) -> Result<api::FactView> {
        self.post("/v1/handover/consent", request)
    }

    pub fn plan_takeover(&mut self, leaver: Key) -> Result<Takeover> {
        self.get("/v1/handover/takeover", api::KeyQuery { key: leaver })
    }

    pub fn take_over(&mut self, leaver: Key, keys: Vec<Key>, basis: Basis) -> Result<Takeover> {
        self.post("/v1/handover/takeover", api::TakeoverRequest { leaver, keys, basis })
    }

    pub fn plan_late_copy(&mut self) -> Result<Takeover> {
        self.get("/v1/handover/late-copy", ())
    }

    pub fn copy_late(
        &mut self,
        keys: Vec<Key>,
        basis: Basis,
        decisions: Vec<MemberDecision>,
    ) -> Result<Takeover> {
        self.post("/v1/handover/late-copy", api::LateCopyRequest { keys, basis, decisions })
    }

    pub fn handover_needs(&mut self) -> Result<HandoverNeeds> {
        self.get("/v1/handover/needs", ())
    }

    pub fn handover_progress(&mut self, leaver: Key) -> Result<HandoverProgress> {
        self.get("/v1/handover/progress", api::KeyQuery { key: leaver })
    }
}
