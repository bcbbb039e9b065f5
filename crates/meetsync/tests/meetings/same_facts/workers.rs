//! A session whose facts are checked and committed by a worker, which here runs only when the test says so.

use std::sync::Arc;

use meetsync::device::Worker;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::Job;
use meetsync::{Caps, Device, Outcome, Report, Session, Settings};
use meetsync_testkit::link::sessions;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain, settings};
use meetsync_testkit::{FaultyDisk, Network};

/// The taker listens, and has the worker.
struct Link {
    giver: Session,
    taker: Session,
    worker: Worker,
}

impl Link {
    fn new(giver: &Device, taker: &Device) -> Self {
        let [giver, mut taker] = sessions([giver, taker]);
        Self { giver, worker: taker.worker(), taker }
    }

    /// Until neither side has more to say.
    fn talk(&mut self) {
        let pass = |from: &mut Session, to: &mut Session| {
            std::iter::from_fn(|| from.transmit()).map(|bytes| to.receive(&bytes)).count()
        };
        while pass(&mut self.giver, &mut self.taker) + pass(&mut self.taker, &mut self.giver) > 0 {}
    }

    /// Does all jobs of one kind, and counts them.
    fn work_off(&self, job: Job) -> usize {
        std::iter::repeat(job).take_while(|job| self.worker.work_on(*job)).count()
    }

    /// Nothing is committed until all that has arrived is unpacked.
    fn run_to_end(mut self) -> [Report; 2] {
        self.talk();
        while Job::ALL.into_iter().rev().map(|job| self.work_off(job)).sum::<usize>() > 0 {
            self.talk();
        }
        [self.giver, self.taker].map(Session::finish)
    }
}

fn in_batches_of(batch_bytes: usize) -> Settings {
    let mut settings = settings();
    settings.caps = Caps { batch_bytes, ..Caps::default() };
    settings
}

#[test]
fn nothing_is_agreed_before_its_commit_and_all_that_has_waited_shares_one() {
    let net = Network::new();
    let facts = net.filler(40);
    let (giver, taker) =
        (net.device(&net.teams[0][3], &facts), net.device_with(&net.teams[1][3], &[], in_batches_of(1)));
    let mut link = Link::new(&giver, &taker);
    link.talk();
    assert!(link.work_off(Job::Unpack) > 10 && link.work_off(Job::Check) > 10);
    link.talk();
    assert_eq!(count_held(&taker, &facts), 0);
    assert_eq!([link.giver.report().outcome, link.taker.report().outcome], [Outcome::Cut; 2]);

    assert_eq!(link.work_off(Job::Commit), 1);
    assert_eq!(count_held(&taker, &facts), count_held(&giver, &facts));
    assert_eq!(link.run_to_end().map(|report| report.outcome), [Outcome::Complete; 2]);
}

#[test]
fn what_has_crossed_is_kept_if_the_link_goes_or_breaks_before_the_worker_has_run() {
    for last_bytes in [&[][..], &[0, 0, 0, 7].repeat(20_000)] {
        let net = Network::new();
        let (facts, (giver, taker)) = (net.filler(40), net.pair(&[]));
        give(&giver, &facts);
        let mut link = Link::new(&giver, &taker);
        link.talk();
        link.taker.receive(last_bytes);
        let (report, sent) = (link.taker.finish(), count_held(&giver, &facts));
        assert_eq!((report.facts_received as usize, count_held(&taker, &facts)), (sent, sent));
    }
}

#[test]
fn the_handshake_does_not_wait_for_an_announced_revocation_but_every_agreement_does() {
    let net = Network::new();
    let ((giver, taker), stolen) = (net.pair(&[]), &net.teams[7][3]);
    give(&giver, &[net.revoke(&net.teams[7][0], stolen)]);
    let mut link = Link::new(&giver, &taker);
    link.talk();
    assert!(link.giver.is_admitted() && link.taker.is_admitted());
    assert!(!is_revoked(&taker, stolen) && !link.taker.report().witnessed);

    assert_eq!(link.work_off(Job::CommitPushed), 1);
    assert!(is_revoked(&taker, stolen));
    let [_, report] = link.run_to_end();
    assert_eq!((report.outcome, report.facts_received, report.facts_sent), (Outcome::Complete, 1, 0));
}

