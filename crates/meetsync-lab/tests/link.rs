//! The link on real sockets. Its timing is tested without a clock, beside its code.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use meetsync_lab::link::{Link, Shape, Traffic};

/// Has both ends send `bytes` at once. Returns what each got.
fn exchange(shape: Shape, limit: Duration, bytes: &[u8]) -> (Traffic, [Vec<u8>; 2]) {
    let (link, peer) = (Link::new(shape).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let dialer = TcpStream::connect(link.address().unwrap()).unwrap();
    let connection = link.connect(peer.local_addr().unwrap(), || true).unwrap();
    let ends = [peer.accept().unwrap().0, dialer];
    thread::scope(|scope| {
        let readers = ends.each_ref().map(|mut end| {
            scope.spawn(move || end.write_all(bytes).and_then(|()| end.shutdown(Shutdown::Write)));
            scope.spawn(move || {
                let mut got = Vec::new();
                end.read_to_end(&mut got).map(|_| got).unwrap()
            })
        });
        (connection.carry(limit, [true; 2]).unwrap(), readers.map(|reader| reader.join().unwrap()))
    })
}

fn pattern(length: u32) -> Vec<u8> {
    (0..length).map(|n| (n % 251) as u8).collect()
}

#[test]
fn bytes_cross_intact_and_are_counted() {
    let shaped = |kbit| Shape { kbit: Some(kbit), rtt_ms: Some(2.0) };
    for (shape, length) in
        [(shaped(1000.0), 30_000), (shaped(400_000.0), 10_000_000), (Shape::default(), 10_000_000)]
    {
        let bytes = pattern(length);
        let (traffic, got) = exchange(shape, Duration::from_secs(600), &bytes);
        assert_eq!((traffic.bytes, traffic.was_cut), ([length.into(); 2], false));
        assert!(got.iter().all(|got| *got == bytes));
    }
}

#[test]
fn a_cut_lets_no_more_through_than_the_rate_allows() {
    let bytes = pattern(100_000);
    let (traffic, got) =
        exchange(Shape { kbit: Some(1000.0), rtt_ms: Some(50.0) }, Duration::from_millis(225), &bytes);
    assert!(traffic.was_cut && traffic.bytes.iter().sum::<u64>() <= 25_000);
    assert_eq!(got, traffic.bytes.map(|count| bytes[..count as usize].to_vec()));
}
