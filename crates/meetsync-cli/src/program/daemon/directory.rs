//! Looks up the roles, scopes and labels of keys. Labels have no index: a fleet has few enough admins and
//! devices to read them all.

use itertools::Itertools;
use meetsync::fact::{Enrollment, Key, Scope};
use meetsync::{Error, Standing};
use meetsync_admin::{FoundMembers, Inspector};
use meetsync_cli::api::{KeySummary, MAX_LISTED};
use meetsync_cli::labels::{self, LabelWarning};

/// One for each key, in the same order. Labels that look alike among them are marked.
pub fn summaries(inspector: &Inspector, keys: &[Key]) -> Result<Vec<KeySummary>, Error> {
    let mut summaries: Vec<_> = keys.iter().map(|key| summary(inspector, *key)).try_collect()?;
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

pub fn summary(inspector: &Inspector, key: Key) -> Result<KeySummary, Error> {
    let placement = inspector.placement(&key)?;
    let enrollment = placement.as_ref().map(|placement| inspector.fact(&placement.id)).transpose()?.flatten();
    let label = enrollment.and_then(|fact| fact.as_enrollment()?.label.clone());
    let sponsor = placement.as_ref().and_then(|placement| placement.sponsors.last().copied());
    let (role, scope) = placement.map(|placement| (placement.role, placement.scope)).unzip();
    let (standing, label_warning) = (inspector.standing(&key)?, label.as_ref().and_then(LabelWarning::of));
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

/// The admins and devices in `scope` that have a `wanted` enrollment.
pub fn members(
    inspector: &Inspector,
    scope: &Scope,
    wanted: impl Fn(&Enrollment) -> bool,
) -> Result<FoundMembers, Error> {
    inspector.members(scope, wanted, MAX_LISTED)
}
