//! Events: what changed, for an app or a daemon to pass on to people.

use std::collections::HashMap;
use std::mem::discriminant;
use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{AllowanceWarning, CallerError, Device, DiskError, Error, Staleness};
use crate::fact::{Fact, FactId, Key, Roster, Scope};
use crate::ingest::LedgerView;
use crate::store::{Generation, Position, Record};
use crate::trust::Trust;

/// The most facts that one poll reads.
const FACTS_PER_POLL: usize = 1024;
/// The most revocations, and the most rosters, of one author that one poll reports singly. The cap is for
/// each author, so that a flood cannot crowd out the news from other keys.
const EVENTS_PER_AUTHOR: usize = 16;
/// Looking for a conflict costs a step for each admin who signs for the team, and a flood can make any number
/// of those. With more than this, the watcher does not look.
const MAX_SIGNERS: usize = 32;
/// How often to look for free space. Nothing tells the device when another program frees some.
const ROOM_POLL: Duration = Duration::from_secs(5);

/// Something that a person may want to hear of.
///
/// An event is a cue to ask again, never an answer. Devices get facts in different orders, so they see different
/// events on the way to the same verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "event", rename_all = "snake_case")]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum Event {
    /// A revocation is in force. The keys and rosters below `key` fall with it, without events of their own.
    /// A key that is revoked twice may be reported twice.
    KeyRevoked {
        /// The key that is revoked.
        key: Key,
        /// The revocation's author.
        by: Key,
        /// The revocation.
        id: FactId,
    },
    /// The team has a new live roster, so the one in force may be another now.
    RosterChanged {
        /// Whose roster it is.
        team: Scope,
        /// The new roster's version.
        version: u64,
        /// The admin who signed it.
        signer: Key,
        /// The new roster.
        id: FactId,
    },
    /// Live rosters list different members for this version, so none of them is in force. In a team with
    /// more than 32 signers, it comes as `RosterChanged`.
    RosterConflict {
        /// Whose rosters they are.
        team: Scope,
        /// The version that was signed twice.
        version: u64,
    },
    /// One author's revocations or rosters came too thickly to report each. Ask again about all that matters.
    Burst {
        /// The key that signed them.
        author: Key,
        /// How many had no event of their own.
        unreported: u64,
    },
    /// A subtree has come near its allowance.
    Allowance {
        /// Which subtree, and how full it is.
        warning: AllowanceWarning,
    },
    /// The device has stopped answering privileged requests, or has a new reason not to.
    Stale {
        /// The reason, and what cures it.
        why: Staleness,
    },
    /// The device answers the privileged requests whose grounds it has agreed on.
    ///
    /// This event, or `Stale`, also comes again when [`Device::must_disconnect`] may have changed with no other event:
    /// the disk has declined a revocation, or the device has caught up. It is also the sign that the store answers again
    /// after `Damaged`.
    Fresh {
        /// How long that lasts without another meeting.
        for_seconds: u64,
    },
    /// The disk has become so full that only revocations are taken, or has room again.
    DiskFull {
        /// Which of the two.
        full: bool,
    },
    /// The store answers nothing until it is repaired.
    Damaged {
        /// The damage, for a log.
        what: String,
    },
    /// The store was rewritten, so earlier cursors are void and events may have been missed.
    Mended,
}

/// What one poll found.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Changes {
    /// In the order in which they happened.
    pub events: Vec<Event>,
    /// When to poll again if nothing else happens: zero while facts are left to read, else the moment at which
    /// the device goes stale, and at most five seconds while the disk is full.
    /// It is measured on the platform's clock, which runs during sleep.
    pub wake_in: Option<Duration>,
}

/// Follows a device from a cursor on. It does nothing between polls, and holds no queue.
///
/// Call [`Watcher::poll`] whenever [`Device::on_change`] fires, and when [`Changes::wake_in`] has passed.
pub struct Watcher {
    device: Device,
    /// Unknown until the first poll of a watcher that was made while the store was damaged.
    place: Option<(Generation, Position)>,
    /// The same place, as callers get it. It is zero if the disk could not be read, which repeats events but misses
    /// none.
    cursor: u64,
    reported: Reported,
}

/// The state that was last reported.
#[derive(Default)]
struct Reported {
    staleness: Option<Option<Staleness>>,
    warned_of: Vec<Key>,
    disk_full: bool,
    damaged: bool,
    /// A hash of the keys whose revocations the store lacks, and whether it takes an unknown key for a cut-off one.
    beside_log: (Option<[u8; 32]>, bool),
    /// The revocations that were reported ahead of their commit, until the log has been read up to there.
    ahead: Vec<FactId>,
}

