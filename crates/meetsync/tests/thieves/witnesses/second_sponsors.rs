//! A revocation that a full subtree had no room for ends its key under every sponsor, so the wait for it does too.

use std::time::Duration;

use meetsync::fact::{Body, Bulletin, Fact, Role};
use meetsync::meeting::wire::{List, Message, RevokedIn};
use meetsync::store::Subtree;
use meetsync::{Allowances, Device, Error, Settings, Side, Staleness};
use meetsync_testkit::network::{give, is_revoked, settings};
use meetsync_testkit::{Member, Network, scope};

use crate::by_hand::{Call, raw, subtree_of};
use crate::support::{assert_no_yes, device, dock, says_yes};

const TEAM_BYTES: usize = 400_000;

/// The first team is full on the gate. Its coordinator has a deputy.
struct Scene {
    net: Network,
    deputy: Member,
    /// The team's admin, as the deputy has enrolled her.
    admin_again: Member,
    gate: Device,
}

impl Scene {
    fn with_gate_of(owner: impl Fn(&Network, &Member) -> Member) -> Self {
        let net = Network::new();
        let (admin, deputy) = (&net.teams[0][0], net.admin(&net.root, "r0"));
        let admin_again = net.enroll_again(&deputy, admin, Role::Admin);
        let allowances = Allowances { team_bytes: TEAM_BYTES as u64, ..Default::default() };
        let known = [deputy.enrollment(), admin_again.enrollment()];
        let gate = net.device_with(&owner(&net, &deputy), &known, Settings { allowances, ..settings() });
        let junk = |bytes| net.sign(admin, Body::Unknown { kind: 200, bytes: vec![0; bytes] });
        let filling = (0..13).map(|_| junk(30_000)).chain((0..100).map(|_| junk(60)));
        give(&gate, &Vec::from_iter(filling));
        Self { net, deputy, admin_again, gate }
    }

    fn new() -> Self {
        Self::with_gate_of(|net, _| net.teams[20][4].clone())
    }

    fn admin(&self) -> &Member {
        &self.net.teams[0][0]
    }

    /// New keys of the team, each with its enrollment and its revocation.
    fn revoked(&self, role: Role, count: usize) -> (Vec<Member>, Vec<Vec<Fact>>) {
        let keys = Vec::from_iter((0..count).map(|_| self.net.enroll(self.admin(), role)));
        let groups = keys.iter().map(|it| vec![it.enrollment(), self.net.revoke(self.admin(), it)]).collect();
        (keys, groups)
    }

    /// The gate verifies more revocations than it can keep. Returns the keys of those that it could not.
    fn verified_and_dropped(&self, role: Role, count: usize) -> Vec<Member> {
        let (keys, groups) = self.revoked(role, count);
        self.gate.ledger().deliver(&groups, || ()).unwrap();
        let mut dropped = keys;
        dropped.retain(|key| !self.gate.ledger().store().view().unwrap().is_revoked(&key.key()).unwrap());
        dropped
    }

    /// The gate meets a device that has heard of no revocation, and holds `facts`.
    fn hear(&self, facts: impl IntoIterator<Item = Fact>) {
        let known = [self.deputy.enrollment(), self.admin_again.enrollment()].into_iter().chain(facts);
        self.net.clock.advance(Duration::from_secs(1));
        dock(&self.gate, &device(&self.net, &self.net.teams[23][4], &Vec::from_iter(known)));
    }

    /// `peer` says that it has too many revoked keys in these subtrees to name, and shows none.
    fn hear_of_too_many_in(&self, peer: &Member, subtrees: &[Subtree]) {
        let account = |unnamed| Message::RevokedIn(RevokedIn { named: List::default(), unnamed });
        self.hear([self.net.sign(self.admin(), Body::Unknown { kind: 200, bytes: vec![0; 30_000] })]);
        let mut call = Call::new(peer, Side::Listener, &self.gate);
        let accounts = subtrees.chunks(16).map(|some| account(List(some.to_vec())));
        call.say([raw(&self.admin().subkeys(4))]).listen().say(Vec::from_iter(accounts));
    }

