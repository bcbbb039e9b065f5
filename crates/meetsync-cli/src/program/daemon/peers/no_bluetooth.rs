//! Stands for `bluetooth/` where there is no BlueZ.

use std::sync::Arc;

use meetsync::Report;
use meetsync_cli::api::{ApiError, ProblemKind};

use crate::daemon::Node;

pub const PREFIX: &str = "bluetooth:";

#[derive(Default)]
pub struct Bluetooth {}

impl Bluetooth {
    pub async fn run(&self, node: &Arc<Node>) {
        let cure = "Start the daemon without `--bluetooth`, and meet over the network.";
        node.problems.report(
            ProblemKind::Bluetooth
                .with("Bluetooth works only on Linux, so this device is going on over the network.", cure),
        );
        std::future::pending().await
    }

    pub fn advertise(&self, _: Option<Vec<u8>>) {}

    pub async fn dial(&self, _: &Arc<Node>, _: &str, _: Option<u8>) -> Option<Result<Report, ApiError>> {
        None
    }
}
