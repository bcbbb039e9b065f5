//! A stolen admin can shape its subtree to have any number of empty parts, and the follower hangs up on more than 256
//! waiting messages. So the leader must not say `Agreed` for them all at once.

use std::collections::HashMap;
use std::net::{TcpListener, TcpStream};

use itertools::Itertools;
use meetsync::fact::{Fact, Guardians, Role, SecretKey, Signer};
use meetsync::store::address::marker_id;
use meetsync::store::sums::{Sketch, Sum};
use meetsync::transport::{Driver, DriverStep};
use meetsync::{Device, Fault, Report, Side};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::{Member, Network};

const MEETINGS: usize = 10;

fn revoked_device(net: &Network, sponsor: &Member, key: SecretKey) -> [Fact; 2] {
    let device = net.enroll_key(sponsor, key, Role::Device, sponsor.scope.clone(), Guardians::default());
    [device.enrollment(), net.revoke(sponsor, &device)]
}

/// Two revoked devices, each below one of `sponsors`, whose markers fall in the same cells of a sketch.
fn jamming_pair(net: &Network, sponsors: &[&Member]) -> Vec<Fact> {
    let mut seen = HashMap::new();
    loop {
        let key = net.new_key();
        for sponsor in sponsors {
            let mut sketch = Sketch::empty(480);
            sketch.insert(&marker_id(&sponsor.subtree(), Role::Device, &key.key()));
            let cells =
                sketch.to_bytes().chunks(Sketch::CELL_BYTES).positions(|cell| cell != [0; 11]).collect_vec();
            if let Some((other, its_key)) = seen.insert(cells, (*sponsor, key.clone())) {
                return [revoked_device(net, other, its_key), revoked_device(net, sponsor, key)].concat();
            }
        }
    }
}

/// What both devices hold, and what only each does. Below each of the thief's puppets, every other child is cut off,
/// and the ones between have markers that differ.
fn comb(net: &Network, thief: &Member, is_jammed: bool) -> [Vec<Fact>; 3] {
    let [mut both, mut one, mut other] = <[Vec<Fact>; 3]>::default();
    for puppet in (0..12).map(|_| net.enroll(thief, Role::Admin)) {
        let children =
            (0..126).map(|_| net.enroll(&puppet, Role::Admin)).sorted_by_key(Member::key).collect_vec();
        both.extend([&puppet].into_iter().chain(&children).map(Member::enrollment));
        for child in children.iter().step_by(2) {
            both.extend(revoked_device(net, child, net.new_key()));
            both.push(net.revoke(&puppet, child));
        }
        let live = children.iter().skip(1).step_by(2).collect_vec();
        // With fewer markers in common, a list would be sent in place of the sketch.
        for (facts, each) in [(&mut both, 10), (&mut one, 2), (&mut other, 1)] {
            facts.extend(
                live.repeat(each).into_iter().flat_map(|child| revoked_device(net, child, net.new_key())),
            );
        }
        if is_jammed {
            one.extend(jamming_pair(net, &live));
        }
    }
    [both, one, other]
}

/// After each step of the dialer the listener says all that it can, so it is the faster of the two on any machine.
fn meet_over_tcp(dialer: &Device, listener: &Device) -> [Report; 2] {
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    let dialed = TcpStream::connect(port.local_addr().unwrap()).unwrap();
    let ends = [(dialer, Side::Dialer, dialed), (listener, Side::Listener, port.accept().unwrap().0)];
    let [mut slow, mut fast] = ends.map(|(device, side, socket)| {
        socket.set_nodelay(true).and_then(|()| socket.set_nonblocking(true)).unwrap();
        (Driver::new(device.meet(side).unwrap(), None), Some(socket))
    });
    let step = |(driver, socket): &mut (Driver, Option<TcpStream>)| {
        let next = socket.as_mut().map(|socket| driver.step(socket));
        socket.take_if(|_| matches!(next, Some(DriverStep::Over(_))));
        matches!(next, Some(DriverStep::Again))
    };
    while slow.1.is_some() || fast.1.is_some() {
        step(&mut slow);
        while step(&mut fast) {}
    }
    [slow, fast].map(|(driver, _)| driver.into_session().finish())
}

#[track_caller]
fn assert_the_news_crosses(is_jammed: bool, meet: impl Fn(&Device, &Device) -> [Report; 2]) {
    let net = Network::new();
    let [both, one, other] = comb(&net, &net.teams[3][0], is_jammed);
    let (dialer, listener) = net.pair(&both);
    let news = net.filler_in(10..20, 300);
    give(&dialer, &[one, news.clone()].concat());
    give(&listener, &other);
    let reports = (0..MEETINGS).map(|_| meet(&dialer, &listener)).collect_vec();
    let (blamed, crossed) = (
        reports.iter().flatten().filter(|report| report.fault == Some(Fault::Peer)),
        count_held(&listener, &news),
    );
    let reasons = blamed.filter_map(|report| report.reason.clone()).counts();
    assert!(
        reasons.is_empty() && crossed == news.len(),
        "{crossed} of {} honest facts have crossed in {MEETINGS} meetings, which ended with {reasons:?}",
        news.len()
    );
}

#[test]
fn beside_the_same_subtree_with_ordinary_ids_the_news_crosses() {
    assert_the_news_crosses(false, meet);
}

#[test]
fn and_so_it_does_over_tcp() {
    assert_the_news_crosses(false, meet_over_tcp);
}

#[test]
fn no_honest_device_hangs_up_on_another_over_a_link_that_takes_no_time() {
    assert_the_news_crosses(true, meet);
}

#[test]
fn no_honest_device_hangs_up_on_a_faster_one_over_tcp() {
    assert_the_news_crosses(true, meet_over_tcp);
}