    fn hear_of(&self, keys: &[Member], sponsor: &Member) {
        self.hear(keys.iter().map(|key| self.net.enroll_again(sponsor, key, Role::Device).enrollment()));
    }

    #[track_caller]
    fn assert_no_yes_for(&self, keys: &[Member]) {
        assert!(keys.iter().any(|key| !is_revoked(&self.gate, key)), "the gate has kept them all");
        keys.iter().for_each(|key| assert_no_yes(&self.gate, key));
        assert!(self.net.teams[1..].iter().flatten().all(|member| says_yes(&self.gate, member)));
    }
}

#[test]
fn what_a_carrier_could_not_hand_over_gets_no_yes_through_a_deputy() {
    let scene = Scene::new();
    let (keys, groups) = scene.revoked(Role::Device, 600);
    scene.hear(groups.concat());
    scene.hear_of(&keys, &scene.admin_again);
    scene.assert_no_yes_for(&keys);
    assert!(scene.net.teams[0].iter().all(|member| says_yes(&scene.gate, member)));
}

#[test]
fn nor_once_the_leaver_is_revoked() {
    let scene = Scene::new();
    let (keys, groups) = scene.revoked(Role::Device, 600);
    scene.hear(groups.concat());
    scene.hear([scene.net.revoke(&scene.net.root, &scene.net.coordinators[0])]);
    scene.hear_of(&keys, &scene.admin_again);
    keys.iter().for_each(|key| assert_no_yes(&scene.gate, key));
}

/// Both sponsors of the team's admin are revoked, and only then does a successor take her and the `keys` over. Returns a
/// new key of hers.
fn hand_over_late(scene: &Scene, keys: &[Member]) -> Member {
    let net = &scene.net;
    scene.hear([&net.coordinators[0], &scene.deputy].map(|leaver| net.revoke(&net.root, leaver)));
    let successor = net.admin(&net.root, "r0");
    let admin = net.enroll_again(&successor, scene.admin(), Role::Admin);
    let new = net.enroll(&admin, Role::Device);
    let chain = [&successor, &admin, &new].map(Member::enrollment);
    let copies = keys.iter().map(|key| net.enroll_again(&admin, key, Role::Device).enrollment());
    scene.hear(chain.into_iter().chain(copies));
    keys.iter().for_each(|key| assert_no_yes(&scene.gate, key));
    assert!(says_yes(&scene.gate, &admin) && !says_yes(&scene.gate, &new));
    new
}

#[test]
fn a_wait_on_a_peers_word_takes_in_a_handover_which_comes_later_and_ends_after_a_period() {
    let scene = Scene::new();
    scene.hear_of_too_many_in(&scene.net.teams[23][4], &[subtree_of(scene.admin())]);
    let new = hand_over_late(&scene, &scene.revoked(Role::Device, 600).0);
    scene.net.clock.advance(settings().stale_after);
    scene.hear([]);
    assert!(says_yes(&scene.gate, &new));
}

#[test]
fn so_does_a_wait_for_verified_revocations_which_lasts() {
    let scene = Scene::new();
    let (keys, groups) = scene.revoked(Role::Device, 600);
    scene.hear(groups.concat());
    hand_over_late(&scene, &keys);
    scene.net.clock.advance(settings().stale_after);
    scene.hear([]);
    keys.iter().for_each(|key| assert_no_yes(&scene.gate, key));
}

#[test]
fn a_liars_many_reports_end_no_wait_for_verified_revocations() {
    let scene = Scene::new();
    let (net, keys) = (&scene.net, scene.verified_and_dropped(Role::Device, 300));
    let chains = Vec::from_iter((0..80).map(|_| subtree_of(&net.enroll(scene.admin(), Role::Device))));
    scene.hear_of_too_many_in(&net.teams[9][3], &chains);
    let raise = net.coordinators[0].amend_on(1 << 20, scene.admin(), |terms| terms.allowance_mb = 50);
    give(&scene.gate, &[raise.enrollment()]);
    for _ in 0..2 {
        scene.hear(keys.iter().map(Member::enrollment));
        net.clock.advance(settings().stale_after);
    }
    scene.hear([]);
    scene.assert_no_yes_for(&keys);
}

