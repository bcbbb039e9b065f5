//! Without shared memory, as on Android, a killed app goes on answering only by a mark that its last process has left.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use meetsync::platform::{Clock, ProcessMark, ProcessMemory};
use meetsync::{Device, Platform};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{maintain, settings};
use meetsync_testkit::{Network, VirtualClock};
use parking_lot::Mutex;

use super::support::Home;

/// It names the boot, and has no memory.
struct AndroidClock(VirtualClock);

impl Clock for AndroidClock {
    fn uptime(&self) -> Duration {
        self.0.uptime()
    }

    fn date(&self) -> u32 {
        self.0.date()
    }

    fn boot(&self) -> Option<Vec<u8>> {
        Some(Vec::new())
    }
}

#[derive(Clone, Default)]
struct Memory {
    /// All that was ever written.
    written: Arc<Mutex<Vec<Vec<u8>>>>,
    is_throttled: bool,
}

impl ProcessMemory for Memory {
    fn left(&self) -> Option<Vec<u8>> {
        self.written.lock().last().cloned()
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        if self.is_throttled {
            return Err(io::Error::other("too many calls"));
        }
        self.written.lock().push(bytes.into());
        Ok(())
    }
}

struct Phone<'a> {
    net: &'a Network,
    home: Home<'a>,
    memory: Memory,
}

impl<'a> Phone<'a> {
    fn new(net: &'a Network) -> Self {
        let mut home = Home::of(net, &net.teams[0][4]);
        home.is_never_restored = true;
        drop(home.first_start());
        Self { net, home, memory: Memory::default() }
    }

    fn new_process(&self) -> Arc<ProcessMark> {
        Arc::new(ProcessMark::new(self.memory.clone()))
    }

    fn open_in(&self, process: Option<&Arc<ProcessMark>>) -> Device {
        let clock = Arc::new(AndroidClock(self.net.clock.clone()));
        let mut platform = Platform { clock, ..self.home.platform("home") };
        if let Some(mark) = process {
            platform = platform.with_process_mark(mark.clone());
        }
        Device::open(platform, self.net.teams[0][4].identity(), settings()).unwrap()
    }

    fn start(&self) -> Device {
        self.open_in(Some(&self.new_process()))
    }

    fn after_a_meeting(&self, device: Device) -> Device {
        meet(&device, &self.net.device(&self.net.teams[20][4], &[]));
        maintain(&device);
        assert!(self.says_yes(&device));
        device
    }

    fn says_yes(&self, device: &Device) -> bool {
        matches!(device.is_trusted(&self.net.teams[2][0].key()), Ok(true))
    }

    fn hear_while_no_disk_changes(&self, device: Device) {
        self.home.faults.lock().killed_after = Some(0);
        device.add_facts(&[self.net.depose(2)]).unwrap_err();
        drop(device);
        self.home.heal();
    }
}

#[test]
fn each_kill_at_rest_costs_one_write_of_the_memory_and_no_answer() {
    let net = Network::new();
    let phone = Phone::new(&net);
    drop(phone.after_a_meeting(phone.after_a_meeting(phone.start())));
    (0..3).for_each(|_| assert!(phone.says_yes(&phone.start())));
    assert_eq!(phone.memory.written.lock().len(), 4);
}

#[test]
fn a_kill_after_a_revocation_that_no_disk_took_brings_back_no_yes() {
    let net = Network::new();
    let phone = Phone::new(&net);
    phone.hear_while_no_disk_changes(phone.after_a_meeting(phone.start()));
    assert!(!phone.says_yes(&phone.start()));
}

#[test]
fn nor_does_it_without_any_memory() {
    let net = Network::new();
    let phone = Phone::new(&net);
    phone.hear_while_no_disk_changes(phone.after_a_meeting(phone.open_in(None)));
    assert!(!phone.says_yes(&phone.open_in(None)));
}

#[test]
fn nor_does_it_if_the_system_has_yet_to_record_the_last_process() {
    let net = Network::new();
    let phone = Phone::new(&net);
    drop(phone.after_a_meeting(phone.start()));
    phone.hear_while_no_disk_changes(phone.start());
    phone.memory.written.lock().truncate(1);
    assert!(!phone.says_yes(&phone.start()));
}

#[test]
fn nor_does_opening_the_device_again_in_the_same_process() {
    let net = Network::new();
    let phone = Phone::new(&net);
    let process = phone.new_process();
    drop(phone.after_a_meeting(phone.open_in(Some(&process))));
    let reopened = phone.open_in(Some(&process));
    assert!(phone.says_yes(&reopened));
    phone.hear_while_no_disk_changes(reopened);
    assert!(!phone.says_yes(&phone.open_in(Some(&process))));
}

#[test]
fn a_process_whose_memory_takes_no_mark_does_not_resume() {
    let net = Network::new();
    let mut phone = Phone::new(&net);
    drop(phone.after_a_meeting(phone.start()));
    phone.memory.is_throttled = true;
    assert!(!phone.says_yes(&phone.start()));
}
