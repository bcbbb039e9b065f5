//! The part of `status` that is about other devices: which teams this one can answer for, and whom revocations have reached.

use std::time::Duration;

use indicatif::HumanDuration;
use itertools::Itertools;
use meetsync::fact::Key;
use meetsync_cli::api::{Agreed, Coverage, Reach};

use super::KeyNames;
use super::describe::MAX_SHOWN;

/// A whole team, as a rule.
const KEYS_LISTED: usize = 20;

pub fn coverage(names: &KeyNames, Coverage { all_teams, teams, more_teams }: &Coverage) -> String {
    let age = |Agreed { witness, age_seconds }: Agreed| {
        let with = witness.map(|key| format!(" with {}", names.label(&key))).unwrap_or_default();
        format!("as agreed{with} {} ago", HumanDuration(Duration::from_secs(age_seconds)))
    };
    if let Some(agreed) = all_teams {
        return format!("all, {}", age(*agreed));
    }
    let lines = teams.iter().take(MAX_SHOWN).map(|team| match (team.agreed, &team.member_stale) {
        (Some(agreed), None) => format!("{}: yes, {}", team.team, age(agreed)),
        (Some(_), Some(meetsync::Staleness::NotKept)) => {
            format!(
                "{}: not about every key, since a member may be cut off, or of a scope that is not kept",
                team.team
            )
        }
        (Some(_), Some(_)) => format!("{}: not for every member", team.team),
        (None, _) => format!("{}: no", team.team),
    });
    let more =
        (*more_teams || teams.len() > MAX_SHOWN).then(|| "for any other, ask `meetsync roster show`".into());
    let text = lines.chain(more).join("\n           ");
    if text.is_empty() { "none is known".into() } else { text }
}

pub fn reach(names: &KeyNames, Reach { key, reached, unmet_signer, yet_to_meet, cut_off }: &Reach) -> String {
    let reached = reached.iter().map(|peer| peer.key).collect_vec();
    let cut_off = column(names, cut_off).map(|keys| format!("\n  cut off      {keys}")).unwrap_or_default();
    let signer = unmet_signer.map(|key| {
        format!(
            "\n  signed by    {}, which has it too, unless that was on paper, for later",
            names.label(&key)
        )
    });
    let signer = signer.unwrap_or_default();
    format!(
        "The revocation of {}, by this device's own meetings:{signer}\n  has reached  {}\n  yet to meet  {}{cut_off}",
        names.label(key),
        column(names, &reached).unwrap_or("nobody so far".into()),
        column(names, yet_to_meet).unwrap_or("no trusted teammate".into()),
    )
}

fn column(names: &KeyNames, keys: &[Key]) -> Option<String> {
    let (listed, others) = keys.split_at(keys.len().min(KEYS_LISTED));
    names.look_up(listed);
    let more = (!others.is_empty()).then(|| format!("and {} more", others.len()));
    (!keys.is_empty())
        .then(|| listed.iter().map(|key| names.label(key)).chain(more).join("\n               "))
}