#[test]
fn nor_if_the_carrier_is_retired_too() {
    let scene = Scene::new();
    let (net, (keys, groups)) = (&scene.net, scene.revoked(Role::Device, 600));
    scene.hear(groups.concat());
    give(&scene.gate, &[&net.coordinators[0], &net.teams[23][4]].map(|it| net.revoke(&net.root, it)));
    let copies = keys.iter().map(|key| net.enroll_again(&scene.admin_again, key, Role::Device).enrollment());
    let chain = [&scene.deputy, &scene.admin_again].map(Member::enrollment);
    dock(&scene.gate, &device(net, &net.root, &Vec::from_iter(chain.into_iter().chain(copies))));
    keys.iter().for_each(|key| assert_no_yes(&scene.gate, key));
}

#[test]
fn a_stolen_leavers_false_account_ends_with_her() {
    let scene = Scene::new();
    let (net, thief) = (&scene.net, &scene.net.coordinators[0]);
    scene.hear_of_too_many_in(thief, &[subtree_of(scene.admin())]);
    let new = net.enroll(&scene.admin_again, Role::Device);
    scene.hear([new.enrollment()]);
    assert!(!says_yes(&scene.gate, &new));
    scene.hear([net.revoke(&net.root, thief)]);
    assert!(says_yes(&scene.gate, &new));
}

#[test]
fn a_verified_revocation_stops_its_key_under_any_sponsor() {
    let scene = Scene::new();
    let keys = scene.verified_and_dropped(Role::Device, 300);
    scene.hear_of(&keys, &scene.net.teams[4][0]);
    scene.assert_no_yes_for(&keys);
}

#[test]
fn the_wait_outlasts_the_leaver_and_ends_with_the_sponsor() {
    // Few enough to be kept by name, and too many for that.
    for count in [300, 700] {
        let scene = Scene::new();
        let (net, keys) = (&scene.net, scene.verified_and_dropped(Role::Device, count));
        let mut others = Vec::from_iter(net.teams[1..].iter().flatten());
        others.retain(|member| !member.subtree().contains(&net.coordinators[0].key()));
        scene.hear([net.revoke(&net.root, &net.coordinators[0])]);
        scene.hear_of(&keys, &scene.admin_again);
        keys.iter().for_each(|key| assert_no_yes(&scene.gate, key));
        assert!(others.iter().all(|member| says_yes(&scene.gate, member)));

        scene.hear([net.revoke(&scene.deputy, &scene.admin_again)]);
        assert_eq!(scene.gate.status().unwrap().partly_stale, None);
    }
}

#[test]
fn the_roster_of_such_a_key_lets_nobody_in() {
    let scene = Scene::new();
    let (net, keys) = (&scene.net, scene.verified_and_dropped(Role::Admin, 300));
    let again = Vec::from_iter(keys.iter().map(|key| net.enroll_again(&scene.admin_again, key, Role::Admin)));
    scene.hear(again.iter().map(Member::enrollment));
    let (stolen, tablet) =
        (again.iter().find(|it| !is_revoked(&scene.gate, it)).unwrap(), &net.teams[0][1..2]);
    scene.hear([stolen.enrollment(), net.roster(stolen, 1, tablet)]);
    let answer = scene.gate.is_allowed(&tablet[0].key(), &stolen.scope);
    assert!(matches!(answer, Err(Error::Stale(Staleness::FactAwaited { .. }))), "{answer:?}");
}

