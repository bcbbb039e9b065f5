//! Promises 2 to 6, for an answer: it follows from the device's facts, and has a witness that knew no better.

use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::{Fact, Key, Scope};
use meetsync::{Answer, Standing};
use meetsync_testkit::Model;

use super::fullness::Level;
use super::meeting::Met;
use super::{Difference, Kept, Lacked, Limit, Record, differences, live_chains, promise};
use crate::question::{Question, Reply};
use crate::world::repeats_held;

impl Record {
    /// It was asked at `time`. A slow disk may have made the reply come later.
    pub fn replied(&mut self, question: &Question, reply: &Reply, time: Duration) -> Kept {
        let has_caught_up = !matches!(reply, Reply::Refusal(_)) && self.has_caught_up();
        let age = match reply {
            Reply::Refusal(error) => return self.refused(question, error),
            Reply::Verdict(key, answer) => {
                self.check_verdict(*key, question.team(), answer, time).map(|()| answer.age_seconds)
            }
            Reply::Roster(team, answer) => {
                let given = answer.value.clone().map(|roster| (roster.version, roster.members));
                let right = self.held.roster(team);
                promise!(
                    self,
                    NoWrongRoster,
                    given == right,
                    "has {given:?} in force for {team}, not {right:?}"
                );
                self.check_team(team, &self.witnesses_of(answer, time)?).map(|()| answer.age_seconds)
            }
        }?;
        let may_answer = has_caught_up || self.may_answer_early(question);
        promise!(self, NoStaleTrust, may_answer, "answers {question:?}, and has not caught up on its past");
        self.answered(question, time.saturating_sub(Duration::from_secs(age + 1)));
        Ok(())
    }

    /// It has listed these versions of the roster of `team` as being in conflict.
    pub fn flagged(&self, team: &Scope, versions: &[u64]) -> Kept {
        let right = self.held.conflicts(team);
        promise!(self, NoWrongRoster, versions == right, "flags {versions:?} for {team}, not {right:?}");
        Ok(())
    }

    fn check_verdict(&self, key: Key, team: Option<&Scope>, answer: &Answer<bool>, time: Duration) -> Kept {
        let (held, standing) = (&self.held, self.held.standing(key));
        let has_fallen = matches!(standing, Standing::Revoked | Standing::CutOff);
        promise!(
            self,
            NoRevocationForgotten,
            !(has_fallen && answer.value),
            "says yes for {key:?}, which is {standing:?}"
        );
        let members = team.map(|team| held.roster(team).unwrap_or_default().1);
        let right = members.map_or(held.is_trusted(key), |members| held.is_allowed(key, &members));
        // Every device is held to the same function of its facts, so equal facts give equal answers.
        promise!(
            self,
            NoDifferenceLeft,
            answer.value == right,
            "says {} of {key:?} in {team:?}",
            answer.value
        );
        if has_fallen {
            // No fact can undo this, so its witness may since have been revoked or cut off.
            let has_met = self.recent_meetings(self.terms.period, time).next().is_some();
            promise!(self, NoStaleTrust, has_met, "answers, and has met no witness for the period");
            return Ok(());
        }
        let witnesses = self.witnesses_of(answer, time)?;
        if standing == Standing::Unknown {
            let knew = |peer: &Model| live_chains(peer, key).iter().any(|chain| held.none_revoked(chain));
            let is_borne_out =
                self.has_word(&witnesses, |met| !knew(&met.peer_held) || !knew(&met.peer_holds.borrow()));
            promise!(
                self,
                NoStaleTrust,
                is_borne_out,
                "denies {key:?}, and has compared that with no witness"
            );
            return Ok(());
        }
        if answer.value {
            let is_live = live_chains(held, key)
                .iter()
                .any(|chain| chain.iter().all(|key| !self.revoked.contains(key)));
            promise!(
                self,
                NoRevocationForgotten,
                is_live,
                "says yes for {key:?}, whose fall it has acknowledged"
            );
            let is_clear = |key: &Key| self.has_word(&witnesses, |met| !met.peer_held.revoked.contains(key));
            let is_borne_out = live_chains(held, key).iter().any(|chain| chain.iter().all(is_clear));
            promise!(
                self,
                NoWitnessKnewBetter,
                is_borne_out,
                "says yes for {key:?}, whose fall its witnesses knew of"
            );
        }
        team.map_or(Ok(()), |team| self.check_team(team, &witnesses))
    }

    /// No roster that could be in force is missing here and was held by all its witnesses.
    fn check_team(&self, team: &Scope, witnesses: &[&Met]) -> Kept {
        self.check_nothing_held_back(team)?;
        self.check_nothing_forgotten(team)?;
        let lowest = self.held.roster(team).map_or(0, |(version, _)| version);
        let Some(first) = witnesses.first() else { return Ok(()) };
        self.check_signers(team, witnesses)?;
        for fact in first.peer_held.valid.values() {
            let decides = fact.as_roster().is_some_and(|it| it.team == *team && it.version >= lowest);
            if decides && !self.held.holds(fact) {
                let chain = first.peer_held.chain(fact).collect_vec();
                let lacked_it =
                    |met: &Met| !met.peer_held.holds(fact) || !met.peer_holds.borrow().none_revoked(&chain);
                let is_borne_out = !self.held.none_revoked(&chain)
                    || repeats_held(&self.held, fact, &chain)
                    || self.has_word(witnesses, lacked_it);
                promise!(
                    self,
                    NoWrongRoster,
                    is_borne_out,
                    "answers for {team} without {fact:?}, which its witnesses held"
                );
            }
        }
        Ok(())
    }

