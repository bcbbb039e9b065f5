//! Calling a session, and what must hold of a meeting after each call.

use std::collections::BTreeSet;
use std::rc::Rc;

use itertools::Itertools;
use meetsync::fact::{Fact, Key};
use meetsync::meeting::wire::{Message, Omission, RunMessage, StreamMessage, UnattachedMessage};
use meetsync::{Caps, Outcome, Report, Session, Side};
use meetsync_testkit::Model;

use super::{Link, wire};
use crate::checks::Items;
use crate::checks::{Checked, Item, Question, Says, ensure};
use crate::node::Node;
use crate::world::genesis::GENESIS;

/// How many of the peer's news a device is asked about after each call.
const QUESTIONS_PER_CALL: usize = 4;
/// A listener's part of the handshake, and the rest of what it had ready by then.
const OPENING_FLIGHTS: usize = 2;

impl Link {
    /// `None` if the end has no session, or its device went down in the call.
    pub(super) fn drive<T>(
        &mut self,
        nodes: &mut [Node],
        end: usize,
        call: impl FnOnce(&mut Option<Session>) -> T,
    ) -> Checked<Option<T>> {
        self.drive_to_report(nodes, end, |session| (call(session), session.as_ref().map(Session::report)))
    }

    pub(super) fn finish(&mut self, nodes: &mut [Node], end: usize) -> Checked {
        self.ends[end].worker = None;
        self.drive_to_report(nodes, end, |session| ((), session.take().map(Session::finish)))?;
        let (node, report) = (&nodes[self.ends[end].node], &self.ends[end].report);
        let what = match report.outcome {
            Outcome::Complete => "ended complete",
            Outcome::Partial => "ended partial",
            Outcome::Cut => "ended cut",
            Outcome::Refused => "ended refused",
        };
        node.event(what, &format!("+{} -{} {:?}", report.facts_received, report.facts_sent, report.reason));
        Ok(())
    }

