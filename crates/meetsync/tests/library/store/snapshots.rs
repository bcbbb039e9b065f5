use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{Disk, Folder, MemoryDisk};
use meetsync::{CallerError, Error, Platform, Provenance, Staleness, provision};
use meetsync_testkit::Member;

use super::{assert_holds, fill, history};
use crate::support::{Phone, settings, tamper};

fn snapshot_of(phone: &Phone) -> Arc<dyn Disk> {
    let snapshot = Arc::new(MemoryDisk::default());
    phone.snapshot(&*snapshot).unwrap();
    snapshot
}

fn provisioned(snapshot: &Arc<dyn Disk>, provenance: Provenance, owner: &Member) -> Result<Phone, Error> {
    let disk = Arc::new(MemoryDisk::default());
    assert_eq!(
        provision(&Platform::on(disk.clone()), snapshot.clone(), provenance, &settings(), &mut |_, _| {})?,
        owner.charter
    );
    Ok(Phone::on(disk, owner, settings()))
}

#[test]
fn a_provisioned_device_holds_the_same_and_has_caught_up_but_is_stale() {
    let (root, facts) = history(20);
    let source = fill(Phone::caught_up(&root), &facts);
    source.add(&root.enroll("missing", Role::Device, "").subkeys(1));
    for provenance in [Provenance::ThisMachine, Provenance::Outside] {
        let copy = provisioned(&snapshot_of(&source), provenance, &root).unwrap();
        assert_holds(&copy, &facts);
        assert_eq!(copy.sound_audit(), source.sound_audit());
        assert_eq!(copy.status().unwrap().stale, Some(Staleness::JustStarted));
    }
}

#[test]
fn many_snapshots_leave_few_files_and_each_holds_all() {
    let ((root, _), mut facts) = (history(0), Vec::new());
    let source = Phone::caught_up(&root);
    for version in 1..=100 {
        facts.push(root.roster("n", version, &[]));
        source.add(&facts);
        let snapshot = snapshot_of(&source);
        for provenance in [Provenance::ThisMachine, Provenance::Outside] {
            let copy = provisioned(&snapshot, provenance, &root).unwrap();
            assert_holds(&copy, &facts);
            assert!(copy.status().unwrap().caught_up);
        }
    }
    assert!(source.disk.list().unwrap().iter().filter(|name| name.starts_with("facts-")).count() < 25);
    assert_holds(&source.restart(), &facts);
}

#[test]
fn a_snapshot_of_a_device_that_has_not_caught_up_does_not_pass_for_one() {
    let (root, facts) = history(2);
    let snapshot = snapshot_of(&fill(Phone::of(&root), &facts));
    for provenance in [Provenance::ThisMachine, Provenance::Outside] {
        assert!(!provisioned(&snapshot, provenance, &root).unwrap().status().unwrap().caught_up);
    }
}

#[test]
fn a_labs_devices_share_its_files_and_never_change_them() {
    let ((root, facts), top) = (history(30), tempfile::tempdir().unwrap());
    let folder = |name: &str| Arc::new(Folder::lock(&top.path().join(name)).unwrap());
    let source = fill(Phone::on(folder("source"), &root, settings()), &facts[..40]);
    source.snapshot(&*folder("snapshot")).unwrap();
    let snapshot = Arc::new(Folder::read_only(&top.path().join("snapshot")).unwrap());
    let before = tamper::contents(&*snapshot);

    let [grown, untouched] = ["grown", "untouched"].map(|name| {
        provision(
            &Platform::on(folder(name)),
            snapshot.clone(),
            Provenance::Lab,
            &settings(),
            &mut |_, _| {},
        )
        .unwrap();
        Phone::on(folder(name), &root, settings())
    });
    let inode = |folder: &str, name: &str| top.path().join(folder).join(name).metadata().unwrap().ino();
    let shared: Vec<_> =
        before.keys().filter(|name| name.starts_with("facts-") || name.starts_with("index-")).collect();
    assert!(shared.len() >= 2 && shared.iter().all(|name| inode("grown", name) == inode("snapshot", name)));

    for phone in [source, grown] {
        assert_holds(&fill(phone, &facts[40..]).restart(), &facts);
    }
    assert!(tamper::contents(&*snapshot) == before);
    let untouched = untouched.restart();
    assert_holds(&untouched, &facts[..40]);
    assert!(shared.iter().all(|name| inode("untouched", name) == inode("snapshot", name)));

    // Nothing that is made from a lab's store counts as one.
    untouched.snapshot(&*folder("later")).unwrap();
    let copy = Platform::on(folder("copy"));
    provision(&copy, folder("later"), Provenance::ThisMachine, &settings(), &mut |_, _| {}).unwrap();
    let is_a_labs = |name| top.path().join(name).join("linked-by-a-lab").exists();
    assert_eq!(["untouched", "later", "copy"].map(is_a_labs), [true, false, false]);
}

