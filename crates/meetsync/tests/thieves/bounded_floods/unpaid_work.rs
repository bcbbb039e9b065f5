//! Ways for a thief to take up far more of a device's time than it has paid for in bytes.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use meetsync::Side;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Contents, Items, List, Message, WireSpan};
use meetsync::store::address::{self, Tier};
use meetsync_testkit::network::{count_held, give, is_revoked};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::bulk::{device, dock, work_of};
use crate::by_hand::{Call, raw, subtree_of};

/// A new device that has caught up from team 3 looks for a second witness outside that team's region. The thief's
/// last enrollment is inside it, and each change of its list of full subtrees has the agreement judged again.
#[test]
fn an_unconfirmed_device_goes_through_a_witnesss_enrollments_once() {
    const ENROLLMENTS: usize = 1000;
    let net = Network::new();
    let (sponsor, accomplice) = (&net.teams[1][0], &net.teams[0][4]);
    let thief = net.enroll(sponsor, Role::Device);
    let outside = (0..ENROLLMENTS).map(|_| net.enroll_again(sponsor, &thief, Role::Device).enrollment());
    let junk: Vec<Fact> =
        outside.chain([net.enroll_again(accomplice, &thief, Role::Subkey).enrollment()]).collect();
    let victim = net.new_device(&net.teams[2][4]);
    dock(&victim, &device(&net, &net.teams[3][4], &[]));
    give(&victim, &junk);

    let mut call = Call::new(&thief, Side::Listener, &victim);
    call.say([Message::Agreed { span: WireSpan::of(&address::everything()), vouches: true }]).listen();
    let change = || [vec![subtree_of(&net.root)], vec![]].map(|full| Message::KnownFull(List(full)));
    let reads = work_of(|| (0..5).for_each(|_| _ = call.say(change()).listen()));
    assert!(reads < ENROLLMENTS && !call.session.is_over(), "{reads} reads");
}

/// The victim answers each enrollment with its revocation, and the thief acknowledges that as if it were news.
#[test]
fn drawing_the_same_revocations_again_does_not_hold_a_meeting_open() {
    let net = Network::new();
    let thief = &net.teams[0][4];
    let subkeys: Vec<Member> = (0..8).map(|_| net.enroll(thief, Role::Subkey)).collect();
    let enrollments: Vec<Fact> = subkeys.iter().map(Member::enrollment).collect();
    let victim = device(&net, &net.teams[21][4], &enrollments);
    give(&victim, &subkeys.iter().map(|subkey| net.revoke(thief, subkey)).collect::<Vec<_>>());

    let mut call = Call::new(thief, Side::Listener, &victim);
    let mut rounds = 0;
    while !call.session.is_over() {
        assert!(rounds < 60, "it is open after five minutes by the virtual clock");
        call.heard.clear();
        let answers = call.say([raw(&enrollments)]).listen().count_heard(|m| matches!(m, Message::Facts(_)));
        call.say([Message::Ack { messages: answers as u32, failed: List(vec![]), full: List(vec![]) }])
            .listen();
        net.clock.advance(Duration::from_secs(5));
        rounds += 1;
    }
    assert!(rounds > 5, "it ended for another reason: {:?}", call.session.finish());
}

#[test]
fn facts_that_come_during_a_compaction_are_copied_without_holding_up_commits() {
    const JUNK: usize = 3000;
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let (thief, junk) = (&net.teams[0][0], net.teams[0][0].subkeys(JUNK));
    let victim = net.device_on(disk.clone(), &net.teams[21][4], &[net.depose(5)]);
    let (outcome, committed) = mpsc::channel();
    let mut once = Some((victim.clone(), net.revoke(&net.coordinators[0], thief), outcome));
    let mut meanwhile = |_, _| {
        let Some((device, news, outcome)) = once.take() else { return };
        device.add_facts(&junk).unwrap();
        // The rest of the store takes far fewer reads, so this one is in the middle of the junk.
        disk.after_reads(JUNK / 2, move || {
            let (done, is_done) = mpsc::channel();
            std::thread::spawn(move || done.send(device.add_facts(&[news]).is_ok()));
            // Only so that a commit which waits for this very read fails the test instead of hanging it.
            outcome.send(is_done.recv_timeout(Duration::from_secs(60))).unwrap();
        });
    };
    victim.compact(&mut meanwhile).unwrap();
    assert_eq!(committed.try_recv(), Ok(Ok(true)));
    assert!(is_revoked(&victim, thief) && count_held(&victim, &junk) == JUNK);
}

/// A true list with a false fingerprint looks like ids that were ground to begin alike, and has the leader list its own.
#[test]
fn a_false_fingerprint_does_not_make_the_leader_pass_every_cut_off_subtree() {
    let [few, many] = [500, 5000].map(|admins| {
        let net = Network::new();
        let thief = &net.teams[0][0];
        let buried = |_| {
            let puppet = net.enroll(thief, Role::Admin);
            [puppet.enrollment(), net.roster(&puppet, 1, &[]), net.revoke(thief, &puppet)]
        };
        let victim = net.device(&net.teams[21][4], &(0..admins).flat_map(buried).collect::<Vec<_>>());
        let mut call = Call::new(thief, Side::Dialer, &victim);
        let items = || Items::Listed(List(vec![]));
        let lie = |id| Message::Contents(Contents::new(id, 0, [1; 16], true, items()));
        let mut most = 0;
        for _ in 0..6 {
            let about_the_rest = |message| match message {
                Message::Ask(ask) if ask.span.resolve().ok()?.end > Tier::Rest.span().start => Some(ask.id),
                _ => None,
            };
            let lies: Vec<_> = call.heard.drain(..).filter_map(about_the_rest).map(lie).collect();
            most = most.max(work_of(|| _ = call.say(lies).listen()));
        }
        most
    });
    assert!(many < 2 * few, "{few} reads, and {many} past ten times as many");
}
