//! Decides when the budgets allow a try that is due, and what the try costs.

use std::collections::BTreeSet;
use std::time::Duration;

use super::entry::{AddressEntry, AddressSource};
use super::meter::{Meter, Ration};
use super::routine::{Account, RoutineBudget};
use super::tries::Ending;
use crate::meeting::Report;

pub struct Budget {
    pub routine: RoutineBudget,
    pub meter: Option<Meter>,
    metered: BTreeSet<String>,
    /// No peer is kept waiting for longer, so that neither of the two goes stale.
    pub longest_wait: Duration,
    /// The one whose turn it is comes first.
    paths: [Path; 4],
}

/// How a peer is reached. The paths take turns at the routine tries. A listed peer may have no way to call with a
/// revocation, so the wait for it must not grow with the number of neighbours, or of addresses that a thief announces.
#[derive(Clone, Copy, PartialEq)]
enum Path {
    Metered,
    Listed,
    Found,
    Heard,
}

#[derive(Clone, Copy)]
pub struct Payment {
    account: Option<Account>,
    ration: Option<Ration>,
}

impl Payment {
    pub fn byte_limit(&self) -> Option<u64> {
        self.ration.map(|ration| ration.limit_bytes)
    }

    pub fn is_used_up_by(&self, report: &Report) -> bool {
        self.byte_limit().is_some_and(|limit| moved_bytes(report) >= limit)
    }
}

impl Budget {
    pub fn new(longest_pause: Duration, longest_wait: Duration) -> Self {
        let routine = RoutineBudget::new(longest_pause, longest_wait);
        let paths = [Path::Metered, Path::Listed, Path::Found, Path::Heard];
        Self { routine, meter: None, metered: BTreeSet::new(), longest_wait, paths }
    }

    pub fn set_metered(&mut self, addresses: BTreeSet<String>, mut meter: Meter, now: Duration) {
        if let Some(earlier) = &self.meter {
            meter.go_on_from(earlier, now);
        }
        (self.metered, self.meter) = (addresses, Some(meter));
    }

    pub fn is_metered(&self, address: &str) -> bool {
        self.metered.contains(address)
    }

    /// How many other paths have their turn before that of this address.
    pub fn paths_ahead(&self, address: &str, entry: &AddressEntry) -> usize {
        let path = self.path_to(address, entry);
        self.paths.iter().take_while(|other| **other != path).count()
    }

    fn path_to(&self, address: &str, entry: &AddressEntry) -> Path {
        match entry.source {
            _ if self.is_metered(address) => Path::Metered,
            AddressSource::Listed => Path::Listed,
            AddressSource::Found(_) => Path::Found,
            AddressSource::Heard(_) => Path::Heard,
        }
    }

    /// Calling a peer that is out of reach is free, but not on a metered link that connects and then proves no key.
    fn account(&self, address: &str, entry: &AddressEntry) -> Option<Account> {
        let is_in_vain =
            entry.ending == Some(Ending::Unproved) && !entry.is_urgent && self.is_metered(address);
        entry.account().or(is_in_vain.then_some(Account::Admitted))
    }

    /// The time from which an address must be tried, whatever that costs.
    pub fn owed_at(&self, entry: &AddressEntry) -> Duration {
        (entry.connected_at + self.longest_wait).min(entry.debt.map_or(Duration::MAX, |debt| debt.free_at))
    }

    pub fn allows_at(&self, address: &str, entry: &AddressEntry, is_stale: bool) -> Duration {
        let routine = self.account(address, entry).map(|account| self.routine.allows_at(account, is_stale));
        let meter = self.meter.as_ref().filter(|_| !entry.is_urgent && self.is_metered(address));
        routine.max(meter.map(Meter::allows_at)).unwrap_or_default().min(self.owed_at(entry))
    }

    pub fn pay(&mut self, address: &str, entry: &AddressEntry, now: Duration) -> Payment {
        let can_wait = !entry.is_urgent && now < self.owed_at(entry);
        let account = self.account(address, entry).filter(|_| can_wait);
        if let Some(account) = account {
            self.routine.charge(account, now);
        }
        if matches!(account, Some(Account::Admitted)) {
            let path = self.path_to(address, entry);
            self.paths.sort_by_key(|other| *other == path);
        }
        let meter = self.meter.as_mut().filter(|_| self.metered.contains(address));
        Payment { account, ration: meter.map(|meter| meter.ration(can_wait, entry.has_backlog, now)) }
    }

    /// A try that got no connection is free.
    pub fn settle(&mut self, payment: Payment, report: Option<&Report>, now: Duration) {
        if let Some(account) = payment.account.filter(|_| report.is_none()) {
            self.routine.refund(account);
        }
        if let Some((meter, ration)) = self.meter.as_mut().zip(payment.ration) {
            meter.settle(ration, report.map_or(0, moved_bytes), now);
        }
    }
}

pub fn moved_bytes(report: &Report) -> u64 {
    report.bytes_sent.saturating_add(report.bytes_received)
}
