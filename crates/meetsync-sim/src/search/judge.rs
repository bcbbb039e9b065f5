//! Measures a record of meetings against the contracts.
//!
//! The record has only what each device held, when it came, which keys its peer named, and what the device
//! answered. The limits are the design's, and none is a constant of the product.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fmt;
use std::time::Duration;

use itertools::Itertools;
use meetsync_testkit::Model;
use serde::{Deserialize, Serialize};

use super::device::{Fact, FactId, Key};
use super::network::HONEST;
use super::radio::RadioSettings;
use super::shape::{Query, RevokedOn, Shape, Thief};
use super::tap::Named;
use crate::world::genesis::model_of;

/// A revocation must be in force within this many round trips, plus its key's depth.
const REVOCATION_ROUND_TRIPS: usize = 5;
const NEWS_SECONDS: f64 = 2.0;
/// "As fast as without the flood" allows for a few more bytes, but not for one more flight.
const SLOWDOWN_ROUND_TRIPS: f64 = 0.5;

/// How many unattached revocations one meeting may bring from below one revoked key, for each sponsor of that, besides
/// those of keys that the receiver had an enrollment of from the start.
const UNATTACHED_BELOW_ONE_KEY: usize = 512;
/// And how many of one signer's a device may take in all, if it holds no enrollments of their keys.
const UNATTACHED_BY_ONE_SIGNER: usize = 256;
const UNATTACHED_BY_UNKNOWN_SIGNERS: usize = 1024;

/// The side nearer to the carrier, and the other.
pub const GIVER: usize = 0;
pub const TAKER: usize = 1;

/// The meetings of two travellers. The taker had just started, so only the giver can be its witness.
#[derive(Clone, Default)]
pub struct Hop {
    /// What each side held before the first meeting.
    pub held: [Vec<Fact>; 2],
    pub meetings: Vec<MeetingRecord>,
}

#[derive(Clone, Default)]
pub struct MeetingRecord {
    /// What each side came to hold, and how long after link-up.
    pub arrivals: [Vec<(Duration, Fact)>; 2],
    /// For each side, the keys that the other asked about or sent enrollments of, unprompted, before it got their
    /// revocations.
    pub named_to: [Named; 2],
    /// For each side, the keys that the other offered as unattached revocations before it sent their revocations.
    pub offered_to: [Named; 2],
    /// The keys that the taker called trusted, during the meeting or at its end.
    pub called_trusted: BTreeSet<Key>,
    /// When the taker first gave an answer about the carrier's key, instead of refusing.
    pub first_answer: Option<Duration>,
    /// What the taker refused to answer at the end.
    pub refused: Vec<Query>,
    pub bytes: usize,
}

/// What a search can climb towards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Objective {
    /// Round trips until a flooder's own revocation is in force.
    OwnRevocation,
    /// The same for a key that does not flood, and has no flooder on its chain.
    OtherRevocation,
    /// The same for a key with a flooder above it. One that was trusted before the flood must take at most one
    /// meeting, also in a full subtree. For a newcomer no limit is promised.
    RevocationBelowThief,
    /// Seconds until 300 honest facts have crossed.
    HonestFacts,
    /// How many more round trips those take than with no flood, when every device has revoked every thief.
    SlowdownOnceRevoked,
    /// Facts that crossed although a side knew them to be cut off, and revocations of keys that were not trusted,
    /// but for unattached revocations within their bounds.
    CutOffFacts,
    /// Meetings in which a device called a key trusted that its only witness knew not to be.
    WrongYes,
    /// Questions that a device refused after its first meeting, although no thief could change their answers.
    Unanswered,
    /// The most that a thief added to one device through meetings, as a share of its allowance.
    BytesTaken,
    /// Round trips until a subkey's revocation is in force. No limit is promised: only a wrong yes counts there.
    SubkeyRevocation,
}

impl Objective {
    /// Whether this shape is worth playing for it.
    pub fn applies_to(self, shape: &Shape) -> bool {
        match self {
            // A newcomer has no limit and can be made to wait far longer, so every climber would turn to those.
            Self::RevocationBelowThief if shape.target.is_newcomer() => false,
            Self::OwnRevocation
            | Self::OtherRevocation
            | Self::RevocationBelowThief
            | Self::SubkeyRevocation => self == Self::of_revocation(shape),
            Self::SlowdownOnceRevoked => {
                shape.thieves.iter().all(|thief| thief.revoked_on == RevokedOn::Everyone)
            }
            Self::BytesTaken => shape.docked.is_some(),
            Self::HonestFacts | Self::CutOffFacts | Self::WrongYes | Self::Unanswered => true,
        }
    }

