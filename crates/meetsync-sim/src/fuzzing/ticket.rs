//! Tickets that anyone has written, under a good checksum, and what a device then does with each.
//!
//! An input is one byte that picks the kind, and then the ticket's version and value.

use std::sync::LazyLock;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use itertools::Itertools;
use meetsync::fact::{Consent, Cosignature, Guardians, RescueProof, Role};
use meetsync::ticket::{self, Cosigned, Invitation, Petition, Request, Ticket, Welcome};
use meetsync::{Standing, WhenStale};
use meetsync_admin::DeviceExt;
use meetsync_admin::bundle::{self, Bundle, Paper};
use meetsync_testkit::{Member, members_secret};

use super::decoders;
use super::fixture::{FIXTURE, OWNER, owner};
use crate::world::genesis::GENESIS;
use crate::world::genesis::unenrolled;

const KINDS: [&str; 7] = [
    Invitation::KIND,
    Request::KIND,
    Welcome::KIND,
    Bundle::KIND,
    Paper::KIND,
    Petition::KIND,
    Cosigned::KIND,
];
/// The owner is its guardian.
const WARD: &str = "south";
/// It cannot be revoked without a cosigner.
const ROOT: &str = "root-2";
const WELCOMED: &str = "phone-a2";
const RESCUED: &str = "phone-c1";

static NEWCOMER: LazyLock<Member> = LazyLock::new(|| unenrolled("newcomer"));

pub fn take(input: &[u8]) {
    let Some((kind, payload)) = input.split_first() else { return };
    let checked = [payload, &crc32fast::hash(payload).to_le_bytes()].concat();
    let sound =
        format!("meetsync-{}:{}", KINDS[usize::from(*kind) % KINDS.len()], URL_SAFE_NO_PAD.encode(checked));
    for text in [sound.as_str(), &String::from_utf8_lossy(input)] {
        with(text, check_invitation);
        with(text, check_request);
        with(text, check_welcome);
        with(text, |Bundle { bytes }| decoders::bundle(&bytes));
        with(text, |Paper { bundle }| decoders::bundle(&bundle));
        with(text, check_petition);
        with(text, check_cosigned);
    }
}

/// Later releases may append fields, so a ticket has many texts. All must say the same.
fn with<T: Ticket>(text: &str, check: impl FnOnce(T)) {
    let Ok(ticket) = T::parse(text) else { return };
    let plain = ticket.to_text();
    assert_eq!(ticket::kind(&plain), Some(T::KIND));
    assert_eq!(T::parse(&plain).map(|again| again.to_text()), Ok(plain));
    check(ticket);
}

fn check_invitation(given: Invitation) {
    assert_eq!(given.charter().is_ok(), given.to_text() == invitation().to_text());
}

fn check_request(given: Request) {
    let (device, genuine) = (owner(), request());
    let Ok(rescued) = given.check(device.network(), device.key()) else { return };
    assert!(rescued.is_none() || (given.rescue, given.consent.key) == (genuine.rescue, NEWCOMER.key()));
    let is_genuine = given.consent == genuine.consent;
    assert_eq!(device.enroll(given.consent, Role::Device, None, WhenStale::SignAnyway).is_ok(), is_genuine);
}

fn check_welcome(given: Welcome) {
    let Ok(credentials) = given.credentials_for(GENESIS.member(WELCOMED).identity().signer) else { return };
    assert_eq!(credentials.charter, GENESIS.charter);
    assert!(credentials.chain.iter().all(|fact| FIXTURE.registry.find(fact.bytes()).is_some()));
    assert!(credentials.members_secret.is_none_or(|secret| secret == members_secret()));
}

