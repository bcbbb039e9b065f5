//! The frozen formats. Devices in the field never upgrade together, and papers lie in safes for years.
//!
//! `version-3.json` was written once, and is never to be edited or made again. If a test here fails, the
//! change is wrong. A new version of a format gets a file of its own beside it, from
//! `cargo test -p meetsync --test library -- --ignored freeze_facts`. The protocol is in `wire`.

mod awaited;
mod conversion;
mod migration;
mod obsolete;
mod partial;
mod planned_flip;
mod released;
pub mod stores;
mod wire;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use meetsync::fact::{
    Body, Consent, Enrollment, Fact, Guardians, Key, Kind, RescueProof, Role, Roster, file,
};
use meetsync::platform::{Entropy, MemoryDisk};
use meetsync::ticket::{Cosigned, Invitation, Petition, Request, Ticket, TicketError, Welcome};
use meetsync::{Credentials, Device, Identity, Intake, Platform, Side, Standing};
use meetsync_admin::bundle::{self, Bundle, Paper};
use meetsync_testkit::{key, members_secret, roots, scope, secret};
use serde::{Deserialize, Serialize};

use crate::support::{Phone, settings};

#[derive(Serialize, Deserialize)]
struct Frozen<F = Fact> {
    /// Each with a name, and after its `via`.
    facts: Vec<(String, F)>,
    tickets: BTreeMap<String, String>,
    #[serde(with = "hex")]
    credentials: Vec<u8>,
    #[serde(with = "hex")]
    knock: Vec<u8>,
    #[serde(with = "hex")]
    answer: Vec<u8>,
}

static FROZEN: LazyLock<Frozen> =
    LazyLock::new(|| serde_json::from_str(include_str!("version-3.json")).unwrap());

fn path_of(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/library/frozen").join(name)
}

fn fact(name: &str) -> &'static Fact {
    &FROZEN.facts.iter().find(|(its_name, _)| its_name == name).unwrap().1
}

/// Reads a ticket, which must be written back as it was.
fn ticket<T: Ticket>() -> T {
    let ticket = T::parse(&FROZEN.tickets[T::KIND]).unwrap();
    assert_eq!(ticket.to_text(), FROZEN.tickets[T::KIND]);
    ticket
}

fn facts_in(bundle: &[u8]) -> Vec<Fact> {
    let parts: Vec<u8> = bundle::Reader::new(bundle).unwrap().flat_map(Result::unwrap).collect();
    file::entries(&parts).map(|entry| Fact::decode(entry.unwrap()).unwrap()).collect()
}

fn signed_today() -> Vec<(&'static str, Fact)> {
    let [root, second, third] = roots();
    let admin =
        root.enroll_guarded("admin", Role::Admin, "north", Guardians::new([second.key(), third.key()], 2));
    let tablet = admin.enroll("tablet", Role::Device, "north/team-17");
    let subkey = tablet.enroll("subkey", Role::Subkey, "north/team-17");
    let stolen =
        root.enroll_guarded("stolen", Role::Admin, "south", Guardians::new([second.key(), third.key()], 2));
    let plain = tablet.enrollment().as_enrollment().unwrap().clone();
    let labelled = Enrollment { label: "Zoë's 平板".parse().ok(), allowance_mb: 300, ..plain };
    let [retired, lost, unseen] =
        ["retired", "lost", "unseen"].map(|name| admin.enroll(name, Role::Device, "north"));
    let crowd = (0..520u16).map(|n| Key(blake3::hash(&n.to_be_bytes()).into()));
    vec![
        ("charter", root.charter.clone()),
        ("admin with guardians", admin.enrollment()),
        ("device", tablet.enrollment()),
        ("device with a label and an allowance", admin.sign(Body::Enrollment(labelled))),
        ("subkey", subkey.enrollment()),
        ("stolen admin", stolen.enrollment()),
        ("roster", admin.roster("north/team-17", 7, &[&tablet])),
        ("roster signed by its hash", admin.sign(Body::Roster(Roster::new(scope("north"), 1, crowd)))),
        ("revocation by the key", retired.revoke(&retired)),
        ("revocation by a sponsor", tablet.revoke(&subkey)),
        ("revocation from further up", root.revoke(&lost)),
        ("revocation by guardians", second.revoke_with(&stolen, &[&third])),
        ("revocation by roots", root.revoke_with(&third, &[&second])),
        ("notice", admin.notice(&admin.revoke(&unseen))),
        ("unknown kind", tablet.sign(Body::Unknown { kind: 255, bytes: b"from a later version".to_vec() })),
    ]
}

