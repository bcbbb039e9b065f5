//! Vouching for a whole bundle, and catching up from one.

use meetsync_admin::bundle::{BundleStart, ContentsHash};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// A whole bundle whose last part has been exported or added.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BundleEnd {
    /// What `/v1/bundles/start` gave before the first part.
    pub start: BundleStart,
    /// The BLAKE3 hash of the BLAKE3 hashes of its parts, in hex.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub contents: ContentsHash,
    /// For catching up: the bytes in which the bundle ends.
    pub voucher: Option<VoucherBytes>,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CheckpointQuery {
    /// An earlier answer's `checkpoint`.
    #[serde(default)]
    pub since: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Vouched {
    /// Missing if this device is no witness.
    pub voucher: Option<VoucherBytes>,
}

/// A key, its signature, and the keys whose word it only repeats, in hex.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String)]
pub struct VoucherBytes(#[serde(with = "hex")] pub Vec<u8>);

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CaughtUp {
    /// Whether the voucher counted.
    pub caught_up: bool,
}
