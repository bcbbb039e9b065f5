//! As much HTTP/1.1 as the daemon speaks: every body has a length, and connections stay open.
//! `journal/decisions/fleet.md` says why no crate's client is used.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use meetsync::platform::Process;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const MAX_HEAD_BYTES: u64 = 8 * 1024;

pub struct HttpRequest<'a> {
    head: String,
    body: &'a [u8],
}

impl<'a> HttpRequest<'a> {
    pub fn get(target: &str) -> Self {
        Self { head: format!("GET {target} HTTP/1.1\r\nhost: meetsync\r\n\r\n"), body: &[] }
    }

    pub fn post(target: &str, content_type: &str, body: &'a [u8]) -> Self {
        let headers =
            format!("host: meetsync\r\ncontent-type: {content_type}\r\ncontent-length: {}", body.len());
        Self { head: format!("POST {target} HTTP/1.1\r\n{headers}\r\n\r\n"), body }
    }
}

pub struct Response {
    pub status: u16,
    pub body: Vec<u8>,
}

pub struct HttpConnection {
    stream: BufReader<UnixStream>,
    opener: Process,
}

impl HttpConnection {
    pub fn new(stream: UnixStream, timeout: Option<Duration>) -> io::Result<Self> {
        stream.set_read_timeout(timeout)?;
        stream.set_write_timeout(timeout)?;
        Ok(Self { stream: BufReader::new(stream), opener: Process::current() })
    }

    /// Between requests, the only thing that there can be to read is the end of the stream. A forked process needs
    /// a connection of its own, or it and its parent would read the answers to each other's questions.
    pub fn is_usable(&self) -> bool {
        self.opener.is_current()
            && poll(&mut [PollFd::new(self.stream.get_ref(), PollFlags::IN)], Some(&Timespec::default()))
                == Ok(0)
    }

    pub fn exchange(&mut self, request: &HttpRequest) -> io::Result<Response> {
        let stream = self.stream.get_mut();
        match stream.write_all(request.head.as_bytes()).and_then(|()| stream.write_all(request.body)) {
            // A daemon that refuses a body says why, and hangs up without reading it.
            Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error),
            _ => self.read_response(),
        }
    }

    fn read_response(&mut self) -> io::Result<Response> {
        let mut head = Vec::new();
        let mut limited = self.stream.by_ref().take(MAX_HEAD_BYTES);
        while !head.ends_with(b"\r\n\r\n") {
            if limited.read_until(b'\n', &mut head)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        let (status, length) = parse_head(&head).ok_or(ErrorKind::InvalidData)?;
        let mut body = Vec::new();
        if self.stream.by_ref().take(length).read_to_end(&mut body)? as u64 != length {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        Ok(Response { status, body })
    }
}

/// The status, and the length of the body.
fn parse_head(head: &[u8]) -> Option<(u16, u64)> {
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let mut response = httparse::Response::new(&mut headers);
    response.parse(head).ok()?;
    let length = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"))?;
    Some((response.code?, str::from_utf8(length.value).ok()?.parse().ok()?))
}