fn tickets_today(fact: impl Fn(&str) -> Fact, credentials: &Credentials) -> BTreeMap<String, String> {
    fn entry<T: Ticket>(ticket: T) -> (String, String) {
        (T::KIND.to_owned(), ticket.to_text())
    }
    let (network, sponsor) = (fact("charter").id(), key("admin"));
    let [author, guardian] = [1, 2].map(|root| Phone::of(&roots()[root]).holding(&[fact("stolen admin")]));
    let plan = author.plan_revocation(key("stolen")).unwrap();
    let cosignature = guardian.cosign(&plan).unwrap();
    let paper = author.revoke_later(&plan, vec![cosignature]).unwrap();
    BTreeMap::from([
        entry(
            Invitation::new(&fact("charter"), &secret("admin"), Guardians::new([key("root1")], 1)).unwrap(),
        ),
        entry(Request {
            network,
            sponsor,
            consent: Consent::sign(&secret("tablet"), network, sponsor, Guardians::default()).unwrap(),
            name: "ana".parse().ok(),
            rescue: Some(RescueProof::sign(&secret("old tablet"), network, key("tablet")).unwrap()),
        }),
        entry(Welcome::new(credentials, &[key("tablet")])),
        entry(Bundle { bytes: bundle::encode(&[fact("revocation by guardians")]).unwrap() }),
        entry(Paper { bundle: bundle::encode(&paper).unwrap() }),
        entry(Petition { network, plan: plan.clone() }),
        entry(Cosigned { plan, cosignature }),
    ])
}

fn credentials(fact: impl Fn(&str) -> Fact) -> Credentials {
    let chain = ["admin with guardians", "device"].map(&fact).into();
    Credentials { charter: fact("charter"), chain, members_secret: Some(members_secret()) }
}

#[test]
#[ignore = "writes the fixture of a new version, once"]
fn freeze_facts_and_tickets_of_this_version() {
    let facts: Vec<_> = signed_today().into_iter().map(|(name, fact)| (name.to_owned(), fact)).collect();
    let fact = |name: &str| facts.iter().find(|(its_name, _)| its_name == name).unwrap().1.clone();
    let (credentials, version) = (credentials(fact), fact("charter").bytes()[0]);
    let knock = newcomer().meet(Side::Dialer).unwrap().transmit().unwrap();
    let frozen = Frozen {
        tickets: tickets_today(fact, &credentials),
        credentials: credentials.encode().to_vec(),
        answer: answer_to(&knock),
        knock,
        facts,
    };
    let text = serde_json::to_string_pretty(&frozen).unwrap() + "\n";
    std::fs::write(path_of(&format!("version-{version}.json")), text).unwrap();
}

#[test]
fn facts_are_still_signed_and_read_in_the_same_way() {
    let today = signed_today();
    assert_eq!(today.len(), FROZEN.facts.len());
    for (name, today) in today {
        assert_eq!(
            (today.bytes(), today.statement()),
            (fact(name).bytes(), fact(name).statement()),
            "{name}"
        );
    }
    assert_eq!(
        fact("charter").id().to_string(),
        "734602a15245b89a18e5c7a7137bbd691cdf4156a9d285ab596a105149aa0c5c"
    );
}

#[test]
fn facts_still_give_the_same_verdicts() {
    let facts: Vec<Fact> = FROZEN.facts[1..].iter().map(|(_, fact)| fact.clone()).collect();
    let phone = Phone::of(&roots()[0]);
    assert_eq!(phone.add(&facts), vec![Intake::Stored; facts.len()]);
    assert_eq!(["admin", "tablet"].map(|name| phone.standing(key(name))), [Standing::Trusted; 2]);
    let revoked = ["retired", "subkey", "lost", "stolen", "root2", "unseen"];
    assert_eq!(revoked.map(|name| phone.standing(key(name))), [Standing::Revoked; 6]);
    assert!(phone.trust().unwrap().looks_allowed(&key("tablet"), &scope("north/team-17")).unwrap());
    assert_eq!(phone.trust().unwrap().apparent_roster(&scope("north")).unwrap().unwrap().members.len(), 520);
}

