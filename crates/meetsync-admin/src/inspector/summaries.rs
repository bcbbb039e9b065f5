//! Looks up the roles, scopes and labels of keys.

use itertools::Itertools;
use meetsync::fact::{Key, Label, Role, Scope};
use meetsync::{Error, Standing};
use serde::{Deserialize, Serialize};

use super::Inspector;
use crate::labels::{self, LabelWarning};

/// Who a key is, for a row of a list.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct KeySummary {
    /// The key that it is about.
    pub key: Key,
    /// What the facts say of it.
    pub standing: Standing,
    /// From its best enrollment, if it has one.
    pub role: Option<Role>,
    /// From the same enrollment.
    pub scope: Option<Scope>,
    /// Who signed that. A root has none.
    pub sponsor: Option<Key>,
    /// Just as it was signed. Anyone can copy a label, so show it only with the scope and the key.
    pub label: Option<Label>,
    /// A reason to look twice at the label.
    pub label_warning: Option<LabelWarning>,
    /// The label made safe to show, with its scope and any warning. Put it after the key's digits.
    pub caption: Option<String>,
}

impl Inspector<'_> {
    /// One for each key, in the same order. Labels that look alike among them are marked.
    pub fn summaries(&self, keys: &[Key]) -> Result<Vec<KeySummary>, Error> {
        let mut summaries: Vec<_> = keys.iter().map(|key| self.summary(*key)).try_collect()?;
        let trusted = summaries.iter_mut().filter(|summary| summary.standing == Standing::Trusted);
        let by_appearance = trusted
            .filter_map(|one| {
                Some(((one.scope.clone(), labels::appearance(one.label.as_ref()?.as_str())), one))
            })
            .into_group_map();
        for alike in by_appearance.into_values().filter(|alike| !alike.iter().map(|one| one.key).all_equal())
        {
            for summary in alike {
                summary.label_warning.get_or_insert(LabelWarning::LookAlike);
                write_caption(summary);
            }
        }
        Ok(summaries)
    }

    /// Who one key is.
    pub fn summary(&self, key: Key) -> Result<KeySummary, Error> {
        let placement = self.placement(&key)?;
        let enrollment = placement.as_ref().map(|placement| self.fact(&placement.id)).transpose()?.flatten();
        let label = enrollment.and_then(|fact| fact.as_enrollment()?.label.clone());
        let sponsor = placement.as_ref().and_then(|placement| placement.sponsors.last().copied());
        let (role, scope) = placement.map(|placement| (placement.role, placement.scope)).unzip();
        let (standing, label_warning) = (self.standing(&key)?, label.as_ref().and_then(LabelWarning::of));
        let mut summary =
            KeySummary { key, standing, role, scope, sponsor, label, label_warning, caption: None };
        write_caption(&mut summary);
        Ok(summary)
    }
}

fn write_caption(summary: &mut KeySummary) {
    let KeySummary { label, scope, label_warning, caption, .. } = summary;
    *caption = label
        .as_ref()
        .zip(scope.as_ref())
        .map(|(label, scope)| labels::caption(label, scope, *label_warning));
}