#[test]
fn a_peer_that_is_revoked_while_its_facts_wait_is_refused_and_heard_no_further() {
    let net = Network::new();
    let (facts, thief) = (net.filler_in(10..20, 1000), &net.teams[0][3]);
    let (giver, taker) = (net.device(thief, &facts), net.device(&net.teams[1][3], &[]));
    let mut link = Link::new(&giver, &taker);
    link.talk();
    let sent_before = link.giver.report().facts_sent;
    give(&taker, &[net.revoke(&net.teams[0][0], thief)]);
    let [_, report] = link.run_to_end();
    assert_eq!((report.outcome, report.facts_sent), (Outcome::Refused, 0));
    let is_taken =
        |fact: &&Fact| fact.as_revocation().is_none() && count_held(&taker, &[(*fact).clone()]) == 1;
    assert!(sent_before < 500 && facts.iter().filter(is_taken).count() as u64 <= sent_before);
}

#[test]
fn a_peer_is_not_admitted_once_the_worker_has_committed_its_revocation() {
    let net = Network::new();
    let (giver, taker) = (net.device(&net.teams[0][3], &[]), net.device(&net.teams[1][3], &[]));
    give(&giver, &[net.revoke(&net.teams[0][0], &net.teams[0][3])]);
    let mut link = Link::new(&giver, &taker);
    link.talk();
    assert!(link.taker.is_admitted());
    assert_eq!(link.work_off(Job::CommitPushed), 1);
    assert!(!link.taker.is_admitted());
    assert_eq!(link.run_to_end()[1].outcome, Outcome::Refused);
}

#[test]
fn nor_once_a_revocation_on_its_chain_has_come_from_elsewhere() {
    let net = Network::new();
    for revoked in [&net.teams[0][3], &net.teams[0][0]] {
        let (giver, taker) =
            (net.device(&net.teams[0][3], &net.filler_in(10..20, 50)), net.device(&net.teams[1][3], &[]));
        let mut link = Link::new(&giver, &taker);
        link.talk();
        give(&taker, &[net.depose(2)]);
        assert!(link.taker.is_admitted());
        give(&taker, &[net.revoke(&net.root, revoked)]);
        assert!(!link.taker.is_admitted());
    }
}

#[test]
fn facts_that_refer_to_an_uncommitted_batch_are_not_sent_again() {
    let bytes_sent = |batch_bytes| {
        let net = Network::new();
        let admin = net.admin(&net.root, "elsewhere");
        let members = Vec::from_iter((0..8).map(|_| net.enroll(&admin, Role::Device)));
        let mut facts = vec![admin.enrollment()];
        facts.extend(members.iter().map(|member| member.enrollment()));
        facts.extend((1..8).map(|version| net.roster(&admin, version, &members)));
        let taker = net.device_with(&net.teams[1][3], &[], in_batches_of(batch_bytes));
        let [sent, taken] = Link::new(&net.device(&net.teams[0][3], &facts), &taker).run_to_end();
        assert_eq!((taken.outcome, taken.facts_received as usize), (Outcome::Complete, facts.len()));
        sent.bytes_sent
    };
    assert_eq!(bytes_sent(1), bytes_sent(1 << 20));
}

#[test]
fn revocations_are_kept_if_the_disk_fails_while_they_are_checked() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let device = &net.teams[7][3];
    let subkeys = [(); 2].map(|()| net.enroll(device, Role::Subkey));
    let enrollments = subkeys.each_ref().map(|subkey| subkey.enrollment());
    let giver = net.device(&net.teams[0][3], &enrollments);
    let taker = net.device_on(disk.clone(), &net.teams[1][3], &enrollments);
    give(&giver, &subkeys.each_ref().map(|subkey| net.revoke(device, subkey)));
    let mut link = Link::new(&giver, &taker);
    link.talk();
    assert_eq!(link.work_off(Job::Unpack), 1);

    taker.release_memory().unwrap();
    disk.time_out(0, 1 << 20);
    assert_eq!(link.work_off(Job::Check), 1);
    disk.stop_failing();
    assert_eq!(link.taker.finish().fault, Some(meetsync::Fault::Disk));
    maintain(&taker);
    assert!(subkeys.iter().all(|subkey| is_revoked(&taker, subkey)));
}

