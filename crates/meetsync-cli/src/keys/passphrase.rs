//! Gets a passphrase from a file that the environment names, or from a person. It never comes from an
//! argument or from a variable itself, which other processes may see.

use std::fs::File;
use std::io::{self, BufRead, BufReader, IsTerminal, Write};
use std::path::{Path, PathBuf};

use rustix::termios::{LocalModes, OptionalActions, tcgetattr, tcsetattr};
use zeroize::Zeroizing;

use super::KeyError;

pub type Passphrase = Zeroizing<Vec<u8>>;

const FILE: &str = "MEETSYNC_PASSPHRASE_FILE";
const MAX_BYTES: usize = 1024;

/// The passphrase of the key file at `path`.
pub fn of(path: &Path) -> Result<Passphrase, KeyError> {
    from_file().unwrap_or_else(|| ask(path, &format!("Passphrase for {}: ", path.display())))
}

/// A new passphrase for the key file at `path`. To replace one, a person must type it, since the passphrase
/// file holds the old one.
pub fn new_for(path: &Path, replaces_one: bool) -> Result<Passphrase, KeyError> {
    let passphrase = match (!replaces_one).then(from_file).flatten() {
        Some(given) => Some(given?),
        None => {
            let typed = ask(path, "New passphrase: ")?;
            (typed == ask(path, "The same again: ")?).then_some(typed)
        }
    };
    passphrase.filter(|passphrase| !passphrase.is_empty()).ok_or(KeyError::BadNewPassphrase)
}

/// Whether it can be asked for again. A pipe gives it only once.
pub(crate) fn has_source() -> bool {
    std::env::var_os(FILE).map_or_else(|| io::stdin().is_terminal(), |_| lasting_file().is_some())
}

/// The passphrase file, unless it is a pipe.
pub(crate) fn lasting_file() -> Option<PathBuf> {
    std::env::var_os(FILE).map(PathBuf::from).filter(|file| file.is_file())
}

pub(crate) fn from_file() -> Option<Result<Passphrase, KeyError>> {
    let file = File::open(std::env::var_os(FILE)?);
    Some(file.and_then(|file| first_line(BufReader::new(file))).map_err(KeyError::Unreadable))
}

fn ask(path: &Path, prompt: &str) -> Result<Passphrase, KeyError> {
    let terminal = io::stdin();
    if !terminal.is_terminal() {
        return Err(KeyError::NoPassphrase(path.into()));
    }
    let unseen = || {
        let usual = tcgetattr(&terminal)?;
        let mut silent = usual.clone();
        silent.local_modes = (usual.local_modes - LocalModes::ECHO) | LocalModes::ECHONL;
        tcsetattr(&terminal, OptionalActions::Now, &silent)?;
        let line = write!(io::stderr(), "{prompt}").and_then(|()| first_line(terminal.lock()));
        tcsetattr(&terminal, OptionalActions::Now, &usual)?;
        line
    };
    unseen().map_err(KeyError::Unreadable)
}

fn first_line(source: impl BufRead) -> io::Result<Passphrase> {
    let mut line = Zeroizing::new(Vec::with_capacity(MAX_BYTES));
    source.take(MAX_BYTES as u64).read_until(b'\n', &mut line)?;
    while line.pop_if(|byte| b"\r\n".contains(byte)).is_some() {}
    Ok(line)
}