impl Device {
    /// Watches for what happens from now on. The first poll also tells how things stand: fresh or stale, and
    /// any subtree near its allowance, full disk or damage.
    pub fn watch(&self) -> Watcher {
        let view = self.check_process().ok().and_then(|()| self.store().view().ok());
        let place = view.as_ref().map(|view| (view.generation(), view.end()));
        let cursor = view.and_then(|view| view.cursor_at(view.end()).ok()).unwrap_or(0);
        Watcher { device: self.clone(), place, cursor, reported: Reported::default() }
    }

    /// As [`Device::watch`], but going on from an earlier [`Watcher::cursor`].
    pub fn watch_from(&self, cursor: u64) -> Result<Watcher, Error> {
        self.check_process()?;
        let view = self.store().view()?;
        let at = view.position_of_lasting(cursor)?.ok_or(CallerError::UnknownCursor)?;
        Ok(Watcher {
            device: self.clone(),
            place: Some((view.generation(), at)),
            cursor,
            reported: Reported::default(),
        })
    }
}

impl Watcher {
    /// Where to go on from, once the events so far have been dealt with.
    pub fn cursor(&self) -> u64 {
        self.device.check_process().map_or(self.cursor, |()| self.device.0.ledger.lasting_cursor(self.cursor))
    }

    /// Reads at most 1,024 new facts, however many are waiting. Damage is an event, not an error, and after
    /// an error nothing has been skipped.
    pub fn poll(&mut self) -> Result<Changes, Error> {
        self.device.check_process()?;
        match self.look() {
            Err(Error::Disk(DiskError::Damaged(what))) => {
                let is_news = !std::mem::replace(&mut self.reported.damaged, true);
                Ok(Changes {
                    events: Vec::from_iter(is_news.then_some(Event::Damaged { what })),
                    wake_in: None,
                })
            }
            changes => changes,
        }
    }

    fn look(&mut self) -> Result<Changes, Error> {
        // Everything below would wait for the commit of those revocations.
        if let events @ [_, ..] = &self.reported.note_ahead(&self.device.0.ledger.read()?)[..] {
            return Ok(Changes { events: events.to_vec(), wake_in: Some(Duration::ZERO) });
        }
        // Read the freshness first, so that `Fresh` never comes before the revocations of the meeting that
        // caused it.
        let freshness = self.device.freshness()?;
        let trust = self.device.read()?;
        let view = trust.view();
        let (mut events, next) = match self.place {
            Some((generation, at)) if generation == view.generation() => {
                let took_effect = view.took_effect()?;
                let is_news = |record: &Record| Ok(took_effect(record)? || view.is_first_to_revoke(record)?);
                let (records, next) = view.page(at, FACTS_PER_POLL, is_news)?;
                (events_of(&trust, &records)?, next)
            }
            _ => {
                self.cursor = view.cursor_at(view.end())?;
                self.reported = Reported::default();
                self.place = Some((view.generation(), view.end()));
                return Ok(Changes { events: vec![Event::Mended], wake_in: Some(Duration::ZERO) });
            }
        };
        let warnings = self.device.allowance_warnings(&trust)?;

        self.cursor = view.cursor_at(next)?;
        self.place = Some((view.generation(), next));
        let is_behind = next < view.end();
        events.retain(|it| !matches!(it, Event::KeyRevoked { id, .. } if self.reported.ahead.contains(id)));
        if !is_behind {
            self.reported.ahead.clear();
        }
        self.reported.note_allowances(warnings, &mut events);
        events.extend(self.reported.note_disk(self.device.store().is_low_on_space()));
        let agreements = self.device.0.agreements.lock().clone();
        let beside_log = (trust.lacked_keys_hash(), self.device.ends_unknown_keys(&agreements, &trust)?);
        // A store that was repaired earlier also reports damage while it has yet to take a revocation. No rewrite ends that.
        let was_damaged = std::mem::take(&mut self.reported.damaged);
        if std::mem::replace(&mut self.reported.beside_log, beside_log) != beside_log || was_damaged {
            self.reported.staleness = None;
        }
        if !is_behind || freshness.is_err() {
            events.extend(self.reported.note_freshness(&freshness));
        }
        let waits = [
            is_behind.then_some(Duration::ZERO),
            self.reported.disk_full.then_some(ROOM_POLL),
            freshness.ok(),
        ];
        Ok(Changes { events, wake_in: waits.into_iter().flatten().min() })
    }
}

