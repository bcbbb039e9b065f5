# Bug 7301: the status misses a refusal that a witness's gap causes

Status: fixed

**Found by** seed 65 of `--behind`, which fails `nor_in_100_seeds_of_devices_that_are_behind`. [The names of rosters](../decisions/roster-names.md) brought it into that seed: a device with four places for names is wiped, and so opens a gap.

**Cause.** A gap is sent as a missing admin of the whole network. `any_warning_by_peer` in `freshness/answers.rs` tries only the scopes that witnesses have named, which for a gap is the whole network's alone. A partial agreement can support that scope's roster, and not another team's.

**Fix.** If the complete meeting's witness lacks a whole scope, by a gap or a missing admin, the status is clear only once other witnesses have agreed on everything (`any_scope_without_witness`). No answer changes.

**Tests.** That seed, whose trace is the same up to the failure, and `a_neighbours_status_is_not_clear_until_another_witness_has_spoken_for_every_team`. That test's first version passed without the fix too. It now asserts that it reaches a moment at which only the roots' rosters are settled, and it depends on no seed.
