//! An edit of a roster is stored only while the roster that it was made from still stands.

use std::sync::{Arc, Barrier, Mutex};
use std::thread;
use std::time::Duration;

use meetsync::WhenStale::{Refuse, SignAnyway};
use meetsync::fact::{Consent, Fact, Guardians, Key, Role, SignError, Signature, Signer};
use meetsync::platform::Clock;
use meetsync::{CallerError, Device, Error, Identity, Platform, Terms};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, held, open_caught_up, settings};
use meetsync_testkit::{Member, Network, roots, scope};

use crate::support::Phone;

type Interruption = Box<dyn FnOnce() + Send>;

/// A key store that takes its time: something happens before its next signature.
pub struct SlowKey {
    signer: Arc<dyn Signer>,
    meanwhile: Mutex<Option<Interruption>>,
}

impl SlowKey {
    /// A fresh device with such a key.
    pub fn device(net: &Network, member: &Member, history: &[Fact]) -> (Arc<Self>, Device) {
        let key = Arc::new(Self { signer: member.identity().signer, meanwhile: Mutex::default() });
        let identity = Identity { signer: key.clone(), ..member.identity() };
        let device = open_caught_up(net.platform(), &net.root, identity, settings());
        meet(&device, &net.device(&net.root, history));
        (key, device)
    }

    pub fn meanwhile(&self, happens: impl FnOnce() + Send + 'static) {
        *self.meanwhile.lock().unwrap() = Some(Box::new(happens));
    }

    pub fn receives(&self, device: &Device, facts: Vec<Fact>) {
        let device = device.clone();
        self.meanwhile(move || give(&device, &facts));
    }
}

impl Signer for SlowKey {
    fn key(&self) -> Key {
        self.signer.key()
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, SignError> {
        let happens = self.meanwhile.lock().unwrap().take();
        happens.into_iter().for_each(|happens| happens());
        self.signer.sign(message)
    }
}

fn keys(members: &[Member]) -> Vec<Key> {
    members.iter().map(Member::key).collect()
}

fn has_changed<T>(outcome: &Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Caller(CallerError::RosterChanged(_))))
}

#[test]
fn of_eight_edits_at_once_every_one_that_succeeds_is_in_force() {
    let net = Network::new();
    let name = &net.teams[0][0].scope;
    let (admin, leaving) = (net.device(&net.teams[0][0], &[]), [(); 8].map(|()| net.new_key().key()));
    for _ in 0..20 {
        admin.sign_roster(name.clone(), None, leaving.to_vec(), SignAnyway).unwrap();
        let start = Barrier::new(leaving.len());
        let remove = |key: Key| {
            start.wait();
            let read = admin.roster_to_edit(name).unwrap();
            let members = read.in_force.unwrap().members.into_iter().filter(|one| *one != key).collect();
            let outcome = admin.edit_roster(name.clone(), read.basis, None, members, SignAnyway);
            assert!(outcome.is_ok() || has_changed(&outcome), "{outcome:?}");
            outcome.is_ok()
        };
        let removed = thread::scope(|scope| {
            leaving.map(|key| scope.spawn(move || remove(key))).map(|one| one.join().unwrap())
        });
        let now = admin.roster_to_edit(name).unwrap();
        assert!(removed.contains(&true) && !now.is_in_conflict);
        assert_eq!(leaving.map(|key| !now.in_force.as_ref().unwrap().lists(&key)), removed);
    }
}

#[test]
fn nothing_is_stored_if_the_roster_changes_after_it_is_read_or_while_the_key_signs() {
    let net = Network::new();
    let (team, standby) = (&net.teams[0], net.enroll(&net.coordinators[0], Role::Admin));
    let name = &team[0].scope;
    let by_standby = |version, count| standby.roster(name.as_str(), version, &Vec::from_iter(&team[..count]));
    let history = [standby.enrollment(), net.roster(&team[0], 1, &team[..4]), by_standby(5, 6)];
    let changes = [
        vec![by_standby(6, 5)],
        vec![by_standby(5, 5)],
        vec![by_standby(6, 3), by_standby(6, 5)],
        vec![net.revoke(&net.root, &standby)],
        // The highest version is as it was, and only the members differ.
        vec![net.revoke(&net.root, &standby), net.roster(&team[0], 5, &team[..3])],
    ];
    for (change, is_while_signing) in changes.iter().flat_map(|one| [(one, false), (one, true)]) {
        let (key, admin) = SlowKey::device(&net, &team[0], &history);
        let (basis, before) = (admin.roster_to_edit(name).unwrap().basis, held(&admin).len());
        if is_while_signing {
            key.receives(&admin, change.clone())
        } else {
            give(&admin, change)
        }
        let edit = |basis| admin.edit_roster(name.clone(), basis, None, keys(&team[1..6]), Refuse);
        assert!(has_changed(&edit(basis)), "{change:?}");
        assert_eq!(held(&admin).len(), before + change.len());
        edit(admin.roster_to_edit(name).unwrap().basis).unwrap();
    }
}

#[test]
fn a_copy_of_the_roster_or_another_teams_roster_stops_no_edit() {
    let net = Network::new();
    let (team, name) = (&net.teams[0], &net.teams[0][0].scope);
    let (key, admin) = SlowKey::device(&net, &team[0], &[net.roster(&team[0], 1, team)]);
    let basis = admin.roster_to_edit(name).unwrap().basis;
    let copy = net.root.roster(name.as_str(), 1, &Vec::from_iter(team));
    key.receives(&admin, vec![copy, net.roster(&net.teams[1][0], 1, team)]);
    admin.edit_roster(name.clone(), basis, None, keys(&team[..2]), Refuse).unwrap();
}

