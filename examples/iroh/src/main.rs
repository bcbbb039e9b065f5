//! An app whose own records go by iroh, among the devices that meetsync allows to act for one team.

mod daemon;
mod gate;
mod records;

use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Parser;
use iroh::endpoint::presets;
use iroh::{Endpoint, EndpointAddr, RelayMode, SecretKey};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use daemon::Daemon;
use gate::Gate;
use records::Records;

/// Syncs a team's records. Each line of input, NAME=TEXT, sets one. It prints what happens, and stops when the input ends.
#[derive(Parser)]
struct Arguments {
    /// The folder of this machine's meetsync device, whose daemon must be running
    #[arg(long)]
    dir: PathBuf,
    /// The team, such as north/team-17
    #[arg(long)]
    team: String,
    /// A folder for the records
    #[arg(long)]
    data: PathBuf,
    /// The UDP address to listen on
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// A teammate to call. Give it once for each
    #[arg(long = "peer", value_name = "KEY@IP:PORT", value_parser = peer)]
    peers: Vec<EndpointAddr>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { dir, team, data, listen, peers } = Arguments::parse();
    let daemon = Daemon::in_folder(&dir);
    let document = format!("records of {team} in {}", daemon.network().await?);
    // This preset has no relay and no address look-up, so the app talks only to its peers.
    let endpoint = Endpoint::builder(presets::Minimal)
        .relay_mode(RelayMode::Disabled)
        .clear_ip_transports()
        .bind_addr(listen)?
        .secret_key(device_key(&dir)?)
        .hooks(Gate { daemon, team })
        .bind()
        .await?;
    let records = Records::open(endpoint.clone(), &data, &document).await?;
    print(json!({"event": "ready", "key": endpoint.id().to_string(), "listen": endpoint.bound_sockets()}));
    let ended = tokio::select! {
        ended = read_input(&records) => ended,
        failed = records.keep_calling(&peers) => failed,
        failed = records.keep_fetching_missing_texts() => failed,
        failed = records.keep_printing() => failed,
    };
    records.close().await.and(ended)
}

/// The endpoint's id is then the device's key, which iroh proves by TLS 1.3.
fn device_key(folder: &Path) -> Result<SecretKey> {
    let path = folder.join("secret.key");
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    // meetsync's own notes follow the key, as comments.
    let key = text.split("\n#").next().unwrap_or_default().trim();
    let file = ssh_key::PrivateKey::from_openssh(key)
        .context("this example needs a key in a file, not in an agent")?;
    let pair = file.key_data().ed25519().context("this example needs a key without a passphrase")?;
    Ok(SecretKey::from_bytes(pair.private.as_ref()))
}

fn peer(text: &str) -> Result<EndpointAddr> {
    let (key, address) = text.split_once('@').context("write it as KEY@IP:PORT")?;
    Ok(EndpointAddr::new(key.parse()?).with_ip_addr(address.parse()?))
}

async fn read_input(records: &Records) -> Result<()> {
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        match line.split_once('=') {
            Some((name, text)) if !name.is_empty() && !text.is_empty() => records.set(name, text).await?,
            _ => eprintln!("Write a record as NAME=TEXT."),
        }
    }
    Ok(())
}

/// One line of JSON. If nobody reads any more, the gate must still work.
fn print(event: Value) {
    _ = writeln!(std::io::stdout(), "{event}");
}