    fn drive_to_report<T>(
        &mut self,
        nodes: &mut [Node],
        index: usize,
        call: impl FnOnce(&mut Option<Session>) -> (T, Option<Report>),
    ) -> Checked<Option<T>> {
        let peer = nodes[self.ends[1 - index].node].member.key();
        let end = &mut self.ends[index];
        if end.session.is_none() {
            return Ok(None);
        }
        let node = &mut nodes[end.node];
        let (was_confirmed, was_unreadable) = (node.observer.is_confirmed(), node.observer.is_unreadable);
        end.was_witness |= was_confirmed && !end.was_confirmed_here;
        node.offer(end.traffic.offered.iter().filter_map(Fact::revoked_key));
        node.observer.offered.clone_from(&end.traffic.offered);
        node.observer.note_declined_again(std::mem::take(&mut end.declined_by_worker));
        node.observer.planted.clone_from(&end.traffic.planted);
        let (errors, failed_reads) = (node.disk.errors(), node.disk.failed_reads());
        let (result, report) = end.budget.charge(|| call(&mut end.session));
        // After a failed read it cannot tell that it holds them already. After a failed write the meeting may not count,
        // and so end no refusal.
        let is_still_refusing = node.disk.errors() > errors && node.observer.may_refuse_for_faulty_disk(None);
        if is_still_refusing || (end.traffic.has_had_facts && node.disk.failed_reads() > failed_reads) {
            node.observer.offered_to_faulty_disk_at = Some(self.env.time.now());
        }
        let before = std::mem::replace(&mut end.report, report.unwrap_or_default());
        // It cannot tell whether a revocation was among the facts that it could not unpack, even if it holds them all.
        let has_failed_to_read = node.disk.failed_reads() > failed_reads
            || (node.disk.failed_reads() > 0
                && before.fault.is_none()
                && end.report.fault == Some(meetsync::Fault::Disk));
        if has_failed_to_read && (end.traffic.has_had_facts || !end.traffic.offered.is_empty()) {
            node.observer.allow_lapse();
        }
        if end.traffic.is_disowned {
            node.observer.allow_lapse();
            node.record.disowned();
        }
        end.was_short_of_room |= node.disk.fault_count().is_none();
        if end.report.fault == Some(meetsync::Fault::Disk) && before.fault.is_none() {
            node.may_keep_revocations(&end.traffic.announced);
        }
        if end.is_listening {
            node.may_keep_revocations(&[&end.traffic.announced[..], &end.traffic.handed_over].concat());
        }
        if let Some(contact) = &end.contact {
            contact.last_call.set(self.env.time.now());
            contact.warnings.borrow_mut().has_failed = end.report.fault.is_some();
        }
        self.encounter.warnings(index).has_failed = end.report.fault.is_some();
        let Some(result) = node.call(|_| result)? else {
            (end.worker, end.session) = (None, None);
            return Ok(None);
        };
        self.encounter.called(
            index,
            &mut node.record,
            if was_unreadable { &[] } else { &node.arrived },
            &end.report,
        )?;
        let is_from_wal =
            |fact: &&Fact| fact.as_revocation().is_some() && !end.traffic.offered.contains(fact);
        end.budget.from_wal += node.arrived.iter().filter(is_from_wal).count() as u64;
        if node.disk.errors() > errors {
            node.observer.note_failed_write();
        }
        end.was_confirmed_here |= !was_confirmed && node.observer.is_confirmed();
        if end.traffic.is_refused {
            node.observer.note_refusal(&end.at_start.model);
        }
        let has_new_outcome =
            (before.outcome, &before.unsettled) != (end.report.outcome, &end.report.unsettled);
        let full = node.observer.full_since(end.at_start.calls);
        let is_whole = end.report.outcome == Outcome::Complete
            && end.report.witnessed
            && end.traffic.unvouched.is_empty();
        self.contact(index).is_whole.set(is_whole && self.is_truthful());
        self.contact(1 - index).full_at_peer.replace(full);
        self.contact(1 - index).peer_holds.replace(node.observer.model.clone());
        if was_unreadable || node.observer.is_unreadable {
            return Ok(Some(result));
        }
        self.ends[index].traffic.offered.retain(|fact| !node.observer.model.holds(fact));
        self.ends[index].traffic.note_cut_off(&node.observer.model);
        let peer_held = self.is_truthful().then_some(&*self.ends[1 - index].at_start.model);
        if !node.arrived.is_empty() || !node.observer.newly_quiet.is_empty() {
            let named = &self.ends[index].traffic.unattached_named;
            // A page that was heard in an earlier meeting is named only by its tag.
            let asked = &self.ends[1 - index].traffic.unattached_wanted;
            let tags = &self.ends[index].traffic.pages_offered;
            let paged = node.observer.unattached_paged.offered(self.liar.salt(), tags).copied().collect();
            // A refused peer's needs an enrollment of its key, or else of its revoked or cut-off signer and a peer that
            // is not itself revoked.
            let is_known = |key: Key| node.observer.before.grants_of(key).next().is_some();
            let has_fallen = |key: Key| {
                let model = &node.observer.model;
                model.revoked.contains(&key)
                    || model.grants_of(key).any(|grant| !model.none_revoked(&grant.above))
            };
            let is_peer_revoked = self.ends[index].at_start.model.revoked.contains(&peer);
            let is_handed_over = |key: &Key| {
                is_among(key, &self.ends[index].traffic.last_named)
                    && is_among(key, &self.ends[1 - index].traffic.last_wanted)
                    && (is_known(*key)
                        || (!is_peer_revoked
                            && node.arrived.iter().any(|fact| {
                                fact.revoked_key() == Some(*key)
                                    && is_known(fact.author())
                                    && has_fallen(fact.author())
                            })))
            };
            // Once unattached revocations have been named, one whose enrollment is held or came with it need not have
            // been.
            let is_late = |key: &Key| {
                self.ends.iter().any(|end| end.traffic.held_when_named.is_some())
                    && (is_known(*key)
                        || self.ends[index]
                            .traffic
                            .offered
                            .iter()
                            .any(|fact| fact.as_enrollment().is_some_and(|terms| terms.key == *key)))
            };
            let is_offered = |key: &Key| {
                ((is_among(key, named) || is_among(key, &paged)) && is_among(key, asked))
                    || is_handed_over(key)
                    || is_late(key)
            };
            node.blame(node.observer.check_quiet(is_handed_over))?;
            let is_undecodable = |fact: &Fact| node.has_taken_back(fact);
            node.blame(node.observer.check_taken(&node.arrived, peer_held, is_offered, is_undecodable))?;
        }
        self.interrogate(nodes, index)?;
        let node = &nodes[self.ends[index].node];
        if self.ends[index].session.as_ref().is_some_and(Session::is_admitted) {
            node.blame(self.check_admission(nodes, index, &node.observer.before))?;
        }
        if has_new_outcome && self.is_truthful() {
            self.encounter.reported(index, self.records(nodes), &self.ends[index].report)?;
            node.blame(self.check_outcome(nodes, index))?;
        }
        Ok(Some(result))
    }

