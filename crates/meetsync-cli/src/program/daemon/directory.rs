//! Who the keys are. Labels have no index: a fleet has few enough admins and devices to read them all.

use std::collections::{HashSet, VecDeque};

use itertools::Itertools;
use meetsync::fact::{Enrollment, Key, Role, Scope};
use meetsync::trust::{Standing, Trust};
use meetsync::{Device, Error};
use meetsync_cli::api::{KeySummary, MAX_LISTED};
use meetsync_cli::labels::{self, LabelWarning};

/// A sponsor with more enrollments waits for its next turn, so that a thief's do not crowd out the others.
const READ_PER_TURN: usize = 1024;

/// One for each key, in the same order. Labels that look alike among them are marked.
pub fn summaries(trust: &Trust, keys: &[Key]) -> Result<Vec<KeySummary>, Error> {
    let mut summaries: Vec<_> = keys.iter().map(|key| summary(trust, *key)).try_collect()?;
    let trusted = summaries.iter_mut().filter(|summary| summary.standing == Standing::Trusted);
    let by_appearance = trusted
        .filter_map(|one| Some(((one.scope.clone(), labels::appearance(one.label.as_ref()?.as_str())), one)))
        .into_group_map();
    for alike in by_appearance.into_values().filter(|alike| !alike.iter().map(|one| one.key).all_equal()) {
        for summary in alike {
            summary.label_warning.get_or_insert(LabelWarning::LookAlike);
            write_caption(summary);
        }
    }
    Ok(summaries)
}

pub fn summary(trust: &Trust, key: Key) -> Result<KeySummary, Error> {
    let grant = trust.best_grant(&key)?;
    let enrollment = grant.as_ref().map(|grant| trust.fact(&grant.id)).transpose()?.flatten();
    let label = enrollment.and_then(|fact| fact.as_enrollment()?.label.clone());
    let sponsor = grant.as_ref().and_then(|grant| grant.chain.last().copied());
    let (role, scope) = grant.map(|grant| (grant.role, grant.scope)).unzip();
    let (standing, label_warning) = (trust.standing(&key)?, label.as_ref().and_then(LabelWarning::of));
    let mut summary = KeySummary { key, standing, role, scope, sponsor, label, label_warning, caption: None };
    write_caption(&mut summary);
    Ok(summary)
}

fn write_caption(summary: &mut KeySummary) {
    let KeySummary { label, scope, label_warning, caption, .. } = summary;
    *caption = label
        .as_ref()
        .zip(scope.as_ref())
        .map(|(label, scope)| labels::caption(label, scope, *label_warning));
}

pub struct Members {
    pub keys: Vec<Key>,
    /// False if there was too much to read.
    pub complete: bool,
}

/// The admins and devices in `scope` that have a `wanted` enrollment. It reads from the roots down, and below
/// revoked and cut-off admins last.
pub fn members(
    device: &Device,
    trust: &Trust,
    scope: &Scope,
    wanted: impl Fn(&Enrollment) -> bool,
) -> Result<Members, Error> {
    let mut admins: HashSet<Key> = roots(device).iter().copied().collect();
    let (mut trusted, mut fallen) =
        (VecDeque::from_iter(roots(device).iter().map(|root| (*root, 0))), VecDeque::new());
    let (mut keys, mut read) = (Vec::new(), 0);
    while read < MAX_LISTED
        && let Some((sponsor, since)) = trusted.pop_front().or_else(|| fallen.pop_front())
    {
        let mut records: Vec<_> =
            trust.view().members_enrolled_by(&sponsor, since)?.take(READ_PER_TURN + 1).try_collect()?;
        let mut turns = Vec::from_iter(records.get(READ_PER_TURN).map(|next| (sponsor, next.at)));
        records.truncate(READ_PER_TURN);
        read += records.len();
        for enrollment in records.iter().filter_map(|record| record.fact.as_enrollment()) {
            let is_within = scope.holds(&enrollment.scope);
            if is_within && wanted(enrollment) {
                keys.push(enrollment.key);
            }
            let may_lead_there =
                enrollment.role == Role::Admin && (is_within || enrollment.scope.holds(scope));
            if may_lead_there && admins.insert(enrollment.key) {
                turns.push((enrollment.key, 0));
            }
        }
        for turn @ (admin, _) in turns {
            if trust.looks_trusted(&admin)? { &mut trusted } else { &mut fallen }.push_back(turn);
        }
    }
    Ok(Members {
        keys: keys.into_iter().unique().collect(),
        complete: trusted.is_empty() && fallen.is_empty(),
    })
}

pub fn roots(device: &Device) -> &[Key] {
    device.charter().as_charter().map_or(&[], |charter| &charter.roots)
}
