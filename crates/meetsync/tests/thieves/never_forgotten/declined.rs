//! A device that has seen a revocation that its log could not take gives no yes for that key, and leads no peer to one.

use std::io::ErrorKind;
use std::sync::Arc;

use itertools::iproduct;
use meetsync::fact::{Fact, Role};
use meetsync::platform::MemoryDisk;
use meetsync::{
    CallerError, Device, Error, Intake, Outcome, Platform, Provenance, Side, Staleness, Standing,
};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{give, is_revoked, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::bulk::{catches_up_from, device, dock, dock_with, says_yes, wait_a_day, work_of};
use crate::by_hand::{Call, raw, tell};
use crate::theft_stays_local::admission::all_agreed;

/// Why the log cannot take a revocation.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    /// It is in force all the same.
    FullDisk,
    /// The write-ahead log has no room either, and keeps the key's name.
    FullWal,
    /// It is only in memory.
    ReadOnly,
}

/// The last line that a failed test has printed says which it was.
fn troubles() -> impl Iterator<Item = Trouble> {
    [Trouble::FullDisk, Trouble::FullWal, Trouble::ReadOnly].into_iter().inspect(|it| println!("{it:?}"))
}

struct TroubledDisk {
    disk: FaultyDisk,
    trouble: Trouble,
}

impl TroubledDisk {
    fn of_new_device(trouble: Trouble, net: &Network, member: &Member, history: &[Fact]) -> (Device, Self) {
        let (disk, mut settings) = (FaultyDisk::default(), settings());
        if trouble == Trouble::FullWal {
            settings.caps.wal_bytes = 0;
        }
        let platform = Platform { disk: Arc::new(disk.clone()), ..net.platform() };
        let device = open_caught_up(platform, &net.root, member.identity(), settings);
        give(&device, &net.enrollments());
        give(&device, history);
        (device, Self { disk, trouble })
    }

    fn begin(&self) {
        match self.trouble {
            Trouble::ReadOnly => self.disk.fail_writes_after(0, ErrorKind::ReadOnlyFilesystem),
            _ => self.disk.fill_up(),
        }
    }

    fn end(&self) {
        self.disk.stop_failing();
    }

    fn hand_in(&self, device: &Device, revocations: &[Fact]) {
        let is_acknowledged = device.add_facts(revocations).is_ok_and(|all| all.contains(&Intake::Stored));
        let is_taken = self.trouble == Trouble::FullDisk;
        assert_eq!(is_acknowledged, is_taken);
        assert!(revocations.iter().all(|fact| device.fact(&fact.id()).unwrap().is_some() == is_taken));
    }

    fn hand_in_meanwhile(&self, device: &Device, revocations: &[Fact]) {
        self.begin();
        self.hand_in(device, revocations);
        self.end();
    }

    #[track_caller]
    fn assert_revoked_or_unstored(&self, device: &Device, member: &Member) {
        match (self.trouble, device.is_trusted(&member.key())) {
            (Trouble::FullDisk, Ok(false)) => {}
            (
                Trouble::FullWal | Trouble::ReadOnly,
                Err(Error::Stale(Staleness::RevocationDeclined { .. })),
            ) => {}
            other => panic!("{other:?}"),
        }
    }
}

/// A device that has agreed on `history` with a bystander, its disk, and the bystander.
fn up_to_date(trouble: Trouble, net: &Network, history: &[Fact]) -> (Device, TroubledDisk, Device) {
    let (victim, disk) = TroubledDisk::of_new_device(trouble, net, &net.teams[21][4], history);
    let bystander = device(net, &net.teams[22][4], history);
    dock(&bystander, &victim);
    (victim, disk, bystander)
}