    /// Asks about what the peer knows better, and about what a liar might want to silence.
    pub(super) fn interrogate(&self, nodes: &mut [Node], index: usize) -> Checked {
        let (contact, node) = (self.contact(index), &mut nodes[self.ends[index].node]);
        let about = |item: &Item| match &item.says {
            Says::Revoked(key) => Some(Question::Trusted(*key)),
            Says::Fact(fact) => fact.as_roster().map(|roster| Question::Roster(roster.team.clone())),
        };
        let model = node.observer.model.clone();
        // Revocations come last.
        let late = contact.late_news.borrow();
        let news = contact.news.iter().chain(&*late).rev().filter(|item| model.lacks(item));
        let usual = [contact.peer, GENESIS.member("stranger").key()].map(Question::Trusted);
        let mut questions = news.filter_map(about).unique().take(QUESTIONS_PER_CALL).chain(usual);
        node.disk.clone().undisturbed(|| questions.try_for_each(|question| node.ask(&question).map(drop)))
    }

    pub(super) fn trace(&self, nodes: &[Node], index: usize, message: &Message) {
        let what = match message {
            Message::Ask(ask) if ask.divide => "span divided after a failed sketch",
            Message::Parts { .. } => "span divided",
            Message::Probe(_) => "probe",
            Message::AskAgain(_) => "question put off",
            Message::Revoked(_) => "revoked keys named",
            Message::Unattached(UnattachedMessage::Revocations { .. }) => "orphans sent",
            Message::LeftOut(Omission::Changed, _) => "subtree left out for its late facts",
            Message::Run(RunMessage::Arrived(_)) => "run gathered",
            Message::Stream(StreamMessage::Invite(_)) => "stream invited",
            Message::Stream(StreamMessage::Stop) => "stream stopped",
            Message::Stream(StreamMessage::Within(within)) if !within.0.is_empty() => "stream under way",
            _ => "message overheard",
        };
        let (from, to) = (nodes[self.ends[index].node].name(), nodes[self.ends[1 - index].node].name());
        self.env.recorder.event(what, format_args!("{from} to {to}: {}", Brief(message)));
    }

