//! Describes allowances: how long one lasts, and which subtrees are near theirs. These are only figures, and
//! accuse nobody.

use indicatif::{DecimalBytes, HumanCount};
use itertools::Itertools;
use meetsync::fact::{Enrollment, Scope};
use meetsync::{AllowanceWarning, Allowances};
use meetsync_cli::Client;

use super::KeyNames;
use super::describe::{self, MAX_SHOWN};
use crate::failure::Result;

const MB: u64 = 1_000_000;
/// A fact every second day, at the 481 bytes that one costs in teams of 16: see `journal/decisions/honest-teams.md`.
const BYTES_PER_DEVICE_AND_YEAR: u64 = 88_000;

/// What a new admin's allowance lasts for, on devices with the default settings. `key` is as it would be typed.
pub fn forecast(client: &mut Client, admin: &Enrollment, key: &str) -> String {
    let Allowances { region_bytes, team_bytes, device_bytes } = Allowances::default();
    let floor = match admin.scope.segments() {
        0 => return "An admin of the whole network has no limit on what it may add to every device.".into(),
        1 => region_bytes,
        _ => team_bytes,
    };
    // It is halved for each admin of its kind above it.
    let kind = |scope: &Scope| scope.segments().min(2);
    let chains = client.explain(admin.key, None).map(|explained| explained.chains).unwrap_or_default();
    let alike = chains.iter().filter(|chain| chain.live).map(|chain| {
        chain.links.iter().rev().skip(1).filter(|link| kind(&link.scope) == kind(&admin.scope)).count()
    });
    let bytes = (floor >> alike.min().unwrap_or(0)).max(device_bytes).max(u64::from(admin.allowance_mb) * MB);
    let devices_for = |years: u64| HumanCount(bytes / BYTES_PER_DEVICE_AND_YEAR / years / 10 * 10);
    format!(
        "Its allowance is at least {} MB. In usual use that lasts {} devices below it for a year, or {} for five \
         years. If it needs more, run `meetsync allowance raise {key} MB`.",
        bytes / MB,
        devices_for(1),
        devices_for(5)
    )
}

pub fn warn(client: &mut Client, names: &KeyNames, warning: &AllowanceWarning) -> Result<String> {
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
        format!("Allowance: {}{}", names.nicknames.label(&key), position.unwrap_or_default()),
        format!(
            "Its subtree holds {used} of the {allowance} allowed, and has grown by {grown} since {}.",
            describe::day(since)
        ),
        "Beyond the allowance this device declines its facts, and refuses the questions that rest on them."
            .into(),
        format!(
            "To raise it on every device, its sponsor {} runs",
            describe::some(names, &sponsors, MAX_SHOWN)
        ),
        format!("  meetsync allowance raise {key} {doubled_mb}"),
    ]
    .join("\n  "))
}
