//! Who gets the members' secret: in a welcome, or by knocking.

use std::sync::Arc;

use meetsync::fact::{Key, MembersSecret, Role, SecretKey, SignError, Signature, Signer};
use meetsync::platform::MemoryDisk;
use meetsync::ticket::Welcome;
use meetsync::{
    CallerError, Credentials, CredentialsError, Device, Error, Identity, Outcome, Platform, Side,
};
use meetsync_testkit::link::meet;
use meetsync_testkit::{Member, members_secret, roots};

use crate::support::{Phone, settings};

fn open(identity: Identity) -> Result<Device, Error> {
    Device::open(Platform::on(Arc::new(MemoryDisk::default())), identity, settings())
}

/// A device with nothing but its key and an invitation.
fn invited(member: &Member) -> Device {
    open(Identity { chain: Vec::new(), members_secret: None, ..member.identity() }).unwrap()
}

fn knock_of(device: &Device) -> Vec<u8> {
    device.meet(Side::Dialer).unwrap().transmit().unwrap()
}

fn answer_of(device: &Device, knock: &[u8]) -> Vec<u8> {
    let mut session = device.meet(Side::Listener).unwrap();
    knock.iter().for_each(|byte| session.receive(&[*byte]));
    let answer = std::iter::from_fn(|| session.transmit()).flatten().collect();
    assert_eq!(session.finish().peer, None);
    answer
}

#[test]
fn an_enrolled_device_gets_the_secret_and_catches_up_in_its_first_meeting() {
    let [root, second, _] = roots();
    let tablet = root.enroll("tablet", Role::Device, "n");
    let sponsor = Phone::caught_up(&root).holding(&tablet.chain);
    for member in [tablet, second] {
        let new = invited(&member);
        assert_eq!(meet(&new, &sponsor).map(|report| report.outcome), [Outcome::Complete; 2]);
        assert_eq!(new.credentials(&member.key()).unwrap().members_secret, Some(members_secret()));
        let dialed = invited(&member);
        assert_eq!(meet(&sponsor, &dialed).map(|report| report.outcome), [Outcome::Complete; 2]);
        assert_eq!(dialed.members_secret(), Some(&members_secret()));
    }
}

#[test]
fn no_stranger_subkey_revoked_or_cut_off_key_gets_the_secret() {
    let [root, second, third] = roots();
    let stolen = root.enroll("stolen", Role::Admin, "n");
    let cut_off = stolen.enroll("cut off", Role::Device, "n");
    let subkey = root.enroll("subkey", Role::Subkey, "n");
    let revocations = [root.revoke(&stolen), root.revoke_with(&third, &[&second])];
    let sponsor =
        Phone::caught_up(&root).holding(&cut_off.chain).holding(&subkey.chain).holding(&revocations);
    let outsiders = [root.enroll("stranger", Role::Device, "n"), subkey].map(|member| (member, false));
    for (member, was_member) in
        outsiders.into_iter().chain([stolen, cut_off, third].map(|member| (member, true)))
    {
        let new = invited(&member);
        let [dialer, listener] = meet(&new, &sponsor);
        // A former member gets as far as the handshake, under another secret, to be told why it is refused.
        let peers = (was_member.then(|| root.key()), was_member.then(|| member.key()));
        assert_eq!((dialer.outcome, (dialer.peer, listener.peer)), (Outcome::Refused, peers));
        assert_eq!((listener.outcome, listener.facts_sent), (Outcome::Refused, 0));
        assert_eq!(meet(&sponsor, &new)[1].outcome, Outcome::Refused);
        assert_eq!(new.members_secret(), None);
        assert!(sponsor.credentials(&member.key()).ok().is_none_or(|held| held.members_secret.is_none()));
    }
}

/// Claims one key and signs with another. Like a key store, it cannot unseal.
struct Claiming(Key, SecretKey);