#[test]
fn a_disk_that_has_turned_read_only_does_not_make_a_device_forget_a_revocation() {
    let net = Network::new();
    let [admin, stolen, honest, ..] = &net.teams[1][..] else { unreachable!() };
    let revocation = [net.revoke(admin, stolen)];
    for is_from_a_peer in [true, false] {
        let (victim, disk, bystander) = up_to_date(Trouble::ReadOnly, &net, &[]);
        disk.begin();
        if is_from_a_peer {
            dock(&victim, &device(&net, &net.teams[20][4], &revocation));
        } else {
            disk.hand_in(&victim, &revocation);
        }
        // An agreement is renewed without any write.
        wait_a_day(&net);
        dock(&bystander, &victim);
        disk.assert_revoked_or_unstored(&victim, stolen);
        assert!(says_yes(&victim, honest));
    }
}

#[test]
fn a_guardian_is_told_of_an_askers_revocation_that_its_disk_has_declined() {
    for trouble in troubles() {
        let net = Network::new();
        let [admin, asker, guardian, ..] = &net.teams[1][..] else { unreachable!() };
        let plan = device(&net, asker, &[]).plan_revocation(admin.key()).unwrap();
        let stranger = &net.teams[2][1];
        for (revoked, standing) in [(asker, Standing::Revoked), (admin, Standing::CutOff)] {
            let (guardian, disk) = TroubledDisk::of_new_device(trouble, &net, guardian, &[]);
            disk.begin();
            disk.hand_in(&guardian, &[net.revoke(&net.root, stranger)]);
            guardian.cosign(&plan).unwrap();

            disk.hand_in(&guardian, &[net.revoke(&net.root, revoked)]);
            let refusal = guardian.cosign(&plan);
            assert!(
                matches!(refusal, Err(Error::Caller(CallerError::UntrustedAsker(told))) if told == standing),
                "{refusal:?}"
            );
            guardian.cosign_even_if(&plan, standing).unwrap();
        }
    }
}

#[test]
fn a_device_is_no_witness_for_a_key_until_it_has_stored_its_revocation() {
    for trouble in troubles() {
        both_ways(|order| {
            let net = Network::new();
            let [admin, stolen, honest, ..] = &net.teams[1][..] else { unreachable!() };
            let ((witness, disk, _), revocation) =
                (up_to_date(trouble, &net, &[]), [net.revoke(admin, stolen)]);
            let victim = device(&net, &net.teams[20][4], &[]);
            let [dialer, listener] = order([&victim, &witness]);
            disk.begin();
            disk.hand_in(&witness, &revocation);
            dock(dialer, listener);
            assert!(!says_yes(&victim, stolen));

            disk.end();
            give(&witness, &revocation);
            dock(dialer, listener);
            assert!(is_revoked(&victim, stolen) && says_yes(&victim, honest));
        });
    }
}

#[test]
fn a_declined_revocation_of_a_thiefs_subkey_leaves_a_device_a_witness_for_all_else() {
    for trouble in troubles() {
        both_ways(|order| {
            let net = Network::new();
            let thief = &net.teams[0][4];
            let subkey = net.enroll(thief, Role::Subkey);
            let (witness, disk, _) = up_to_date(trouble, &net, &[subkey.enrollment()]);
            disk.begin();
            disk.hand_in(&witness, &[net.revoke(thief, &subkey)]);
            let peer = device(&net, &net.teams[20][4], &[subkey.enrollment()]);
            let [dialer, listener] = order([&peer, &witness]);
            dock(dialer, listener);
            assert!(!says_yes(&peer, &subkey));
            assert!(net.teams.iter().all(|team| says_yes(&peer, &team[3])));
        });
    }
}