#[test]
fn a_snapshot_from_outside_with_a_bad_fact_is_refused() {
    let (root, mut facts) = history(5);
    let roster = root.roster("n", 99, &[]);
    let unauthorised =
        Member { secret: meetsync_testkit::secret("stranger"), ..root.clone() }.roster("n", 99, &[]);
    facts.insert(10, roster.clone());
    for (bytes, code) in
        [(tamper::forged(&roster), "badly_signed"), (unauthorised.bytes().to_vec(), "unauthorised")]
    {
        let snapshot = snapshot_of(&fill(Phone::caught_up(&root), &facts));
        tamper::substitute(&*snapshot, &roster, &bytes);
        let result = provisioned(&snapshot, Provenance::Outside, &root).err();
        assert!(
            matches!(&result, Some(Error::Caller(CallerError::Refused(refusal))) if refusal.code() == code),
            "{result:?}"
        );
    }
}

#[test]
fn no_flipped_bit_in_a_snapshot_from_outside_changes_what_is_held() {
    let (root, facts) = history(2);
    let source = fill(Phone::caught_up(&root), &facts);
    let (snapshot, expected) = (snapshot_of(&source), source.sound_audit());
    for (name, bytes) in tamper::contents(&*snapshot) {
        let is_index = name.starts_with("index-") || name.starts_with("cards-");
        for offset in (0..bytes.len()).step_by(if is_index { 997 } else { 13 }) {
            tamper::flip_bit(&*snapshot, &name, offset);
            // Its index is never read, so only there is damage harmless.
            let audit =
                provisioned(&snapshot, Provenance::Outside, &root).ok().map(|phone| phone.sound_audit());
            assert_eq!(audit.as_ref(), is_index.then_some(&expected), "{name} at {offset}");
            tamper::flip_bit(&*snapshot, &name, offset);
        }
    }
}

/// It is still in the log, where it was written as pending.
#[test]
fn a_waiting_fact_that_turned_out_unauthorised_does_not_spoil_a_snapshot() {
    let (root, _) = history(0);
    let device = root.enroll("device", Role::Device, "n");
    let source = Phone::caught_up(&root);
    let source = source.pending(&device.roster("n", 1, &[])).holding(&device.chain);
    let copy = provisioned(&snapshot_of(&source), Provenance::Outside, &root).unwrap();
    assert_eq!(copy.sound_audit(), source.sound_audit());
}

#[test]
fn neither_a_snapshot_nor_a_device_is_written_over() {
    let (root, facts) = history(1);
    let phone = fill(Phone::of(&root), &facts);
    let snapshot = snapshot_of(&phone);
    assert!(matches!(phone.snapshot(&*snapshot), Err(Error::Caller(CallerError::NotEmpty))));
    let result: Result<Fact, _> = provision(
        &Platform::on(phone.disk.clone()),
        snapshot,
        Provenance::Outside,
        &settings(),
        &mut |_, _| {},
    );
    assert!(matches!(result, Err(Error::Caller(CallerError::NotEmpty))));
}