#[test]
fn a_deputys_bulletin_does_not_clear_a_team_whose_revocations_she_awaits() {
    let scene = Scene::with_gate_of(|_, deputy| deputy.clone());
    scene.verified_and_dropped(Role::Device, 300);
    scene.hear([]);
    let [signed] = &scene.gate.sign_bulletins().unwrap()[..] else { panic!("she signs one") };
    let bulletin = Bulletin::parse(signed.body()).unwrap();
    assert!(bulletin.lists(&scene.admin().key()) && !bulletin.lists(&scene.deputy.key()));
}

/// The thief's account has a made-up chain too, which ends in the admin of another team.
#[test]
fn a_false_account_stops_nothing_in_another_team() {
    let scene = Scene::new();
    let (net, thief, other) = (&scene.net, scene.admin(), &scene.net.teams[4][0]);
    let named = |subtree, key: &Member| (subtree, List(vec![*key.key().0.first_chunk().unwrap()]));
    let new = net.enroll(other, Role::Device);
    let account = RevokedIn {
        named: List(vec![named(subtree_of(thief), &new), named(subtree_of(thief), &net.root)]),
        unnamed: List(vec![subtree_of(thief), subtree_of(thief).child(other.key())]),
    };
    scene.hear([net.sign(thief, Body::Unknown { kind: 200, bytes: vec![0; 30_000] })]);
    let mut call = Call::new(thief, Side::Listener, &scene.gate);
    call.say([raw(&thief.subkeys(4))]).listen().say([Message::RevokedIn(account)]);
    drop(call);
    let own = net.enroll(&scene.admin_again, Role::Device);
    scene.hear([new.enrollment(), own.enrollment()]);
    assert!(says_yes(&scene.gate, &new) && !says_yes(&scene.gate, &own));
}

#[test]
fn a_phone_lists_its_teams_members_without_one_who_is_cut_off_unless_that_is_a_members_subkey() {
    let net = Network::new();
    let [admin, owner, mate, ..] = &net.teams[0][..] else { unreachable!() };
    let fallen = net.enroll(admin, Role::Admin);
    let member = net.enroll(&fallen, Role::Device);
    let roster = net.roster(admin, 1, &[owner, mate, &member].map(Member::clone));
    let depot = device(&net, &net.root, &[fallen.enrollment(), member.enrollment(), roster]);
    let keeping = Settings { keep: vec![scope("r0")], ..settings() };
    let phone = Device::join(net.platform(), owner.identity(), keeping).unwrap();
    let again = net.enroll_again(mate, &member, Role::Subkey).enrollment();
    for (news, count) in [(vec![], 3), (vec![net.revoke(admin, &fallen)], 2), (vec![again], 3)] {
        give(&depot, &news);
        dock(&phone, &depot);
        assert_eq!(phone.allowed_members(&admin.scope).unwrap().len(), count);
    }
}

/// It holds no enrollment of that member.
#[test]
fn so_does_a_phone_that_has_joined_or_compacted_since() {
    for is_new in [true, false] {
        let net = Network::new();
        let [admin, owner, mate, ..] = &net.teams[0][..] else { unreachable!() };
        let fallen = net.enroll(admin, Role::Admin);
        let member = net.enroll(&fallen, Role::Device);
        let roster = net.roster(admin, 1, &[owner, mate, &member].map(Member::clone));
        let depot = device(&net, &net.root, &[fallen.enrollment(), member.enrollment(), roster]);
        let keeping = Settings { keep: vec![scope("r0")], ..settings() };
        let phone = Device::join(net.platform(), owner.identity(), keeping).unwrap();
        if !is_new {
            dock(&phone, &depot);
        }
        give(&depot, &[net.revoke(admin, &fallen)]);
        dock(&phone, &depot);
        phone.compact(&mut |_, _| {}).unwrap();
        let again = net.enroll_again(mate, &member, Role::Subkey).enrollment();
        for (news, count) in [(vec![], 2), (vec![again], 3)] {
            give(&depot, &news);
            dock(&phone, &depot);
            assert_eq!(phone.allowed_members(&admin.scope).unwrap().len(), count);
        }
    }
}