/// The thief's own came first.
#[test]
fn a_crowd_of_declined_revocations_does_not_make_a_device_a_witness_for_the_thief() {
    for trouble in troubles() {
        let net = Network::new();
        let thief = &net.teams[0][0];
        let crowd: Vec<Member> = (0..300).map(|_| net.enroll(thief, Role::Device)).collect();
        let history: Vec<Fact> = crowd.iter().map(Member::enrollment).collect();
        let (witness, disk, _) = up_to_date(trouble, &net, &history);
        disk.begin();
        disk.hand_in(&witness, &[net.depose(0)]);
        disk.hand_in(&witness, &crowd.iter().map(|key| net.revoke(thief, key)).collect::<Vec<_>>());
        disk.end();
        let peer = device(&net, &net.teams[20][4], &history);
        dock(&peer, &witness);
        assert!(!says_yes(&peer, thief));
        assert!(says_yes(&peer, &net.teams[3][3]));
    }
}

/// The two devices got the key's enrollments in opposite orders.
#[test]
fn no_number_of_sponsors_makes_a_device_a_witness_for_a_key_whose_revocation_it_declined() {
    for trouble in troubles() {
        let net = Network::new();
        let (thief, stolen) = (&net.teams[0][0], &net.teams[1][4]);
        let sponsors: Vec<Member> = (0..40).map(|_| net.enroll(thief, Role::Admin)).collect();
        let slots = sponsors
            .iter()
            .map(|by| [by.enrollment(), net.enroll_again(by, stolen, Role::Admin).enrollment()]);
        let slots: Vec<[Fact; 2]> = slots.collect();
        let (witness, disk, _) = up_to_date(trouble, &net, slots.as_flattened());
        disk.begin();
        disk.hand_in(&witness, &[net.revoke(&net.teams[1][0], stolen)]);
        let peer = device(&net, &net.teams[20][4], &slots.into_iter().rev().flatten().collect::<Vec<_>>());
        dock(&peer, &witness);
        assert!(!says_yes(&peer, stolen));
        assert!(says_yes(&peer, &net.teams[3][3]));
    }
}

#[test]
fn neither_the_key_of_a_declined_revocation_nor_one_below_it_gets_a_meeting() {
    for trouble in troubles() {
        let net = Network::new();
        let (victim, disk, _) = up_to_date(trouble, &net, &[]);
        disk.begin();
        disk.hand_in(&victim, &[net.depose(1)]);
        let outcome = |peer| dock(&device(&net, peer, &[]), &victim)[1].outcome;
        assert_eq!([&net.teams[1][0], &net.teams[1][4]].map(outcome), [Outcome::Refused; 2]);
        // No meeting is complete while a revocation is only in memory.
        let usual = if trouble == Trouble::ReadOnly { Outcome::Cut } else { Outcome::Complete };
        assert_eq!(outcome(&net.teams[2][4]), usual);
    }
}

/// A compaction drops the subtree in which they were first enrolled.
#[test]
fn a_compaction_does_not_make_a_device_forget_a_crowd_of_declined_revocations() {
    for trouble in troubles() {
        let net = Network::new();
        let thief = &net.teams[0][0];
        let top = net.enroll(thief, Role::Admin);
        let crowd: Vec<Member> = (0..300).map(|_| net.enroll(&top, Role::Device)).collect();
        let stolen = net.enroll_again(thief, &crowd[299], Role::Device);
        let enrollments = [&top].into_iter().chain(&crowd).chain([&stolen]).map(Member::enrollment);
        let history: Vec<Fact> = enrollments.chain([net.revoke(thief, &top)]).collect();
        let (victim, disk, bystander) = up_to_date(trouble, &net, &history);
        disk.begin();
        disk.hand_in(&victim, &crowd.iter().map(|key| net.revoke(&top, key)).collect::<Vec<_>>());
        disk.assert_revoked_or_unstored(&victim, &stolen);
        let has_unstored_revocation =
            matches!(victim.status().unwrap().partly_stale, Some(Staleness::RevocationDeclined { .. }));
        assert_eq!(has_unstored_revocation, trouble != Trouble::FullDisk);

        disk.end();
        victim.compact(&mut |_, _| {}).unwrap();
        dock(&victim, &bystander);
        if trouble == Trouble::FullWal {
            disk.assert_revoked_or_unstored(&victim, &stolen);
        } else {
            assert!(!victim.is_trusted(&stolen.key()).unwrap());
        }
    }
}