fn counts_as_caught_up(snapshot: &Arc<dyn Disk>, owner: &Member) -> [bool; 2] {
    [Provenance::ThisMachine, Provenance::Outside]
        .map(|provenance| provisioned(snapshot, provenance, owner).unwrap().status().unwrap().caught_up)
}

#[test]
fn only_a_trusted_root_admin_or_device_can_vouch_for_a_snapshot() {
    let (root, _) = history(0);
    let [admin, stolen] = ["admin", "stolen"].map(|name| root.enroll(name, Role::Admin, "n"));
    let (device, cut_off) =
        (admin.enroll("device", Role::Device, "n"), stolen.enroll("cut", Role::Device, "n"));
    let subkey = device.enroll("subkey", Role::Subkey, "n");
    let stranger = Member { secret: meetsync_testkit::secret("stranger"), ..root.clone() };
    let facts = [&subkey.chain[..], &cut_off.chain, &[root.revoke(&stolen)]].concat();
    for (signers, counts) in
        [(&[&root, &admin, &device][..], true), (&[&subkey, &stolen, &cut_off, &stranger], false)]
    {
        for signer in signers {
            let snapshot = snapshot_of(&Phone::caught_up(signer).holding(&facts));
            assert_eq!(counts_as_caught_up(&snapshot, &root), [counts; 2], "{}", signer.key());
        }
    }
}

#[test]
fn a_snapshot_does_not_count_with_no_signature_or_with_that_of_other_facts() {
    let (root, facts) = history(2);
    let source = fill(Phone::caught_up(&root), &facts[..3]);
    let (part, whole) = (snapshot_of(&source), snapshot_of(&fill(source, &facts[3..])));
    part.remove("voucher").ok();
    assert_eq!(counts_as_caught_up(&part, &root), [false; 2]);

    part.create("voucher").unwrap().write_at(&tamper::contents(&*whole)["voucher"], 0).unwrap();
    assert_eq!(counts_as_caught_up(&part, &root), [false; 2]);
    assert_eq!(counts_as_caught_up(&whole, &root), [true; 2]);
}

#[test]
fn nor_with_that_of_the_same_facts_and_an_unattached_revocation_however_that_came() {
    let (root, facts) = history(2);
    let absent = root.enroll("absent", Role::Admin, "n");
    let unattached_revocation = root.revoke(&root.enroll("unknown", Role::Device, "n"));
    for form in
        [absent.notice(&unattached_revocation), root.notice(&unattached_revocation), unattached_revocation]
    {
        let source = fill(Phone::caught_up(&root), &facts);
        let part = snapshot_of(&source);
        source.add(&[form]);
        let whole = snapshot_of(&source);
        part.create("voucher").unwrap().write_at(&tamper::contents(&*whole)["voucher"], 0).unwrap();
        assert_eq!(counts_as_caught_up(&part, &root), [false; 2]);
        assert_eq!(counts_as_caught_up(&whole, &root), [true; 2]);
    }
}

#[test]
fn a_provisioned_devices_wal_is_no_larger_than_anothers() {
    let (root, facts) = history(2);
    let snapshot = snapshot_of(&fill(Phone::caught_up(&root), &facts));
    let wal_bytes = |disk: Arc<dyn Disk>| {
        Phone::with_copy(disk.clone(), Arc::new(MemoryDisk::default()), &root, settings()).tidy();
        let files = tamper::contents(&*disk).into_iter();
        files.filter(|(name, _)| name.starts_with("home-")).map(|(_, bytes)| bytes.len()).max().unwrap()
    };
    let provisioned = provisioned(&snapshot, Provenance::Outside, &root).unwrap().disk;
    assert_eq!(wal_bytes(provisioned), wal_bytes(Arc::new(MemoryDisk::default())));
}
