//! One device's process. Any thread may kill it at any moment, also while it starts.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use meetsync_admin::Audit;
use meetsync_cli::api::Ready;
use meetsync_cli::timing::{self, MeetingTiming};
use meetsync_cli::{Client, DeviceFolder, FolderError};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::{Program, Sandbox};

/// A node that is silent for this long hangs.
const TIMEOUT: Duration = Duration::from_secs(300);

pub struct Daemon {
    sandbox: Arc<Sandbox>,
    pub folder: DeviceFolder,
    /// Its standard error, over all its starts.
    pub log: PathBuf,
    program: Mutex<Program>,
    process: Mutex<Option<Process>>,
}

struct Process {
    child: Child,
    /// Once it is ready.
    address: Option<SocketAddr>,
    is_paused: bool,
}

impl Daemon {
    pub(super) fn new(sandbox: Arc<Sandbox>, folder: DeviceFolder, log: PathBuf) -> Self {
        // An earlier run may have left one. A node that is taken up again keeps its own.
        if !folder.path().exists() {
            std::fs::remove_file(&log).ok();
            std::fs::remove_file(log.with_extension("timing")).ok();
        }
        Self { program: sandbox.program.clone().into(), sandbox, folder, log, process: Mutex::new(None) }
    }

    /// It runs this from its next start on.
    pub fn install(&self, program: Program) {
        *self.program.lock() = program;
    }

    pub fn keeps_a_ballast(&self) -> Result<bool> {
        self.program.lock().keeps_a_ballast()
    }

    /// Leaves it down, with the sandbox's own program.
    pub fn upgrade(&self) {
        self.kill();
        self.install(self.sandbox.program.clone());
    }

    /// Returns once the process is ready or has died. [`Self::address`] tells which.
    pub fn start(&self) -> Result<()> {
        let mut command = self.command("serve")?;
        command.env(timing::VARIABLE, self.timing_file());
        let mut process = self.process.lock();
        let mut child = command.stdout(Stdio::piped()).spawn().context("cannot start `meetsync`")?;
        let output = child.stdout.take().context("`meetsync` has no standard output")?;
        *process = Some(Process { child, address: None, is_paused: false });
        drop(process);

        let (first_line, read) = mpsc::channel();
        thread::spawn(move || first_line.send(BufReader::new(output).lines().next()));
        let line = read.recv_timeout(TIMEOUT).ok().flatten().and_then(Result::ok);
        let ready = line.as_ref().and_then(|line| serde_json::from_str::<Ready>(line).ok());
        if let (Some(error), None) = (line, &ready) {
            writeln!(self.open_log()?, "{error}")?;
        }
        if let Some(process) = &mut *self.process.lock() {
            process.address = ready.map(|ready| ready.listen);
            if process.address.is_none() {
                process.end();
            }
        }
        Ok(())
    }

    /// The watchdog of a lab that was killed ends its nodes only afterwards, so one may still have its folder.
    pub fn wait_for_folder(&self) -> Result<()> {
        let began = Instant::now();
        while let Err(in_use @ FolderError::InUse(_)) = self.folder.lock() {
            ensure!(began.elapsed() < TIMEOUT, in_use);
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// Where peers dial it, if it is up. It may be paused.
    pub fn address(&self) -> Option<SocketAddr> {
        self.process.lock().as_ref()?.address
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.lock().as_ref().map(|process| process.child.id())
    }

    /// Whether it is up and not paused, as far as the lab knows.
    pub fn is_awake(&self) -> bool {
        self.process.lock().as_ref().is_some_and(|process| process.address.is_some() && !process.is_paused)
    }

    /// How the process ended, if it did so without being killed. It counts as down from then on.
    pub fn take_death(&self) -> Option<ExitStatus> {
        let mut process = self.process.lock();
        let status = process.as_mut()?.child.try_wait().ok()??;
        *process = None;
        Some(status)
    }

    pub fn kill(&self) {
        if let Some(mut process) = self.process.lock().take() {
            process.end();
        }
    }

    /// Returns once all its threads have stopped, if it is to pause.
    pub fn set_paused(&self, is_paused: bool) -> Result<()> {
        let mut process = self.process.lock();
        let Some(process) = process.as_mut().filter(|p| p.address.is_some() && p.is_paused != is_paused)
        else {
            return Ok(());
        };
        let pid = Pid::from_child(&process.child);
        kill_process(pid, if is_paused { Signal::STOP } else { Signal::CONT })?;
        if is_paused {
            waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        }
        process.is_paused = is_paused;
        Ok(())
    }

    pub fn client(&self) -> Client {
        Client::new(self.folder.path()).with_timeout(TIMEOUT)
    }

    /// Of the first meeting that has ended among those that began at `since` or later. An earlier release has none.
    pub fn timing_since(&self, since: SystemTime) -> Option<MeetingTiming> {
        /// More than the lines of the meetings that can overlap.
        const TAIL_BYTES: u64 = 32 << 10;
        let since = since.duration_since(UNIX_EPOCH).ok()?.as_micros() as u64;
        let mut file = File::open(self.timing_file()).ok()?;
        file.seek(SeekFrom::Start(file.metadata().ok()?.len().saturating_sub(TAIL_BYTES))).ok()?;
        let text = std::io::read_to_string(file).ok()?;
        let latest =
            text.lines().rev().take(4).filter_map(|line| serde_json::from_str::<MeetingTiming>(line).ok());
        latest.filter(|timing| timing.began >= since).min_by_key(|timing| timing.began)
    }

    fn timing_file(&self) -> PathBuf {
        self.log.with_extension("timing")
    }

    /// Returns once flushing and compaction are done.
    pub fn wait_for_maintenance(&self) -> Result<()> {
        let mut client = self.client();
        while client.status()?.maintaining {
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// By the command, which asks the daemon if it is up and otherwise opens the store itself.
    pub fn audit(&self) -> Result<Audit> {
        let output = self.command("audit")?.output().context("cannot start `meetsync`")?;
        let text = String::from_utf8_lossy(&output.stdout);
        serde_json::from_str(&text).with_context(|| format!("`meetsync audit` printed `{}`", text.trim()))
    }

    /// Runs a command that must succeed.
    pub fn run(&self, verb: &str, arguments: &[&OsStr]) -> Result<()> {
        let output = self.command(verb)?.args(arguments).output().context("cannot start `meetsync`")?;
        let text = String::from_utf8_lossy(&output.stdout);
        ensure!(output.status.success(), "`meetsync {verb}` printed `{}`", text.trim());
        Ok(())
    }

    fn command(&self, verb: &str) -> Result<Command> {
        let mut command = self.program.lock().command();
        command.args([verb, "--json", "--dir"]).arg(self.folder.path());
        command.stdin(Stdio::null()).stderr(self.open_log()?);
        self.sandbox.watchdog.adopt(&mut command);
        Ok(command)
    }

    fn open_log(&self) -> Result<File> {
        let log = File::options().create(true).append(true).open(&self.log);
        log.with_context(|| format!("cannot write {}", self.log.display()))
    }
}

impl Process {
    fn end(&mut self) {
        // These fail only for a process that is gone already.
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.kill();
    }
}
