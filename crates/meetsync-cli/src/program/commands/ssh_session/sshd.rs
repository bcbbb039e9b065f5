//! The watcher's hold on the processes of one connection. Its standard input is a pidfd of the connection's sshd.

use std::collections::HashSet;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::{env, fs, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Pid, PidfdFlags, Signal, getppid, kill_process_group, pidfd_open, pidfd_send_signal};
use rustix::stdio::stdin;

/// Set for the watcher.
const SSHD_PID: &str = "MEETSYNC_SSHD_PID";

/// `pam_exec` runs the hook as a child of the connection's privileged sshd.
///
/// The watcher alone holds both ends of a pipe. However it dies, the kernel closes one of them first, and then signals
/// sshd for the other. So no connection outlives its watcher.
pub fn start_watcher(watcher: &mut Command) -> io::Result<()> {
    let sshd = getppid().ok_or(io::ErrorKind::NotFound)?;
    let pidfd = pidfd_open(sshd, PidfdFlags::empty())?;
    let (reader, writer) = io::pipe()?;
    let ends = [reader.as_fd(), writer.as_fd()];
    for end in ends {
        fcntl_setfd(end, FdFlags::empty())?;
        fcntl(end, libc::F_SETOWN, sshd.as_raw_pid())?;
        fcntl(end, F_SETSIG, libc::SIGTERM)?;
    }
    if getppid() != Some(sshd) {
        return Err(io::Error::other("the connection's sshd has ended"));
    }
    watcher.env(SSHD_PID, sshd.as_raw_pid().to_string()).process_group(0);
    watcher.stdin(pidfd).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    ends.into_iter().try_for_each(|end| fcntl(end, libc::F_SETFL, libc::O_ASYNC))
}

/// The crate `libc` lacks it.
const F_SETSIG: libc::c_int = 10;

#[expect(unsafe_code, reason = "no safe wrapper exists")]
fn fcntl(file: BorrowedFd, command: libc::c_int, value: libc::c_int) -> io::Result<()> {
    // SAFETY: the file is open, and each command that this module gives takes an integer.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, value) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

pub fn lasts_another_second() -> io::Result<bool> {
    let (pidfd, second) = (stdin(), Timespec { tv_sec: 1, tv_nsec: 0 });
    Ok(rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&pidfd, PollFlags::IN)], Some(&second)))? == 0)
}

/// Ends the connection, and sends its commands the hang-up signal, which they would get only from a terminal.
pub fn hang_up() -> io::Result<()> {
    // Once sshd has ended, they are no longer its descendants.
    let groups = groups_of_commands();
    // This fails if sshd had ended already, so that its id may have been another process's.
    // sshd passes the signal on to its unprivileged child, which holds the connection, and then closes the PAM session.
    pidfd_send_signal(stdin(), Signal::TERM)?;
    for group in groups?.into_iter().filter_map(Pid::from_raw) {
        // A group may have ended meanwhile.
        _ = kill_process_group(group, Signal::HUP);
    }
    Ok(())
}

/// sshd gives each command a session of its own. These are the process groups in the sessions of its descendants.
fn groups_of_commands() -> io::Result<HashSet<i32>> {
    let sshd = env::var(SSHD_PID).map_err(io::Error::other)?.parse().map_err(io::Error::other)?;
    let stats = fs::read_dir("/proc")?.flatten().flat_map(|entry| fs::read(entry.path().join("stat")));
    let all = Vec::from_iter(stats.filter_map(|stat| Process::parse(&String::from_utf8_lossy(&stat))));
    let (mut descendants, mut parents) = (HashSet::new(), vec![sshd]);
    while let Some(parent) = parents.pop() {
        let children = all.iter().filter(|it| it.parent == parent).map(|it| it.id);
        parents.extend(children.filter(|id| *id != sshd && descendants.insert(*id)));
    }
    Ok(all.iter().filter(|it| descendants.contains(&it.session)).map(|it| it.group).collect())
}

struct Process {
    id: i32,
    parent: i32,
    group: i32,
    /// The id of the process that began the session.
    session: i32,
}

impl Process {
    /// `/proc/PID/stat` begins with `ID (NAME) STATE PARENT GROUP SESSION`, and a process may give itself any name.
    fn parse(stat: &str) -> Option<Self> {
        let mut numbers = stat.rsplit_once(") ")?.1.split(' ').skip(1).map(str::parse);
        let mut next = || numbers.next()?.ok();
        Some(Self {
            id: stat.split_once(' ')?.0.parse().ok()?,
            parent: next()?,
            group: next()?,
            session: next()?,
        })
    }
}
