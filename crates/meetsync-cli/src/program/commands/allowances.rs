//! Telling of a subtree that nears its allowance. It is a figure, and says nothing of whose doing that is.

use indicatif::DecimalBytes;
use itertools::Itertools;
use meetsync::device::AllowanceWarning;
use meetsync_cli::Client;
use meetsync_cli::folder::Names;

use super::describe::{self, FEW};
use crate::failure::Result;

const MB: u64 = 1_000_000;

pub fn warn(client: &mut Client, names: &Names, warning: &AllowanceWarning) -> Result<String> {
    let AllowanceWarning { key, used_bytes, allowance_bytes, grown_bytes, since } = *warning;
    let chains = client.explain(key, None)?.chains;
    let enrollments =
        chains.iter().filter(|chain| chain.live).filter_map(|chain| chain.links.last_chunk()).collect_vec();
    let sponsors = enrollments.iter().map(|[sponsor, _]| sponsor.key).unique().collect_vec();
    let position = enrollments
        .first()
        .map(|[_, own]| format!(", {}", describe::position(own.role, &own.scope, own.label.as_ref())));

    let [used, allowance, grown] = [used_bytes, allowance_bytes, grown_bytes].map(DecimalBytes);
    let doubled_mb = used_bytes.max(allowance_bytes).saturating_mul(2).div_ceil(MB);
    Ok([
        format!("Allowance: {}{}", names.label(&key), position.unwrap_or_default()),
        format!(
            "Its subtree holds {used} of the {allowance} allowed, and has grown by {grown} since {}.",
            describe::day(since)
        ),
        "Beyond the allowance this device declines its facts, and refuses the questions that rest on them."
            .into(),
        format!("To raise it on every device, its sponsor {} runs", describe::some(names, &sponsors, FEW)),
        format!("  meetsync allowance raise {key} {doubled_mb}"),
    ]
    .join("\n  "))
}