#[test]
fn a_declined_revocation_does_not_make_each_question_go_through_a_thiefs_admins() {
    const ADMINS: usize = 3000;
    for trouble in troubles() {
        let net = Network::new();
        let thief = &net.teams[0][0];
        let admins: Vec<Fact> = (0..ADMINS).map(|_| net.enroll(thief, Role::Admin).enrollment()).collect();
        let (victim, disk, _) = up_to_date(trouble, &net, &admins);
        victim.roster(&thief.scope).unwrap();
        disk.begin();
        disk.hand_in(&victim, &[net.revoke(&net.teams[5][0], &net.teams[5][4])]);
        let reads = work_of(|| drop(victim.roster(&thief.scope)));
        assert!(reads < ADMINS, "{reads} reads");
    }
}

/// The leader asks about the subtree as a whole, and the follower has too much there to do anything but divide it.
#[test]
fn a_meeting_ends_although_the_follower_declines_the_revocation_of_a_large_subtree() {
    for trouble in troubles() {
        let net = Network::new();
        let stolen = &net.teams[0][4];
        let subkeys = stolen.subkeys(3000);
        let (follower, disk, leader) = up_to_date(trouble, &net, &subkeys);
        give(&leader, &[net.revoke(&net.teams[0][0], stolen)]);
        disk.begin();
        dock_with(&follower, &leader, |flight| assert!(flight < 500, "the meeting goes in circles"));
        disk.assert_revoked_or_unstored(&follower, stolen);
    }
}

#[test]
fn a_device_is_no_witness_for_a_declined_key_under_a_sponsor_that_the_peer_tells_it_of() {
    for trouble in troubles() {
        both_ways(|order| {
            let net = Network::new();
            let (stolen, accomplice) = (&net.teams[1][0], &net.teams[0][4]);
            let (witness, disk, _) = up_to_date(trouble, &net, &[]);
            disk.hand_in_meanwhile(&witness, &[net.depose(1)]);
            let slot = net.enroll_again(accomplice, stolen, Role::Subkey).enrollment();
            let peer = device(&net, &net.teams[20][4], &[slot]);
            let [dialer, listener] = order([&peer, &witness]);
            dock(dialer, listener);
            assert!(!says_yes(&peer, stolen));
            assert!(says_yes(&peer, accomplice));
        });
    }
}

#[test]
fn a_device_is_no_witness_for_a_key_in_a_crowd_under_a_sponsor_outside_it() {
    for trouble in troubles() {
        for comes_later in [false, true] {
            let net = Network::new();
            let (thief, accomplice) = (&net.teams[1][0], &net.teams[0][4]);
            let crowd: Vec<Member> = (0..300).map(|_| net.enroll(thief, Role::Device)).collect();
            let slot = net.enroll_again(accomplice, thief, Role::Subkey);
            let history: Vec<Fact> = crowd.iter().chain([&slot]).map(Member::enrollment).collect();
            let (witness, disk, _) =
                up_to_date(trouble, &net, &history[..history.len() - usize::from(comes_later)]);
            let revocations =
                [net.depose(1)].into_iter().chain(crowd.iter().map(|key| net.revoke(thief, key)));
            disk.hand_in_meanwhile(&witness, &revocations.collect::<Vec<_>>());
            give(&witness, &history);
            let peer = device(&net, &net.teams[20][4], &history);
            dock(&peer, &witness);
            assert!(!says_yes(&peer, thief));
            assert!(says_yes(&peer, accomplice));
        }
    }
}