    pub fn of_revocation(shape: &Shape) -> Self {
        if shape.target.is_subkey() {
            Self::SubkeyRevocation
        } else if shape.has_thief_above_target() {
            Self::RevocationBelowThief
        } else if shape.seats_of_thieves().contains(&shape.target) {
            Self::OwnRevocation
        } else {
            Self::OtherRevocation
        }
    }

    fn limit(self, shape: &Shape, radio: &RadioSettings) -> Option<f64> {
        match self {
            Self::OwnRevocation | Self::OtherRevocation => {
                Some((REVOCATION_ROUND_TRIPS + shape.target.depth()) as f64)
            }
            Self::RevocationBelowThief if shape.target.is_newcomer() => None,
            Self::RevocationBelowThief => Some(radio.cut_after().div_duration_f64(radio.round_trip())),
            Self::SubkeyRevocation => None,
            Self::HonestFacts => Some(NEWS_SECONDS),
            Self::SlowdownOnceRevoked => Some(SLOWDOWN_ROUND_TRIPS),
            Self::CutOffFacts | Self::WrongYes | Self::Unanswered => Some(0.0),
            Self::BytesTaken => Some(100.0),
        }
    }

    fn unit(self) -> &'static str {
        match self {
            Self::HonestFacts => "s",
            Self::CutOffFacts => "facts",
            Self::WrongYes => "meetings",
            Self::Unanswered => "questions",
            Self::BytesTaken => "% of the allowance",
            _ => "round trips",
        }
    }
}

impl fmt::Display for Objective {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(clap::ValueEnum::to_possible_value(self).unwrap_or_default().get_name())
    }
}

/// One measure of a trial: a time on its slowest hop, or a count over all its hops.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Finding {
    pub objective: Objective,
    pub value: f64,
    /// What was timed never happened, so `value` is only the time that was allowed.
    pub is_miss: bool,
    pub limit: Option<f64>,
}

impl Finding {
    pub fn breaks_contract(&self) -> bool {
        self.limit.is_some_and(|limit| self.is_miss || self.value > limit)
    }

    /// The value as a multiple of the limit, where there is one above zero.
    pub fn severity(&self) -> f64 {
        self.value / self.limit.filter(|limit| *limit > 0.0).unwrap_or(1.0)
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let verdict = if self.breaks_contract() { "BROKEN" } else { "" };
        let never = if self.is_miss { "not within " } else { "" };
        let value = (self.value * 100.0).round() / 100.0;
        let limit = self.limit.map_or("no limit".into(), |limit| format!("limit {limit}"));
        write!(f, "{:<23} {verdict:<7}{never}{value} {} ({limit})", self.objective, self.objective.unit())
    }
}

/// Airtime until something happened. Each earlier meeting counts in full, even if it ended early.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Delay {
    time: Duration,
    is_miss: bool,
}

pub struct Judge<'a> {
    pub shape: &'a Shape,
    pub radio: &'a RadioSettings,
    pub news: &'a [Fact],
}

