//! A thief fills a device's disk, and then goes for the room that is kept back for revocations.

use std::sync::Arc;

use meetsync::fact::{Body, Fact, Proof, Revocation, Role};
use meetsync::platform::Disk;
use meetsync::{Caps, Device, Error, Intake, Outcome, Settings, Staleness};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::by_hand::{raw, tell};

const RESERVE: u64 = 64 << 10;
/// With the file of zeros.
const ROOM: u64 = 2 * RESERVE;
/// Their revocations would fill that twice over.
const JUNK: usize = 1200;

struct Victim<'a> {
    net: &'a Network,
    disk: Arc<FaultyDisk>,
    device: Device,
}

impl<'a> Victim<'a> {
    /// It holds `history`, and is down to its reserve. So small a reserve gives its write-ahead log the least room.
    fn new(net: &'a Network, history: &[Fact]) -> Self {
        let disk = Arc::<FaultyDisk>::default();
        let victim = Self { net, device: net.device_on(disk.clone(), &net.teams[20][4], history), disk };
        victim.disk.remove("reserve").unwrap();
        let victim = victim.restarted();
        victim.disk.leave_free(RESERVE - 1);
        victim
    }

    fn restarted(self) -> Self {
        let Self { net, disk, device } = self;
        drop(device);
        let settings = Settings { disk_reserve_bytes: RESERVE, ..settings() };
        Self { net, device: net.restart(disk.clone(), &net.teams[20][4], settings), disk }
    }

    /// `thief` hands over facts, so many in each meeting.
    fn is_given(&self, thief: &Member, facts: &[Fact], at_once: usize) {
        for facts in facts.chunks(at_once) {
            tell(thief, &self.device, vec![vec![raw(facts)]]);
        }
    }

    /// Whether a short meeting with an honest carrier of `news` leaves `key` revoked here.
    fn hears(&self, news: &[Fact], key: &Member) -> bool {
        self.net.meet(&self.net.device(&self.net.teams[21][4], news), &self.device, 0.5);
        is_revoked(&self.device, key)
    }
}

/// The enrollments and the revocations of new keys, which `sponsors` take turns to sign.
fn junk(net: &Network, sponsors: &[Member], role: Role) -> (Vec<Fact>, Vec<Fact>) {
    let both = |sponsor| {
        let key = net.enroll(sponsor, role);
        (key.enrollment(), net.revoke(sponsor, &key))
    };
    sponsors.iter().cycle().take(JUNK).map(both).unzip()
}

/// `fact`, and a well-signed but invalid revocation of the coordinator above `thief`.
fn with_false_revocation(net: &Network, thief: &Member, fact: Fact) -> [Fact; 2] {
    let revocation = Revocation { key: net.coordinators[0].key(), proof: Proof::Itself };
    [fact, net.sign(thief, Body::Revocation(revocation))]
}

#[test]
fn an_invalid_revocation_does_not_carry_junk_into_the_reserve() {
    let net = Network::new();
    let (thief, victim) = (&net.teams[3][0], Victim::new(&net, &[]));
    for _ in 0..JUNK {
        let junk = net.enroll(thief, Role::Device).enrollment();
        victim.is_given(thief, &with_false_revocation(&net, thief, junk), 2);
    }
    // The file `gap` names the one peer that was told of the full disk.
    let gap = victim.disk.open("gap").unwrap().size().unwrap();
    assert!(gap < 100);
    assert_eq!(victim.disk.free_bytes().unwrap() + gap, RESERVE - 1);
    assert!(victim.hears(&[net.revoke(&net.coordinators[0], thief)], thief));
}

#[test]
fn a_full_device_takes_a_revocation_without_the_enrollments_that_it_lacks() {
    let net = Network::new();
    let (victim, stolen) = (Victim::new(&net, &[]), &net.teams[5][3]);
    let deputy = net.enroll(&net.teams[3][0], Role::Admin);
    let again = net.enroll_again(&deputy, stolen, Role::Device);
    assert!(victim.hears(&[deputy.enrollment(), again.enrollment(), net.revoke(&deputy, &again)], stolen));
    assert_eq!(count_held(&victim.device, &again.chain[2..]), 0);
}

