use super::Fault;
use crate::store::StoreError;

/// Why a meeting ended early. It reaches the app only as the reason and the fault in a report.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the link is not secure ({0}); the peer may be of another network or version")]
    Noise(#[from] snow::Error),
    #[error("the peer broke the protocol: {0}")]
    Protocol(&'static str),
    #[error("{1}")]
    GaveUp(Fault, &'static str),
}

impl Failure {
    pub const NO_MEMORY: Self =
        Self::GaveUp(Fault::Limit, "this device's meetings took too much memory; meet it again");
    pub const TOO_FAST: Self = Self::Protocol("it asks faster than it listens");
    pub const OUT_OF_TURN: Self = Self::Protocol("a message came out of turn");

    pub fn fault(&self) -> Fault {
        match self {
            Self::Store(_) => Fault::Disk,
            Self::Noise(_) | Self::Protocol(_) => Fault::Peer,
            Self::GaveUp(fault, _) => *fault,
        }
    }
}

pub type Result<T, E = Failure> = std::result::Result<T, E>;
