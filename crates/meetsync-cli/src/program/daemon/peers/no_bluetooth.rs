//! Stands for `bluetooth/` where there is no BlueZ.

use std::sync::Arc;

use meetsync::Report;
use meetsync_cli::api::ApiError;

use crate::daemon::Node;

#[derive(Default)]
pub struct Bluetooth {}

impl Bluetooth {
    pub async fn run(&self, _: &Arc<Node>) {
        tracing::warn!("Bluetooth works only on Linux; going on over the network");
        std::future::pending().await
    }

    pub fn advertise(&self, _: Option<Vec<u8>>) {}

    pub async fn dial(&self, _: &Arc<Node>, _: &str, _: Option<u8>) -> Option<Result<Report, ApiError>> {
        None
    }
}
