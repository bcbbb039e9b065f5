//! A month in the life of an ordinary device, in the lifelike world: every fact comes by a meeting.
//!
//! Unlike the month of `budget`, it lets sealing and merging finish between meetings, as a real day does.

use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::{Args, disk_row, rows};
use crate::bench::Bench;
use crate::bench::phone::Pair;
use crate::bench::table::Table;
use crate::bench::usage::{MIB, disk_bytes, own_disk_bytes};
use crate::progress;
use crate::world::{DAY_S, SECONDS_PER_FACT, Style};

/// 150,000 an hour among 40,000 devices, with two in each.
const MEETINGS_PER_DAY: u32 = 180;
/// After this long without work a device has let its spare threads go.
const WIND_DOWN: Duration = Duration::from_secs(11);
/// The machine that devices share in tests also has one core.
const MACHINE_MEMORY_MIB: f64 = 4096.0;
const MACHINE_DISK_MIB: f64 = 8192.0;

pub fn measure(bench: &Bench, args: &Args, table: &mut Table) -> Result<()> {
    let mut ground = bench.ground_in(Style::Lifelike, args.facts)?;
    let mut pair = Pair::new(bench, &ground)?;
    let [device, peer] = &mut pair.0;
    let (folder, before) = (device.daemon.folder.path().to_owned(), device.usage()?);
    let facts_per_meeting = (DAY_S / SECONDS_PER_FACT / f64::from(MEETINGS_PER_DAY)).round() as u32;
    let (mut flushed, mut worst_day) = (before.flushed_mib, 0.0_f64);
    for _ in progress::bar("days", args.days as usize).wrap_iter(0..args.days) {
        for number in 0..MEETINGS_PER_DAY {
            let news = ground.churn(facts_per_meeting);
            peer.give(&ground, &news)?;
            if number % 2 == 0 {
                device.meet(peer)?
            } else {
                peer.meet(device)?
            };
            device.settle()?;
        }
        device.confirm(&ground, &peer.held)?;
        let so_far = device.usage()?.flushed_mib;
        (worst_day, flushed) = (worst_day.max(so_far - flushed), so_far);
    }
    thread::sleep(WIND_DOWN);

    let (after, days) = (device.usage()?, f64::from(args.days));
    let cpu_s = (after.cpu_ms - before.cpu_ms) / 1e3 / days;
    disk_row("after the month", device, table)?;
    let month = [
        ("days", days),
        ("MiB to flash a day", (flushed - before.flushed_mib) / days),
        ("MiB to flash on the worst day", worst_day),
        ("MiB written a day", (after.written_mib - before.written_mib) / days),
        ("CPU seconds a day", cpu_s),
        ("idle memory, MiB", after.private_mib),
        ("peak memory, MiB", after.peak_private_mib),
    ];
    rows("month", month, table);
    let [whole, own, world] = [disk_bytes(&folder)?, own_disk_bytes(&folder)?, disk_bytes(&ground.snapshot)?]
        .map(|b| b as f64 / MIB);
    let limits = [
        ("by disk", MACHINE_DISK_MIB / whole),
        ("by disk, sharing a snapshot", (MACHINE_DISK_MIB - world).max(0.0) / own),
        ("by peak memory", MACHINE_MEMORY_MIB / after.peak_private_mib),
        ("by CPU", DAY_S / cpu_s),
    ];
    rows("devices a machine", limits.map(|(name, devices)| (name, devices.floor())), table);
    Ok(())
}
