//! What a command prints. Results go to stdout; advice and progress go to stderr.

use std::fs::File;
use std::io::{self, ErrorKind, IsTerminal, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use meetsync_cli::folder::AtPath;
use serde::Serialize;

use crate::args::Carry;
use crate::failure::{Exit, Failure, Result};
use crate::qr::Qr;

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints a command's one result, in the form that was asked for.
    pub fn result(self, value: &impl Serialize, text: &str) -> Result<()> {
        let mut stdout = io::stdout().lock();
        let written = if self.json {
            serde_json::to_writer(&mut stdout, value).map_err(io::Error::from).and_then(|()| writeln!(stdout))
        } else {
            writeln!(stdout, "{}", text.trim_end())
        };
        match written {
            // The reader has all that it wants, as with `| head`.
            Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(Failure::System(error)),
            _ => Ok(()),
        }
    }

    /// Tells a person what happened, or what to do next.
    pub fn advise(self, text: &str) {
        if !self.json {
            let _ = writeln!(io::stderr(), "{text}");
        }
    }

    pub fn failure(self, failure: &Failure) -> Exit {
        if self.json {
            let _ = self.result(&failure.to_json(), "");
        }
        // It may quote a file's name, which can hold orders for the terminal.
        self.advise(&format!("meetsync: {failure}").replace(|c: char| c.is_control() && c != '\n', "?"));
        failure.exit()
    }

    /// Prints a result that is to be carried to another device.
    pub fn ticket(self, value: &impl Serialize, text: &str, carry: &Carry) -> Result<()> {
        // The text goes out even if the image cannot be made, since something may have been signed.
        let drawn = self.qr(text, carry);
        if drawn.is_ok() || !self.json {
            self.result(value, text)?;
        }
        drawn
    }

    pub fn qr(self, text: &str, carry: &Carry) -> Result<()> {
        if carry.qr {
            let mut stderr = io::stderr();
            let _ = write!(stderr, "{}", Qr::of(text)?.to_text(stderr.is_terminal()));
        }
        carry.qr_file.as_ref().map_or(Ok(()), |path| write_new(path, &Qr::of(text)?.to_png()))
    }

    /// A person's answer, if there is a person to ask.
    pub fn ask(self, question: &str) -> Result<Option<bool>> {
        if self.json || !io::stdin().is_terminal() {
            return Ok(None);
        }
        let _ = write!(io::stderr(), "{question} [y/N] ");
        let mut reply = String::new();
        io::stdin().read_line(&mut reply).map_err(Failure::System)?;
        Ok(Some(matches!(reply.trim().to_lowercase().as_str(), "y" | "yes")))
    }

    /// Asks before something that cannot be undone. With nobody to ask, the answer is no.
    pub fn confirm(self, question: &str) -> Result<()> {
        match self.ask(question)? {
            Some(true) => Ok(()),
            Some(false) => Err(Failure::Declined),
            None => Err(Failure::Unconfirmed(question.into())),
        }
    }

    /// Standard output, for a result that is not text.
    pub fn binary(self) -> Result<io::Stdout> {
        if self.json || io::stdout().is_terminal() {
            return Err(Failure::usage(
                "`-` writes raw bytes to standard output; pipe it, and leave out --json",
            ));
        }
        Ok(io::stdout())
    }
}

/// Writes a new file that only the owner can read, and never overwrites one. Either file might be a
/// revocation that is kept for later.
pub fn write_new(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path).at(path)?;
    let written = file.write_all(bytes).and_then(|()| file.sync_all());
    Ok(written.inspect_err(|_| _ = std::fs::remove_file(path)).at(path)?)
}

/// For a command that would otherwise find this out only after it has done what cannot be done twice.
pub fn check_can_write(path: Option<&Path>) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    write_new(path, &[])?;
    Ok(std::fs::remove_file(path).at(path)?)
}

/// A spinner, which becomes a bar once the size of the work is known. It shows only on a terminal.
pub struct ProgressDisplay(ProgressBar);

impl ProgressDisplay {
    pub fn start(what: &'static str) -> Self {
        let bar = ProgressBar::no_length().with_prefix(what).with_finish(ProgressFinish::AndClear);
        bar.set_style(style("{spinner} {prefix} {msg} ({elapsed})"));
        if !bar.is_hidden() {
            bar.enable_steady_tick(Duration::from_millis(100));
        }
        Self(bar)
    }

    /// For the opening of a store. The bar appears only if that has to be converted.
    pub fn of_conversion() -> impl FnMut(u64, u64) {
        let mut bar = None;
        move |done, total| bar.get_or_insert_with(|| Self::start("Converting the store")).set(done, total)
    }

    pub fn is_shown(&self) -> bool {
        !self.0.is_hidden()
    }

    pub fn set(&self, done: u64, total: u64) {
        if self.0.length().is_none() {
            self.0.set_style(style("{prefix} {wide_bar} {percent:>3}% {msg} ({eta} left)"));
        }
        self.0.set_length(total);
        self.0.set_position(done);
    }

    /// Hides the bar while `work` runs, such as a question to the user.
    pub fn pause<T>(&self, work: impl FnOnce() -> T) -> T {
        self.0.suspend(work)
    }

    pub fn say(&self, text: String) {
        self.0.set_message(text);
    }
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the templates above are well formed")
}