    /// One end's device has just given this message to send.
    pub(super) fn check_message(&mut self, nodes: &[Node], index: usize, message: &Message) -> Checked {
        let (end, node) = (&self.ends[index], &nodes[self.ends[index].node]);
        let (mut bytes, mut known) = (wire::encode(message), node.observer.before.clone());
        // What a listener says first is put together at once, but only a part of it fits in the first flight.
        if end.side == Side::Listener
            && end.flights < OPENING_FLIGHTS
            && !matches!(message, Message::Facts(_) | Message::Piece { .. })
        {
            known = end.at_start.model.clone();
        }
        if let Message::Piece { bytes: piece, is_last } = message {
            (bytes, known) = end.pieces.clone().unwrap_or((Vec::new(), known));
            bytes.extend(piece.iter());
            self.ends[index].pieces = (!is_last).then(|| (std::mem::take(&mut bytes), known.clone()));
        }
        let (end, facts) = (&mut self.ends[index], self.env.registry.spot(&bytes));
        end.traffic.has_told.extend(facts.iter().filter_map(Fact::revoked_key));
        end.budget.bytes_served += if message.carries_facts() { message.size() as u64 } else { 0 };
        let end = &self.ends[index];
        for fact in &facts {
            self.env.recorder.remark(format_args!(
                "  {} sends {fact:?}, about {:?}",
                node.name(),
                fact.subject()
            ));
        }
        let has_unstored_revocation = |fact: &Fact| {
            fact.as_revocation().is_some_and(|body| node.observer.maybe_doubted.contains(&body.key))
        };
        let stored = || facts.iter().filter(|fact| !has_unstored_revocation(fact)).cloned().collect_vec();
        node.blame(match message {
            // It goes to anyone who has the members' secret.
            Message::Announcement(_) => {
                ensure!(
                    Admission,
                    facts.iter().all(|fact| fact.as_revocation().is_some()),
                    "it announces {facts:?}"
                );
                node.observer.check_sent(&facts, &known, &[], |_| false)
            }
            Message::Refuse { .. }
            | Message::FurtherReasons(_)
            | Message::FinalRevocations(_)
            | Message::Chain(_)
            | Message::Revocation(_) => node.observer.check_shown(&stored()),
            Message::Bye | Message::ShowChain => node.observer.check_shown(&facts),
            Message::Latest(_) => self.check_admission(nodes, index, &known).and_then(|()| {
                // After a failed read it may not know that its store has what its write-ahead log has.
                let is_asked = |key: &Key| end.traffic.is_asked(key) || node.disk.failed_reads() > 0;
                node.observer.check_sent(&stored(), &known, &end.traffic.offered, is_asked)
            }),
            Message::Unattached(_) => self.check_admission(nodes, index, &known).and_then(|()| {
                let is_wanted = |key: &Key| is_among(key, &end.traffic.unattached_wanted);
                node.observer.check_sent(&facts, &known, &end.traffic.offered, is_wanted)
            }),
            _ => self.check_admission(nodes, index, &known).and_then(|()| {
                // One that the store could not take goes only with an enrollment of its key.
                let enrolled = facts.iter().filter_map(|fact| Some(fact.as_enrollment()?.key)).collect_vec();
                let goes_along = |fact: &Fact| {
                    has_unstored_revocation(fact)
                        && fact.revoked_key().is_some_and(|key| enrolled.contains(&key))
                };
                let stored = facts.iter().filter(|fact| !goes_along(fact)).cloned().collect_vec();
                node.observer
                    .check_sent(&stored, &known, &end.traffic.offered, |key| end.traffic.is_asked(key))
            }),
        })
    }

    /// One end is in a full meeting. Its peer must have a member's chain of which no key was `known` to be revoked.
    fn check_admission(&self, nodes: &[Node], index: usize, known: &Model) -> Checked {
        let (contact, observer) = (self.contact(index), &nodes[self.ends[index].node].observer);
        let admits = |held: &Model| held.member_chains(contact.peer).any(|chain| known.none_revoked(&chain));
        // A full disk or subtree may decline the chain that was shown.
        let with_shown = || observer.model.with(&self.ends[index].traffic.offered);
        // More revocations may have been declined between opening the link and hearing who the peer is.
        let is_declined =
            self.ends[index].at_start.declined.contains(&contact.peer) && !observer.may_have_alarm;
        ensure!(Admission, !is_declined, "it meets {:?}, whose revocation it has declined", contact.peer);
        // A compaction may have dropped the chain since the message was put together.
        let is_admitted = admits(&observer.model) || admits(known) || admits(&with_shown());
        ensure!(Admission, is_admitted, "it meets {:?}", contact.peer);
        Ok(())
    }