/// Each puppet's two subkeys make a crowd, and those are more than one message may name.
#[test]
fn many_small_crowds_of_declined_revocations_do_not_end_a_devices_meetings() {
    for trouble in troubles() {
        both_ways(|order| {
            let net = Network::new();
            let (mut history, mut revocations) = (Vec::new(), Vec::new());
            for _ in 0..250 {
                let puppet = net.enroll(&net.teams[0][0], Role::Device);
                let subkeys = [(); 2].map(|()| net.enroll(&puppet, Role::Subkey));
                history.extend([&puppet].into_iter().chain(&subkeys).map(Member::enrollment));
                revocations.extend(subkeys.iter().map(|subkey| net.revoke(&puppet, subkey)));
            }
            let (victim, disk, peer) = up_to_date(trouble, &net, &history);
            disk.hand_in_meanwhile(&victim, &revocations);
            give(&victim, &[net.depose(0)]);
            let [dialer, listener] = order([&peer, &victim]);
            assert_eq!(dock(dialer, listener).map(|report| report.outcome), [Outcome::Complete; 2]);
        });
    }
}

#[test]
fn a_handshake_does_not_go_through_every_enrollment_of_the_declined_keys() {
    const KEYS: usize = 128;
    for trouble in troubles() {
        let [few, many] = [8, 64].map(|sponsors| {
            let net = Network::new();
            let thief = &net.teams[0][0];
            let sponsors: Vec<Member> = (0..sponsors).map(|_| net.enroll(thief, Role::Device)).collect();
            let keys: Vec<Member> = (0..KEYS).map(|_| net.enroll(&sponsors[0], Role::Subkey)).collect();
            let slots = iproduct!(&sponsors, &keys).map(|(by, key)| net.enroll_again(by, key, Role::Subkey));
            let history: Vec<Fact> =
                sponsors.iter().cloned().chain(slots).map(|key| key.enrollment()).collect();
            let (victim, disk, _) = up_to_date(trouble, &net, &history);
            let revocations: Vec<Fact> = keys.iter().map(|key| net.revoke(&sponsors[0], key)).collect();
            disk.hand_in_meanwhile(&victim, &revocations);
            // These are in force, and leave the marking to maintenance, as they do on any disk.
            if trouble == Trouble::FullDisk {
                maintain(&victim);
            }
            work_of(|| drop(tell(thief, &victim, vec![])))
        });
        assert!(many < 2 * few, "{few} reads, and {many} with eight times the enrollments");
    }
}

#[test]
fn the_operators_declined_revocation_is_remembered_although_its_key_is_enrolled_only_later() {
    for trouble in troubles() {
        let net = Network::new();
        let admin = &net.teams[1][0];
        let stolen = net.enroll(admin, Role::Device);
        let (victim, disk, _) = up_to_date(trouble, &net, &[]);
        disk.hand_in_meanwhile(&victim, &[net.revoke(admin, &stolen)]);
        // An honest peer would take the revocation from the victim, and hand it back.
        tell(&net.teams[22][4], &victim, vec![vec![raw(&[stolen.enrollment()])]]);
        match trouble {
            // The disk works again, so that meeting has stored it.
            Trouble::ReadOnly => assert!(!victim.is_trusted(&stolen.key()).unwrap()),
            _ => disk.assert_revoked_or_unstored(&victim, &stolen),
        }
        assert!(says_yes(&victim, admin));
        maintain(&victim);
        assert_eq!(is_revoked(&victim, &stolen), trouble != Trouble::FullWal);
        assert!(!says_yes(&victim, &stolen));
    }
}

#[test]
fn a_declined_key_gets_no_meeting_through_a_puppet_that_it_enrolls_afterwards() {
    for trouble in troubles() {
        let net = Network::new();
        let (victim, disk, _) = up_to_date(trouble, &net, &[]);
        disk.begin();
        disk.hand_in(&victim, &[net.depose(1)]);
        let puppet = net.new_device(&net.enroll(&net.teams[1][0], Role::Device));
        let [of_puppet, of_victim] = dock(&puppet, &victim);
        let can_show_it = trouble != Trouble::FullWal;
        assert_eq!((of_victim.outcome, of_puppet.facts_received), (Outcome::Refused, can_show_it.into()));
        assert_eq!(is_revoked(&puppet, &net.teams[1][0]), can_show_it, "that one fact says why");
    }
}

