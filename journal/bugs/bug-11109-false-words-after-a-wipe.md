# Bug 11109: after a wipe, `fact_awaited` blamed a lack of room or damage

Status: fixed.

**Found by** a review of the refusals.

A device that awaited a roster after a wipe or a restore said that it had had no room for it, or had lost it to damage. It named neither the team nor the version, so an admin had to sign again and again until the refusal ended.

**Fix.** The refusal has the fields `team` and `version`, and words of its own for a lost roster.

**Test.** `its_status_names_the_team_and_the_version` in `library/store/faults/lost_rosters/quiet.rs`.

**Cost.** Rust code that matches `FactAwaited` needs `..`.
