use std::io::{self, IsTerminal, Write};
use std::net::Ipv4Addr;
use std::time::Duration;

use itertools::Itertools;
use meetsync_cli::Client;
use meetsync_cli::api::ErrorCode;

use super::Context;
use crate::args::Carry;
use crate::daemon::local_addresses;
use crate::failure::{Exit, Failure, Result};

const PAIRED: &str = "The phone is in.";

/// It starts no browser: the link would be on a command line, where other users can read it.
pub fn console(Context { folder, output, .. }: &Context, time: Duration) -> Result<Exit> {
    let link = Client::new(folder.path()).console(time, None)?;
    output.result(&link, link.url.as_deref().unwrap_or("The console is closed."))?;
    if link.url.is_some() {
        output.advise(&format!(
            "Open this link in a browser on this machine, and show it to nobody: it can revoke and enroll.\n\
             It works for {}, or until `meetsync console --close`.",
            humantime::format_duration(time)
        ));
    }
    Ok(Exit::Yes)
}

pub fn for_phone(context: &Context, time: Duration, address: Option<Ipv4Addr>) -> Result<Exit> {
    let Context { folder, output, .. } = context;
    let address = address.map_or_else(only_address, Ok)?;
    let link = Client::new(folder.path()).console(time, Some(address))?;
    let Some((url, fingerprint)) = link.url.as_ref().zip(link.fingerprint.as_ref()) else {
        return console(context, Duration::ZERO);
    };
    output.ticket(&link, url, &Carry { qr: !output.json, qr_file: None })?;
    output.advise(&format!(
        "1. Scan this with a phone on the same Wi-Fi or hotspot. It lets one phone in, for {}.\n\
         2. The phone warns that it does not know the certificate. Have it show that, and compare the first\n   \
            eight pairs of its SHA-256 fingerprint with these:\n     {fingerprint}\n\
         3. Go on only if they are the same. If not, someone is posing as this device: run `meetsync console --close`.\n\
         4. The phone then shows six digits, and can do nothing until you type them on this device. Type only digits\n   \
            that YOUR phone shows. A wrong entry closes the link.",
        humantime::format_duration(time)
    ));
    while let Some(typed) = ask_for_digits(context)? {
        match Client::new(folder.path()).pair_console(&typed) {
            Err(error) if error.code() == Some(ErrorCode::BadRequest) => {}
            paired => {
                paired?;
                output.advise(PAIRED);
                return Ok(Exit::Yes);
            }
        }
    }
    output.advise("To type them, run `meetsync console --pair DIGITS`.");
    Ok(Exit::Yes)
}

pub fn pair(Context { folder, output, .. }: &Context, digits: &str) -> Result<Exit> {
    output.result(&Client::new(folder.path()).pair_console(digits)?, PAIRED)?;
    Ok(Exit::Yes)
}

/// None if there is nobody to ask.
fn ask_for_digits(context: &Context) -> Result<Option<String>> {
    if context.output.json || !io::stdin().is_terminal() {
        return Ok(None);
    }
    let _ = write!(io::stderr(), "The six digits on your phone: ");
    io::stdin().lines().next().transpose().map_err(Failure::System)
}

fn only_address() -> Result<Ipv4Addr> {
    match local_addresses()[..] {
        [only] => Ok(only),
        [] => Err(Failure::usage("this device is on no local network; join the phone's Wi-Fi or hotspot")),
        ref several => Err(Failure::Usage(format!(
            "this device is on several networks; give --phone its address on the phone's: {}",
            several.iter().join(" or ")
        ))),
    }
}
