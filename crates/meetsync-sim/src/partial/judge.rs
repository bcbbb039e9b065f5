//! Holds new and partial devices to the contract. It knows scopes and facts, and nothing of spans or messages.

use std::collections::HashMap;

use itertools::Itertools;
use meetsync::fact::{Body, Fact, Key, Role, Scope};
use meetsync::{Caps, Error, Fault, Report, Staleness};
use meetsync_testkit::model::Grant;
use meetsync_testkit::{Member, Model, scope};

use super::phone::Phone;
use super::{Fleet, HeadBounds};
use crate::checks::Checked;
use crate::contract::{Breach, Promise};
use crate::question::{Question, Reply};
use crate::world::genesis::TEAMS;

const LIMIT_H: &str = "limit H: a key was revoked as a subkey of a scope that is not kept";

macro_rules! promise {
    ($phone:expr, $promise:ident, $holds:expr, $($detail:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            let detail = format!("{} {}", $phone, format_args!($($detail)+));
            return Err(Breach { promise: Promise::$promise, detail }.into());
        }
    };
}

impl Fleet {
    /// Asks about every key and team. Each answer must be that of a device which also holds the whole set.
    pub(super) fn question(&self, index: usize) -> Checked {
        let phone = &self.phones[index];
        let (Some(device), Some(status)) = (&phone.device, phone.status()) else { return Ok(()) };
        if self.head_bounds == HeadBounds::ShortLists {
            return Ok(());
        }
        let Some(held) = status.stale.is_none().then(|| phone.held()).flatten() else { return Ok(()) };
        let (whole, unseen) = self.with_whole_set(phone, &held)?;
        let rosters = TEAMS.map(scope).map(|team| (whole.roster(&team), team));
        let roster_of =
            |team: &Scope| rosters.iter().find(|(_, it)| it == team).and_then(|(roster, _)| roster.clone());
        let about_keys = self.generator.actors.iter().map(Member::key).unique().flat_map(|key| {
            TEAMS.map(|team| Question::Allowed(key, scope(team))).into_iter().chain([Question::Trusted(key)])
        });
        for question in about_keys.chain(TEAMS.map(scope).map(Question::Roster)) {
            let is_kept = question.team().is_none_or(|team| phone.keeps(team));
            match question.put_to(device) {
                Reply::Verdict(key, answer) => {
                    let members = question.team().map(|team| roster_of(team).unwrap_or_default().1);
                    let right =
                        members.map_or(whole.is_trusted(key), |members| whole.is_allowed(key, &members));
                    promise!(
                        phone,
                        NoDifferenceLeft,
                        answer.value == right,
                        "says {answer:?} to {question:?}"
                    );
                    if answer.value && unseen.contains(&key) {
                        self.recorder.count(if is_kept {
                            "limit H: a yes"
                        } else {
                            "limit H: a yes for another scope's team"
                        });
                    }
                }
                Reply::Roster(team, answer) => {
                    let given = answer.value.map(|roster| (roster.version, roster.members));
                    promise!(
                        phone,
                        NoWrongRoster,
                        given == roster_of(&team),
                        "has {given:?} in force for {team}"
                    );
                }
                Reply::Refusal(error) => {
                    let is_unkept = matches!(error, Error::Stale(Staleness::NotKept));
                    let is_true = !is_unkept || !phone.is_bound_to_answer(&held, &question);
                    promise!(phone, RefusalsAreHonest, is_true, "keeps all that {question:?} needs");
                    self.recorder.count(match (&question, is_unkept) {
                        (Question::Roster(_), true) => "refused: another scope's roster, in conflict",
                        (_, true) => "refused: not kept",
                        (_, false) => "refused: otherwise",
                    });
                    continue;
                }
            }
            // Its sponsor has spoken for no other team.
            let is_own = |team: &Scope| held.grants_of(phone.member.key()).any(|grant| grant.scope == *team);
            promise!(
                phone,
                NoStaleTrust,
                status.caught_up
                    || question.team().is_none_or(is_own)
                    || question.key().is_some_and(|key| held.revoked.contains(&key)),
                "answers {question:?} early"
            );
            self.recorder.count(match (status.caught_up, status.keep.is_empty()) {
                (false, _) => "answered before catching up",
                (true, false) if !is_kept => "answered by a partial device, about another scope's team",
                (true, false) => "answered by a partial device",
                (true, true) => "answered by a whole device",
            });
        }
        Ok(())
    }

