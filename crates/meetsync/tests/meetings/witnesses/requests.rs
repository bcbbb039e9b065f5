//! Signed requests: what is let in, why the rest is not, and that what a request carries buys no yes without agreement.

use std::time::Duration;

use coset::cbor::Value;
use coset::{CoseSign1, TaggedCborSerializable};
use meetsync::fact::limits::{MAX_CHAIN, MAX_GUARDIANS, MAX_MEMBERS, MAX_REQUEST_BODY_BYTES};
use meetsync::fact::{Body, Consent, Enrollment, Fact, Guardians, Key, Role, Roster, Scope, Signer};
use meetsync::{AccessError, Allowances, Denial, Device, Error, Need, Outcome, Settings, Staleness};
use meetsync_testkit::network::{count_held, give, held, settings};
use meetsync_testkit::{Member, Network};

use crate::junk::revocations;

const BODY: &[u8] = b"release 20 blankets";

/// A depot that has just had a complete meeting, and answers for the first team.
struct Fixture {
    net: Network,
    depot: Device,
    witness: Device,
    team: Scope,
}

impl Fixture {
    fn new() -> Self {
        Self::with(settings())
    }

    fn with(settings: Settings) -> Self {
        let net = Network::new();
        let history = [net.roster(&net.teams[0][0], 1, &net.teams[0][1..5])];
        let depot = net.device_with(&net.teams[20][4], &history, settings);
        let witness = net.device(&net.teams[21][4], &history);
        let fixture = Self { team: net.teams[0][0].scope.clone(), net, depot, witness };
        fixture.spread(&[]);
        fixture
    }

    fn spread(&self, facts: &[Fact]) {
        give(&self.witness, facts);
        self.net.meet(&self.depot, &self.witness, 30.0).assert_both(Outcome::Complete);
    }

    /// By a device that has met nobody, and holds only its chain and `facts`.
    fn sign(&self, by: &Member, facts: &[Fact], carry: bool) -> Vec<u8> {
        let device = self.net.new_device(by);
        give(&device, facts);
        device
            .sign_request(self.depot.key(), self.depot.challenge().unwrap(), &self.team, BODY, carry)
            .unwrap()
    }

    fn verify(&self, request: &[u8], need: Need) -> Result<Key, Denial> {
        match self.depot.verify_request(request, &self.team, need) {
            Ok(accepted) => {
                assert_eq!(accepted.body, BODY);
                Ok(accepted.signer)
            }
            Err(AccessError::Denied(why)) => Err(why),
            Err(AccessError::NoAnswer(error)) => panic!("{error}"),
        }
    }

    fn staleness(&self, request: &[u8], need: Need) -> Staleness {
        match self.depot.verify_request(request, &self.team, need) {
            Err(AccessError::NoAnswer(Error::Stale(why))) => why,
            other => panic!("it answered {other:?}"),
        }
    }

    /// A device that the depot has not heard of, and the roster that lists it.
    fn newcomer(&self) -> (Member, Fact) {
        let admin = &self.net.teams[0][0];
        let newcomer = self.net.enroll(admin, Role::Device);
        let roster = self.net.roster(admin, 2, std::slice::from_ref(&newcomer));
        (newcomer, roster)
    }

    fn wait(&self, seconds: u64) {
        self.net.clock.advance(Duration::from_secs(seconds));
    }
}

/// What anyone on the way can do, since the signature does not cover it.
fn carrying(request: &[u8], lists: &[(&str, &[Fact])]) -> Vec<u8> {
    let mut cose = CoseSign1::from_tagged_slice(request).unwrap();
    let array = |facts: &[Fact]| Value::Array(facts.iter().map(|fact| fact.bytes().into()).collect());
    let entries = lists.iter().map(|(name, facts)| (coset::Label::Text((*name).into()), array(facts)));
    cose.unprotected.rest = entries.collect();
    cose.to_tagged_vec().unwrap()
}

