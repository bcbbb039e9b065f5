//! The formats of commit `eb24927`, from before the first release. They are no longer read, but whoever still has
//! them gets a clear error, and nothing of theirs is touched.

use std::sync::{Arc, LazyLock};

use meetsync::fact::{Fact, FormatError};
use meetsync::platform::MemoryDisk;
use meetsync::ticket::{Cosigned, Invitation, Petition, Request, Ticket, TicketError, Welcome};
use meetsync::{
    Credentials, CredentialsError, Device, DiskError, Error, Intake, Platform, Provenance, provision,
};
use meetsync_admin::bundle::{Bundle, Paper};
use meetsync_testkit::roots;

use super::{Frozen, stores};
use crate::support::{Phone, settings, tamper};

static OBSOLETE: LazyLock<Frozen<String>> =
    LazyLock::new(|| serde_json::from_str(include_str!("version-2.json")).unwrap());

#[test]
fn an_obsolete_fact_is_refused_by_its_version() {
    let facts: Vec<_> = OBSOLETE.facts.iter().map(|(_, text)| hex::decode(text).unwrap()).collect();
    let (phone, error) = (Phone::of(&roots()[0]), FormatError::ObsoleteVersion(2));
    let before = tamper::contents(&*phone.disk);
    assert_eq!(phone.add_facts(&facts).unwrap(), vec![Intake::Refused(error.clone().into()); 11]);
    assert!(tamper::contents(&*phone.disk) == before);
    assert!(facts.iter().all(|bytes| Fact::decode(bytes) == Err(error.clone())));
}

#[test]
fn an_obsolete_ticket_is_refused_by_its_version() {
    fn check<T: Ticket>() {
        assert_eq!(T::parse(&OBSOLETE.tickets[T::KIND]).err(), Some(TicketError::UnknownVersion(T::KIND)));
    }
    check::<Invitation>();
    check::<Request>();
    check::<Welcome>();
    check::<Bundle>();
    check::<Paper>();
    check::<Petition>();
    check::<Cosigned>();
}

/// A program reads them before it comes to the store.
#[test]
fn obsolete_credentials_are_not_taken_for_damaged_ones() {
    assert_eq!(Credentials::decode(&OBSOLETE.credentials), Err(CredentialsError::Obsolete));
}

#[test]
fn an_obsolete_store_is_refused_and_left_alone() {
    let (image, empty) = (stores::image_in("obsolete/store-11"), Arc::new(MemoryDisk::default()));
    let disk = tamper::disk_with(image.clone());
    let platform = Platform { second_disk: Some(empty.clone()), ..Platform::on(disk.clone()) };
    for open in [Device::open, Device::found] {
        assert!(matches!(
            open(platform.clone(), roots()[0].identity(), settings()),
            Err(Error::Disk(DiskError::FormatTooOld(11)))
        ));
    }
    // A snapshot begins with the same manifest.
    for provenance in [Provenance::ThisMachine, Provenance::Outside] {
        let taken =
            provision(&Platform::on(empty.clone()), disk.clone(), provenance, &settings(), &mut |_, _| {});
        assert!(matches!(taken, Err(Error::Disk(DiskError::FormatTooOld(11)))));
    }
    assert!(tamper::contents(&*disk) == image && tamper::contents(&*empty).is_empty());
}
