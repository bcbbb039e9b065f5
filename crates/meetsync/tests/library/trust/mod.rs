//! The trust rules, judged twice over: by the cases of a model in Python, and by the test kit's model.

mod agreement;
mod conflicts;
mod edits_apart;
mod judge;
mod laws;
mod model;
mod overridden;
mod preview;
mod properties;
mod script;
mod signers;
mod who_may_revoke;
mod worlds;

use meetsync::Settings;
use meetsync::fact::Fact;
use meetsync_testkit::roots;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::support::{Phone, rng, settings};

/// Gives `facts` to a new phone as life might: shuffled, some twice, in uneven batches, between restarts and
/// pieces of maintenance. `after_batch` sees the phone, and all that it has been given so far.
fn deliver_roughly(facts: &[Fact], seed: u64, mut after_batch: impl FnMut(&Phone, &[Fact])) -> Phone {
    let mut rng = rng(seed);
    let repeats = facts.iter().filter(|_| rng.random_bool(0.1));
    let mut facts: Vec<Fact> = facts.iter().chain(repeats).cloned().collect();
    facts.shuffle(&mut rng);
    let mut phone =
        Phone::with(&roots()[0], Settings { flush_after_facts: rng.random_range(1..12), ..settings() });
    let (mut given, largest_batch) = (0, [1, 4, 16, 100][rng.random_range(0..4)]);
    while given < facts.len() {
        let end = facts.len().min(given + rng.random_range(1..=largest_batch));
        phone.add(&facts[given..end]);
        given = end;
        match rng.random_range(0..6) {
            0 => phone = phone.restart(),
            1 => phone.tidy(),
            2 | 3 => drop(phone.maintain().unwrap()),
            _ => {}
        }
        after_batch(&phone, &facts[..given]);
    }
    phone
}
