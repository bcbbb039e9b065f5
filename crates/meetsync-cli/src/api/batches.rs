//! Revoking many devices at once.

use meetsync::fact::FactId;
use meetsync_admin::KeyPaper;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchRevoked {
    /// The new revocations. A key that was revoked already gets none.
    pub ids: Vec<FactId>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Papers {
    pub papers: Vec<KeyPaper>,
}
