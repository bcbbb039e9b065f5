//! Reads a picture's QR code in a process of its own. Anyone can make a small picture over which the decoder
//! panics or takes hours, and a thread cannot be stopped.

use std::io::{self, Read, Write};
use std::process::{Command, ExitCode, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, setrlimit};

use crate::failure::{Failure, Result};
use crate::qr;

/// The program's first argument, if it is that process.
pub const DECODER: &str = "--decode-picture";
/// Both are several times what a large photo needs.
const MAX_TIME: Duration = Duration::from_secs(20);
const MAX_MEMORY_BYTES: u64 = 1 << 30;

pub fn read(image: &[u8]) -> Result<String> {
    // After an upgrade, a daemon's own file is gone.
    let own_file = std::env::current_exe().ok().filter(|path| path.exists());
    let program = own_file.map_or_else(|| std::env::args_os().next().unwrap_or_default(), Into::into);
    let mut command = Command::new(program);
    command.arg(DECODER).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut child = command.spawn().map_err(Failure::System)?;
    let _ = child.stdin.take().map(|mut stdin| stdin.write_all(image));
    let printed = child.wait_with_output().map_err(Failure::System)?.stdout;
    let outcome = serde_json::from_slice(&printed).unwrap_or_else(|_| {
        Err("the image is too much for the reader of QR codes; take it again, with only the code in it"
            .into())
    });
    outcome.map_err(Failure::Usage)
}

/// That process. It prints the text or the reason why there is none, unless it crashes or runs out of time.
pub fn decode_standard_input() -> ExitCode {
    for (resource, most) in [(Resource::Data, MAX_MEMORY_BYTES), (Resource::Core, 0)] {
        // It fails if there is a lower limit already.
        let _ = setrlimit(resource, Rlimit { current: Some(most), maximum: Some(most) });
    }
    let (mut image, (found, outcome)) = (Vec::new(), mpsc::channel());
    if io::stdin().read_to_end(&mut image).is_err() {
        return ExitCode::FAILURE;
    }
    let failed = found.clone();
    let read = move || found.send(qr::read(&image).map_err(|failure| failure.to_string()));
    if let Err(error) = std::thread::Builder::new().spawn(read) {
        _ = failed.send(Err(Failure::System(error).to_string()));
    }
    drop(failed);
    match outcome.recv_timeout(MAX_TIME).map(|outcome| serde_json::to_writer(io::stdout(), &outcome)) {
        Ok(Ok(())) => ExitCode::SUCCESS,
        _ => ExitCode::FAILURE,
    }
}