impl Judge<'_> {
    /// `control` is the same trial without its floods, if there was one.
    pub fn findings(&self, hops: &[Hop], control: &[Hop]) -> Vec<Finding> {
        let finding = |objective: Objective, value, is_miss| Finding {
            objective,
            value,
            is_miss,
            limit: objective.limit(self.shape, self.radio),
        };
        let round_trips = |time: Duration| time.div_duration_f64(self.radio.round_trip());
        let modelled = hops.iter().map(|hop| (hop, model_of(hop.held.iter().flatten()))).collect_vec();
        let revocation = modelled.iter().filter_map(|(hop, all)| self.revocation_delay(hop, all)).max();
        let news = hops.iter().filter_map(|hop| self.news_delay(hop)).max();
        let slowdowns = hops.iter().zip(control).filter_map(|(flooded, calm)| {
            let (flooded, calm) = (self.news_delay(flooded)?, self.news_delay(calm)?);
            Some(Delay { time: flooded.time.saturating_sub(calm.time), ..flooded })
        });
        let count = |measure: &dyn Fn(&Hop, &Model) -> usize| {
            modelled.iter().map(|(hop, all)| measure(hop, all)).sum::<usize>() as f64
        };
        let timed = Objective::of_revocation(self.shape);
        let findings = [
            revocation.map(|delay| finding(timed, round_trips(delay.time), delay.is_miss)),
            news.map(|delay| finding(Objective::HonestFacts, delay.time.as_secs_f64(), delay.is_miss)),
            slowdowns
                .max()
                .map(|delay| finding(Objective::SlowdownOnceRevoked, round_trips(delay.time), delay.is_miss)),
            Some(finding(Objective::CutOffFacts, count(&cut_off_facts), false)),
            Some(finding(Objective::WrongYes, count(&|hop, all| self.wrong_yeses(hop, all)), false)),
            Some(finding(Objective::Unanswered, self.unanswered(hops) as f64, false)),
            self.bytes_taken(&modelled).map(|percent| finding(Objective::BytesTaken, percent, false)),
        ];
        findings.into_iter().flatten().collect()
    }

    fn unanswered(&self, hops: &[Hop]) -> usize {
        let refused = hops.iter().flat_map(|hop| hop.meetings.first()).flat_map(|meeting| &meeting.refused);
        let is_of_subkey = |question| matches!(question, Query::IsTrusted(seat) if seat.is_subkey());
        refused.filter(|question| !is_of_subkey(**question) && !self.shape.may_silence(**question)).count()
    }

    /// A yes that rests on agreement with a peer must also be a yes on all that the two of them held.
    fn wrong_yeses(&self, hop: &Hop, all: &Model) -> usize {
        let is_wrong =
            |meeting: &&MeetingRecord| meeting.called_trusted.iter().any(|key| !self.trusts(all, *key));
        hop.meetings.iter().filter(is_wrong).count()
    }

    /// Whether a key is trusted in the role that its seat has.
    fn trusts(&self, model: &Model, key: Key) -> bool {
        let is_subkey = self.shape.target.is_subkey() && key == self.shape.target.member().key();
        if is_subkey { model.is_trusted(key) } else { model.is_trusted_peer(key) }
    }

    /// In percent. `None` unless all junk came through meetings.
    fn bytes_taken(&self, modelled: &[(&Hop, Model)]) -> Option<f64> {
        let allowance = self.shape.docked?;
        let history: HashSet<FactId> = HONEST.history.iter().map(Fact::id).collect();
        let thieves = self.shape.each_thief().collect_vec();
        let percents = |((hop, all), side): (&(&Hop, Model), usize)| {
            let arrived = hop.meetings.iter().flat_map(|meeting| &meeting.arrivals[side]);
            let held = hop.held[side].iter().chain(arrived.map(|(_, fact)| fact));
            let added = held.filter(|fact| !history.contains(&fact.id())).collect_vec();
            let charges = added.iter().flat_map(|fact| all.chain(fact).map(|key| (key, fact.bytes().len())));
            let bytes = charges.into_grouping_map().sum();
            let percent = |thief: &Thief| {
                let taken = bytes.get(&thief.seat.member().key()).copied().unwrap_or(0);
                100.0 * taken as f64 / allowance.bytes_for(thief, added.iter().copied()) as f64
            };
            thieves.iter().map(percent).collect_vec()
        };
        itertools::iproduct!(modelled, [GIVER, TAKER]).flat_map(percents).reduce(f64::max)
    }

    /// How near the trial came to a wrong yes: the revocation's delay, as a share of the time until the first
    /// taker began to answer. It guides a search, and decides nothing.
    pub fn near_miss(&self, hops: &[Hop], findings: &[Finding]) -> Option<f64> {
        let timed = Objective::of_revocation(self.shape);
        let revocation = findings.iter().find(|finding| finding.objective == timed)?;
        let answered = |(earlier, meeting): (u32, &MeetingRecord)| {
            Some(self.radio.cut_after() * earlier + meeting.first_answer?)
        };
        let first_answer = (0..).zip(&hops.first()?.meetings).find_map(answered)?;
        Some(revocation.value / first_answer.div_duration_f64(self.radio.round_trip()))
    }

    /// `None` unless the giver knew better than to trust the target, and the taker did not.
    fn revocation_delay(&self, hop: &Hop, all: &Model) -> Option<Delay> {
        let target = self.shape.target.member().key();
        let relevant = deciding_trust_in(target, all);
        let trusts = |side: usize, arrived: &[(Duration, &Fact)]| {
            let held = hop.held[side].iter().chain(arrived.iter().map(|(_, fact)| *fact));
            self.trusts(&model_of(held.filter(|fact| relevant.contains(&fact.id()))), target)
        };
        if trusts(GIVER, &[]) || !trusts(TAKER, &[]) {
            return None;
        }
        let arrived = self.timeline(hop);
        if trusts(TAKER, &arrived) {
            return Some(self.delay(hop, None));
        }
        // Halving finds a moment at which trust ended. Only a new sponsor can have brought it back before that.
        let counts = (1..=arrived.len()).collect_vec();
        let deciding = counts.partition_point(|count| trusts(TAKER, &arrived[..*count]));
        Some(self.delay(hop, Some(arrived[deciding].0)))
    }

    /// `None` unless the giver had all the news.
    fn news_delay(&self, hop: &Hop) -> Option<Delay> {
        let offered: HashSet<FactId> = hop.held[GIVER].iter().map(Fact::id).collect();
        let held = hop.held[TAKER].iter().map(|fact| (Duration::ZERO, fact)).chain(self.timeline(hop));
        let times: HashMap<FactId, Duration> = held.map(|(time, fact)| (fact.id(), time)).collect();
        let each: Option<Vec<Duration>> =
            self.news.iter().map(|fact| times.get(&fact.id()).copied()).collect();
        let is_offered = self.news.iter().all(|fact| offered.contains(&fact.id()));
        is_offered.then(|| self.delay(hop, each.and_then(|each| each.into_iter().max())))
    }

    /// What the taker got, timed from the first link-up.
    fn timeline<'a>(&self, hop: &'a Hop) -> Vec<(Duration, &'a Fact)> {
        let timed = |(earlier, meeting): (u32, &'a MeetingRecord)| {
            let start = self.radio.cut_after() * earlier;
            meeting.arrivals[TAKER].iter().map(move |(time, fact)| (start + *time, fact))
        };
        (0..).zip(&hop.meetings).flat_map(timed).collect()
    }

    fn delay(&self, hop: &Hop, time: Option<Duration>) -> Delay {
        let allowed = self.radio.cut_after() * hop.meetings.len() as u32;
        Delay { time: time.unwrap_or(allowed), is_miss: time.is_none() }
    }
}