    /// What it holds, and the whole set of the last round that it must know. Then the keys whose revocations limit H excuses.
    fn with_whole_set(&self, phone: &Phone, held: &Model) -> Checked<(Model, Vec<Key>)> {
        let above = held.grants_of(phone.member.key()).flat_map(|grant| &grant.above).collect_vec();
        let briefings =
            phone.witnesses.iter().filter(|(key, _)| above.contains(&key) && !phone.has_lost_past);
        let round = phone.as_witness().map(|(_, round)| round).or(briefings.map(|(_, round)| *round).min());
        promise!(phone, NoStaleTrust, round.is_some(), "answers, and has neither caught up nor been briefed");
        let whole = &self.rounds[round.unwrap_or_default()];
        let is_due = |fact: &&Fact| {
            let chain = whole.chain(fact).collect_vec();
            held.none_revoked(&chain)
                && !chain.iter().any(|key| self.flooders.contains(key))
                && phone.keeps_fact(whole, fact)
        };
        let lacked = whole.live().filter(|fact| !held.holds(fact)).find(is_due);
        promise!(
            phone,
            NoStaleTrust,
            phone.is_catching_up() || lacked.is_none(),
            "has caught up without {lacked:?}"
        );
        let is_out_of_sight = |key: Key| {
            let is_unseen = |grant: &Grant| {
                grant.role == Role::Subkey && (phone.is_catching_up() || !phone.keeps_subkey(whole, grant))
            };
            let is_later =
                |fact: &Fact| fact.as_enrollment().is_some_and(|it| it.key == key) && !whole.holds(fact);
            !held.revoked.contains(&key)
                && whole.live_grants(key).all(is_unseen)
                && held.valid.values().any(is_later)
        };
        let (unseen, due): (Vec<Fact>, Vec<Fact>) =
            whole.accepted().into_iter().partition(|fact| fact.revoked_key().is_some_and(is_out_of_sight));
        unseen.iter().for_each(|_| self.recorder.count(LIMIT_H));
        Ok((held.with(&due), unseen.iter().filter_map(Fact::revoked_key).collect()))
    }

    pub(super) fn check_reports(&self, ends: [usize; 2], reports: &[Report; 2]) -> Checked {
        for (end, report) in ends.into_iter().zip(reports) {
            self.event("meeting ended", end, (report.outcome, &report.reason, report.witnessed));
            promise!(
                self.phones[end],
                DevicesConverge,
                report.fault != Some(Fault::Peer),
                "blames its peer: {report:?}"
            );
        }
        Ok(())
    }

    pub(super) fn check_ended(&self, [dialer, listener]: [usize; 2], has_ended: bool) -> Checked {
        promise!(
            self.phones[dialer],
            DevicesConverge,
            has_ended,
            "never ends with {}",
            self.phones[listener]
        );
        Ok(())
    }