#[test]
fn each_need_lets_in_whom_it_says_and_a_no_says_why() {
    use Denial::{CutOff, NotAdmin, NotOnRoster, Revoked, Unknown};
    let fixture = Fixture::new();
    let (net, team) = (&fixture.net, &fixture.net.teams[0]);
    let [subkey, unattached_revocation] = [1, 2].map(|sponsor| net.enroll(&team[sponsor], Role::Subkey));
    fixture.spread(&[subkey.enrollment(), unattached_revocation.enrollment()]);
    fixture.spread(&[net.revoke(&team[0], &team[2])]);
    for (signer, expected) in [
        (&team[1], [None, Some(NotAdmin), None]),
        (&subkey, [None, Some(NotAdmin), None]),
        (&team[0], [Some(NotOnRoster), None, None]),
        (&net.coordinators[0], [Some(NotOnRoster), None, None]),
        (&net.root, [Some(NotOnRoster), None, None]),
        (&team[5], [Some(NotOnRoster), Some(NotAdmin), Some(NotOnRoster)]),
        (&net.teams[3][0], [Some(NotOnRoster), Some(NotAdmin), Some(NotOnRoster)]),
        (&team[2], [Some(Revoked); 3]),
        (&unattached_revocation, [Some(CutOff); 3]),
        (&fixture.newcomer().0, [Some(Unknown); 3]),
    ] {
        for (need, denial) in [Need::Member, Need::Admin, Need::MemberOrAdmin].into_iter().zip(expected) {
            assert_eq!(
                fixture.verify(&fixture.sign(signer, &[], false), need),
                denial.map_or(Ok(signer.key()), Err)
            );
        }
    }
    fixture.spread(&[net.depose(0)]);
    assert_eq!(fixture.verify(&fixture.sign(&team[0], &[], true), Need::Admin), Err(Revoked));
}

#[test]
fn a_request_is_good_once_here_and_now() {
    let fixture = Fixture::new();
    let (net, member) = (&fixture.net, &fixture.net.teams[0][1]);
    let [first, in_time, late] = [(); 3].map(|()| fixture.sign(member, &[], false));
    let passed = std::thread::scope(|scope| {
        let racers = [(); 8].map(|()| scope.spawn(|| fixture.verify(&first, Need::Member)));
        racers.map(|racer| racer.join().unwrap())
    });
    assert_eq!(
        passed.iter().filter(|answer| **answer != Err(Denial::Replayed)).collect::<Vec<_>>(),
        [&Ok(member.key())]
    );
    assert_eq!(
        fixture.verify(&carrying(&first, &[("chain", &member.chain)]), Need::Member),
        Err(Denial::Replayed)
    );

    // A peer passes on the depot's challenge as its own, or a request for another team.
    let (signer, challenge) = (net.new_device(member), fixture.depot.challenge().unwrap());
    for (verifier, team) in
        [(fixture.witness.key(), &fixture.team), (fixture.depot.key(), &net.teams[1][0].scope)]
    {
        let relayed = signer.sign_request(verifier, challenge, team, BODY, false).unwrap();
        assert_eq!(fixture.verify(&relayed, Need::Member), Err(Denial::Misaddressed));
    }
    // Nor does a stranger who has overheard a challenge use it up.
    let sign =
        |by: &Device| by.sign_request(fixture.depot.key(), challenge, &fixture.team, BODY, false).unwrap();
    assert_eq!(
        fixture.verify(&sign(&net.new_device(&fixture.newcomer().0)), Need::Member),
        Err(Denial::Unknown)
    );
    let abroad = net.new_device(&Member::founder(member.secret.clone()));
    assert_eq!(fixture.verify(&sign(&abroad), Need::Member), Err(Denial::BadlySigned));
    assert_eq!(fixture.verify(&sign(&signer), Need::Member), Ok(member.key()));

    fixture.wait(118);
    assert_eq!(fixture.verify(&in_time, Need::Member), Ok(member.key()));
    fixture.wait(2);
    assert_eq!(fixture.verify(&late, Need::Member), Err(Denial::Expired));
}

#[test]
fn a_retry_after_two_minutes_learns_that_it_counted() {
    let fixture = Fixture::new();
    let request = fixture.sign(&fixture.net.teams[0][1], &[], false);
    fixture.verify(&request, Need::Member).unwrap();
    fixture.wait(600);
    assert_eq!(fixture.verify(&request, Need::Member), Err(Denial::Replayed));
}

#[test]
fn a_restart_does_not_let_a_request_in_again() {
    let mut fixture = Fixture::new();
    let request = fixture.sign(&fixture.net.teams[0][1], &[], false);
    fixture.verify(&request, Need::Member).unwrap();
    fixture.depot = fixture.net.device(&fixture.net.teams[20][4], &[]);
    fixture.depot.challenge().unwrap();
    assert_eq!(fixture.staleness(&request, Need::Member), Staleness::JustStarted);
    fixture.spread(&[]);
    assert_eq!(fixture.verify(&request, Need::Member), Err(Denial::Forgotten));
}