/// A roster in the log is taken to show that there was room, which ends all debts.
#[test]
fn no_revocation_brings_a_roster_into_the_reserve() {
    let net = Network::new();
    let (thief, victim) = (&net.teams[3][0], Victim::new(&net, &[]));
    let facts = with_false_revocation(&net, thief, net.roster(thief, 1, &[]));
    victim.device.add_facts(&facts).unwrap();
    assert_eq!(count_held(&victim.device, &facts), 0);
}

#[test]
fn a_thiefs_revocations_of_its_own_keys_leave_room_for_its_own_and_its_neighbours() {
    let net = Network::new();
    let ([admin, _, device, ..], neighbour) = (&net.teams[3][..], &net.teams[6]) else { unreachable!() };
    let sybils: Vec<Member> = (0..200).map(|_| net.enroll(admin, Role::Admin)).collect();
    let cases = [
        (device, vec![device.clone()], Role::Subkey),
        (admin, vec![admin.clone()], Role::Device),
        (admin, sybils.clone(), Role::Device),
    ];
    for (thief, sponsors, role) in cases {
        let (keys, revocations) = junk(&net, &sponsors, role);
        let mut victim = Victim::new(&net, &[sybils.iter().map(Member::enrollment).collect(), keys].concat());
        for _ in 0..12 {
            victim.is_given(thief, &revocations, 100);
            victim = victim.restarted();
        }
        victim.is_given(thief, &revocations, 1);

        assert!(victim.hears(&[net.revoke(&neighbour[0], &neighbour[3])], &neighbour[3]));
        assert!(victim.hears(&[net.revoke(&net.coordinators[0], thief)], thief));
    }
}

#[test]
fn the_keys_below_a_teams_admin_get_a_quarter_of_the_room() {
    let net = Network::new();
    let (keys, revocations) = junk(&net, &net.teams[3][..1], Role::Device);
    let mut victim = Victim::new(&net, &keys);
    for _ in 0..3 {
        victim.is_given(&net.teams[3][0], &revocations, 20);
        victim = victim.restarted();
    }
    let taken = (count_held(&victim.device, &revocations) * revocations[0].bytes().len()) as u64;
    assert!((ROOM / 5..=ROOM / 4).contains(&taken), "{taken} of {ROOM}");
}

#[test]
fn a_thiefs_revocation_fits_when_another_program_has_filled_what_it_left() {
    let net = Network::new();
    let thief = &net.teams[3][0];
    let (keys, revocations) = junk(&net, &net.teams[3][..1], Role::Device);
    let victim = Victim::new(&net, &keys);
    victim.is_given(thief, &revocations, 1);
    victim.disk.leave_free(0);
    assert!(victim.hears(&[net.depose(6)], &net.teams[6][0]));
    assert!(victim.hears(&[net.depose(3)], thief));
}

#[test]
fn a_thief_cannot_fill_the_reserve_with_its_own_revocation() {
    let net = Network::new();
    let [admin, thief, stolen, ..] = &net.teams[3][..] else { unreachable!() };
    let victim = Victim::new(&net, &[]);
    let copies: Vec<Fact> = (0..JUNK).map(|_| net.revoke(thief, thief)).collect();
    for count in (1..=12).rev().map(|step| step * 45) {
        // As the local API would take them from a bundle.
        victim.device.add_facts(&copies[..count]).ok();
    }
    let taken = count_held(&victim.device, &copies) * copies[0].bytes().len();
    assert!(taken as u64 <= ROOM / 5 + copies[0].bytes().len() as u64, "a device is at depth 4: {taken}");
    assert!(victim.hears(&[net.revoke(admin, stolen)], stolen));
}

#[test]
fn one_large_commit_does_not_run_on_into_the_reserve() {
    let net = Network::new();
    let (thief, victim) = (&net.teams[3][0], Victim::new(&net, &[]));
    victim.disk.leave_free(RESERVE + 1000);
    let rosters: Vec<Fact> = (0..150).map(|version| net.roster(thief, version, &net.teams[3])).collect();
    victim.is_given(thief, &rosters, rosters.len());
    assert!(victim.disk.free_bytes().unwrap() > RESERVE * 7 / 8);
}

