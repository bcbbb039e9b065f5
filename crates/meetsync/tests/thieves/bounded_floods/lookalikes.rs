//! Made-up keys that begin like one with thousands of enrollments. The index knows a key by its first eight bytes,
//! and a name in a roster, or in a revocation that is yet to be verified, needs no secret.

use meetsync::Outcome;
use meetsync::fact::{Body, Fact, Key, Role, Roster};
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::{Member, Network};

use crate::bulk::{device, dock, work_of};
use crate::by_hand::{final_revocations, tell};

/// So many enrollments of one puppet.
fn crowd(net: &Network, thief: &Member, enrollments: usize) -> (Key, Vec<Fact>) {
    let puppet = net.enroll(thief, Role::Subkey);
    (puppet.key(), (0..enrollments).map(|_| net.sign(thief, puppet.enrollment().body().clone())).collect())
}

fn lookalikes(key: Key) -> impl Iterator<Item = Key> {
    (0..=u8::MAX).map(move |byte| Key(std::array::from_fn(|i| if i < 8 { key.0[i] } else { byte })))
}

/// The work may grow by a few reads for each further enrollment, but not by that for each made-up key.
#[track_caller]
fn assert_gone_through_once(work: impl Fn(usize) -> usize) {
    let (few, many) = (work(100), work(1100));
    assert!(many <= few + 4 * 1000, "{few} reads, and then {many}");
}

#[test]
fn a_roster_of_made_up_keys_does_not_hang_the_honest_device_that_passes_it_on() {
    assert_gone_through_once(|enrollments| {
        let net = Network::new();
        let thief = &net.teams[0][0];
        let (puppet, history) = crowd(&net, thief, enrollments);
        let roster = [net.sign(thief, Body::Roster(Roster::new(thief.scope.clone(), 1, lookalikes(puppet))))];
        let [holder, other] = [20, 21].map(|team| device(&net, &net.teams[team][4], &history));
        give(&holder, &roster);
        let work = work_of(|| assert_eq!(dock(&holder, &other)[0].outcome, Outcome::Complete));
        assert_eq!(count_held(&other, &roster), 1);
        work
    });
}

#[test]
fn a_revoked_thief_cannot_have_them_gone_through_for_each_forged_revocation() {
    assert_gone_through_once(|enrollments| {
        let net = Network::new();
        let thief = &net.teams[0][4];
        let (puppet, mut history) = crowd(&net, thief, enrollments);
        let real = net.revoke(&net.teams[0][0], thief);
        history.push(real.clone());
        let victim = device(&net, &net.teams[20][4], &history);
        let place = real.bytes().windows(32).position(|bytes| bytes == thief.key().0).unwrap();
        let forged = |key: Key| [&real.bytes()[..place], &key.0, &real.bytes()[place + 32..]].concat();
        let words =
            lookalikes(puppet).take(32).map(|key| final_revocations(&Fact::decode(&forged(key)).unwrap()));
        work_of(|| drop(tell(thief, &victim, vec![words.collect()])))
    });
}