#[test]
fn no_changed_or_missing_byte_passes() {
    let fixture = Fixture::new();
    let request = fixture.sign(&fixture.net.teams[0][1], &[], false);
    for place in 0..request.len() {
        assert_eq!(fixture.verify(&request[..place], Need::Member), Err(Denial::Malformed));
        for bit in 0..8 {
            let mut changed = request.clone();
            changed[place] ^= 1 << bit;
            let answer = fixture.verify(&changed, Need::Member);
            assert!(matches!(answer, Err(Denial::Malformed | Denial::BadlySigned)), "{place}: {answer:?}");
        }
    }
    assert_eq!(fixture.verify(&[&request[..], &[0]].concat(), Need::Member), Err(Denial::Malformed));
    fixture.verify(&request, Need::Member).unwrap();
}

#[test]
fn a_request_can_carry_what_a_fresh_verifier_lacks() {
    [true, false].into_iter().for_each(carry_what_the_verifier_lacks);
}

fn carry_what_the_verifier_lacks(were_revoked_keys_equal: bool) {
    let fixture = Fixture::new();
    if !were_revoked_keys_equal {
        let (net, signer) = (&fixture.net, &fixture.net.teams[9][4]);
        net.clock.advance(Duration::from_secs(24 * 3600));
        fixture.spread(&[net.revoke(signer, &net.enroll(signer, Role::Subkey))]);
    }
    let (newcomer, roster) = fixture.newcomer();
    let with_roster = std::slice::from_ref(&roster);
    assert_eq!(
        fixture.verify(&fixture.sign(&newcomer, with_roster, false), Need::Member),
        Err(Denial::Unknown)
    );
    assert_eq!(fixture.verify(&fixture.sign(&newcomer, &[], true), Need::Member), Err(Denial::NotOnRoster));
    let request = fixture.sign(&newcomer, with_roster, true);
    if !were_revoked_keys_equal {
        assert_eq!(
            fixture.staleness(&request, Need::Member),
            Staleness::EnrolledSince { key: newcomer.key() }
        );
        // The witness had neither fact, and the request has not used up its challenge.
        fixture.spread(&[]);
    }
    assert_eq!(fixture.verify(&request, Need::Member), Ok(newcomer.key()));

    let (admin, unlisted) = (&fixture.net.teams[0][0], &fixture.net.teams[0][5]);
    let roster = fixture.net.roster(admin, 3, std::slice::from_ref(unlisted));
    assert_eq!(fixture.verify(&fixture.sign(unlisted, &[roster], true), Need::Member), Ok(unlisted.key()));
}

#[test]
fn what_is_carried_never_outweighs_what_the_verifier_knows() {
    let fixture = Fixture::new();
    let (net, team) = (&fixture.net, &fixture.net.teams[0]);
    let (newcomer, roster) = fixture.newcomer();
    let ask = || fixture.verify(&fixture.sign(&newcomer, std::slice::from_ref(&roster), true), Need::Member);
    fixture.spread(&[net.roster(&team[0], 3, &team[1..3])]);
    assert_eq!(ask(), Err(Denial::NotOnRoster));
    fixture.spread(&[net.revoke(&team[0], &newcomer)]);
    assert_eq!(ask(), Err(Denial::Revoked));

    // A revoked admin makes up a device and a roster.
    fixture.spread(&[net.depose(0)]);
    let ((puppet, roster), before) = (fixture.newcomer(), held(&fixture.depot));
    assert_eq!(fixture.verify(&fixture.sign(&puppet, &[roster], true), Need::Member), Err(Denial::CutOff));
    assert_eq!(held(&fixture.depot), before);
}

