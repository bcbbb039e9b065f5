# Bug 7301: the status misses a refusal that a witness's gap causes

Status: open (wrong answer). A device's last complete meeting was with a witness that had a gap, and a later meeting has agreed on only some teams. Its status can then say that every question is answered, while it refuses about other teams. No verdict is wrong. Let it finish a meeting with another witness.

**Found by** seed 65 of `--behind`, which fails `nor_in_100_seeds_of_devices_that_are_behind`. [The names of rosters](../decisions/roster-names.md) brought it into that seed: a device with four places for names is wiped, and so opens a gap.

**Cause, by reading.** A gap is sent as a missing admin of the whole network. `any_warning_by_peer` in `freshness/answers.rs` tries only the scopes that witnesses have named, which for a gap is the whole network's alone. A partial agreement can support that scope's roster, and not another team's.

**No fix was tried.** For a gap, the status could demand a complete agreement with a witness that has none.
