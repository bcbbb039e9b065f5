//! What a leaver's thief has signed must not outlast the leaver, unless the successor's plan showed it.

use meetsync::fact::{Body, Fact, Role, Roster};
use meetsync::ticket::Invitation;
use meetsync::{Allowances, CallerError, Device, Error, Need, Settings, Takeover, WhenStale};
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network, scope};

use crate::support::{complete, device};

/// The coordinator of `r0` leaves. The admin of `r0/t0` has consented to the successor.
struct Handover {
    net: Network,
    successor: Device,
    /// A device directly below the leaver, which has consented too.
    tablet: Member,
}

impl Handover {
    fn new() -> Self {
        let net = Network::new();
        let (leaver, heir) = (&net.coordinators[0], net.admin(&net.root, "r0"));
        let tablet = net.enroll(leaver, Role::Device);
        let history =
            [heir.enrollment(), tablet.enrollment(), net.roster(&net.teams[0][0], 1, &net.teams[0])];
        let successor = device(&net, &heir, &history);
        let invitation = Invitation::new(&heir.charter, &heir.secret, Default::default()).unwrap();
        for member in [&net.teams[0][0], &tablet] {
            let own = device(&net, member, &history);
            own.consent_to_successor(&leaver.key(), &invitation, WhenStale::SignAnyway, || true).unwrap();
            complete(&own, &successor);
        }
        Self { net, successor, tablet }
    }

    fn leaver(&self) -> &Member {
        &self.net.coordinators[0]
    }

    fn admin(&self) -> &Member {
        &self.net.teams[0][0]
    }

    /// The thief signs these with the leaver's key, and they reach the successor in a meeting.
    fn plant(&self, facts: &[Fact]) {
        complete(&device(&self.net, &self.net.teams[20][4], facts), &self.successor);
    }

    fn plan(&self) -> Option<Takeover> {
        self.successor.plan_takeover(&self.leaver().key()).ok()
    }

    /// The successor accepts `plan`, and the leaver is revoked. Returns what the plan showed, as JSON.
    fn accept(&self, plan: Option<Takeover>) -> String {
        if let Some(plan) = &plan {
            self.successor.take_over(&self.leaver().key(), &plan.keys, plan.basis).ok();
        }
        give(&self.successor, &[self.net.revoke(&self.net.root, self.leaver())]);
        complete(&device(&self.net, &self.net.teams[22][4], &[]), &self.successor);
        serde_json::to_string(&plan).unwrap()
    }

    fn is_admin(&self, member: &Member, team: &str) -> bool {
        self.successor.check_access(&member.key(), &scope(team), Need::Admin).is_ok()
    }

    /// A roster of team 3 that lists only `member`, who belongs to another region.
    fn roster_with(&self, member: &Member) -> Fact {
        self.net.sign(self.leaver(), Body::Roster(Roster::new(scope("r0/t3"), 99, [member.key()])))
    }

    fn may_act(&self, member: &Member) -> bool {
        matches!(self.successor.is_allowed(&member.key(), &scope("r0/t3")), Ok(true))
    }
}

#[test]
fn control_an_honest_handover_keeps_the_terms() {
    let handover = Handover::new();
    handover.accept(handover.plan());
    assert!(handover.is_admin(handover.admin(), "r0/t0") && !handover.is_admin(handover.admin(), "r0/t3"));
    assert!(handover.successor.is_trusted(&handover.tablet.key()).unwrap());
}

#[test]
fn a_teams_admin_does_not_become_one_of_the_whole_region_unseen() {
    let handover = Handover::new();
    let wider = handover.leaver().amend_on(7, handover.admin(), |terms| terms.scope = scope("r0"));
    handover.plant(&[wider.enrollment()]);
    let shown = handover.accept(handover.plan());
    assert!(!handover.is_admin(handover.admin(), "r0/t3") || shown.contains("\"r0\""), "the plan: {shown}");
}

