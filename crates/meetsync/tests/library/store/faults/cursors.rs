//! A cursor from another history of the log must not pass, or an app that goes on from it skips revocations.

use meetsync::fact::Fact;
use meetsync::platform::Disk;
use meetsync::{CallerError, Device, Error, Settings};
use meetsync_admin::DeviceExt;
use meetsync_testkit::Network;
use meetsync_testkit::network::give;

use super::support::{LOG, Tablet};

fn assert_unknown(device: &Device, cursor: u64) {
    let errors =
        [device.watch_from(cursor).err(), device.arrivals(cursor, 1).err(), device.export(cursor).err()];
    for error in errors {
        assert!(matches!(error, Some(Error::Caller(CallerError::UnknownCursor))), "it was taken: {error:?}");
    }
}

/// Its record is as long for each team.
fn revocation(net: &Network, team: usize) -> [Fact; 1] {
    [net.revoke(&net.teams[team][0], &net.teams[team][4])]
}

#[test]
fn a_cursor_is_unknown_after_a_wipe_or_a_restore_though_a_record_ends_there_again() {
    let net = Network::new();
    for is_wiped in [true, false] {
        let open = || Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
        let mut tablet = open();
        let backup = (tablet.store.image(), tablet.copy.image());
        give(&tablet.device, &revocation(&net, 11));
        let cursors = [tablet.device.status().unwrap().cursor, tablet.device.watch().cursor()];
        let len = tablet.log().len();
        if is_wiped {
            tablet = open();
        } else {
            tablet.store.restore(backup.0);
            tablet.copy.restore(backup.1);
            tablet = tablet.restart();
        }
        give(&tablet.device, &revocation(&net, 12));
        assert_eq!(tablet.log().len(), len);
        cursors.into_iter().for_each(|cursor| assert_unknown(&tablet.device, cursor));
    }
}

/// Here it finds a file that lies before the cursor.
#[test]
fn a_cursor_is_unknown_after_a_repair() {
    let net = Network::new();
    let unheard = revocation(&net, 11);
    let stray = Tablet::new(&net, &net.root, &unheard, Settings::default()).log();
    let junk = net.enroll(&net.teams[12][4], meetsync::fact::Role::Subkey).enrollment();
    let tablet = Tablet::new(&net, &net.root, &[junk], Settings::default());
    give(&tablet.device, &revocation(&net, 12));
    tablet.device.compact(&mut |_, _| {}).unwrap();
    give(&tablet.device, &revocation(&net, 13));
    let cursor = tablet.device.status().unwrap().cursor;
    tablet.store.create(LOG).unwrap().write_at(&stray, 0).unwrap();
    tablet.files("index-").iter().for_each(|name| tablet.store.remove(name).unwrap());
    let tablet = tablet.mended();
    assert!(tablet.device.fact(&unheard[0].id()).unwrap().is_some());
    assert_unknown(&tablet.device, cursor);
}

#[test]
fn control_a_cursor_outlives_a_restart_a_flush_and_a_snapshot() {
    let net = Network::new();
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    tablet.store.remove("manifest").unwrap();
    tablet = tablet.mended();
    let mut cursors = Vec::new();
    for team in 11..14 {
        cursors.push(tablet.device.status().unwrap().cursor);
        tablet.device.snapshot(&meetsync_testkit::FaultyDisk::default()).unwrap();
        give(&tablet.device, &revocation(&net, team));
        tablet = tablet.restart();
    }
    let since = |cursor: &u64| tablet.device.arrivals(*cursor, 99).unwrap().facts.len();
    assert_eq!(cursors.iter().map(since).collect::<Vec<_>>(), [3, 2, 1]);
}
