//! Release 0.2.0 still reads the list of awaited facts, so a device that goes back forgets none that it would have awaited.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{FactId, Key, NetworkId, Scope};
use meetsync::platform::Disk;
use meetsync_testkit::Network;
use meetsync_testkit::disk::FaultyDisk;

/// The first of that release's kinds.
#[derive(serde::Deserialize, PartialEq, Debug)]
enum Kind {
    Roster(Scope, u64),
}

type Awaited = (FactId, Vec<Key>, Kind, Option<Duration>);
type Note = (NetworkId, (Vec<Awaited>, Duration), Vec<FactId>);

#[test]
fn the_last_release_finds_a_roster_that_the_disk_has_declined() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let (phone, admin) = (net.device_on(disk.clone(), &net.teams[20][4], &[]), &net.teams[1][0]);
    let roster = net.roster(admin, 2, &[]);
    disk.fill_up();
    phone.ledger().deliver(&[vec![roster.clone()]], || {}).unwrap();
    disk.make_room();
    net.clock.advance(Duration::from_secs(60));
    meetsync_testkit::network::maintain(&phone);
    let file = disk.open("awaited").unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(&mut bytes, 0).unwrap();
    let (_, (facts, _), _): Note = postcard::from_bytes(&bytes).expect("it cannot read the list");
    let facts = Vec::from_iter(facts.into_iter().map(|(id, _, kind, _)| (id, kind)));
    assert_eq!(facts, [(roster.id(), Kind::Roster(admin.scope.clone(), 2))]);
}
