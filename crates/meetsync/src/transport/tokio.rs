//! The driver over tokio's streams. A session waits for the disk, so its loop runs on the blocking pool, and
//! polls the stream from there.

use std::io::{self, ErrorKind, Read, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::JoinError;

use super::Driver;
use crate::device::Session;
use crate::meeting::Report;

impl Driver {
    /// As [`Driver::run`], and gives the stream back to be closed. Dropping the future cuts the meeting.
    /// It fails only if the runtime shuts down or `watch` panics.
    ///
    /// The stream must send what it takes without being flushed, as a socket does.
    pub async fn run_async<S>(
        self,
        stream: S,
        watch: impl FnMut(&Session) + Send + 'static,
    ) -> Result<(Report, S), JoinError>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let notifier = Arc::new(Notifier::default());
        let _cut_if_dropped = Cut(notifier.clone());
        let mut polled =
            Polled { stream, waker: notifier.clone().into(), notifier, is_blocked: Blocked::default() };
        let run = move || {
            let driver = self.with_workers(polled.waker.clone());
            let report = driver.run_with(&mut polled, watch, |polled, read, write, time, _| {
                polled.wait(read.is_some(), write, time);
            });
            (report, polled.stream)
        };
        #[expect(clippy::disallowed_methods, reason = "the pool is the app's, which decides how it grows")]
        tokio::task::spawn_blocking(run).await
    }
}

#[derive(Default)]
struct Notifier {
    is_notified: Mutex<bool>,
    condvar: Condvar,
    is_cut: AtomicBool,
}

impl Wake for Notifier {
    fn wake(self: Arc<Self>) {
        *self.is_notified.lock() = true;
        self.condvar.notify_one();
    }
}

struct Cut(Arc<Notifier>);

impl Drop for Cut {
    fn drop(&mut self) {
        self.0.is_cut.store(true, Ordering::Release);
        self.0.clone().wake();
    }
}

struct Polled<S> {
    stream: S,
    notifier: Arc<Notifier>,
    waker: Waker,
    /// Whether the last read and the last write were pending. Only then has the stream promised a wake-up.
    is_blocked: Blocked,
}

#[derive(Default)]
struct Blocked {
    read: bool,
    write: bool,
}

impl<S: Unpin> Polled<S> {
    fn wait(&self, read: bool, write: bool, time: Duration) {
        if (read && !self.is_blocked.read) || (write && !self.is_blocked.write) {
            return;
        }
        let mut is_notified = self.notifier.is_notified.lock();
        self.notifier.condvar.wait_while_for(&mut is_notified, |is_notified| !*is_notified, time);
        *is_notified = false;
    }

    fn poll<T>(
        &mut self,
        poll: impl FnOnce(Pin<&mut S>, &mut Context) -> Poll<io::Result<T>>,
    ) -> (bool, io::Result<T>) {
        if self.notifier.is_cut.load(Ordering::Acquire) {
            return (false, Err(ErrorKind::ConnectionAborted.into()));
        }
        match poll(Pin::new(&mut self.stream), &mut Context::from_waker(&self.waker)) {
            Poll::Ready(result) => (false, result),
            Poll::Pending => (true, Err(ErrorKind::WouldBlock.into())),
        }
    }
}

impl<S: AsyncRead + Unpin> Read for Polled<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut buffer = ReadBuf::new(buffer);
        let (is_pending, result) = self.poll(|stream, context| stream.poll_read(context, &mut buffer));
        self.is_blocked.read = is_pending;
        result.map(|()| buffer.filled().len())
    }
}

impl<S: AsyncWrite + Unpin> Write for Polled<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (is_pending, result) = self.poll(|stream, context| stream.poll_write(context, bytes));
        self.is_blocked.write = is_pending;
        result
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