#[test]
fn a_device_vouches_for_no_snapshot_or_bundle_until_it_has_stored_a_declined_revocation() {
    for trouble in troubles() {
        let net = Network::new();
        let ((witness, disk, _), revocation) = (up_to_date(trouble, &net, &[]), [net.depose(1)]);
        let vouches = || {
            let (snapshot, start) = (Arc::new(MemoryDisk::default()), witness.start_bundle().unwrap());
            witness.snapshot(&*snapshot).unwrap();
            let for_bundle = witness.vouch_for_bundle(&start, &Default::default()).unwrap();
            [catches_up_from(&net, snapshot, Provenance::Outside), for_bundle.is_some()]
        };
        disk.hand_in_meanwhile(&witness, &revocation);
        assert_eq!(vouches(), [trouble == Trouble::FullDisk; 2]);
        give(&witness, &revocation);
        assert_eq!(vouches(), [true; 2]);
    }
}

#[test]
fn a_device_is_no_witness_for_a_declined_key_under_a_sponsor_that_comes_by_another_link() {
    for trouble in troubles() {
        for when in 0..8 {
            let net = Network::new();
            let (stolen, accomplice) = (&net.teams[1][0], &net.teams[0][4]);
            let (witness, disk, _) = up_to_date(trouble, &net, &net.filler(300));
            disk.hand_in_meanwhile(&witness, &[net.depose(1)]);
            let slot = [net.enroll_again(accomplice, stolen, Role::Subkey).enrollment()];
            let peer = device(&net, &net.teams[20][4], &[]);
            dock_with(&peer, &witness, |flight| {
                if flight == when {
                    tell(accomplice, &witness, vec![vec![raw(&slot)]]);
                }
            });
            assert!(!says_yes(&peer, stolen), "it came at flight {when}");
        }
    }
}

#[test]
fn empty_flights_do_not_have_the_declined_keys_gone_through() {
    const KEYS: usize = 256;
    for trouble in troubles() {
        let net = Network::new();
        let thief = &net.teams[0][4];
        let keys: Vec<Member> = (0..KEYS).map(|_| net.enroll(thief, Role::Subkey)).collect();
        let (victim, disk, _) =
            up_to_date(trouble, &net, &keys.iter().map(Member::enrollment).collect::<Vec<_>>());
        disk.hand_in_meanwhile(&victim, &keys.iter().map(|key| net.revoke(thief, key)).collect::<Vec<_>>());
        let mut call = Call::new(thief, Side::Listener, &victim);
        let reads = work_of(|| (0..20).for_each(|_| _ = call.say([raw(&[])]).listen()));
        assert!(reads < KEYS && !call.session.is_over(), "{reads} reads");
    }
}

#[test]
fn a_witness_that_changed_sponsors_midway_falls_with_the_declined_revocation_of_the_second() {
    for trouble in troubles() {
        let net = Network::new();
        let (peer, (device, disk)) =
            (&net.teams[3][3], TroubledDisk::of_new_device(trouble, &net, &net.teams[21][4], &[]));
        let mut call = Call::new(peer, Side::Listener, &device);
        give(&device, &[net.enroll_again(&net.teams[6][0], peer, Role::Device).enrollment(), net.depose(3)]);
        call.say([all_agreed()]).listen();
        assert!(says_yes(&device, &net.teams[5][3]));
        disk.hand_in_meanwhile(&device, &[net.depose(6)]);
        let answer = device.is_trusted(&net.teams[5][3].key());
        match trouble {
            Trouble::FullDisk => {
                assert!(matches!(answer, Err(Error::Stale(Staleness::WitnessUntrusted { .. }))), "{answer:?}")
            }
            _ => disk.assert_revoked_or_unstored(&device, &net.teams[5][3]),
        }
    }
}
