//! Processor time and memory, from Linux's `/proc`. Elsewhere they read as 0.

use std::collections::HashMap;
use std::fs::read_to_string;

use super::history::Sample;

#[derive(Default)]
pub struct Meter {
    cpu_ms: HashMap<u32, u64>,
    /// The machine's idle and total ticks.
    ticks: (u64, u64),
}

impl Meter {
    /// What these processes, the lab and the machine have used since the last reading.
    pub fn read(&mut self, pids: impl Iterator<Item = u32>) -> Sample {
        let mut sample = Sample { lab_cpu_ms: self.cpu_ms_since(std::process::id()), ..Sample::default() };
        for pid in pids {
            let kib = own_kib(pid).unwrap_or(0);
            sample.running += 1;
            sample.devices_cpu_ms += self.cpu_ms_since(pid);
            sample.devices_kib += kib;
            sample.largest_device_kib = sample.largest_device_kib.max(kib);
        }
        let before = std::mem::replace(&mut self.ticks, machine_ticks().unwrap_or_default());
        let (idle, total) = (self.ticks.0.saturating_sub(before.0), self.ticks.1.saturating_sub(before.1));
        sample.machine_busy_percent =
            (100 * total.saturating_sub(idle)).checked_div(total).unwrap_or(0) as u8;
        sample
    }

    fn cpu_ms_since(&mut self, pid: u32) -> u64 {
        let now = cpu_ms(pid).unwrap_or(0);
        now.saturating_sub(self.cpu_ms.insert(pid, now).unwrap_or(0))
    }
}

fn cpu_ms(pid: u32) -> Option<u64> {
    let stat = read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: u64 = user_and_system.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(ticks * 1000 / rustix::param::clock_ticks_per_second())
}

fn own_kib(pid: u32) -> Option<u64> {
    let status = read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.split_once("RssAnon:")?.1.split_whitespace().next()?.parse().ok()
}

fn machine_ticks() -> Option<(u64, u64)> {
    let stat = read_to_string("/proc/stat").ok()?;
    let ticks: Vec<u64> =
        stat.split_whitespace().skip(1).take(8).map_while(|field| field.parse().ok()).collect();
    // Idle, and waiting for the disk.
    Some((ticks.get(3)? + ticks.get(4)?, ticks.iter().sum()))
}