/// It takes neither the enrollment of such a key nor its revocation, and so must never come to trust it.
#[test]
fn a_full_device_never_comes_to_trust_a_revoked_key_that_it_did_not() {
    let net = Network::new();
    let (spare, unheard_of) =
        (net.enroll(&net.teams[3][0], Role::Device), net.enroll(&net.teams[4][0], Role::Device));
    both_ways(|order| {
        for key in [&spare, &unheard_of] {
            let victim = Victim::new(&net, &[spare.enrollment(), net.depose(3)]);
            victim.hears(&[key.enrollment(), net.revoke(&net.root, key)], key);
            let thief = net.device(key, &[]);
            let [dialer, listener] = order([&thief, &victim.device]);
            let meeting = net.meet(dialer, listener, 3.0);
            if key.key() == spare.key() {
                meeting.assert_both(Outcome::Refused);
            }
            assert!(!victim.device.trust().unwrap().looks_trusted(&key.key()).unwrap());
            let answer = victim.device.verdict(&net.teams[9][3].key(), None);
            assert!(!answer.is_ok_and(|answer| answer.witness == Some(key.key())), "it is no witness");
        }
    });
}

/// W4. An older agreement stands, and nobody is a thief.
#[test]
fn no_yes_rests_on_a_key_whose_revocation_did_not_fit() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let rosters: Vec<Fact> = net.teams.iter().map(|team| net.roster(&team[0], 1, team)).collect();
    drop(net.device_on(disk.clone(), &net.teams[20][4], &rosters));
    let no_wal = Settings { caps: Caps { wal_bytes: 0, ..Caps::default() }, ..settings() };
    let (victim, carrier) =
        (net.restart(disk.clone(), &net.teams[20][4], no_wal), net.device(&net.teams[21][4], &rosters));
    net.meet(&carrier, &victim, 3.0).assert_both(Outcome::Complete);
    disk.remove("reserve").unwrap();
    disk.leave_free(0);
    let (tablets, deposed) = (&net.teams[3], &net.teams[4]);
    give(&carrier, &[net.revoke(&tablets[0], &tablets[3]), net.depose(4)]);
    net.meet(&carrier, &victim, 3.0);
    assert!(!is_revoked(&victim, &tablets[3]) && !is_revoked(&victim, &deposed[0]));

    let is_refused = |answer: Result<bool, Error>| {
        matches!(answer, Err(Error::Stale(Staleness::RevocationDeclined { .. })))
    };
    assert!(
        [&tablets[3], &deposed[0], &deposed[4]].iter().all(|key| is_refused(victim.is_trusted(&key.key())))
    );
    assert!(is_refused(victim.roster(&deposed[0].scope).map(|roster| roster.is_some())));
    assert!(victim.is_trusted(&tablets[4].key()).unwrap());
    // A full disk would decline a roster too.
    let allowed = victim.is_allowed(&tablets[4].key(), &tablets[0].scope);
    assert!(matches!(allowed, Err(Error::Stale(Staleness::NoRoom { subtree: None }))));
    assert!(matches!(victim.status().unwrap().partly_stale, Some(Staleness::RevocationDeclined { .. })));

    disk.make_room();
    net.meet(&carrier, &victim, 3.0).assert_both(Outcome::Complete);
    assert_eq!(victim.status().unwrap().partly_stale, None);
    assert!(!victim.is_trusted(&tablets[3].key()).unwrap());
}

#[test]
fn with_room_in_the_wal_the_same_revocations_are_in_force_at_once() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let rosters: Vec<Fact> = net.teams.iter().map(|team| net.roster(&team[0], 1, team)).collect();
    let (victim, carrier) =
        (net.device_on(disk.clone(), &net.teams[20][4], &rosters), net.device(&net.teams[21][4], &rosters));
    net.meet(&carrier, &victim, 3.0).assert_both(Outcome::Complete);
    disk.fill_up();
    let (tablets, deposed) = (&net.teams[3], &net.teams[4]);
    give(&carrier, &[net.revoke(&tablets[0], &tablets[3]), net.depose(4)]);
    net.meet(&carrier, &victim, 3.0).assert_both(Outcome::Complete);
    assert!(
        [&tablets[3], &deposed[0], &deposed[4]].iter().all(|key| !victim.is_trusted(&key.key()).unwrap())
    );
    assert!(victim.is_trusted(&tablets[4].key()).unwrap());
    // A full disk would decline a roster.
    let is_refused = |answer| matches!(answer, Err(Error::Stale(Staleness::NoRoom { subtree: None })));
    assert!(is_refused(victim.is_allowed(&tablets[4].key(), &tablets[0].scope)));
    assert!(is_refused(victim.roster(&deposed[0].scope).map(|roster| roster.is_some())));

    disk.make_room();
    net.meet(&carrier, &victim, 3.0).assert_both(Outcome::Complete);
    assert_eq!(victim.status().unwrap().partly_stale, None);
}