#[test]
fn nothing_forged_or_beside_the_point_is_taken_from_a_request() {
    let fixture = Fixture::new();
    let (net, team, before) = (&fixture.net, &fixture.net.teams[0], held(&fixture.depot));
    let (newcomer, _) = fixture.newcomer();
    let request = fixture.sign(&newcomer, &[], false);
    let with = |name, facts: &[Fact]| fixture.verify(&carrying(&request, &[(name, facts)]), Need::Member);

    let mut forged = newcomer.enrollment().bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    assert_eq!(with("chain", &[Fact::decode(&forged).unwrap()]), Err(Denial::Unknown));
    let usurped =
        net.sign(&net.teams[3][0], Body::Roster(Roster::new(fixture.team.clone(), 9, [newcomer.key()])));
    assert_eq!(with("roster", &[usurped]), Err(Denial::Unknown));

    assert_eq!(with("chain", &fixture.newcomer().0.chain), Err(Denial::Malformed));
    assert_eq!(
        with("chain", &[fixture.newcomer().0.enrollment(), newcomer.enrollment()]),
        Err(Denial::Malformed)
    );
    assert_eq!(with("chain", &[net.revoke(&team[0], &newcomer)]), Err(Denial::Malformed));
    assert_eq!(with("roster", &[net.roster(&net.teams[3][0], 1, &[])]), Err(Denial::Malformed));
    assert_eq!(with("other", &[fixture.newcomer().1]), Err(Denial::Malformed));
    assert_eq!(held(&fixture.depot), before);
}

#[test]
fn carrying_buys_no_yes_from_a_stale_verifier() {
    let fixture = Fixture::new();
    let (newcomer, roster) = fixture.newcomer();
    fixture.wait(24 * 3600);
    let request = fixture.sign(&newcomer, &[roster], true);
    assert!(matches!(fixture.staleness(&request, Need::MemberOrAdmin), Staleness::Expired { .. }));
    assert!(matches!(fixture.staleness(b"junk", Need::Member), Staleness::Expired { .. }));
    assert_eq!(count_held(&fixture.depot, &[newcomer.enrollment()]), 0);
}

/// The witness knows of the subkey's revocation, but the meeting was cut before it came to that.
#[test]
fn carrying_buys_no_yes_where_the_verifier_has_not_agreed() {
    let mut fixture = Fixture::new();
    let (net, team) = (&fixture.net, &fixture.net.teams[0]);
    fixture.depot = net.device(&net.teams[20][4], &[]);
    let subkeys: Vec<Member> = (0..50).map(|_| net.enroll(&team[1], Role::Subkey)).collect();
    give(&fixture.witness, &revocations(net, &team[1], 8000));
    for subkey in &subkeys {
        give(&fixture.witness, &[subkey.enrollment(), net.revoke(&team[1], subkey)]);
    }
    give(&fixture.witness, &revocations(net, &team[1], 8000));
    net.meet(&fixture.witness, &fixture.depot, 1.5).assert_both(Outcome::Partial);
    assert_eq!(fixture.verify(&fixture.sign(&team[2], &[], true), Need::Member), Ok(team[2].key()));

    let unheard_of = subkeys.iter().filter(|subkey| count_held(&fixture.depot, &[subkey.enrollment()]) == 0);
    let unheard_of: Vec<_> = unheard_of.collect();
    assert!(!unheard_of.is_empty());
    for subkey in unheard_of {
        let why = fixture.staleness(&fixture.sign(subkey, &[], true), Need::MemberOrAdmin);
        assert_eq!(why, Staleness::NotAgreed { subtree: Some(team[1].key()) });
        assert!(fixture.depot.trust().unwrap().looks_allowed(&subkey.key(), &fixture.team).unwrap());
    }
}

#[test]
fn a_yes_for_an_admin_falls_with_its_witness() {
    let fixture = Fixture::new();
    let net = &fixture.net;
    let admin = net.admin(&net.coordinators[0], fixture.team.as_str());
    give(&fixture.depot, &[net.revoke(&net.teams[21][0], &net.teams[21][4])]);
    for signer in [&admin, &net.teams[0][0], &net.teams[0][1]] {
        let why = fixture.staleness(&fixture.sign(signer, &[], true), Need::Admin);
        assert_eq!(why, Staleness::WitnessUntrusted { witness: fixture.witness.key() });
    }
}

#[test]
fn what_requests_carry_is_charged_to_the_allowance() {
    let allowances = Allowances { device_bytes: 3000, ..Allowances::default() };
    let fixture = Fixture::with(Settings { allowances, ..settings() });
    let (net, team, before) = (&fixture.net, &fixture.net.teams[0], held(&fixture.depot).len());
    let mut requests =
        (0..40).map(|_| fixture.sign(&net.enroll(&team[1], Role::Subkey), &[], true)).collect::<Vec<_>>();
    let last = requests.pop().unwrap();
    requests
        .iter()
        .for_each(|request| _ = fixture.depot.verify_request(request, &fixture.team, Need::Member));
    assert!((1..12).contains(&(held(&fixture.depot).len() - before)));
    assert!(matches!(fixture.staleness(&last, Need::Member), Staleness::NotAgreed { .. }));
    assert_eq!(fixture.verify(&fixture.sign(&team[2], &[], true), Need::Member), Ok(team[2].key()));
}