#[test]
fn a_revocation_whose_key_is_cut_off_between_its_check_and_its_commit_is_not_stored() {
    let net = Network::new();
    let (stolen, subkey) = (&net.teams[7][3], net.enroll(&net.teams[7][3], Role::Subkey));
    let (giver, taker) = net.pair(&[subkey.enrollment()]);
    give(&giver, &[net.revoke(stolen, &subkey)]);
    let mut link = Link::new(&giver, &taker);
    link.talk();
    assert_eq!([Job::Unpack, Job::Check].map(|job| link.work_off(job)), [1, 1]);
    give(&taker, &[net.revoke(&net.teams[7][0], stolen)]);
    assert_eq!(link.work_off(Job::Commit), 1);
    assert!(!is_revoked(&taker, &subkey));
}

#[test]
fn an_announced_revocation_is_committed_although_strangers_take_the_meetings_memory() {
    let (net, mut settings) = (Network::new(), settings());
    settings.meeting_memory_bytes = 1 << 20;
    let stolen = &net.teams[7][3];
    let giver = net.device(&net.teams[0][3], &[net.revoke(&net.teams[7][0], stolen)]);
    let taker = net.device_with(&net.teams[1][3], &[], settings);
    let mut link = Link::new(&giver, &taker);
    link.taker.receive(&link.giver.transmit().unwrap());
    let mut strangers = Vec::new();
    while !link.taker.is_over() {
        strangers.push_mut(taker.meet(meetsync::Side::Listener).unwrap()).transmit();
    }
    assert_eq!(link.taker.report().fault, Some(meetsync::Fault::Limit));
    link.work_off(Job::CommitPushed);
    assert!(is_revoked(&taker, stolen));
}

#[test]
fn revocations_are_kept_if_the_commit_ahead_of_them_fails_while_they_are_checked() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let device = &net.teams[7][3];
    let subkeys = [(); 2].map(|()| net.enroll(device, Role::Subkey));
    let enrollments = subkeys.each_ref().map(|subkey| subkey.enrollment());
    let giver = net.device(&net.teams[0][3], &enrollments);
    drop(net.device_on(disk.clone(), &net.teams[1][3], &enrollments));
    let taker = net.restart(disk.clone(), &net.teams[1][3], in_batches_of(1));
    give(&giver, &subkeys.each_ref().map(|subkey| net.revoke(device, subkey)));
    let mut link = Link::new(&giver, &taker);
    link.talk();
    assert!(link.work_off(Job::Unpack) == 2 && link.worker.work_on(Job::Check));

    let worker = Arc::new(link.worker);
    let (other_thread, failing) = (worker.clone(), disk.clone());
    taker.release_memory().unwrap();
    disk.after_reads(0, move || {
        failing.time_out(0, 1 << 20);
        assert!(other_thread.work_on(Job::Commit));
        failing.stop_failing();
    });
    assert!(worker.work_on(Job::Check));
    assert_eq!(link.taker.finish().fault, Some(meetsync::Fault::Disk));
    maintain(&taker);
    assert_eq!(subkeys.each_ref().map(|subkey| is_revoked(&taker, subkey)), [true; 2]);
}

#[test]
fn an_unpacked_revocation_is_committed_although_the_meeting_is_cut_for_its_memory() {
    for jobs in [&[Job::Unpack][..], &[Job::Unpack, Job::Check]] {
        let (net, mut settings) = (Network::new(), settings());
        settings.meeting_memory_bytes = 1 << 20;
        let stolen = net.enroll(&net.teams[7][3], Role::Subkey);
        let giver =
            net.device(&net.teams[0][3], &[stolen.enrollment(), net.revoke(&net.teams[7][3], &stolen)]);
        let taker = net.device_with(&net.teams[1][3], &[stolen.enrollment()], settings);
        let mut link = Link::new(&giver, &taker);
        link.talk();
        assert!(jobs.iter().all(|job| link.work_off(*job) == 1) && !is_revoked(&taker, &stolen));
        link.taker.receive(&vec![0; 1 << 20]);
        assert_eq!(link.taker.report().fault, Some(meetsync::Fault::Limit));
        link.work_off(Job::CommitPushed);
        assert!(is_revoked(&taker, &stolen));
    }
}