#[test]
fn a_wal_of_the_usual_size_takes_all_that_junk_and_the_revocations_after_it() {
    let net = Network::new();
    let (thief, neighbour) = (&net.teams[3][0], &net.teams[6]);
    let (keys, revocations) = junk(&net, std::slice::from_ref(thief), Role::Device);
    let (disk, own) = (Arc::<FaultyDisk>::default(), &net.teams[20][4]);
    drop(net.device_on(disk.clone(), own, &keys));
    let start = || Victim {
        net: &net,
        device: net.restart(disk.clone(), own, Settings::default()),
        disk: disk.clone(),
    };
    maintain(&start().device);
    disk.fill_up();
    start().is_given(thief, &revocations, 100);
    let victim = start();
    assert_eq!(count_held(&victim.device, &revocations), JUNK);
    assert!(victim.hears(&[net.revoke(&neighbour[0], &neighbour[3])], &neighbour[3]));
    assert!(victim.hears(&[net.depose(3)], thief));
}

#[test]
fn a_thief_that_uses_up_its_share_silences_only_its_own_subtree() {
    let net = Network::new();
    let (thief, neighbour) = (&net.teams[3][0], &net.teams[6]);
    let (keys, revocations) = junk(&net, std::slice::from_ref(thief), Role::Device);
    let victim = Victim::new(&net, &keys);
    net.meet(&net.device(&net.teams[21][4], &keys), &victim.device, 3.0).assert_both(Outcome::Complete);
    victim.is_given(thief, &revocations, 100);
    assert!(count_held(&victim.device, &revocations) < JUNK / 2);
    assert!(keys.iter().all(|key| !matches!(victim.device.is_trusted(&key.subject().unwrap()), Ok(true))));
    assert!(
        neighbour.iter().chain(&net.coordinators).all(|key| victim.device.is_trusted(&key.key()).unwrap())
    );
}

#[test]
fn revocations_of_subkeys_leave_room_for_those_of_devices() {
    let net = Network::new();
    let [admin, device, stolen, ..] = &net.teams[3][..] else { unreachable!() };
    let (keys, revocations) = junk(&net, &net.teams[3], Role::Subkey);
    let victim = Victim::new(&net, &keys);
    let intakes: Vec<Intake> =
        revocations.iter().flat_map(|fact| victim.device.add_facts(&[fact])).flatten().collect();
    assert_eq!(intakes[0], Intake::Stored);
    give(&victim.device, &[net.revoke(admin, device), net.revoke(admin, stolen)]);
}

#[test]
fn a_disk_that_another_program_filled_is_held_against_nobody() {
    let net = Network::new();
    let (victim, team) = (Victim::new(&net, &[]), &net.teams[3]);
    victim.disk.make_room();
    victim.device.add_facts(&net.filler_in(3..4, 150)).unwrap();
    victim.disk.leave_free(0);
    assert!(victim.hears(&[net.revoke(&team[0], &team[3])], &team[3]));
}

#[test]
fn a_thiefs_revocations_leave_room_for_those_of_subkeys_in_the_next_team() {
    let net = Network::new();
    let (thief, neighbour) = (&net.teams[3][0], &net.teams[6][3]);
    let ((keys, revocations), subkey) =
        (junk(&net, std::slice::from_ref(thief), Role::Device), net.enroll(neighbour, Role::Subkey));
    let victim = Victim::new(&net, &[keys, vec![subkey.enrollment()]].concat());
    victim.is_given(thief, &revocations, 100);
    assert!(count_held(&victim.device, &revocations) < JUNK / 2);
    give(&victim.device, &[net.revoke(neighbour, &subkey)]);
}
