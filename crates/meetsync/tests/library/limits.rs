//! The limits that a user or a peer can reach, each with the row of the manual that states it.

use meetsync::fact::limits as fact;
use meetsync::meeting::limits as meeting;
use meetsync::{Caps, Settings};

const CAPS: &str = include_str!("../../../../docs/caps.md");
const PROTOCOL: &str = include_str!("../../../../docs/protocol.md");

/// The numbers in `text`, with sizes in bytes and times in seconds.
fn numbers(text: &str) -> Vec<u64> {
    const UNITS: [(&str, u64); 4] = [("KiB", 1 << 10), ("MiB", 1 << 20), ("MB", 1_000_000), ("hours", 3600)];
    let words =
        Vec::from_iter(text.split_whitespace().map(|word| word.trim_end_matches([',', ';', '.', ':'])));
    let number = |at: usize| {
        let unit = UNITS.iter().find(|(name, _)| words.get(at + 1) == Some(name));
        Some(words[at].replace(',', "").parse::<u64>().ok()? * unit.map_or(1, |(_, factor)| *factor))
    };
    (0..words.len()).filter_map(number).collect()
}

/// Each row is named by how its first cell begins, and its second cell must begin with these values.
#[track_caller]
fn assert_states(page: &str, rows: &[(&str, &[usize])]) {
    for (name, values) in rows {
        let row = page.lines().find(|line| line.starts_with(&format!("| {name}")));
        let stated = numbers(row.unwrap_or_else(|| panic!("no row on {name}")).split(" | ").nth(1).unwrap());
        let values = Vec::from_iter(values.iter().map(|value| *value as u64));
        assert!(stated.starts_with(&values), "{name}: the manual says {stated:?}, and the code {values:?}");
    }
}

#[test]
fn the_manual_has_the_defaults_of_the_settings() {
    let settings = Settings::default();
    let rows: &[(&str, &[usize])] = &[
        ("the age of an agreement", &[settings.stale_after.as_secs() as usize]),
        ("a meeting in which nothing moves", &[settings.idle_timeout.as_secs() as usize]),
        ("the memory of all meetings", &[settings.meeting_memory_bytes]),
        ("the disk's reserve", &[settings.disk_reserve_bytes as usize]),
        ("one author's pending facts", &[settings.max_pending_facts]),
        ("a device |", &[settings.allowances.device_bytes as usize]),
        ("a team's admin", &[settings.allowances.team_bytes as usize]),
        ("a region's admin", &[settings.allowances.region_bytes as usize]),
    ];
    assert_states(CAPS, rows);
}

#[test]
fn the_manual_has_the_limits_of_facts() {
    use fact::*;
    let rows: &[(&str, &[usize])] = &[
        ("authors on a chain", &[MAX_CHAIN]),
        ("roots; guardians", &[MAX_ROOTS, MAX_GUARDIANS, MAX_QUORUM]),
        ("members of a roster", &[MAX_MEMBERS]),
        ("a scope; a label", &[MAX_SCOPE_BYTES, MAX_LABEL_BYTES]),
        ("a fact; a revocation", &[MAX_FACT_BYTES, MAX_REVOCATION_BYTES]),
        ("a signed request", &[MAX_REQUEST_BYTES, MAX_REQUEST_BODY_BYTES]),
    ];
    assert_states(CAPS, rows);
}

#[test]
fn the_manual_has_the_limits_of_meetings() {
    use meeting::*;
    let rows: &[(&str, &[usize])] = &[
        ("revocations that a revoked or cut-off peer hands over", &[MAX_FINAL_REVOCATIONS]),
        ("keys that such a peer names", &[FURTHER_IN_ALL]),
        ("revocations that a peer from before release 0.2.0", &[MAX_FINAL_REVOCATIONS]),
        ("revocations that peers with no common version", &[MAX_FINAL_REVOCATIONS]),
        ("revocations that a disk which takes no write", &[MAX_HANDED_BEYOND]),
        ("differing pages", &[NEAR_PAGES, PAGES_BLINDLY, PAGES_FOR_PAID_UNATTACHED]),
        ("lists of 1,024 cut-off keys", &[MAX_INQUIRIES, INQUIRIES_IN_VAIN]),
        ("revocations that are pushed by a peer's tally", &[PUSHED_BY_TALLY, PUSHED_FOR_EACH_TALLIED]),
        ("chains that a device shows", &[MAX_CHAINS, MAX_SHOWN_FACTS]),
        ("messages that wait", &[MAX_WAITING_MESSAGES, 2 * MAX_WAITING_BYTES]),
        ("sweeps repeated", &[MAX_DISTURBED_SWEEPS]),
        ("the silence of a peer", &[STRANGER_IDLE_TIMEOUT.as_secs() as usize]),
        ("the factor by which", &[MAX_SLOWNESS as usize]),
        ("the slowest transfer", &[MIN_BYTES_PER_SECOND as usize]),
    ];
    assert_states(CAPS, rows);
}

#[test]
fn the_protocol_has_the_limits_beyond_which_a_device_hangs_up() {
    use meeting::*;
    let rows: &[(&str, &[usize])] = &[
        ("a message; joined pieces", &[MAX_MESSAGE_BYTES]),
        ("entries in a list", &[MAX_LIST]),
        ("a span's start or end", &[MAX_ADDRESS_BYTES]),
        ("spans under way", &[MAX_OPEN_SPANS.into()]),
        ("bounds in `Parts`", &[MAX_CUTS]),
        ("facts in a group", &[MAX_GROUP_FACTS, MAX_SHOWN_FACTS]),
        (
            "packed facts in `Latest`",
            &[MAX_EAGER_REVOCATIONS * EAGER_BYTES_EACH, ANNOUNCED_REVOCATIONS_BYTES],
        ),
        ("`Revoked` in a meeting", &[1, FIRST_ASKS]),
        ("`Revocation` messages in a meeting", &[MAX_FINAL_REVOCATIONS]),
        ("subtrees in one message", &[MAX_NAMED_SUBTREES, fact::MAX_CHAIN + 1]),
        ("messages sent and not yet handled", &[MAX_WAITING_MESSAGES, 2 * MAX_WAITING_BYTES]),
        ("all that a peer sends without being admitted", &[MAX_STRANGERS_BYTES]),
    ];
    assert_states(PROTOCOL, rows);
}

/// The fields are read off the type, so a new cap needs its line in the manual.
#[test]
fn the_manual_has_every_internal_cap_with_its_value() {
    let (page, fields) = (CAPS.split_once("## Internal caps").unwrap().1, format!("{:#?}", Caps::default()));
    let mut wrong = Vec::new();
    for (name, value) in fields.lines().filter_map(|line| line.trim().split_once(": ")) {
        let quoted = format!("`{name}` ");
        let after_name = page.split(&quoted).skip(1);
        let mut stated =
            after_name.map(|rest| rest.trim_start_matches("| ").split([';', '|']).next().unwrap());
        if !stated.any(|stated| numbers(stated) == numbers(value)) {
            wrong.push(format!("{name}: {value}"));
        }
    }
    assert_eq!(wrong, [""; 0]);
}