    /// The roster in force has a signer that is revoked or cut off, and not all the witnesses knew that.
    fn check_signers(&self, team: &Scope, witnesses: &[&Met]) -> Kept {
        let Some((version, _)) = self.held.roster(team) else { return Ok(()) };
        let is_in_force =
            |fact: &&Fact| fact.as_roster().is_some_and(|it| it.team == *team && it.version == version);
        let is_clear = |key: Key| self.has_word(witnesses, |met| !met.peer_held.revoked.contains(&key));
        let is_borne_out =
            self.held.live().filter(is_in_force).any(|fact| self.held.chain(fact).all(is_clear));
        promise!(
            self,
            NoWitnessKnewBetter,
            is_borne_out,
            "has a roster in force for {team} whose signer's fall its witnesses knew of"
        );
        Ok(())
    }

    /// Whether one of `witnesses` was `ignorant`, or may have said that it was.
    fn has_word(&self, witnesses: &[&Met], is_ignorant: impl Fn(&Met) -> bool) -> bool {
        witnesses.iter().any(|met| is_ignorant(met))
            || self.excuse(Limit::B, witnesses.iter().any(|met| !met.is_honest), &"an answer")
    }

    /// An answer names its oldest witness. That must be true, and then no older one counts.
    fn witnesses_of<T>(&self, answer: &Answer<T>, time: Duration) -> Kept<Vec<&Met>> {
        let Answer { witness, age_seconds, .. } = answer;
        let recent = self.recent_meetings(self.terms.period.min(Duration::from_secs(age_seconds + 1)), time);
        let takes_any_word = !(self.is_new && self.is_behind) || self.is_briefed();
        let counts =
            |met: &&Met| self.held.is_trusted_peer(met.peer) && (takes_any_word || self.is_above(met));
        let witnesses = recent.filter(counts).collect_vec();
        let has_met = witnesses.iter().any(|met| Some(met.peer) == *witness);
        promise!(self, NoStaleTrust, has_met, "answers, but {witness:?} was no witness {age_seconds} s ago");
        Ok(witnesses)
    }

    fn recent_meetings(&self, age: Duration, time: Duration) -> impl Iterator<Item = &Met> {
        self.meetings
            .iter()
            .map(|met| &**met)
            .filter(move |met| met.may_count.get() && time - met.began < age)
    }

    /// A new device may answer about admins, devices and its own team, once it has met a key above it (limit H).
    fn may_answer_early(&self, question: &Question) -> bool {
        let (held, own) = (&self.held, self.key());
        let is_own_team = |team: &Scope| held.live_grants(own).any(|grant| grant.scope == *team);
        let is_covered = |key: Key| {
            held.revoked.contains(&key)
                || held.member_chains(key).next().is_some()
                || held.live_grants(key).any(|grant| is_own_team(&grant.scope))
        };
        self.is_new
            && question.key().is_none_or(is_covered)
            && (question.team().is_none_or(is_own_team)
                || question.key().is_some_and(|key| held.revoked.contains(&key)))
            && self.meetings.iter().any(|met| self.is_above(met))
    }

    fn is_above(&self, met: &Met) -> bool {
        met.may_count.get() && self.held.grants_of(self.key()).any(|grant| grant.above.contains(&met.peer))
    }

    /// Whether a key above the device has told it of all the revoked admins and devices. Until then no other witness
    /// counts.
    fn is_briefed(&self) -> bool {
        let held = &self.held;
        self.meetings.iter().filter(|met| self.is_above(met)).any(|met| {
            let (mut marks, holds) = (met.peer_held.revoked.iter(), met.peer_holds.borrow());
            let is_lacked = |key: &Key| {
                let is_live = |above: &[Key]| held.none_revoked(above) && holds.none_revoked(above);
                !held.revoked.contains(key)
                    && met.peer_held.member_chains(*key).any(|chain| is_live(&chain[..chain.len() - 1]))
            };
            !marks.any(is_lacked) || self.excuse(Limit::B, !met.is_honest, &"a briefing")
        })
    }

    /// Whether it has its past, or has since got all that some peer began a meeting with.
    pub(super) fn has_caught_up(&mut self) -> bool {
        let has_made_up = |met: &Met| {
            let peer_holds = met.peer_holds.borrow();
            let lacked = differences(&met.peer_held, &peer_holds, &self.held)
                .unique_by(|it| (it.chain.clone(), std::mem::discriminant(&it.what)));
            let limit = |it: Difference| match it.what {
                _ if !met.is_honest => Some(Limit::B),
                _ if self.has_reached(Level::Full, &it.chain) => Some(Limit::E),
                // A meeting leaves out a subtree that is full on either side. Each answer about it is still judged.
                Lacked::Fact(_) if self.reaches(Level::Full, &it.chain, &met.peer_allowances) => {
                    Some(Limit::E)
                }
                Lacked::Revocation(_) if self.disk_troubles > met.disk_troubles => Some(Limit::A),
                _ => None,
            };
            let limits: Option<Vec<Limit>> = lacked.map(limit).collect();
            limits.is_some_and(|limits| {
                limits.into_iter().dedup().all(|limit| self.excuse(limit, true, &"catching up"))
            })
        };
        self.is_behind =
            self.is_behind && !self.meetings.iter().any(|met| met.may_count.get() && has_made_up(met));
        !self.is_behind
    }
}