#[test]
fn the_largest_request_that_can_be_signed_is_read() {
    let mut fixture = Fixture::new();
    fixture.team = "t".repeat(128).parse().unwrap();
    let net = &fixture.net;
    let mut signer = net.root.clone();
    for _ in 0..MAX_CHAIN {
        let (secret, guardians) = (net.new_key(), (0..MAX_GUARDIANS).map(|_| net.new_key().key()));
        let consent =
            Consent::sign(&secret, fixture.depot.network(), signer.key(), Guardians::new(guardians, 8));
        let plain = Enrollment::new(consent.unwrap(), Role::Admin, fixture.team.clone());
        let enrollment = Enrollment { label: "l".repeat(64).parse().ok(), allowance_mb: u32::MAX, ..plain };
        signer.chain.push(net.sign(&signer, Body::Enrollment(enrollment)));
        signer.secret = secret;
    }
    let members = (1..MAX_MEMBERS).map(|_| net.new_key().key()).chain([signer.key()]);
    let device = net.new_device(&signer);
    give(&device, &[net.sign(&signer, Body::Roster(Roster::new(fixture.team.clone(), u64::MAX, members)))]);

    let (verifier, challenge) = (fixture.depot.key(), fixture.depot.challenge().unwrap());
    let sign = |bytes| device.sign_request(verifier, challenge, &fixture.team, &vec![0; bytes], true);
    assert!(matches!(sign(MAX_REQUEST_BODY_BYTES + 1), Err(Error::Sign(_))));
    let request = sign(MAX_REQUEST_BODY_BYTES).unwrap();
    fixture.depot.verify_request(&request, &fixture.team, Need::Member).unwrap();
}

/// The vectors are built here by another COSE library, from the description in `docs/requests.md`.
#[test]
fn another_cose_library_makes_the_same_bytes_as_the_vectors() {
    const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/request-vectors.json");
    let root = Member::founder("root");
    let signer = root.enroll("ana", Role::Device, "north/team-17");
    let roster = [root.roster("north/team-17", 1, &[&signer])];
    let (verifier, challenge, team) = (root.key(), meetsync::fact::Challenge([7; 32]), &signer.scope);

    let claims = [(3, verifier.to_string().into()), (9, team.as_str().into()), (10, challenge.0[..].into())];
    let protected = coset::HeaderBuilder::new()
        .algorithm(coset::iana::Algorithm::EdDSA)
        .key_id(signer.key().0.into())
        .value(15, Value::Map(claims.into_iter().map(|(label, value)| (label.into(), value)).collect()))
        .value(16, "application/meetsync-request".into());
    let cose = coset::CoseSign1Builder::new()
        .protected(protected.build())
        .payload(BODY.into())
        .create_signature(&root.charter.id().0, |message| signer.secret.sign(message).unwrap().0.into())
        .build();
    let signed = cose.tbs_data(&root.charter.id().0);
    assert!(!signed.starts_with(b"meetsync"));
    let bare = cose.to_tagged_vec().unwrap();
    let full = carrying(&bare, &[("chain", &signer.chain), ("roster", &roster)]);

    let device = Network::new().new_device(&signer);
    give(&device, &roster);
    assert_eq!(device.sign_request(verifier, challenge, team, BODY, false).unwrap(), bare);
    assert_eq!(device.sign_request(verifier, challenge, team, BODY, true).unwrap(), full);
    assert!(Fact::decode(&bare).is_err());

    let vectors = serde_json::json!({
        "charter": root.charter, "network": root.charter.id(), "signer_seed": hex::encode(signer.secret.seed()),
        "verifier": verifier, "team": team, "challenge": challenge, "body": hex::encode(BODY),
        "to_be_signed": hex::encode(signed), "request": hex::encode(bare), "request_that_carries": hex::encode(full),
    });
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(std::fs::read_to_string(PATH).unwrap(), format!("{vectors:#}\n"));
}
