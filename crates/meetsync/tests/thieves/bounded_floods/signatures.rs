//! Bundles full of signatures, from peers that get no meeting.

use std::sync::Arc;

use itertools::iproduct;
use meetsync::Settings;
use meetsync::fact::{Fact, Role, file};
use meetsync::meeting::wire::{Announcement, Message};
use meetsync_testkit::Network;
use meetsync_testkit::network::{count_held, is_revoked, settings};
use parking_lot::Mutex;
use tracing::field::{Field, Visit};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use crate::by_hand::{final_revocations, raw, tell};

/// The sizes of the batches that the ledger says it is verifying.
#[derive(Clone, Default)]
struct Verified(Arc<Mutex<Vec<u64>>>);

impl<S: tracing::Subscriber> Layer<S> for Verified {
    fn on_event(&self, event: &tracing::Event, _: Context<S>) {
        if event.metadata().target() == "meetsync::verifying" {
            event.record(&mut self.clone());
        }
    }
}

impl Visit for Verified {
    fn record_u64(&mut self, _: &Field, facts: u64) {
        self.0.lock().push(facts);
    }

    fn record_debug(&mut self, _: &Field, _: &dyn std::fmt::Debug) {}
}

pub fn verified_during(work: impl FnOnce()) -> u64 {
    batches_verified_during(work).iter().sum()
}

pub fn batches_verified_during(work: impl FnOnce()) -> Vec<u64> {
    let verified = Verified::default();
    // With one subscriber alone, `tracing` lets a thread that has none turn an event off for all threads.
    let _second = tracing::Dispatch::new(tracing_subscriber::registry());
    tracing::subscriber::with_default(tracing_subscriber::registry().with(verified.clone()), work);
    verified.0.lock().clone()
}

#[test]
fn a_peer_that_gets_no_meeting_cannot_have_a_bundle_of_junk_verified() {
    let net = Network::new();
    let (thief, member) = (&net.teams[3][0], &net.teams[20][4]);
    let (victim, stranger) = (net.device(member, &[net.depose(3)]), net.enroll(thief, Role::Device));
    // A bundle of more than 64 facts is not even read.
    let junk: Vec<Fact> = (0..60).map(|_| net.revoke(thief, member)).collect();
    let chain = Message::Chain(file::encode(stranger.chain.iter().chain(&junk)).into());
    let refusal =
        |fact: &Fact| Message::Refuse { revocation: fact.bytes().to_vec().into(), listening: false };
    let Message::Facts(latest) = raw(&junk[..15]) else { unreachable!() };
    let announcement =
        Announcement { latest: latest.clone(), count: 0, cells: Default::default(), tally: None };
    let flights = [
        vec![chain],
        junk.iter().map(refusal).collect(),
        vec![Message::Latest(latest)],
        vec![Message::Announcement(announcement)],
    ];
    for (peer, flight) in iproduct!([&stranger, thief], flights) {
        let name = flight[0].to_string();
        let verified = verified_during(|| drop(tell(peer, &victim, vec![flight])));
        assert!(verified <= 3, "{verified} facts of {name}");
    }

    // Final revocations that have the right are still verified and taken, by a consent that is new here.
    let (admin, stolen) = (&net.teams[4][0], &net.teams[5][3]);
    let again =
        net.enroll_key(admin, stolen.secret.clone(), Role::Device, admin.scope.clone(), Default::default());
    let words = final_revocations(&net.revoke(admin, &again));
    assert_eq!(verified_during(|| drop(tell(thief, &victim, vec![vec![words]]))), 1);
    assert!(is_revoked(&victim, stolen));
}

#[test]
fn a_large_message_is_judged_alike_on_any_number_of_threads() {
    let net = Network::new();
    let (sender, member) = (&net.teams[3][0], &net.teams[20][4]);
    // A device is enrolled in the first thread's share. In the last it signs, is revoked, and signs again.
    let device = net.enroll(sender, Role::Device);
    let [early, late] = [(); 2].map(|()| net.enroll(&device, Role::Subkey).enrollment());
    let mut forged = net.enroll(sender, Role::Device).enrollment().bytes().to_vec();
    *forged.iter_mut().nth_back(20).unwrap() ^= 1;
    let good =
        [vec![device.enrollment()], net.filler(450), vec![early, net.revoke(sender, &device)]].concat();
    let bad = [late, Fact::decode(&forged).unwrap()];

    for verify_threads in [1, 2, 8] {
        let victim = net.device_with(member, &[], Settings { verify_threads, ..settings() });
        let malformed = Message::Facts(vec![0xff].into());
        tell(sender, &victim, vec![vec![raw(&good[..400]), malformed]]);
        assert_eq!(count_held(&victim, &good), 0);

        tell(sender, &victim, vec![vec![raw(&[&good[..], &bad].concat())]]);
        assert_eq!([count_held(&victim, &good), count_held(&victim, &bad)], [good.len(), 0]);
    }
}