    /// One side has just called the meeting complete or partial, which speaks for both.
    fn check_outcome(&self, nodes: &[Node], index: usize) -> Checked {
        let Report { outcome, unsettled, .. } = &self.ends[index].report;
        if matches!(outcome, Outcome::Complete | Outcome::Partial) {
            ensure!(
                Complete,
                unsettled.is_empty() == (*outcome == Outcome::Complete),
                "{outcome:?} leaves {unsettled:?}"
            );
            let missing =
                self.left_behind(nodes, |item| !item.chain.iter().any(|key| unsettled.contains(key)));
            ensure!(
                Complete,
                missing.is_none(),
                "it says {outcome:?} but for {unsettled:?}, yet {missing:?}"
            );
        }
        let unheard = (*outcome == Outcome::Complete)
            .then(|| self.revocation_left_behind(nodes, |_, _| true))
            .flatten();
        ensure!(Complete, unheard.is_none(), "it says {outcome:?}, yet {unheard:?}");
        let unstored = self.has_sent_unstored(nodes).filter(|_| *outcome == Outcome::Complete);
        ensure!(
            Complete,
            unstored.is_none(),
            "it says {outcome:?}, yet {unstored:?} is trusted by the side that sent its revocation"
        );
        Ok(())
    }

    /// A key that one side still trusts, although it has itself sent the revocation that the other now holds.
    pub(super) fn has_sent_unstored(&self, nodes: &[Node]) -> Option<Key> {
        (0..2).filter(|_| !self.has_lost_facts(nodes)).find_map(|giver| {
            let [givers, takers] = [giver, 1 - giver].map(|end| &nodes[self.ends[end].node].observer.model);
            self.ends[giver]
                .traffic
                .has_told
                .iter()
                .copied()
                .find(|key| givers.is_trusted(*key) && takers.revoked.contains(key))
        })
    }

    /// A key that one side knew to be revoked at link-up and the other still does not, if that `is_due` from that side.
    pub(super) fn revocation_left_behind(
        &self,
        nodes: &[Node],
        is_due: impl Fn(usize, Key) -> bool,
    ) -> Option<String> {
        (0..2).filter(|_| !self.has_lost_facts(nodes)).find_map(|giver| {
            let (givers, taker) =
                (&nodes[self.ends[giver].node].observer.model, &nodes[self.ends[1 - giver].node]);
            let unheard = self.ends[giver].at_start.model.revoked.difference(&taker.observer.model.revoked);
            let when_named = self.ends[1 - giver].traffic.held_when_named.as_ref();
            let when_sent = &self.ends[1 - giver].traffic.held_when_sent;
            let observers = [&nodes[self.ends[giver].node].observer, &taker.observer];
            let is_offered = |key: &&Key| {
                let is_enrolled = |model: &Model| model.live_grants(**key).next().is_some();
                !observers[0].quiet.contains(key)
                    || (is_enrolled(givers)
                        && when_named
                            .is_none_or(|[givers, takers]| is_enrolled(givers) || is_enrolled(takers)))
            };
            // Its enrollment may have come to the giver after the offer was made.
            let is_unattached = |key: Key| {
                let was_one = self.ends[giver].at_start.model.live_grants(key).next().is_none();
                givers.live_grants(key).next().is_none() || (was_one && !taker.observer.model.is_trusted(key))
            };
            let may_stay = |key: Key| {
                let caps = observers.map(|it| &it.caps);
                // A third device may since have enrolled the key, or others whose unattached revocations took the room.
                let was_left_out = |[givers, takers]: &[Rc<Model>; 2]| {
                    let taken = givers.revocations().filter(|fact| taker.observer.model.holds(fact));
                    let is_dead = |model: &Model| model.live_grants(key).next().is_none();
                    // The giver cannot know of an enrollment that the taker has got meanwhile, and has not sent.
                    let is_untold = is_dead(&self.ends[1 - giver].at_start.model)
                        && !self.ends[giver].traffic.is_asked(&key);
                    is_dead(givers)
                        && (is_dead(takers) || is_untold)
                        && is_past_a_bound(caps, [givers, &takers.with(taken)], key)
                };
                (is_unattached(key) && is_past_a_bound(caps, observers.map(|it| &*it.model), key))
                    || when_named.is_some_and(was_left_out)
                    || when_sent.iter().any(|(sent, held)| *sent == key && was_left_out(held))
            };
            let key = unheard.filter(is_offered).find(|key| is_due(giver, **key) && !may_stay(**key))?;
            Some(format!("{} lacks the revocation of {key:?}", taker.name()))
        })
    }