#[test]
fn a_tablet_does_not_become_an_admin_unseen() {
    let handover = Handover::new();
    let promoted = handover.leaver().amend_on(7, &handover.tablet, |terms| terms.role = Role::Admin);
    handover.plant(&[promoted.enrollment()]);
    let shown = handover.accept(handover.plan());
    assert!(!handover.is_admin(&handover.tablet, "r0/t3") || shown.contains("\"r0\""), "the plan: {shown}");
}

#[test]
fn an_allowance_is_not_raised_unseen() {
    const MB: u32 = 4_000_000;
    let handover = Handover::new();
    let raised = handover.leaver().amend_on(7, handover.admin(), |terms| terms.allowance_mb = MB);
    handover.plant(&[raised.enrollment()]);
    let shown = handover.accept(handover.plan());
    let signed = meetsync_admin::DeviceExt::arrivals(&handover.successor, 0, usize::MAX).unwrap().facts;
    let is_copy = |fact: &Fact| {
        fact.author() == handover.successor.key()
            && fact.as_enrollment().is_some_and(|terms| terms.allowance_mb == MB)
    };
    assert!(!signed.iter().any(is_copy) || shown.contains(&MB.to_string()), "the plan: {shown}");
}

#[test]
fn a_planted_roster_lets_nobody_in_whom_the_plan_did_not_name() {
    let handover = Handover::new();
    let accomplice = &handover.net.teams[1][4];
    handover.plant(&[handover.roster_with(accomplice)]);
    let shown = handover.accept(handover.plan());
    assert!(
        !handover.may_act(accomplice) || shown.contains(&accomplice.key().to_string()),
        "the plan: {shown}"
    );
}

/// The plan named no team at all. The daemon goes on meeting while a person reads it.
#[test]
fn a_roster_that_arrives_after_the_plan_was_shown_is_not_signed() {
    let handover = Handover::new();
    let (plan, accomplice) = (handover.plan(), &handover.net.teams[1][4]);
    handover.plant(&[handover.roster_with(accomplice)]);
    let shown = handover.accept(plan);
    assert!(!handover.may_act(accomplice), "the plan: {shown}");
}

#[test]
fn a_successor_needs_room_for_what_the_keys_below_will_sign_again() {
    let net = Network::new();
    let (leaver, admin, heir) = (&net.coordinators[0], &net.teams[0][0], net.admin(&net.root, "r0"));
    let mut history = vec![heir.enrollment()];
    history.extend((1..=2500).map(|version| net.roster(admin, version, &net.teams[0])));
    let allowances = Allowances { region_bytes: 1_000_000, ..Allowances::default() };
    let raise = |member, mb| net.root.amend_on(1 << 20, member, |terms| terms.allowance_mb = mb).enrollment();
    history.insert(0, raise(leaver, 4));
    let successor = net.device_with(&heir, &history, Settings { allowances, ..Settings::default() });
    let own = device(&net, admin, &history);
    let invitation = Invitation::new(&heir.charter, &heir.secret, Default::default()).unwrap();
    own.consent_to_successor(&leaver.key(), &invitation, WhenStale::SignAnyway, || true).unwrap();
    complete(&own, &successor);
    let refused = successor.plan_takeover(&leaver.key()).map(|plan| plan.keys);
    let Err(Error::Caller(CallerError::NoRoomToTakeOver { key, needs_mb })) = refused else {
        panic!("{refused:?}")
    };
    assert_eq!(key, heir.key());

    give(&own, &[raise(&heir, needs_mb.try_into().unwrap())]);
    complete(&own, &successor);
    let plan = successor.plan_takeover(&leaver.key()).unwrap();
    successor.take_over(&leaver.key(), &plan.keys, plan.basis).unwrap();
    complete(&own, &successor);
    assert!(own.follow_handovers().unwrap() > 2500);
    complete(&own, &successor);
    assert!(successor.is_allowed(&net.teams[0][1].key(), &admin.scope).unwrap());
    assert!(successor.plan_takeover(&leaver.key()).unwrap().is_empty());
}