#[test]
fn a_whole_list_follows_a_roster_that_comes_while_the_key_signs() {
    let net = Network::new();
    let (team, name) = (&net.teams[0], &net.teams[0][0].scope);
    let (key, admin) = SlowKey::device(&net, &team[0], &[]);
    key.receives(&admin, vec![net.root.roster(name.as_str(), 1, &[&team[3]])]);
    let signed = admin.sign_roster(name.clone(), None, keys(&team[..2]), Refuse).unwrap();
    assert_eq!(admin.roster(name).unwrap().unwrap().id, signed.id());
}

#[test]
fn no_roster_is_stored_if_the_device_is_cut_off_or_goes_stale_while_the_key_signs() {
    let net = Network::new();
    let (team, name) = (&net.teams[0], &net.teams[0][0].scope);
    let (key, admin) = SlowKey::device(&net, &team[0], &[]);
    let clock = net.clock.clone();
    key.meanwhile(move || clock.advance(Duration::from_secs(7 * 24 * 60 * 60)));
    assert!(matches!(admin.sign_roster(name.clone(), None, keys(team), Refuse), Err(Error::Stale(_))));

    key.receives(&admin, vec![net.revoke(&net.root, &net.coordinators[0])]);
    let outcome = admin.sign_roster(name.clone(), None, keys(team), SignAnyway);
    assert!(matches!(outcome, Err(Error::Caller(CallerError::NotEntitled))));
}

#[test]
fn no_enrollment_is_stored_if_the_device_is_cut_off_while_the_key_signs() {
    let net = Network::new();
    let team = &net.teams[0];
    for call in 0..3 {
        let (key, admin) = SlowKey::device(&net, &team[0], &[team[1].enrollment()]);
        let newcomer = net.enroll(&team[0], Role::Device);
        let consent =
            Consent::sign(&newcomer.secret, admin.network(), admin.key(), Guardians::default()).unwrap();
        let before = held(&admin).len();
        key.receives(&admin, vec![net.revoke(&net.root, &net.coordinators[0])]);
        let outcome = match call {
            0 => admin.enroll(consent, Role::Device, None, SignAnyway).map(drop),
            1 => admin.enroll_all(vec![(consent, Terms::new(Role::Device))], SignAnyway).map(drop),
            _ => admin.raise_allowance(&team[1].key(), 900, SignAnyway).map(drop),
        };
        assert!(matches!(outcome, Err(Error::Caller(CallerError::NotEntitled))), "{call}: {outcome:?}");
        assert_eq!(held(&admin).len(), before + 1);
    }
}

/// The test kit's clock has no date.
struct Dated(Arc<dyn Clock>);

impl Clock for Dated {
    fn uptime(&self) -> Duration {
        self.0.uptime()
    }

    fn date(&self) -> u32 {
        1_800_000_000 + self.uptime().as_secs() as u32
    }
}

/// The thief tries each version around the highest that is followed.
#[test]
fn no_version_of_a_thiefs_keeps_two_admins_from_taking_turns_once_it_is_revoked() {
    for offset in [-2, -1, 0, 1, 1 << 62] {
        let net = Network::new();
        let (team, name) = (&net.teams[0], &net.teams[0][0].scope);
        let (thief, clock) =
            (net.enroll(&net.coordinators[0], Role::Admin), Arc::new(Dated(net.platform().clock)));
        let version = u64::wrapping_add_signed((1 << 63) + (u64::from(clock.date()) << 30), offset);
        let admins = [&team[0], &net.coordinators[0]].map(|admin| {
            let platform = Platform { clock: clock.clone(), ..net.platform() };
            let device = open_caught_up(platform, &net.root, admin.identity(), settings());
            give(&device, &[thief.enrollment(), thief.roster(name.as_str(), version, &[&thief])]);
            device
        });
        let sign = |admin: &Device| admin.sign_roster(name.clone(), None, keys(team), SignAnyway);
        assert_eq!(sign(&admins[0]).is_ok(), offset <= 0);

        give(&admins[0], &[net.revoke(&net.root, &thief)]);
        net.clock.advance(Duration::from_secs(1));
        for admin in admins.iter().cycle().take(6) {
            meet(&admins[0], &admins[1]);
            sign(admin).unwrap();
        }
    }
}

/// Bug 10902.
#[test]
fn the_basis_of_an_edit_does_not_depend_on_the_order_in_which_a_conflict_came() {
    let [root, ..] = roots();
    let [one, other, third] = ["one", "other", "third"].map(|name| root.enroll(name, Role::Device, "n"));
    let basis_after = |lists: [&Member; 2]| {
        let phone = lists
            .iter()
            .fold(Phone::caught_up(&root), |phone, member| phone.holding(&[root.roster("n", 1, &[member])]));
        phone.trust().unwrap().roster_to_edit(&scope("n")).unwrap().basis
    };
    assert_eq!(basis_after([&one, &other]), basis_after([&other, &one]));
    assert_ne!(basis_after([&one, &other]), basis_after([&one, &third]));
}