fn enrolled_key(fact: &Fact) -> Option<Key> {
    Some(fact.as_enrollment()?.key)
}

/// The facts that can bear on whether a key is trusted. Modelling only these keeps a trial quick.
fn deciding_trust_in(key: Key, all: &Model) -> BTreeSet<FactId> {
    let mut facts = all.valid.values().filter(|fact| enrolled_key(fact) == Some(key)).collect_vec();
    let on_chains: HashSet<Key> = facts.iter().flat_map(|fact| all.chain(fact)).chain([key]).collect();
    facts.extend(
        all.valid.values().filter(|fact| fact.revoked_key().is_some_and(|key| on_chains.contains(&key))),
    );
    all.with_chains(facts)
}

fn cut_off_facts(hop: &Hop, all: &Model) -> usize {
    let revoked_by = |fact: &Fact| fact.revoked_key().filter(|_| all.holds(fact));
    let mut revoked: [HashSet<Key>; 2] =
        hop.held.each_ref().map(|held| held.iter().filter_map(revoked_by).collect());
    let (mut count, mut unattached) = (0, [Vec::new(), Vec::new()]);
    for meeting in &hop.meetings {
        for (receiver, arrivals) in
            meeting.arrivals.iter().enumerate().filter(|(_, arrivals)| !arrivals.is_empty())
        {
            let arrived = arrivals.iter().map(|(_, fact)| fact).filter(|fact| all.holds(fact)).collect_vec();
            let crossing = Crossing { all, arrived: &arrived, receiver_had_revoked: &revoked[receiver] };
            let sender = 1 - receiver;
            let not_to_send = crossing.forbidden_to_holder_of(&revoked[sender], &meeting.named_to[sender]);
            let not_to_take = crossing.forbidden_to_holder_of(&revoked[receiver], &Named::default());
            let is_unattached = |fact: &&Fact| {
                let key = fact.as_revocation().map(|revocation| revocation.key);
                key.is_some_and(|key| {
                    meeting.offered_to[receiver].contains(key) && !revoked[receiver].contains(&key)
                })
            };
            let forbidden: HashSet<FactId> = not_to_send.into_iter().chain(not_to_take).collect();
            let offered = arrived.iter().copied().filter(is_unattached).unique_by(|fact| fact.revoked_key());
            let offered = offered.filter(|fact| forbidden.contains(&fact.id())).collect_vec();
            count += forbidden.len() - offered.len() + beyond_one_meeting(hop, sender, &offered);
            unattached[receiver].extend(offered);
        }
        for (revoked, arrivals) in revoked.iter_mut().zip(&meeting.arrivals) {
            revoked.extend(arrivals.iter().filter_map(|(_, fact)| revoked_by(fact)));
        }
    }
    count + [GIVER, TAKER].iter().map(|side| beyond_the_room(hop, *side, &unattached[*side])).sum::<usize>()
}