    /// The faults have ended, and it has met the depot until nothing changed. Says whether it waits for its witness.
    pub(super) fn check_at_rest(&mut self, index: usize, has_agreed: bool, may_wait: bool) -> Checked<bool> {
        let (phone, round) = (&self.phones[index], self.rounds.len() - 1);
        let whole = &self.rounds[round];
        if !whole.is_trusted_peer(phone.member.key()) {
            return Ok(false);
        }
        let held = phone.held();
        promise!(
            phone,
            DevicesConverge,
            has_agreed && held.is_some(),
            "does not come to agree with the depot"
        );
        let Some(held) = held else { return Ok(false) };
        let is_honest =
            |fact: &&Fact| !held.chain(fact).chain(whole.chain(fact)).any(|key| self.flooders.contains(&key));
        for fact in phone.acknowledged.iter().filter(is_honest) {
            let has_arrived = match fact.revoked_key() {
                Some(key) => !whole.is_trusted(key),
                None => whole.holds(fact) || !whole.with(held.valid.values()).is_live(fact),
            };
            promise!(phone, NoFactLost, has_arrived, "has acknowledged {fact:?}, and never passes it on");
        }
        for fact in whole.live().filter(is_honest).filter(|fact| phone.keeps_fact(whole, fact)) {
            promise!(phone, DevicesConverge, held.holds(fact), "still lacks {fact:?}");
        }
        for fact in whole.live().filter(is_honest).filter(|fact| is_only_head(whole, fact)) {
            // The same list signed twice is one document.
            let is_same = |it: &Fact| it.body() == fact.body() && held.chain(it).eq(whole.chain(fact));
            promise!(phone, DevicesConverge, held.live().any(is_same), "still lacks the head {fact:?}");
        }
        // With a small cap it may keep a wider subtree.
        if phone.settings.caps.kept_keys == Caps::default().kept_keys {
            // It takes another scope's roster only while it holds no higher one by that chain.
            let (mut highest, arrivals) = (HashMap::new(), phone.arrivals().unwrap_or_default());
            let surplus = arrivals.iter().filter(|fact| held.is_live(fact)).find(|fact| {
                let Some(roster) = fact.as_roster().filter(|_| !phone.keeps_fact(&held, fact)) else {
                    return false;
                };
                // Or while the highest version is in conflict. What is cut off now may have been live then, or not.
                let earlier = arrivals.iter().take_while(|it| it.id() != fact.id());
                let of_team = |it| Fact::as_roster(it).filter(|it| it.team == roster.team);
                let top =
                    earlier.clone().filter(|it| held.is_live(it)).filter_map(of_team).map(|it| it.version);
                let (top, earlier) = (top.max(), earlier.filter_map(of_team).collect_vec());
                let mut rivals = earlier.iter().array_combinations().filter(|[a, b]| a.version == b.version);
                if rivals.any(|[a, b]| a != b && Some(a.version) >= top && a.version > roster.version) {
                    return false;
                }
                highest.insert((held.chain(fact).collect_vec(), &roster.team), roster.version)
                    > Some(roster.version)
            });
            promise!(
                phone,
                NoFloodUnbounded,
                surplus.is_none(),
                "holds {:?}",
                surplus.map(|fact| (fact.body(), held.chain(fact).collect_vec()))
            );
        }
        // That is what a whole device allows a device in the largest network.
        let least =
            if phone.keeps(&Scope::ALL) { 0 } else { phone.settings.caps.assumed_network_mb as u64 * 5000 };
        for warning in phone.status().into_iter().flat_map(|status| status.allowances) {
            promise!(
                phone,
                DevicesConverge,
                warning.allowance_bytes >= least,
                "fills too early: {warning:?}"
            );
        }
        let waits = self.check_answers_again(index, &held, may_wait)?;
        self.phones[index].round = Some(round);
        self.question(index).map(|()| waits)
    }

    fn check_answers_again(&self, index: usize, held: &Model, may_wait: bool) -> Checked<bool> {
        // A depot has met the other one unless that is revoked, and any other device has met a depot.
        if !held.is_trusted(self.phones[1].member.key()) {
            return Ok(false);
        }
        let (phone, witness, mut waits) = (&self.phones[index], &self.phones[usize::from(index == 0)], false);
        let about_keys = self.generator.actors.iter().map(|actor| Question::Trusted(actor.key()));
        for question in about_keys.chain(TEAMS.map(scope).map(Question::Roster)) {
            if let Some(Reply::Refusal(error)) = phone.device.as_ref().map(|device| question.put_to(device)) {
                let is_excused = match error {
                    // It has had only one depot as a witness.
                    Error::Stale(Staleness::Unconfirmed { .. }) => true,
                    Error::Stale(Staleness::NotKept) => !phone.is_bound_to_answer(held, &question),
                    // Limit A: the peer whose fact it has declined may be gone.
                    Error::Stale(Staleness::FactAwaited { .. }) => phone.has_had_disk_trouble,
                    // A peer that has held facts back may be gone too, but that wait is for one period at most.
                    Error::Stale(Staleness::FactsMissed { .. })
                        if may_wait && (phone.has_had_disk_trouble || phone.has_failed_an_import) =>
                    {
                        waits = true;
                        true
                    }
                    // Its only witness has said that it awaits one, and gives that up after a period.
                    Error::Stale(Staleness::NotAgreed { .. } | Staleness::WitnessUntrusted { .. })
                        if may_wait
                            && question
                                .team()
                                .is_some_and(|team| witness.awaits_for(team, &self.handed_in)) =>
                    {
                        waits = true;
                        true
                    }
                    // A flooder may have enrolled any key.
                    _ => !self.flooders.is_empty() && question.key().is_some_and(|key| !held.is_trusted(key)),
                };
                promise!(phone, DevicesConverge, is_excused, "does not answer {question:?} again: {error}");
            }
        }
        Ok(waits)
    }
}

