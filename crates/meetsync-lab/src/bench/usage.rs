//! What Linux says that a process costs, and the cores that it may use.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use nix::time::{ClockId, clock_getcpuclockid};
use procfs::process::Process;
use procfs::{Current, LoadAverage};
use rustix::fs::{Advice, fadvise};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::history::ms;

pub const MIB: f64 = (1 << 20) as f64;

/// A process's account since it started.
#[derive(Clone, Copy)]
pub struct Usage {
    /// Of all its threads, the ended ones too.
    pub cpu_ms: f64,
    /// Resident or swapped, and not backed by a file.
    pub private_mib: f64,
    /// The kernel's high-water mark, which misses no spike, less the program's own code.
    pub peak_private_mib: f64,
    /// What it had to fetch from the disk, rather than from the page cache.
    pub fetched_mib: f64,
    /// What its calls to read returned. The kernel fetches more: whole pages, and what it reads ahead.
    pub read_mib: f64,
    /// The pages that it has sent to the disk, without the file system's own journal.
    pub flushed_mib: f64,
    /// What it passed to its calls to write. A page that is synced again and again is flushed each time.
    pub written_mib: f64,
}

impl Usage {
    pub fn of(pid: u32) -> Result<Self> {
        let cpu = clock_getcpuclockid(nix::unistd::Pid::from_raw(pid as i32))?.now()?;
        let process = Process::new(pid as i32)?;
        let (status, io) = (process.status()?, process.io()?);
        let mib = |kib: Option<u64>| kib.map(|kib| kib as f64 / 1024.0).context("the process has ended");
        Ok(Self {
            cpu_ms: ms(Duration::from(cpu)),
            private_mib: mib(status.rssanon)? + mib(status.vmswap)?,
            peak_private_mib: mib(status.vmhwm)? - mib(status.rssfile)?,
            fetched_mib: io.read_bytes as f64 / MIB,
            read_mib: io.rchar as f64 / MIB,
            flushed_mib: io.write_bytes.saturating_sub(io.cancelled_write_bytes) as f64 / MIB,
            written_mib: io.wchar as f64 / MIB,
        })
    }
}

/// How many syncs a process has made, if it runs on the lab's [flash](crate::processes::Flash).
pub fn syncs(pid: u32) -> Result<u64> {
    for entry in fs::read_dir(format!("/proc/{pid}/fd"))? {
        let path = entry?.path();
        if fs::read_link(&path).is_ok_and(|target| target.to_string_lossy().starts_with("/memfd:syncs")) {
            return Ok(fs::metadata(path)?.len());
        }
    }
    bail!("the lab's flash was not preloaded")
}

/// What some work on one thread took.
#[derive(Clone, Copy)]
pub struct Cost {
    pub wall_ms: f64,
    pub cpu_ms: f64,
}

pub fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(T, Cost)> {
    let cpu = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from);
    let (start, cpu_before) = (Instant::now(), cpu()?);
    let result = work()?;
    let cpu_ms = (cpu()? - cpu_before).as_secs_f64() * 1e3;
    Ok((result, Cost { cpu_ms, wall_ms: start.elapsed().as_secs_f64() * 1e3 }))
}

pub fn load() -> Result<f32> {
    Ok(LoadAverage::current()?.one)
}

/// Those that the lab may use. `taskset` narrows them.
pub fn cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

/// Does what `taskset` does: `work`, and every thread and process that it starts, runs on `cores` alone.
pub fn on_cores<T: Send>(cores: &[usize], work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    thread::scope(|scope| {
        crate::join(scope.spawn(|| {
            sched_setaffinity(None, &set)?;
            work()
        }))
    })
}

/// Those in the folders below it too.
fn files(folder: &Path) -> Result<Vec<(PathBuf, fs::Metadata)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        match entry.metadata()? {
            file if file.is_file() => found.push((entry.path(), file)),
            inner if inner.is_dir() => found.extend(files(&entry.path())?),
            _ => {}
        }
    }
    Ok(found)
}

/// The blocks that a folder's files take up, in bytes.
pub fn disk_bytes(folder: &Path) -> Result<u64> {
    Ok(files(folder)?.iter().map(|(_, file)| file.blocks() * 512).sum())
}

/// As [`disk_bytes`], without the files that it shares with the world.
pub fn own_disk_bytes(folder: &Path) -> Result<u64> {
    Ok(files(folder)?.iter().filter(|(_, file)| file.nlink() == 1).map(|(_, file)| file.blocks() * 512).sum())
}

/// The most that the kernel reads ahead on a folder's disk, or not a number if it does not say.
pub fn readahead_kib(folder: &Path) -> Result<f64> {
    let device = fs::metadata(folder)?.dev();
    let disk = format!("/sys/dev/block/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    // A partition has the queue of the disk above it.
    let read = |queue| fs::read_to_string(format!("{disk}/{queue}/read_ahead_kb")).ok()?.trim().parse().ok();
    Ok(read("queue").or_else(|| read("../queue")).unwrap_or(f64::NAN))
}

/// Gives a folder its own copy of each file that it shares, so that [`evict`] touches nobody else.
pub fn unshare(folder: &Path) -> Result<()> {
    let copy = folder.with_extension("copy");
    for (path, file) in files(folder)? {
        if file.nlink() > 1 {
            fs::copy(&path, &copy).context("cannot copy a store; is the disk full?")?;
            File::open(&copy)?.sync_all()?;
            fs::rename(&copy, path)?;
        }
    }
    Ok(())
}

/// Drops a folder's files from the page cache.
pub fn evict(folder: &Path) -> Result<()> {
    for (path, _) in files(folder)? {
        let file = File::open(path)?;
        file.sync_all()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}
