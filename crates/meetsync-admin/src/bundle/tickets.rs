//! Bundles that are small enough to carry as text.

use meetsync::ticket::Ticket;
use serde::{Deserialize, Serialize};

/// A small bundle, as a [`Ticket`].
#[derive(Serialize, Deserialize)]
pub struct Bundle {
    /// What [`encode`](super::encode) gives.
    pub bytes: Vec<u8>,
}

impl Ticket for Bundle {
    const KIND: &'static str = "bundle";
}

/// A revocation that is kept for later, and so is a secret. It is a kind of its own, so that nobody imports one unawares.
#[derive(Serialize, Deserialize)]
pub struct Paper {
    /// What [`encode`](super::encode) gives.
    pub bundle: Vec<u8>,
}

impl Ticket for Paper {
    const KIND: &'static str = "paper";
}
