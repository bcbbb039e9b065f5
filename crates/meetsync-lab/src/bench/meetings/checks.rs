//! What must hold after the meetings that are measured. A wrong answer is an error.

use anyhow::{Result, ensure};
use meetsync::Standing;
use meetsync::fact::Key;
use meetsync_cli::ClientError;
use meetsync_cli::api::{Answer, ErrorCode};

use crate::bench::ground::{Batch, Ground};
use crate::bench::phone::Phone;
use crate::catalog::{FactSet, KeyRef};

/// Hands a device new facts, and reads them back from its feed.
pub fn give(phone: &mut Phone, ground: &Ground, batch: &Batch) -> Result<()> {
    let results = phone.client.add_facts(&batch.bytes)?;
    ensure!(results.iter().all(|result| result.fate.is_acknowledged()), "a new, valid fact was refused");
    phone.gains(ground)?;
    holds(phone, ground, &batch.facts)
}

/// A notice stands for its revocation.
pub fn holds(phone: &Phone, ground: &Ground, facts: &FactSet) -> Result<()> {
    let lacking = facts - &phone.held - ground.catalog.revocations_in(&(facts & &phone.held));
    let example = lacking.min().map(|fact| ground.catalog.describe(fact));
    ensure!(
        lacking.is_empty(),
        "a device lacks {} facts, such as {}",
        lacking.len(),
        example.unwrap_or_default()
    );
    Ok(())
}

/// Reads both feeds to their ends. Neither side may have gained a fact that the other lacks.
pub fn swapped(pair: [&mut Phone; 2], ground: &Ground) -> Result<()> {
    let [a, b] = pair;
    let is_swap = a.gains(ground)?.is_subset(&b.held) & b.gains(ground)?.is_subset(&a.held);
    ensure!(is_swap, "a device gained a fact that its peer lacks");
    Ok(())
}

pub fn in_force(phone: &mut Phone, ground: &Ground, revoked: &[KeyRef]) -> Result<()> {
    for key in revoked.iter().map(|&key| ground.catalog.keys.public(key)) {
        ensure!(phone.client.explain(key, None)?.standing == Standing::Revoked, "{key} is not revoked");
        is_refused(phone, key, Answer::Untrusted)?;
    }
    Ok(())
}

/// Asks whether `key` is trusted. The device may refuse, but it may give no other answer than the `right` one.
pub fn is_refused(phone: &mut Phone, key: Key, right: Answer) -> Result<bool> {
    match phone.client.check(key, None) {
        Ok(answer) => ensure!(answer == right, "a device says that {key} is {answer:?}, but it is {right:?}"),
        Err(error) if is_refusal(&error) => return Ok(true),
        Err(error) => return Err(error.into()),
    }
    Ok(false)
}

fn is_refusal(error: &ClientError) -> bool {
    error.code() == Some(ErrorCode::Stale)
}