/// Whether `fact` is a roster, and its chain has signed no other of that version or a higher one.
fn is_only_head(model: &Model, fact: &Fact) -> bool {
    let Some(roster) = fact.as_roster() else { return false };
    let is_rival = |other: &&Fact| {
        other.as_roster().is_some_and(|it| it.team == roster.team && it.version >= roster.version)
            && model.chain(other).eq(model.chain(fact))
    };
    model.live().filter(is_rival).count() == 1
}

fn is_top_in_force(model: &Model, team: &Scope) -> bool {
    let versions =
        model.live().filter_map(Fact::as_roster).filter(|it| it.team == *team).map(|it| it.version);
    versions.max() == model.roster(team).map(|(version, _)| version)
}

impl Phone {
    /// Whether it refuses about `team` after trouble with its disk, and has missed facts, or lacks a roster or an admin
    /// of it that was `handed_in`.
    fn awaits_for(&self, team: &Scope, handed_in: &[Fact]) -> bool {
        let Some((device, held)) = self.device.as_ref().zip(self.held()) else { return false };
        let lowest = held.roster(team).map_or(0, |(version, _)| version);
        let decides = |fact: &&Fact| match fact.body() {
            Body::Roster(roster) => roster.team == *team && roster.version >= lowest,
            Body::Enrollment(terms) => terms.role == Role::Admin && terms.scope.holds(team),
            _ => false,
        };
        let has_gap = || device.read().is_ok_and(|it| it.knows_of_missing_rosters().unwrap_or(false));
        self.has_had_disk_trouble
            && device.roster(team).is_err()
            && (has_gap() || handed_in.iter().filter(decides).any(|fact| !held.holds(fact)))
    }

    fn keeps_fact(&self, model: &Model, fact: &Fact) -> bool {
        let is_in_scope = match fact.body() {
            Body::Enrollment(enrollment) if enrollment.role != Role::Subkey => true,
            Body::Roster(roster) => self.keeps(&roster.team),
            _ => false,
        };
        is_in_scope || self.keeps_below(model, &model.chain(fact).collect_vec())
    }

    fn keeps_subkey(&self, model: &Model, grant: &Grant) -> bool {
        self.keeps_below(model, &grant.above)
    }

    /// Whether it keeps all that the last key of `chain` has signed.
    fn keeps_below(&self, model: &Model, chain: &[Key]) -> bool {
        (1..=chain.len()).any(|depth| {
            let mut grants = model.grants_at(&chain[..depth]).filter(|grant| grant.role != Role::Subkey);
            grants.any(|grant| self.keeps(&grant.scope))
        })
    }

    /// Whether it keeps all that the answer could depend on.
    fn is_bound_to_answer(&self, held: &Model, question: &Question) -> bool {
        let is_kept = |grant: &Grant| grant.role != Role::Subkey || self.keeps_subkey(held, grant);
        self.keeps(&Scope::ALL)
            || match question {
                Question::Roster(team) => self.keeps(team) || is_top_in_force(held, team),
                Question::Trusted(key) => held.revoked.contains(key) || held.live_grants(*key).any(is_kept),
                Question::Allowed(key, team) => {
                    (self.keeps(team) || is_top_in_force(held, team))
                        && held.is_trusted_peer(*key)
                        && held.roster(team).is_some_and(|it| it.1.contains(key))
                }
            }
    }
}
