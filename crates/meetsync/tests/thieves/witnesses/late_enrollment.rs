//! An enrollment that arrives after its span was agreed must not rest on a witness that knew its key to be revoked.

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Error, Need, Platform, Staleness, WhenStale};
use meetsync_testkit::link::{both_ways, meet, meet_through};
use meetsync_testkit::network::{give, is_revoked, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::support::{assert_no_yes, complete, device};

/// They use up a device's room for the unattached revocations that `signer` signs, so that a further one stays behind.
fn crowd(net: &Network, signer: &Member) -> Vec<Fact> {
    (0..256).map(|_| net.revoke(signer, &net.enroll(signer, Role::Subkey))).collect()
}

/// A round of unattached revocations follows, so the meeting does not show that both have the same revoked keys.
fn meet_with_an_unattached(net: &Network, witness: &Device, depot: &Device) {
    let signer = &net.teams[9][4];
    give(witness, &[net.revoke(signer, &net.enroll(signer, Role::Subkey))]);
    complete(witness, depot);
}

/// A tablet was enrolled, put on the roster and stolen on one morning. Its revocation has outrun its enrollment.
struct Theft {
    net: Network,
    stolen: Member,
    roster: Fact,
    revocation: Fact,
    crowd: Vec<Fact>,
}

impl Theft {
    fn new() -> Self {
        let net = Network::new();
        let admin = &net.teams[1][0];
        let stolen = net.enroll(admin, Role::Device);
        let roster = net.roster(admin, 1, &[admin.clone(), stolen.clone()]);
        let revocation = net.revoke(admin, &stolen);
        let crowd = crowd(&net, admin);
        Self { net, stolen, roster, revocation, crowd }
    }

    /// A depot whose only witness holds `news`.
    fn depot_after_meeting(&self, news: &[Fact]) -> Device {
        let witness = device(&self.net, &self.net.teams[20][4], news);
        let depot = device(&self.net, &self.net.teams[21][4], &self.crowd);
        assert!(is_revoked(&witness, &self.stolen));
        complete(&witness, &depot);
        depot
    }

    #[track_caller]
    fn assert_request_is_not_granted(&self, depot: &Device) {
        let (thief, team) =
            (device(&self.net, &self.stolen, std::slice::from_ref(&self.roster)), &self.stolen.scope);
        let request = thief.sign_request(depot.key(), depot.challenge().unwrap(), team, b"20 blankets", true);
        let decision = depot.verify_request(&request.unwrap(), team, Need::Member);
        assert!(decision.is_err(), "the thief is let in: {decision:?}");
    }
}

/// The witness has scanned the code of `export --urgent`, which holds the revocation alone. One key is stolen.
#[test]
fn a_request_that_carries_its_chain_gets_no_yes_on_the_word_of_a_witness_that_held_its_revocation() {
    let theft = Theft::new();
    theft.assert_request_is_not_granted(&theft.depot_after_meeting(std::slice::from_ref(&theft.revocation)));
}

#[test]
fn control_the_witness_held_the_enrollment_too() {
    let theft = Theft::new();
    let depot = theft.depot_after_meeting(&[theft.stolen.enrollment(), theft.revocation.clone()]);
    theft.assert_request_is_not_granted(&depot);
}

#[test]
fn an_imported_enrollment_gets_no_yes_on_the_word_of_a_witness_that_held_its_revocation() {
    let theft = Theft::new();
    let depot = theft.depot_after_meeting(std::slice::from_ref(&theft.revocation));
    give(&depot, &[theft.stolen.enrollment()]);
    assert_no_yes(&depot, &theft.stolen);
}

/// A new device is no witness, so the only agreement is still the one with the holder of the revocation.
#[test]
fn nor_does_one_that_the_thief_shows_in_a_meeting_in_which_it_is_no_witness() {
    let theft = Theft::new();
    let depot = theft.depot_after_meeting(std::slice::from_ref(&theft.revocation));
    let reports = meet(&theft.net.new_device(&theft.stolen), &depot);
    assert!(!reports[1].witnessed);
    assert_no_yes(&depot, &theft.stolen);
}

#[test]
fn nor_does_one_that_reaches_both_sides_at_any_moment_of_their_meeting() {
    let (theft, mut wrong) = (Theft::new(), Vec::new());
    for witness_dials in [true, false] {
        for when in 0..6 {
            let witness =
                device(&theft.net, &theft.net.teams[20][4], std::slice::from_ref(&theft.revocation));
            let depot = device(&theft.net, &theft.net.teams[21][4], &theft.crowd);
            let [dialer, listener] = if witness_dials { [&witness, &depot] } else { [&depot, &witness] };
            let mut flight = 0;
            meet_through(dialer, listener, |to, bytes| {
                if flight == when {
                    [&witness, &depot].into_iter().for_each(|one| give(one, &[theft.stolen.enrollment()]));
                }
                flight += 1;
                to.receive(bytes);
            });
            if matches!(depot.is_trusted(&theft.stolen.key()), Ok(true)) {
                wrong.push((witness_dials, when));
            }
        }
    }
    assert_eq!(wrong, [], "a yes, as (the witness dialed, the flight before which it came)");
}

/// Version 7 is in conflict only by the word of an admin whom the witness knew to be revoked.
#[test]
fn a_late_admins_conflict_does_not_bring_an_older_roster_back() {
    let net = Network::new();
    let (team, stolen) = (&net.teams[1], net.enroll(&net.teams[1][0], Role::Admin));
    let history = [net.roster(&team[0], 6, &team[1..3]), net.roster(&team[0], 7, &team[1..2])];
    let witness = device(&net, &net.teams[20][4], &[&history[..], &[net.revoke(&team[0], &stolen)]].concat());
    let depot = device(&net, &net.teams[21][4], &crowd(&net, &team[0]));
    complete(&witness, &depot);
    give(&depot, &[stolen.enrollment(), net.roster(&stolen, 7, &[])]);
    assert!(!matches!(depot.is_allowed(&team[2].key(), &stolen.scope), Ok(true)));
    complete(&witness, &depot);
    assert!(!depot.is_allowed(&team[2].key(), &stolen.scope).unwrap());
}

#[test]
fn a_new_key_is_refused_by_name_until_the_next_meeting_and_silences_no_team() {
    let net = Network::new();
    let [witness, depot] = [20, 21].map(|team| device(&net, &net.teams[team][4], &[]));
    meet_with_an_unattached(&net, &witness, &depot);
    let new = net.admin(&net.root, "r0");
    give(&depot, &[new.enrollment()]);
    let why = Staleness::EnrolledSince { key: new.key() };
    assert!(matches!(depot.is_trusted(&new.key()), Err(Error::Stale(given)) if given == why));
    assert_eq!(depot.status().unwrap().partly_stale, Some(why));
    depot.roster(&net.teams[0][0].scope).unwrap();
    complete(&witness, &depot);
    assert!(depot.is_trusted(&new.key()).unwrap() && depot.status().unwrap().partly_stale.is_none());
}

#[test]
fn a_handover_of_a_key_that_the_last_meeting_showed_stops_no_answer() {
    let net = Network::new();
    let (admin, successor) = (&net.teams[0][0], net.admin(&net.root, "r0"));
    let history = [successor.enrollment(), net.roster(admin, 1, &net.teams[0])];
    let [witness, depot] = [20, 22].map(|team| device(&net, &net.teams[team][4], &history));
    meet_with_an_unattached(&net, &witness, &depot);
    let (secret, scope) = (admin.secret.clone(), admin.scope.clone());
    let again = net.enroll_key(&successor, secret, Role::Admin, scope, Default::default());
    give(&depot, &[again.enrollment(), net.roster(&again, 1, &net.teams[0])]);
    give(&depot, &[net.revoke(&net.root, &net.coordinators[0])]);
    assert!(depot.is_allowed(&admin.key(), &admin.scope).unwrap());
}

/// A team has had 300 admins, all revoked since, and its version 2 is in conflict. `late` comes after the last meeting.
fn roster_after_many_admins(late: impl Fn(&Network) -> Vec<Fact>) -> Result<Option<u64>, Error> {
    let net = Network::new();
    let (coordinator, team) = (&net.coordinators[0], &net.teams[0]);
    let former = (0..300).map(|_| net.enroll(coordinator, Role::Admin));
    let mut history: Vec<Fact> =
        former.flat_map(|admin| [admin.enrollment(), net.revoke(coordinator, &admin)]).collect();
    history
        .extend([(1, 6), (2, 5), (2, 4)].map(|(version, size)| net.roster(&team[0], version, &team[..size])));
    let [witness, depot] = [20, 21].map(|number| device(&net, &net.teams[number][4], &history));
    meet_with_an_unattached(&net, &witness, &depot);
    give(&depot, &late(&net));
    Ok(depot.roster(&team[0].scope)?.map(|roster| roster.version))
}

#[test]
fn a_late_enrollment_elsewhere_does_not_silence_a_team_that_has_had_many_admins() {
    let elsewhere = |net: &Network| vec![net.enroll(&net.teams[1][4], Role::Subkey).enrollment()];
    assert_eq!(roster_after_many_admins(elsewhere).unwrap(), Some(1));
}

#[test]
#[should_panic(expected = "EnrolledSince")] // Known issue: bug 72.
fn nor_one_that_also_has_many_versions_in_conflict() {
    let version = roster_after_many_admins(|net| {
        let team = &net.teams[0];
        let lists =
            (3..300).flat_map(|version| [4, 5].map(|size| net.roster(&team[0], version, &team[..size])));
        lists.chain([net.enroll(&net.teams[1][4], Role::Subkey).enrollment()]).collect()
    });
    assert_eq!(version.unwrap(), Some(1));
}

#[test]
fn but_a_late_admin_that_makes_a_conflict_there_does() {
    let refusal = roster_after_many_admins(|net| {
        let (team, late) = (&net.teams[0], net.enroll(&net.teams[0][0], Role::Admin));
        vec![late.enrollment(), net.roster(&team[0], 3, &team[..3]), net.roster(&late, 3, team)]
    });
    assert!(matches!(refusal, Err(Error::Stale(Staleness::EnrolledSince { .. }))), "{refusal:?}");
}

/// Her edit would sign the thief's list again, and so outlast the thief.
#[test]
fn a_late_admins_roster_is_not_edited_on_the_word_of_a_witness_that_held_its_revocation() {
    let net = Network::new();
    let (team, accomplice) = (&net.teams[1], &net.teams[2][4]);
    let stolen = net.enroll(&team[0], Role::Admin);
    let witness = device(&net, &net.teams[20][4], &[net.revoke(&team[0], &stolen)]);
    let admin =
        device(&net, &team[0], &[crowd(&net, &team[0]), vec![net.roster(&team[0], 1, team)]].concat());
    complete(&witness, &admin);
    give(&admin, &[stolen.enrollment(), net.roster(&stolen, 2, std::slice::from_ref(accomplice))]);
    let add_herself = || {
        let shown = admin.roster_to_edit(&stolen.scope)?;
        let members = [shown.in_force.unwrap().members, vec![admin.key()]].concat();
        admin.edit_roster(stolen.scope.clone(), shown.basis, None, members, WhenStale::Refuse)
    };
    let refusal = add_herself();
    assert!(matches!(refusal, Err(Error::Stale(Staleness::EnrolledSince { .. }))), "{refusal:?}");
    complete(&witness, &admin);
    add_herself().unwrap();
    assert!(!admin.is_allowed(&accomplice.key(), &stolen.scope).unwrap());
}

/// The depot holds the tablet's enrollment as pending, and only the witness has that of its admin.
fn waiting_for_its_admin(is_stolen: bool) -> (Member, Device, Device) {
    let net = Network::new();
    let admin = net.enroll(&net.teams[1][0], Role::Admin);
    let tablet = net.enroll(&admin, Role::Device);
    let witness = device(&net, &net.teams[20][4], &[admin.enrollment()]);
    let depot = device(&net, &net.teams[21][4], &crowd(&net, &net.teams[1][0]));
    if is_stolen {
        give(&witness, &[net.revoke(&net.teams[1][0], &tablet)]);
    }
    depot.add_facts(&[tablet.enrollment()]).unwrap();
    (tablet, witness, depot)
}

#[test]
fn an_enrollment_that_was_pending_is_answered_for_after_a_complete_meeting() {
    both_ways(|order| {
        let (tablet, witness, depot) = waiting_for_its_admin(false);
        let [dialer, listener] = order([&witness, &depot]);
        complete(dialer, listener);
        assert!(depot.is_trusted(&tablet.key()).unwrap());
    });
}

#[test]
fn but_gets_no_yes_at_any_moment_if_the_witness_held_its_revocation() {
    both_ways(|order| {
        let (tablet, witness, depot) = waiting_for_its_admin(true);
        let [dialer, listener] = order([&witness, &depot]);
        meet_through(dialer, listener, |to, bytes| {
            for byte in bytes.chunks(1) {
                to.receive(byte);
                assert_no_yes(&depot, &tablet);
            }
        });
        assert!(is_revoked(&depot, &tablet));
    });
}

#[test]
fn a_new_key_gets_a_yes_at_once_if_the_last_meeting_showed_the_same_revoked_keys() {
    for has_news in [false, true] {
        both_ways(|order| {
            let net = Network::new();
            let [witness, depot] = [20, 21].map(|team| device(&net, &net.teams[team][4], &[]));
            if has_news {
                give(&witness, &[net.filler(30), vec![net.depose(2)]].concat());
                give(&depot, &[net.depose(3)]);
            }
            let [dialer, listener] = order([&witness, &depot]);
            complete(dialer, listener);
            let new = net.enroll(&net.teams[1][0], Role::Admin);
            give(&depot, &[new.enrollment(), net.roster(&new, u64::MAX, std::slice::from_ref(&new))]);
            assert!(depot.is_allowed(&new.key(), &new.scope).unwrap());
            assert_eq!(depot.status().unwrap().partly_stale, None);
        });
    }
}

/// Its disk was full, so it has kept only the key's name. No digest of its store shows that.
#[test]
fn but_none_on_the_word_of_a_witness_that_had_no_room_for_its_revocation() {
    both_ways(|order| {
        let (theft, disk, mut settings) = (Theft::new(), FaultyDisk::default(), settings());
        settings.caps.wal_bytes = 1;
        let platform = Platform { disk: std::sync::Arc::new(disk.clone()), ..theft.net.platform() };
        let witness = open_caught_up(platform, &theft.net.root, theft.net.teams[20][4].identity(), settings);
        give(&witness, &theft.net.enrollments());
        disk.fill_up();
        _ = witness.add_facts(&[&theft.revocation]);
        disk.make_room();
        maintain(&witness);
        assert!(!is_revoked(&witness, &theft.stolen));
        let depot = theft.net.device(&theft.net.teams[21][4], &[]);
        let [dialer, listener] = order([&witness, &depot]);
        complete(dialer, listener);
        theft.assert_request_is_not_granted(&depot);
    });
}
