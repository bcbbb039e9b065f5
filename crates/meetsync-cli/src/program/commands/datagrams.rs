use meetsync::Heard;
use meetsync_cli::api;

use super::Context;
use crate::args::DatagramCommand;
use crate::failure::{Exit, Failure, Result};
use crate::input;

pub fn run(context: &Context, command: DatagramCommand) -> Result<Exit> {
    match command {
        DatagramCommand::Make { key, max_bytes } => {
            let made = context.client()?.datagram(context.key(&key)?, max_bytes)?;
            context.output.result(&made, &hex::encode(&made.datagram)).map(|()| Exit::Yes)
        }
        DatagramCommand::Hear { datagram } => hear(context, &datagram),
    }
}

fn hear(context: &Context, digits: &str) -> Result<Exit> {
    let not_hex =
        || Failure::usage("a datagram is given in hex, as `meetsync datagram make` prints it, or in a file");
    let datagram = input::hex_bytes(digits)?.ok_or_else(not_hex)?;
    let heard = context.client()?.hear_datagram(&api::Datagram { datagram })?;
    let text = match heard {
        Heard::Revoked { key } => format!("Now revoked: {}.", context.names().label(&key)),
        Heard::AlreadyRevoked { key } => format!("Already revoked: {}.", context.names().label(&key)),
        Heard::UnknownKey => {
            "Not taken: this device lacks that enrollment, or does not trust its key. Meet a peer to learn more.".into()
        }
        Heard::Invalid => "Not taken: it is no valid revocation.".into(),
        Heard::Unreadable => {
            "Not taken: it is damaged or from another network, or this device lacks the members' secret.".into()
        }
    };
    context.output.result(&heard, &text)?;
    Ok(Exit::of(matches!(heard, Heard::Revoked { .. } | Heard::AlreadyRevoked { .. })))
}