fn check_petition(given: Petition) {
    let Ok(plan) = given.plan_in(GENESIS.charter.id()) else { return };
    let device = owner();
    device.preview(&plan.key).ok();
    let doubt = device.untrusted_asker(&plan).expect("a disk in memory never fails");
    let trust = device.trust().expect("a disk in memory never fails");
    let [asker, target] = [plan.author, plan.key].map(|key| trust.standing(&key).expect("nor here"));
    // An unknown key may ask only as a guardian of the target, or about a target that is unknown too, and only
    // until a key has been revoked.
    let view = trust.view();
    let is_none_revoked = view.revoked_keys(0..view.end(), 1).expect("nor here").is_empty();
    let is_guardian = || {
        trust
            .grants(&plan.key)
            .expect("nor here")
            .iter()
            .any(|grant| grant.guardians.keys.contains(&plan.author))
    };
    let may_ask = asker == Standing::Trusted
        || (asker == Standing::Unknown && is_none_revoked && (target == Standing::Unknown || is_guardian()));
    assert_eq!(doubt, (!may_ask).then_some(asker));
    assert_eq!(device.cosign(&plan).is_ok(), may_ask);
    device.cosign_even_if(&plan, asker).expect("a key in memory always signs");
}

/// The plan is unsigned, so it must not decide what a revocation needs.
fn check_cosigned(Cosigned { plan, cosignature }: Cosigned) {
    let device = owner();
    let is_genuine = cosignature == cosigned().cosignature && plan.key == GENESIS.member(ROOT).key();
    let Ok(revocation) = device.revoke(&plan, vec![cosignature]) else { return };
    assert_eq!(revocation.as_revocation().map(|body| body.key), Some(plan.key));
    assert_eq!(device.trust().and_then(|trust| Ok(trust.standing(&plan.key)?)).ok(), Some(Standing::Revoked));
    let is_other_root = plan.key != device.key() && GENESIS.terms().roots.contains(&plan.key);
    assert!(is_genuine || !is_other_root, "a root was revoked without its cosigner");
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (device, welcomed) = (owner(), GENESIS.member(WELCOMED).key());
    let bytes = bundle::encode(&FIXTURE.news[..3]).expect("it is small");
    let plan = device.plan_revocation(GENESIS.member(WARD).key()).expect("the owner is its guardian");
    let Cosigned { plan: of_root, cosignature } = cosigned();
    owner().revoke(&of_root, vec![cosignature]).expect("the fuzzer must see a revocation");
    let texts = [
        invitation().to_text(),
        request().to_text(),
        Welcome::new(&device.credentials(&welcomed).expect("it is enrolled"), &[welcomed]).to_text(),
        Bundle { bytes: bytes.clone() }.to_text(),
        Paper { bundle: bytes }.to_text(),
        Petition { network: device.network(), plan }.to_text(),
        cosigned().to_text(),
    ];
    let unwrapped = (0..).zip(&texts).map(|(kind, text)| {
        let (_, body) = text.split_once(':').expect("it has a kind");
        let bytes = URL_SAFE_NO_PAD.decode(body).expect("it is Base64");
        [&[kind], &bytes[..bytes.len() - 4]].concat()
    });
    unwrapped.chain(texts.iter().map(|text| text.clone().into_bytes())).collect_vec()
}

fn guardians() -> Guardians {
    Guardians::new(["north", "south"].map(|name| GENESIS.member(name).key()), 1)
}

fn invitation() -> Invitation {
    Invitation::new(&GENESIS.charter, &GENESIS.member(OWNER).secret, guardians())
        .expect("the guardians are sound")
}

fn request() -> Request {
    let (network, sponsor) = (GENESIS.charter.id(), GENESIS.member(OWNER).key());
    let consent = Consent::sign(&NEWCOMER.secret, network, sponsor, guardians()).expect("they are sound");
    let rescue = RescueProof::sign(&GENESIS.member(RESCUED).secret, network, NEWCOMER.key()).ok();
    Request { network, sponsor, consent, name: "tablet-3".parse().ok(), rescue }
}

fn cosigned() -> Cosigned {
    let plan = owner().plan_revocation(GENESIS.member(ROOT).key()).expect("roots guard each other");
    let cosigner = &GENESIS.member("root-1").secret;
    let cosignature = Cosignature::sign(cosigner, GENESIS.charter.id(), plan.author, plan.key);
    Cosigned { plan, cosignature: cosignature.expect("a key in memory always signs") }
}
