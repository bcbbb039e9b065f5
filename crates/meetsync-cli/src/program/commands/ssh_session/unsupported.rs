//! Stands in for `sshd.rs` on other systems than Linux.

use std::io;
use std::process::Command;

pub fn start_watcher(_: &mut Command) -> io::Result<()> {
    hang_up()
}

pub fn lasts_another_second() -> io::Result<bool> {
    hang_up().map(|()| false)
}

pub fn hang_up() -> io::Result<()> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "`ssh-session` needs Linux"))
}
