//! The signals, from the start of `serve` to its end, and across the `exec` of a restart.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::{io, mem, ptr};

use tokio::signal::unix::{SignalKind, signal};

const STOP_SIGNALS: [libc::c_int; 2] = [libc::SIGTERM, libc::SIGINT];
/// None of these asks for an end: a terminal closes or objects to output, or a log is rotated.
const IGNORED_SIGNALS: [libc::c_int; 4] = [libc::SIGHUP, libc::SIGTTOU, libc::SIGUSR1, libc::SIGUSR2];

/// While it is set, there are meetings to cut and requests to finish before the process ends.
static IS_SERVING: AtomicBool = AtomicBool::new(false);
static IS_STOP_ASKED: AtomicBool = AtomicBool::new(false);

/// For every command. A write past the limit on a file's size then fails with an error, and does not end the process.
#[expect(unsafe_code, reason = "no safe wrapper exists")]
pub fn survive_file_size_limit() {
    // SAFETY: it installs no handler.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
}

/// Call it before any thread is started. Until [`stop_signal`], a signal ends the process at once. The store survives
/// that at any point.
#[expect(unsafe_code, reason = "no safe wrapper exists")]
pub fn install() {
    // SAFETY: `on_stop` does only what a handler may.
    unsafe {
        // Unlike a handler, this outlasts an `exec`.
        for number in IGNORED_SIGNALS {
            libc::signal(number, libc::SIG_IGN);
        }
        for number in STOP_SIGNALS {
            libc::signal(number, on_stop as extern "C" fn(libc::c_int) as libc::sighandler_t);
        }
    }
    // Rust ignores it, but undoes that just before an `exec`, while meetings still write to their cut links.
    mask(libc::SIG_BLOCK, &[libc::SIGPIPE]);
    mask(libc::SIG_UNBLOCK, &STOP_SIGNALS);
}

/// The handlers are in place when this returns, so a signal sent right after the ready line is not missed.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    // Tokio's handler goes on calling ours.
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    IS_SERVING.store(true, SeqCst);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Call it on the thread that is to `exec`. It says no if a stop was asked for. A later signal ends this process,
/// or waits until the next has called [`install`].
pub fn may_restart() -> bool {
    mask(libc::SIG_BLOCK, &STOP_SIGNALS);
    IS_SERVING.store(false, SeqCst);
    !IS_STOP_ASKED.load(SeqCst)
}

#[expect(unsafe_code, reason = "no safe wrapper exists")]
extern "C" fn on_stop(_: libc::c_int) {
    IS_STOP_ASKED.store(true, SeqCst);
    if !IS_SERVING.load(SeqCst) {
        // SAFETY: a handler may call it.
        unsafe { libc::_exit(0) }
    }
}

#[expect(unsafe_code, reason = "no safe wrapper exists")]
fn mask(how: libc::c_int, signals: &[libc::c_int]) {
    // SAFETY: the set is plain data, and outlives the calls.
    unsafe {
        let mut set = mem::zeroed();
        libc::sigemptyset(&mut set);
        for &number in signals {
            libc::sigaddset(&mut set, number);
        }
        libc::pthread_sigmask(how, &set, ptr::null_mut());
    }
}