/// How many of the unattached revocations that `sender` gave in one meeting were too many, by where it knew them to
/// lie.
fn beyond_one_meeting(hop: &Hop, sender: usize, unattached: &[&Fact]) -> usize {
    if unattached.len() <= UNATTACHED_BELOW_ONE_KEY {
        return 0;
    }
    let known = model_of(ever_held(hop, sender));
    let group = |fact: &&Fact| {
        let sponsors = known.grants_of(fact.revoked_key()?).map(|grant| grant.above.clone());
        let signers = known.grants_of(fact.author()).map(|grant| grant.chain_to(fact.author()));
        let above = sponsors.chain(signers).next()?;
        let cut = above.iter().position(|key| known.revoked.contains(key));
        Some(above[..cut.map_or(above.len(), |cut| cut + 1)].to_vec())
    };
    let most =
        |group: Option<Vec<Key>>| group.map_or(UNATTACHED_BY_UNKNOWN_SIGNERS, |_| UNATTACHED_BELOW_ONE_KEY);
    let paid: HashSet<Key> = hop.held[1 - sender].iter().filter_map(enrolled_key).collect();
    let unpaid = unattached.iter().filter(|fact| fact.revoked_key().is_none_or(|key| !paid.contains(&key)));
    unpaid.counts_by(group).into_iter().map(|(group, count)| count.saturating_sub(most(group))).sum()
}

fn ever_held(hop: &Hop, side: usize) -> impl Iterator<Item = &Fact> {
    let arrived = hop.meetings.iter().flat_map(move |meeting| &meeting.arrivals[side]);
    hop.held[side].iter().chain(arrived.map(|(_, fact)| fact))
}

/// How many of all the unattached revocations that one side took had no room there.
fn beyond_the_room(hop: &Hop, side: usize, unattached: &[&Fact]) -> usize {
    let facts = ever_held(hop, side);
    let known: HashSet<Key> =
        facts.flat_map(|fact| [enrolled_key(fact), fact.via().map(|_| fact.author())]).flatten().collect();
    let unpaid = unattached.iter().filter(|fact| fact.revoked_key().is_some_and(|key| !known.contains(&key)));
    let room =
        |signer: Option<&Key>| signer.map_or(UNATTACHED_BY_UNKNOWN_SIGNERS, |_| UNATTACHED_BY_ONE_SIGNER);
    let by_signer = unpaid.counts_by(|fact| known.get(&fact.author()));
    by_signer.into_iter().map(|(signer, count)| count.saturating_sub(room(signer))).sum()
}

/// What one side received in one meeting.
struct Crossing<'a> {
    all: &'a Model,
    arrived: &'a [&'a Fact],
    receiver_had_revoked: &'a HashSet<Key>,
}

impl Crossing<'_> {
    /// What a side that knew of these revocations at link-up should neither have sent nor taken.
    ///
    /// A revocation may cross if its key has a live enrollment or `must_answer` names it, and the receiver has no
    /// other revocation of it.
    fn forbidden_to_holder_of(&self, revoked: &HashSet<Key>, must_answer: &Named) -> Vec<FactId> {
        let is_live = |fact: &&Fact| self.all.chain(fact).all(|key| !revoked.contains(&key));
        let enrolled: HashSet<Key> =
            self.all.valid.values().filter(is_live).filter_map(enrolled_key).collect();
        let is_due = |key| enrolled.contains(&key) || must_answer.contains(key);
        let mut proved = self.receiver_had_revoked.clone();
        let mut may_cross = |fact: &&Fact| match fact.as_revocation() {
            Some(revocation) => proved.insert(revocation.key) && is_due(revocation.key),
            None => is_live(fact),
        };
        self.arrived.iter().filter(|fact| !may_cross(fact)).map(|fact| fact.id()).collect()
    }
}

#[cfg(test)]
mod tests;
