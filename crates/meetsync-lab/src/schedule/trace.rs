//! Contacts that were recorded among real people.

use std::path::Path;

use anyhow::{Context, Result};
use itertools::Itertools;
use rand::SeedableRng;

use super::{Contact, LinkKind};
use crate::world::Random;

/// Reads lines of `start_s,a,b,seconds` under one line of headings. Person `n` carries the device `d{n}`.
/// No contact is taken to last more than `longest_s`.
pub fn read_trace(path: &Path, longest_s: f64, seed: u64) -> Result<Vec<Contact>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut random = Random::seed_from_u64(seed);
    let mut parse = |line: &str| {
        let (at_s, a, b, seconds) = line.split(',').map(str::trim).collect_tuple()?;
        let time = |text: &str| text.parse().ok().filter(|time: &f64| time.is_finite() && *time >= 0.0);
        let sides = Some([a.parse().ok()?, b.parse().ok()?]).filter(|[a, b]| a != b)?;
        let link = LinkKind::draw(&mut random);
        Some(Contact { at_s: time(at_s)?, sides, seconds: time(seconds)?.min(longest_s), link })
    };
    let lines = (1..).zip(text.lines()).skip(1).filter(|(_, line)| !line.trim().is_empty());
    let malformed = |number| format!("line {number} of {} is not `start_s,a,b,seconds`", path.display());
    let mut contacts: Vec<Contact> =
        lines.map(|(number, line)| parse(line).with_context(|| malformed(number))).try_collect()?;
    contacts.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    Ok(contacts)
}
