//! Every packed form of a fact, and the fact that it must be rebuilt into.

use meetsync::Side;
use meetsync::fact::{Body, Cosignature, Date, Enrollment, Fact, Guardians, Role, Roster, Signature};
use meetsync::meeting::wire::{List, Member, Members, Message, Packed, Revoker};
use meetsync_testkit::{key, roots, scope};

use super::old_peer::Link;
use super::{Section, assert_is_frozen, assert_is_read_and_written_back, encode, frozen, variants};
use crate::support::Phone;

fn first<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().unwrap()
}

fn halves(signature: Signature) -> [[u8; 32]; 2] {
    [first(&signature.0), first(&signature.0[32..])]
}

/// One message, packed by hand: which form a sender picks is its own choice.
#[derive(Default)]
struct Packing {
    values: Vec<Packed>,
    facts: Vec<Fact>,
    last_date: Date,
}

impl Packing {
    /// Notes a fact, and gives its packed date and its signature.
    fn note(&mut self, fact: &Fact) -> (i32, [[u8; 32]; 2]) {
        self.facts.push(fact.clone());
        let date = fact.date().wrapping_sub(std::mem::replace(&mut self.last_date, fact.date()));
        (date as i32, halves(fact.signature()))
    }

    fn enrollment(&mut self, fact: &Fact) {
        let ((date, signature), via) = (self.note(fact), first(&fact.via().unwrap().0));
        let Enrollment { key, role, scope, guardians, label, allowance_mb, consent } =
            fact.as_enrollment().unwrap().clone();
        let (key, consent, scope) =
            (key.0, halves(consent), Some(scope).filter(|own| own.as_str() != "north"));
        self.values.push(match role {
            Role::Subkey => Packed::Subkey { via, date, key, consent, signature },
            _ => Packed::Enrollment {
                via,
                date,
                key,
                role,
                scope,
                guardians,
                label,
                allowance_mb,
                consent,
                signature,
            },
        });
    }

    fn roster(&mut self, fact: &Fact, members: Members) {
        let ((date, signature), via) = (self.note(fact), first(&fact.via().unwrap().0));
        let Roster { team, version, .. } = fact.as_roster().unwrap().clone();
        let team = Some(team).filter(|team| team.as_str() != "north");
        self.values.push(Packed::Roster { via, date, team, version, members, signature });
    }

    fn revocation(&mut self, fact: &Fact, of: &Fact, by: Revoker) {
        let ((date, signature), enrollment) = (self.note(fact), first(&of.id().0));
        self.values.push(match by {
            Revoker::Above(1) => Packed::SponsorsRevocation { enrollment, date, signature },
            by => Packed::Revocation { enrollment, date, by, signature },
        });
    }
}