impl Reported {
    fn note_ahead(&mut self, reading: &LedgerView) -> Vec<Event> {
        let news = reading.ahead().filter(|fact| !self.ahead.contains(&fact.id())).collect_vec();
        self.ahead.extend(news.iter().map(|fact| fact.id()));
        let event = |fact: &Fact| {
            Some(Event::KeyRevoked { key: fact.revoked_key()?, by: fact.author(), id: fact.id() })
        };
        news.into_iter().filter_map(event).collect()
    }

    /// A subtree that has only grown since the last warning causes no new event.
    fn note_allowances(&mut self, warnings: Vec<AllowanceWarning>, events: &mut Vec<Event>) {
        let before =
            std::mem::replace(&mut self.warned_of, warnings.iter().map(|warning| warning.key).collect());
        let news = warnings.into_iter().filter(|warning| !before.contains(&warning.key));
        events.extend(news.map(|warning| Event::Allowance { warning }));
    }

    fn note_disk(&mut self, full: bool) -> Option<Event> {
        (std::mem::replace(&mut self.disk_full, full) != full).then_some(Event::DiskFull { full })
    }

    fn note_freshness(&mut self, freshness: &Result<Duration, Staleness>) -> Option<Event> {
        let now = freshness.clone().err();
        let reason = |staleness: &Option<Staleness>| staleness.as_ref().map(discriminant);
        let is_news = self.staleness.as_ref().map(reason) != Some(reason(&now));
        self.staleness = Some(now);
        is_news.then(|| match freshness.clone() {
            Ok(left) => Event::Fresh { for_seconds: left.as_secs() },
            Err(why) => Event::Stale { why },
        })
    }
}

/// The events for `records`: revocations first, then rosters, then the bursts that stand for what was left out.
fn events_of(trust: &Trust, records: &[Record]) -> Result<Vec<Event>, Error> {
    let mut counts = HashMap::new();
    let mut fits = |fact: &Fact| {
        let count = counts.entry((fact.author(), fact.kind() as u8)).or_insert(0);
        *count += 1;
        *count <= EVENTS_PER_AUTHOR
    };
    let mut events = Vec::new();
    let mut revocations = Vec::new();
    for record @ Record { fact, .. } in records {
        // Anyone can repeat another's revocations in notices, so a notice counts only if it is what revoked the key.
        if let Some((revocation, key)) = fact.revocation().zip(fact.revoked_key())
            && (revocation == fact || trust.view().is_first_to_revoke(record)?)
        {
            revocations.push((revocation, key));
        }
    }
    let distinct = revocations.into_iter().unique_by(|(fact, _)| fact.id());
    for (fact, key) in distinct.filter(|(fact, _)| fits(fact)).unique_by(|(_, key)| *key) {
        events.push(Event::KeyRevoked { key, by: fact.author(), id: fact.id() });
    }
    let rosters = records.iter().filter_map(|Record { fact, .. }| Some((fact, fact.as_roster()?)));
    for (fact, roster) in rosters.filter(|(fact, _)| fits(fact)) {
        let event = roster_event(trust, fact, roster)?;
        events.extend(event.filter(|event| !events.contains(event)));
    }
    let bursts = counts.into_iter().filter(|(_, count)| *count > EVENTS_PER_AUTHOR).sorted();
    events.extend(
        bursts.map(|((author, _), count)| Event::Burst {
            author,
            unreported: (count - EVENTS_PER_AUTHOR) as u64,
        }),
    );
    Ok(events)
}

/// The event for a new roster. This does not look for the roster in force, which may lie below any number of conflicts.
fn roster_event(trust: &Trust, fact: &Fact, roster: &Roster) -> Result<Option<Event>, Error> {
    let (team, version, signer) = (roster.team.clone(), roster.version, fact.author());
    if !trust.is_live(&trust.view().chain_of(fact)?)? {
        return Ok(None);
    }
    Ok(Some(if has_few_signers(trust, &team)? && trust.is_in_conflict(&team, version)? {
        Event::RosterConflict { team, version }
    } else {
        Event::RosterChanged { team, version, signer, id: fact.id() }
    }))
}

fn has_few_signers(trust: &Trust, team: &Scope) -> Result<bool, Error> {
    let mut scan = trust.view().rosters(team)?;
    for _ in 0..=MAX_SIGNERS {
        if scan.next_chain()?.is_none() {
            return Ok(true);
        }
    }
    Ok(false)
}
