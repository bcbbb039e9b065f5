//! A device that has lost its past gives no yes about its first witness's branch until it is confirmed.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;

use meetsync::meeting::wire::{Message, WireSpan};
use meetsync::store::address::Tier;
use meetsync::{Device, Error, Side, Staleness};
use meetsync_testkit::link::{channel, meet};
use meetsync_testkit::{Member, Network};

const ASKING_THREADS: usize = 3;
const WIPED_DEVICES: usize = 300;

/// A wiped device that has agreed with the thief on the members and their marks, but has yet to catch up.
fn half_met(net: &Network, thief: &Member) -> Device {
    let wiped = net.new_device(&net.teams[20][4]);
    wiped.add_facts(&net.enrollments()).unwrap();
    let mut channel = channel(thief, [7; 32], Side::Listener, [8; 32]);
    let mut session = wiped.meet(Side::Dialer).unwrap();
    let members = Tier::RevokedMembers.span().start..Tier::Members.span().end;
    for flight in [vec![], vec![Message::Agreed { span: WireSpan::of(&members), vouches: true }]] {
        while let Some(bytes) = session.transmit() {
            channel.read(&bytes, &mut Vec::new()).unwrap();
        }
        session.receive(&channel.write(flight.into_iter()).unwrap());
    }
    assert!(session.finish().witnessed);
    assert!(matches!(wiped.is_trusted(&thief.key()), Err(Error::Stale(Staleness::NotCaughtUp))));
    wiped
}

/// The answer is a refusal before the meeting and after it, so it must be one at every moment between.
#[test]
#[should_panic(expected = "so many said yes for their first witness")] // Known issue: bug 22.
fn no_question_that_races_with_catching_up_gets_a_yes_for_the_first_witness() {
    let net = Network::new();
    let thief = &net.teams[0][4];
    let thiefs_device = net.device(thief, &[]);
    let mut fooled = 0;
    for _ in 0..WIPED_DEVICES {
        let wiped = half_met(&net, thief);
        let (is_over, asking, yeses) = (AtomicBool::new(false), AtomicUsize::new(0), AtomicUsize::new(0));
        thread::scope(|scope| {
            for _ in 0..ASKING_THREADS {
                scope.spawn(|| {
                    asking.fetch_add(1, Ordering::Relaxed);
                    while !is_over.load(Ordering::Relaxed) {
                        let is_yes = matches!(wiped.is_trusted(&thief.key()), Ok(true));
                        yeses.fetch_add(is_yes.into(), Ordering::Relaxed);
                    }
                });
            }
            while asking.load(Ordering::Relaxed) < ASKING_THREADS {
                thread::yield_now();
            }
            meet(&wiped, &thiefs_device);
            is_over.store(true, Ordering::Relaxed);
        });
        let after = wiped.is_trusted(&thief.key());
        assert!(matches!(after, Err(Error::Stale(Staleness::Unconfirmed { .. }))), "{after:?}");
        fooled += usize::from(yeses.into_inner() > 0);
    }
    assert_eq!(fooled, 0, "of {WIPED_DEVICES} wiped devices, so many said yes for their first witness");
}