#[test]
fn revocations_are_kept_if_the_commit_ahead_of_them_fails_before_they_are_unpacked() {
    let ends_the_meeting = |reads| {
        let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
        let device = &net.teams[7][3];
        let subkeys = [(); 3].map(|()| net.enroll(device, Role::Subkey));
        let enrollments = subkeys.each_ref().map(|subkey| subkey.enrollment());
        let giver = net.device(&net.teams[0][3], &enrollments);
        drop(net.device_on(disk.clone(), &net.teams[1][3], &enrollments));
        let taker = net.restart(disk.clone(), &net.teams[1][3], in_batches_of(1));
        give(&giver, &subkeys.each_ref().map(|subkey| net.revoke(device, subkey)));
        let mut link = Link::new(&giver, &taker);
        link.talk();
        assert!(link.worker.work_on(Job::Unpack) && link.worker.work_on(Job::Check));

        taker.release_memory().unwrap();
        disk.time_out(0, reads);
        assert!(link.worker.work_on(Job::Commit));
        disk.stop_failing();
        let fault = link.taker.finish().fault;
        maintain(&taker);
        assert_eq!(subkeys.each_ref().map(|subkey| is_revoked(&taker, subkey)), [true; 3]);
        fault == Some(meetsync::Fault::Disk)
    };
    assert!((1..100).any(ends_the_meeting));
}

#[test]
fn an_announcement_of_known_revocations_waits_for_no_worker() {
    let net = Network::new();
    let (one, other) = net.pair(&[net.revoke(&net.teams[7][0], &net.teams[7][3])]);
    let mut link = Link::new(&one, &other);
    link.talk();
    assert_eq!(link.taker.report().outcome, Outcome::Complete);
}

#[test]
fn a_revocation_that_is_still_packed_is_committed_although_the_meeting_is_cut_for_its_memory() {
    let (net, mut settings) = (Network::new(), settings());
    settings.meeting_memory_bytes = 1 << 20;
    let stolen = net.enroll(&net.teams[7][3], Role::Subkey);
    let giver = net.device(&net.teams[0][3], &[stolen.enrollment(), net.revoke(&net.teams[7][3], &stolen)]);
    let taker = net.device_with(&net.teams[1][3], &[stolen.enrollment()], settings);
    let mut link = Link::new(&giver, &taker);
    link.talk();
    link.taker.receive(&vec![0; 1 << 20]);
    assert_eq!(link.run_to_end()[1].fault, Some(meetsync::Fault::Limit));
    assert!(is_revoked(&taker, &stolen), "it was dropped");
}

#[test]
fn no_earlier_agreement_answers_once_a_failed_read_has_dropped_what_arrived() {
    let (net, disk) = (Network::new(), Arc::new(FaultyDisk::default()));
    let stolen = net.enroll(&net.teams[7][3], Role::Subkey);
    let [witness, giver] = [2, 0].map(|team| net.device(&net.teams[team][3], &[stolen.enrollment()]));
    let taker = net.device_on(disk.clone(), &net.teams[1][3], &[stolen.enrollment()]);
    taker.prepare_to_stop();
    net.meet(&witness, &taker, 3.0).assert_both(Outcome::Complete);
    assert!(taker.is_trusted(&stolen.key()).unwrap());
    give(&giver, &[net.revoke(&net.teams[7][3], &stolen)]);
    let mut link = Link::new(&giver, &taker);
    link.talk();
    taker.release_memory().unwrap();
    disk.time_out(0, 1000);
    assert!(link.worker.work_on(Job::Unpack));
    disk.stop_failing();
    link.run_to_end();
    maintain(&taker);
    assert!(!is_revoked(&taker, &stolen) && taker.is_trusted(&stolen.key()).is_err());
    net.clock.advance(std::time::Duration::from_secs(1));
    net.meet(&giver, &taker, 3.0).assert_both(Outcome::Complete);
    assert!(!taker.is_trusted(&stolen.key()).unwrap() && taker.is_trusted(&net.teams[7][3].key()).unwrap());
}
