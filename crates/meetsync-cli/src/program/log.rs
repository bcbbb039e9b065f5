//! The log, on standard error. A command writes it directly. A daemon must never wait for whoever reads it, so its
//! lines go through a bounded queue, which a thread empties. That thread exists only while lines are waiting.

use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::prelude::*;

/// Some thousands of lines. Further ones are dropped, and counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long the last lines may hold up an exit or a restart.
const FLUSH_TIME: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { bytes: Vec::new(), dropped: 0, has_writer: false });
static EMPTIED: Condvar = Condvar::new();

struct Queue {
    bytes: Vec<u8>,
    /// Lines that came after `bytes`.
    dropped: u64,
    has_writer: bool,
}

pub fn start_for_command(level: Option<LevelFilter>) {
    start(level.unwrap_or(LevelFilter::WARN), io::stderr);
}

pub fn start_for_daemon(level: Option<LevelFilter>) {
    start(level.unwrap_or(LevelFilter::INFO), || QueuedLine);
    // A panic's message cannot be queued, since starting a thread may be what has panicked.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !is_backed_up(io::stderr()) {
            report(panic);
        }
    }));
}

fn start(level: LevelFilter, writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) {
    let log = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        // Otherwise a closed stderr would make the logger panic.
        .log_internal_errors(false)
        .with_filter(level);
    tracing_subscriber::registry().with(log).with(crate::stopwatch::layer()).init();
}

/// Gives the queued lines a moment to be written.
pub fn flush() {
    EMPTIED.wait_while_for(&mut QUEUE.lock(), |queue| queue.has_writer, FLUSH_TIME);
}

/// Whether a write would have to wait for the reader.
pub fn is_backed_up(stream: impl AsFd) -> bool {
    poll(&mut [PollFd::new(&stream, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0)
}

/// The logger writes each line in one piece.
struct QueuedLine;

impl Write for QueuedLine {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if queue.bytes.len() < MAX_QUEUED_BYTES {
            queue.bytes.extend(line);
        } else {
            queue.dropped += 1;
        }
        // With no thread to spare, the next line tries again.
        queue.has_writer =
            queue.has_writer || std::thread::Builder::new().name("log".into()).spawn(write_queued).is_ok();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_queued() {
    loop {
        let mut queue = QUEUE.lock();
        let (bytes, dropped) = (std::mem::take(&mut queue.bytes), std::mem::take(&mut queue.dropped));
        if bytes.is_empty() {
            queue.has_writer = false;
            EMPTIED.notify_all();
            return;
        }
        drop(queue);
        // A line at a time, so that the lines of processes that share a pipe are not mixed.
        for line in bytes.split_inclusive(|byte| *byte == b'\n') {
            let _ = io::stderr().write_all(line);
        }
        if dropped > 0 {
            tracing::error!(lines = dropped, "the log was not read in time, so lines of it were dropped");
        }
    }
}
