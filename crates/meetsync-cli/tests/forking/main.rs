//! The library refuses a forked process by itself. This is here because the library's own crate forbids the call that
//! forks, and is alone in its program because a fork copies the files of every other test.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::io::{ErrorKind, Write};
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meetsync::fact::{Charter, MembersSecret, SecretKey, Signer};
use meetsync::platform::MemoryDisk;
use meetsync::{CallerError, Device, Error, Identity, Platform, Settings, Side, WhenStale};
use meetsync_cli::Client;

/// The parent keeps its `value`, and the child drops its copy.
#[allow(unsafe_code)]
fn in_a_child<T>(value: T, check: impl FnOnce(T)) -> T {
    // SAFETY: no other thread is at work, and the child ends without returning to the test's harness.
    unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::_exit(catch_unwind(AssertUnwindSafe(|| check(value))).is_err().into());
        }
        let mut status = -1;
        assert_eq!(libc::waitpid(child, &mut status, 0), child);
        assert_eq!(status, 0, "the child failed; --nocapture shows where");
    }
    value
}

fn found(platform: Platform) -> Device {
    let (signer, secret) = (Arc::new(SecretKey::from_seed([1; 32])), MembersSecret::from_bytes([2; 32]));
    let charter = Charter::new([signer.key()], 0, &secret).sign(&*signer, 0).unwrap();
    let identity = Identity { signer, charter, chain: Vec::new(), members_secret: Some(secret) };
    Device::found(platform, identity, Settings::default()).unwrap()
}

#[track_caller]
fn assert_refused<T>(result: Result<T, Error>) {
    assert!(matches!(result, Err(Error::Caller(CallerError::OtherProcess))), "{:?}", result.err());
}

fn sign(device: &Device) -> Result<meetsync::fact::Fact, Error> {
    device.sign_roster("north".parse().unwrap(), None, vec![device.key()], WhenStale::SignAnyway)
}

/// On a disk of the app's, which knows nothing of processes.
fn every_call_is_refused() {
    let device = found(Platform::on(Arc::new(MemoryDisk::default())));
    let (fact, session, watcher) =
        (sign(&device).unwrap(), device.meet(Side::Dialer).unwrap(), device.watch());
    let (_, mut session, _) = in_a_child((device, session, watcher), |(device, mut session, mut watcher)| {
        assert_refused(device.is_trusted(&device.key()));
        assert_refused(device.status());
        assert_refused(device.challenge());
        assert_refused(sign(&device));
        assert_refused(device.add_facts(&[fact]));
        assert_refused(device.hear_datagram(&[0; 106]));
        assert_refused(device.maintain());
        assert_refused(device.compact(&mut |_, _| {}));
        assert_refused(device.snapshot(&MemoryDisk::default()));
        assert_refused(device.follow_handovers());
        assert_refused(device.meet(Side::Listener));
        assert_refused(watcher.poll());

        session.receive(&[0; 100]);
        assert!(session.transmit().is_none() && session.is_over());
        assert_eq!(session.finish().reason, Some(CallerError::OtherProcess.to_string()));
    });
    assert!(session.transmit().is_some());
}

fn the_folder_stays_the_parents() {
    let home = tempfile::tempdir().unwrap();
    let folder = home.path().join("store");
    let platform = Platform::system(&folder).unwrap();
    let file = platform.disk.create("file").unwrap();
    let (platform, _) = in_a_child((platform, file), |(platform, file)| {
        assert!(file.write_at(b"over", 0).is_err() && file.truncate(0).is_err());
        let disk = platform.disk;
        assert!(
            disk.create("new").is_err()
                && disk.rename("file", "new").is_err()
                && disk.remove("file").is_err()
        );
    });
    platform.disk.remove("file").unwrap();

    let device = in_a_child(found(platform), drop);
    assert_eq!(Platform::system(&folder).err().map(|error| error.kind()), Some(ErrorKind::WouldBlock));
    sign(&device).unwrap();
}

/// On one connection, either process could read the answer to the other's question.
fn a_client_dials_again() {
    let dials = Arc::new(AtomicUsize::new(0));
    let counted = dials.clone();
    let daemons_ends = Mutex::new(Vec::new());
    let mut client = Client::over(move || {
        let (near, mut far) = UnixStream::pair()?;
        far.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}")?;
        daemons_ends.lock().unwrap().push(far);
        counted.fetch_add(1, SeqCst);
        Ok(near)
    })
    .with_timeout(Duration::from_secs(1));
    client.openapi().unwrap();
    in_a_child(client, |mut client| {
        let answer = client.openapi();
        assert_eq!(dials.load(SeqCst), 2);
        answer.unwrap();
    });
}

#[test]
fn a_forked_process_can_neither_use_a_device_nor_unlock_its_folder() {
    every_call_is_refused();
    the_folder_stays_the_parents();
    a_client_dials_again();
}