impl Signer for Claiming {
    fn key(&self) -> Key {
        self.0
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, SignError> {
        self.1.sign(message)
    }
}

#[test]
fn a_knock_in_a_members_name_needs_its_signature() {
    let [root, second, _] = roots();
    let signer = Arc::new(Claiming(second.key(), SecretKey::from_seed([9; 32])));
    let impostor = open(Identity { signer, members_secret: None, ..second.identity() }).unwrap();
    meet(&impostor, &Phone::caught_up(&root));
    assert_eq!(impostor.members_secret(), None);
}

#[test]
fn every_knock_is_answered_alike_and_no_two_answers_are_the_same() {
    let [root, second, _] = roots();
    let listener = Phone::caught_up(&root);
    let good = knock_of(&invited(&second));
    let knocks =
        [good.clone(), good.clone(), knock_of(&invited(&Member::founder("other"))), vec![0; good.len()]];
    let answers = knocks.map(|knock| answer_of(&listener, &knock));
    // The announcement follows.
    assert!(answers.iter().all(|answer| answer.len() == 178 + 894));
    assert_ne!(answers[0][..34], answers[1][..34]);
}

#[test]
fn two_devices_without_the_secret_swap_facts_only_if_each_trusts_the_other() {
    let [root, second, _] = roots();
    let pair = [invited(&root), invited(&second)];
    assert_eq!(meet(&pair[0], &pair[1]).map(|report| report.outcome), [Outcome::Complete; 2]);
    assert!(pair.iter().all(|device| !device.status().unwrap().has_members_secret));

    // It trusts the root, but the root has never heard of it.
    let stranger = invited(&root.enroll("stranger", Role::Device, "n"));
    let [dialer, listener] = meet(&stranger, &pair[0]);
    assert_eq!([dialer.outcome, listener.outcome], [Outcome::Refused; 2]);
    assert!(dialer.reason.unwrap().starts_with("this device does not have the members' secret"));
    assert!(listener.reason.unwrap().starts_with("the peer does not have the members' secret"));
    let [dialer, listener] = meet(&pair[0], &stranger);
    // The root hears it out, since it might have had a chain to show.
    let reports = [dialer, listener].map(|report| (report.outcome, report.facts_received, report.facts_sent));
    assert_eq!(reports, [(Outcome::Refused, 0, 0); 2]);
}

#[test]
fn a_device_without_the_secret_keeps_little_while_it_waits() {
    let [_, second, _] = roots();
    let mut session = invited(&second).meet(Side::Listener).unwrap();
    for _ in 0..70 {
        session.receive(&[1; 1024]);
        session.transmit();
    }
    assert!(session.is_over());
}

#[test]
fn a_wrong_secret_is_refused() {
    let [root, second, _] = roots();
    let members_secret = Some(MembersSecret::from_bytes([2; 32]));
    assert!(matches!(
        open(Identity { members_secret: members_secret.clone(), ..root.identity() }),
        Err(Error::Caller(CallerError::BadCharter))
    ));
    let forged = Credentials { charter: root.charter.clone(), chain: Vec::new(), members_secret };
    assert_eq!(Credentials::decode(&forged.encode()), Err(CredentialsError::Damaged));
    assert!(invited(&second).adopt(&forged).is_err());
    let welcome = Welcome::new(&forged, &[second.key()]);
    assert_eq!(welcome.credentials_for(second.identity().signer).unwrap().members_secret, None);
}

#[test]
fn only_its_recipient_can_read_the_secret_in_a_welcome() {
    let [root, second, third] = roots();
    let credentials = Phone::of(&root).credentials(&second.key()).unwrap();
    let welcome = Welcome::new(&credentials, &[second.key()]);
    let read_by = |signer| welcome.credentials_for(signer).unwrap().members_secret;
    assert_eq!(read_by(second.identity().signer), Some(members_secret()));
    assert_eq!(read_by(third.identity().signer), None);
    assert_eq!(read_by(Arc::new(Claiming(second.key(), second.secret.clone()))), None);
    let bytes = postcard::to_stdvec(&welcome).unwrap();
    assert!(!bytes.windows(32).any(|window| window == members_secret().expose()));
    assert!(format!("{credentials:?}").contains("MembersSecret(..)"));
}
