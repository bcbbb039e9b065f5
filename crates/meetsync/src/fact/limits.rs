//! Every cap on a fact. They are part of the format: two devices that disagreed on one would split verdicts.

/// The most authors on an enrollment's chain.
pub const MAX_CHAIN: usize = 8;
/// The most roots in a charter. The others are each root's guardians, so it follows from that cap.
pub const MAX_ROOTS: usize = MAX_GUARDIANS + 1;
/// The most guardians of an enrollment, and so the most cosigners that a revocation can need.
pub const MAX_GUARDIANS: usize = 16;
pub const MAX_MEMBERS: usize = 1024;
pub const MAX_SCOPE_BYTES: usize = 128;
pub const MAX_LABEL_BYTES: usize = 64;
/// Room for the largest roster. It binds facts of unknown kinds too.
pub const MAX_FACT_BYTES: usize = 33 * 1024;
/// The longest message that a [`Signer`](super::Signer) is handed, which is all that Android's hardware takes.
pub const MAX_SIGNED_BYTES: usize = 16 * 1024;
