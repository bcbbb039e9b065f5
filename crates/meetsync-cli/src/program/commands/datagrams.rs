use meetsync::Heard;
use meetsync::fact::Key;
use meetsync_admin::UrgentChoice;
use meetsync_cli::api;

use super::{Context, revoking};
use crate::args::DatagramCommand;
use crate::failure::{Exit, Failure, Result};
use crate::input;

pub fn run(context: &Context, command: DatagramCommand) -> Result<Exit> {
    match command {
        DatagramCommand::Make { key, max_bytes } => {
            let key = context.key(&key)?;
            let made = context.client()?.datagram(key, max_bytes)?;
            context.output.result(&made, &hex::encode(&made.datagram))?;
            name_other_keys(context, key).map(|()| Exit::Yes)
        }
        DatagramCommand::Hear { datagram } => hear(context, &datagram),
    }
}

/// A datagram holds one revocation, and a device that is out of reach may know a stolen tablet by an earlier key.
fn name_other_keys(context: &Context, key: Key) -> Result<()> {
    let mut client = context.client()?;
    let with_earlier = client.export_urgent(&UrgentChoice { keys: vec![key], ..Default::default() });
    for old in with_earlier.iter().flat_map(|export| &export.revoked).filter(|old| **old != key) {
        context.output.advise(&format!(
            "Its device had an EARLIER KEY, which needs a datagram of its own: `meetsync datagram make {old}`"
        ));
    }
    revoking::name_keys_left(context, &mut client, key);
    Ok(())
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
        Heard::Piece => "Not taken: it is only a piece of a revocation. A running daemon joins the pieces once it has them all.".into(),
        Heard::Invalid => "Not taken: it is no valid revocation.".into(),
        Heard::Unreadable => {
            "Not taken: it is damaged or from another network, or this device lacks the members' secret.".into()
        }
    };
    context.output.result(&heard, &text)?;
    if let Heard::Revoked { key } = heard {
        revoking::name_keys_left(context, &mut context.client()?, key);
    }
    Ok(Exit::of(matches!(heard, Heard::Revoked { .. } | Heard::AlreadyRevoked { .. })))
}