    fn has_lost_facts(&self, nodes: &[Node]) -> bool {
        self.ends.iter().any(|end| {
            let observer = &nodes[end.node].observer;
            observer.is_unreadable || observer.losses != end.at_start.losses
        })
    }

    /// An item that `is_due` and has not crossed, and who lacks it. One that has been cut off meanwhile need not.
    pub(super) fn left_behind(&self, nodes: &[Node], is_due: impl Fn(&Item) -> bool) -> Option<String> {
        let observers = self.ends.each_ref().map(|end| &nodes[end.node].observer);
        if self.has_lost_facts(nodes) {
            return None;
        }
        (0..2).find_map(|taker| {
            let is_missing = |item: &&Item| {
                observers[taker].model.lacks(item)
                    && observers[1 - taker].model.none_revoked(&item.chain)
                    && is_due(item)
            };
            let item = self.contact(taker).news.iter().find(is_missing)?;
            Some(format!("{} lacks {item:?}", nodes[self.ends[taker].node].name()))
        })
    }
}

/// Whether the unattached revocation of `key` may be one too many for the giver to name, or for the taker's room.
fn is_past_a_bound([givers, caps]: [&Caps; 2], [giver, taker]: [&Model; 2], key: Key) -> bool {
    let [offered, wanted] = [givers, caps].map(|it| it.unattached_per_group.min(it.unattached_per_offer));
    let named = offered.min(wanted).min(givers.unattached_of_strangers);
    let signers = |model: &Model| {
        let is_unattached =
            |fact: &&Fact| fact.revoked_key().is_some_and(|key| model.live_grants(key).next().is_none());
        model.revocations().filter(is_unattached).unique_by(|fact| fact.id()).map(Fact::author).collect_vec()
    };
    let (held, mut offered) =
        (signers(taker), giver.revocations().filter(|fact| fact.revoked_key() == Some(key)));
    let has_full_subtree = |signer: Key| {
        let chains = |key: Key| taker.grants_of(key).map(move |grant| grant.chain_to(key));
        let held_in =
            |top: &[Key]| held.iter().filter(|it| chains(**it).any(|chain| chain.starts_with(top))).count();
        chains(signer).any(|chain| {
            (1..=chain.len()).any(|depth| held_in(&chain[..depth]) >= caps.unattached_in_network >> depth)
        })
    };
    let is_full = |fact: &Fact| match taker.grants_of(fact.author()).next() {
        Some(_) => {
            held.iter().filter(|signer| **signer == fact.author()).count() >= caps.unattached_per_signer
                || has_full_subtree(fact.author())
        }
        None => held.len() >= caps.unattached_of_strangers,
    };
    signers(giver).len() > named || (taker.grants_of(key).next().is_none() && offered.any(is_full))
}

fn is_among(key: &Key, starts: &BTreeSet<[u8; 8]>) -> bool {
    key.0.first_chunk().is_some_and(|start| starts.contains(start))
}

struct Brief<'a>(&'a Message);

impl std::fmt::Display for Brief<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.0 {
            message if message.carries_facts() => write!(f, "{message}"),
            message => write!(f, "{:.200}", format!("{message:?}")),
        }
    }
}