#[test]
fn the_tickets_of_joining_are_still_read() {
    let (invitation, request) = (ticket::<Invitation>(), ticket::<Request>());
    assert_eq!((&invitation.charter().unwrap(), invitation.sponsor), (fact("charter"), key("admin")));
    assert_eq!(invitation.guardians, Guardians::new([key("root1")], 1));
    assert_eq!(request.check(fact("charter").id(), key("admin")), Ok(Some(key("old tablet"))));
    assert_eq!(request.name, "ana".parse().ok());
    let enrollment = Enrollment::new(request.consent, Role::Device, scope("north/team-17"));
    assert_eq!(Some(&enrollment), fact("device").as_enrollment());

    let expected = credentials(|name| fact(name).clone());
    assert_eq!(ticket::<Welcome>().credentials_for(Arc::new(secret("tablet"))).as_ref(), Ok(&expected));
    assert_eq!(*expected.encode(), FROZEN.credentials);
    assert_eq!(Credentials::decode(&FROZEN.credentials), Ok(expected));
}

#[test]
fn the_tickets_of_revoking_are_still_read() {
    let revocation = fact("revocation by guardians");
    assert_eq!(facts_in(&ticket::<Bundle>().bytes), std::slice::from_ref(revocation));
    let paper = facts_in(&ticket::<Paper>().bundle);
    assert_eq!(paper.iter().map(Fact::kind).collect::<Vec<_>>(), [Kind::Notice, Kind::Revocation]);
    assert_eq!(Phone::of(&roots()[0]).holding(&paper).standing(key("stolen")), Standing::Revoked);

    let guardian = Phone::of(&roots()[1]).holding(&[fact("stolen admin").clone()]);
    let plan = ticket::<Petition>().plan_in(guardian.network()).unwrap();
    assert_eq!(plan, guardian.plan_revocation(key("stolen")).unwrap());
    let cosigned = ticket::<Cosigned>();
    assert_eq!(cosigned.plan, plan);
    assert_eq!(guardian.revoke(&plan, vec![cosigned.cosignature]).unwrap().body(), revocation.body());
}

/// Makes a device's reply key the same on every run.
struct Fixed;

impl Entropy for Fixed {
    fn seed(&self) -> std::io::Result<[u8; 32]> {
        Ok([5; 32])
    }
}

fn newcomer() -> Device {
    let platform = Platform { entropy: Arc::new(Fixed), ..Platform::on(Arc::new(MemoryDisk::default())) };
    Device::open(platform, Identity { members_secret: None, ..roots()[1].identity() }, settings()).unwrap()
}

fn answer_to(knock: &[u8]) -> Vec<u8> {
    let mut listener = Phone::of(&roots()[0]).meet(Side::Listener).unwrap();
    listener.receive(knock);
    listener.transmit().unwrap()
}

#[test]
fn an_old_knock_is_still_answered_and_an_old_answer_still_opened() {
    for answer in [answer_to(&FROZEN.knock), FROZEN.answer.clone()] {
        let newcomer = newcomer();
        newcomer.meet(Side::Dialer).unwrap().receive(&answer);
        assert_eq!(newcomer.members_secret(), Some(&members_secret()));
    }
}

#[test]
fn line_breaks_do_no_harm_but_any_slip_is_caught() {
    let text = &FROZEN.tickets[Request::KIND];
    for at in 0..text.len() {
        let (before, after) = text.split_at(at);
        assert!(Request::parse(&format!("{before}\r\n {after}")).is_ok());
        let slip = if after.starts_with('a') { 'b' } else { 'a' };
        assert!(Request::parse(&format!("{before}{slip}{}", &after[1..])).is_err());
        assert!(Request::parse(before).is_err());
    }
}

#[test]
fn a_later_ticket_may_add_fields_and_a_later_version_is_named() {
    let bundle = |payload: &[u8]| {
        let bytes = [payload, &crc32fast::hash(payload).to_le_bytes()].concat();
        let body = base64::Engine::encode(&base64::engine::general_purpose::URL_SAFE_NO_PAD, bytes);
        Bundle::parse(&format!("meetsync-bundle:{body}")).map(|bundle| bundle.bytes)
    };
    assert_eq!(bundle(&[3, 1, 42, 9, 9]), Ok(vec![42]));
    assert_eq!(bundle(&[4, 1, 42]), Err(TicketError::UnknownVersion("bundle")));
}