fn packing() -> Packing {
    let ([root, second, third], mut all) = (roots(), Packing::default());
    let admin = root.enroll("admin", Role::Admin, "north");
    let tablet = admin.enroll("tablet", Role::Device, "north/team-17");
    all.values.extend([Packed::Group(2), Packed::Raw(admin.enrollment().bytes().to_vec().into())]);
    all.enrollment(&tablet.enrollment());
    let subkey = tablet.enroll("subkey", Role::Subkey, "north/team-17");
    let guardians = Guardians::new([second.key(), third.key()], 2);
    let place = |key| guardians.keys.binary_search(&key).unwrap() as u8;
    let deputy = admin.enroll_guarded("deputy", Role::Admin, "north", guardians.clone());
    let [retired, lost, noticed, moved] =
        ["retired", "lost", "noticed", "moved"].map(|name| admin.enroll(name, Role::Device, "north"));
    for member in [&subkey, &deputy, &retired, &lost, &noticed, &moved] {
        all.enrollment(&member.enrollment());
    }
    let plain = tablet.enrollment().as_enrollment().unwrap().clone();
    all.enrollment(&admin.sign(Body::Enrollment(Enrollment {
        label: "Zoë".parse().ok(),
        allowance_mb: 300,
        ..plain
    })));

    let roster = |team, version, names: &[&str]| {
        admin.sign(Body::Roster(Roster::new(scope(team), version, names.iter().map(|name| key(name)))))
    };
    let changed =
        |base, dropped, added| Members::Changed { base, dropped: List(dropped), added: List(added) };
    let (enrolled, spelt) = (|name| Member::Enrolled(first(&key(name).0)), |name| Member::Spelt(key(name).0));
    let base = roster("north", 300, &["tablet", "stranger"]);
    let keys = &base.as_roster().unwrap().members;
    let hash = first(blake3::hash(&[keys[0].0, keys[1].0].concat()).as_bytes());
    let stranger = keys.binary_search(&key("stranger")).unwrap() as u16;
    all.roster(&base, changed(None, vec![], vec![enrolled("tablet"), spelt("stranger")]));
    all.roster(&roster("north", 301, &["tablet", "stranger"]), Members::Like(hash));
    all.roster(
        &roster("north", 302, &["tablet", "lost"]),
        changed(Some(hash), vec![stranger], vec![enrolled("lost")]),
    );
    all.roster(&roster("north/team-17", 1, &[]), changed(None, vec![], vec![]));

    all.revocation(&tablet.revoke(&subkey), &subkey.enrollment(), Revoker::Above(1));
    all.revocation(&retired.revoke(&retired), &retired.enrollment(), Revoker::Above(0));
    all.revocation(&root.revoke(&lost), &lost.enrollment(), Revoker::Above(2));
    let cosignature = Cosignature::sign(&third.secret, root.charter.id(), second.key(), deputy.key());
    let cosignatures = List(vec![(place(third.key()), halves(cosignature.unwrap().signature))]);
    let by_guardians = Revoker::Guardians { author: place(second.key()), cosignatures };
    all.revocation(&second.revoke_with(&deputy, &[&third]), &deputy.enrollment(), by_guardians);

    let (date, signature) = all.note(&tablet.notice(&admin.revoke(&noticed)));
    all.values.push(Packed::Notice { via: first(&tablet.enrollment().id().0), date, signature });
    all.revocation(&admin.revoke(&noticed), &noticed.enrollment(), Revoker::Above(1));
    // It is held only within its notice.
    all.facts.pop();

    let elsewhere = second.revoke(&second.enroll("moved", Role::Device, "south"));
    let (enrollment, bytes) = (first(&moved.enrollment().id().0), elsewhere.bytes().to_vec().into());
    all.values.push(Packed::RawRevocation { enrollment, bytes });
    all.facts.push(elsewhere);
    all
}

pub fn today() -> Section {
    packing().values.iter().enumerate().map(|(place, value)| (format!("{place:02}"), encode(value))).collect()
}

#[test]
fn packed_facts_are_still_written_and_read_in_the_same_way() {
    assert_is_frozen("packed", today());
    frozen("packed").values().for_each(|bytes| assert_is_read_and_written_back::<Packed>(bytes));
}

#[test]
fn no_packed_form_has_been_added() {
    let frozen = frozen("packed");
    for number in 0..variants::<Packed>(&[]) {
        assert!(frozen.values().any(|bytes| bytes[0] == number), "form {number} has no fixture");
    }
    assert_eq!([variants::<Revoker>(&[]), variants::<Members>(&[]), variants::<Member>(&[])], [2; 3]);
    assert_eq!(variants::<Role>(&[]), 3);
}

#[test]
fn old_packed_facts_are_still_rebuilt_into_the_same_facts() {
    let [root, second, _] = roots();
    let phone = Phone::of(&root);
    let mut link = Link::new(&second, Side::Listener, &phone, None);
    link.say(Message::Facts(frozen("packed").into_values().flatten().collect::<Vec<u8>>().into()));
    for fact in packing().facts {
        assert_eq!(phone.fact(&fact.id()).unwrap(), Some(fact));
    }
}
