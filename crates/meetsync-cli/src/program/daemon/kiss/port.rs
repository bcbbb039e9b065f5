//! The link to a modem: TCP, or a serial device. Once it is open, neither ever blocks.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::time::Duration;

use meetsync_cli::Address;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::termios::{ControlModes, InputModes, OptionalActions, tcgetattr, tcsetattr};
use socket2::{SockRef, TcpKeepalive};

/// A few datagrams, so that a flood cannot make the sender miss its turn.
const READ_BYTES: usize = 512;
/// A modem on TCP that acknowledges nothing for so long counts as gone.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);

pub struct Port(File);

impl Port {
    /// `name` is the whole path of a serial device, or else HOST:PORT.
    pub fn open(name: &str, baud: u32) -> io::Result<Self> {
        Ok(Self(if name.starts_with('/') { serial(name, baud) } else { tcp(name) }?.into()))
    }

    /// What has arrived, which is nothing if `wait` ran out.
    pub fn receive(&mut self, wait: Duration) -> io::Result<Vec<u8>> {
        let timeout = Timespec::try_from(wait).map_err(io::Error::other)?;
        match poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&timeout)) {
            Ok(0) | Err(Errno::INTR) => return Ok(Vec::new()),
            ready => ready?,
        };
        let mut bytes = [0; READ_BYTES];
        match self.0.read(&mut bytes) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(Vec::new()),
            read => Ok(bytes[..read?].to_vec()),
        }
    }

    /// Returns whether the modem took it. What a busy modem does not take is lost, as it might be on the air.
    pub fn send(&mut self, frame: &[u8]) -> io::Result<bool> {
        match self.0.write_all(frame) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            sent => sent.map(|()| true),
        }
    }
}

fn tcp(address: &str) -> io::Result<OwnedFd> {
    let address: Address = address.parse().map_err(io::Error::other)?;
    address
        .port()
        .ok_or_else(|| io::Error::other("a modem's address needs a port, such as 127.0.0.1:8001"))?;
    let stream = TcpStream::connect(&*address.resolve()?)?;
    // A modem that has lost its power closes nothing, and the channel may be quiet for days.
    let socket = SockRef::from(&stream);
    socket
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(LONGEST_SILENCE).with_interval(LONGEST_SILENCE))?;
    // No keepalive is sent while a frame is unacknowledged.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    socket.set_tcp_user_timeout(Some(LONGEST_SILENCE))?;
    stream.set_nonblocking(true)?;
    Ok(stream.into())
}

/// Eight bits, no parity, one stop bit, and no flow control.
fn serial(path: &str, baud: u32) -> io::Result<OwnedFd> {
    let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let device = rustix::fs::open(path, flags, Mode::empty())?;
    let mut settings = tcgetattr(&device)?;
    settings.make_raw();
    settings.set_speed(baud)?;
    settings.control_modes |= ControlModes::CLOCAL | ControlModes::CREAD;
    settings.control_modes -= ControlModes::CSTOPB | ControlModes::CRTSCTS;
    settings.input_modes -= InputModes::IXOFF;
    tcsetattr(&device, OptionalActions::Now, &settings)?;
    Ok(device)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_connection_fails_when_its_frames_stay_unacknowledged() {
        let modem = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let port = Port::open(&modem.local_addr().unwrap().to_string(), 0).unwrap();
        assert_eq!(SockRef::from(&port.0).tcp_user_timeout().unwrap(), Some(LONGEST_SILENCE));
    }
}
