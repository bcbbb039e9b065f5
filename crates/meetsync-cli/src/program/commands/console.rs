use std::time::Duration;

use meetsync_cli::Client;

use super::Context;
use crate::failure::{Exit, Result};

/// It starts no browser: the link would be on a command line, where other users can read it.
pub fn console(Context { folder, output, .. }: &Context, time: Duration) -> Result<Exit> {
    let link = Client::new(folder.path()).console(time)?;
    output.result(&link, link.url.as_deref().unwrap_or("The console is closed."))?;
    if link.url.is_some() {
        output.advise(&format!(
            "Open this link in a browser on this machine, and show it to nobody: it can revoke keys.\n\
             It works for {}, or until `meetsync console --close`.",
            humantime::format_duration(time)
        ));
    }
    Ok(Exit::Yes)
}
