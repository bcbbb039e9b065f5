//! Reading a node's feed of arrivals, which is how the lab knows what it holds.

use std::time::{Duration, Instant};

use meetsync::Standing;
use meetsync_cli::api::Arrivals;

use super::journal::Entry;
use super::node::{Disk, Node, State};
use crate::catalog::{FactRef, FactSet};
use crate::history::FloodBytes;

impl Node<'_> {
    /// Reads the feed to its end, and checks that nothing acknowledged is missing. False if it cannot be read.
    pub fn read_feed(&self, state: &mut State) -> bool {
        loop {
            let cursor = state.disk.cursor;
            let Some(page) = self.request(state, |client| client.arrivals(cursor, Duration::ZERO)) else {
                return false;
            };
            self.take_page(state, &page, Instant::now());
            if page.ids.is_empty() {
                break;
            }
        }
        let Disk { held, owed, .. } = &mut state.disk;
        *owed -= &*held;
        let is_due = |&fact: &FactRef| held.contains(self.script.catalog[fact].via);
        let lost: FactSet = owed.iter().filter(is_due).collect();
        if !lost.is_empty() {
            self.blame(format_args!("lacks {} valid facts that it acknowledged or held before", lost.len()));
            *owed -= lost;
        }
        let mut glance = self.glance.lock();
        (glance.facts, glance.junk) =
            (held.range_cardinality(self.script.world.end..), held.intersection_len(&self.script.junk));
        true
    }

    /// Takes in a page that was received `at`, and returns its valid facts. Two meetings may bring the same page.
    pub fn take_page(&self, state: &mut State, page: &Arrivals, at: Instant) -> FactSet {
        let (script, catalog) = (self.script, &self.script.catalog);
        let known: Vec<FactRef> = page.ids.iter().filter_map(|id| catalog.find(id)).collect();
        if known.len() < page.ids.len() {
            self.blame(format_args!("holds {} facts that nobody signed", page.ids.len() - known.len()));
        }
        let mut shown = FactSet::from_iter(known);
        if let count @ 1.. = shown.intersection_len(catalog.invalid()) {
            self.blame(format_args!("has put {count} facts in force that are not valid"));
            shown -= catalog.invalid();
        }
        let new = &shown - &state.disk.held;
        self.note_held(&new);
        self.confirm_revocations(state, &new);
        let Disk { held, cursor, not_in_force, .. } = &mut state.disk;
        let is_news = |&fact: &FactRef| {
            catalog[fact].revoked_key().is_some_and(|key| !script.verdicts(held).is_revoked(key))
        };
        let revocations = script.revocations_known_from(&(&new - &*not_in_force)).into_iter().filter(is_news);
        self.notes.lock().learnt.extend(revocations.chain(script.removals_in(&new)).map(|fact| (fact, at)));
        *held |= new;
        *cursor = page.next.max(*cursor);
        shown
    }

    /// It must still hold `facts` if its machine dies and rejoins.
    pub fn note_held(&self, facts: &FactSet) {
        if !facts.is_empty()
            && let Err(error) =
                self.write_down(Entry::Holds { node: self.number, facts: facts.iter().collect() })
        {
            self.blame(format_args!("could not be followed: {error:#}"));
        }
    }

    /// The feed says that a revocation is in force. This sees that it is, and that its bytes are the signer's.
    fn confirm_revocations(&self, state: &mut State, new: &FactSet) {
        let catalog = &self.script.catalog;
        let scripted = new & &self.script.revoke_events;
        for (fact, key) in scripted.iter().filter_map(|fact| Some((fact, catalog[fact].revoked_key()?))) {
            let (name, id) = (catalog.keys.name(key), catalog.stamp(fact).id);
            let explanation = self.request(state, |client| client.explain(catalog.keys.public(key), None));
            if explanation.is_some_and(|explanation| explanation.standing != Standing::Revoked) {
                self.blame(format_args!(
                    "holds a revocation of {name}, but does not take that key for revoked"
                ));
                state.disk.not_in_force.insert(fact);
            }
            let stored = self.request(state, |client| client.fact(id));
            if stored.is_some_and(|stored| stored.is_none_or(|stored| stored.bytes.id() != id)) {
                self.blame(format_args!("does not give back the revocation of {name} as it was signed"));
            }
        }
    }

    /// Notes how much of each flooder's junk it has taken from peers.
    pub fn note_junk(&self, state: &mut State) {
        self.read_feed(state);
        let (catalog, from_peers) = (&self.script.catalog, &state.disk.held - &state.disk.handed);
        for flooder in self.script.flooders.iter().filter(|flooder| flooder.has_reached(&from_peers)) {
            let junk = &flooder.junk & &from_peers;
            self.notes.lock().flood_bytes.push(FloodBytes {
                flooder: catalog.keys.name(flooder.key).into(),
                node: self.name().into(),
                facts: junk.len(),
                bytes: catalog.bytes_of(&junk),
            });
        }
    }
}
