//! Any UTF-8 is a label, and none can do harm when it is shown.

use meetsync::fact::{Body, Enrollment, Fact, FormatError, Label, Role};
use meetsync_admin::DeviceExt;
use meetsync_testkit::roots;

use crate::support::Phone;

fn labelled(label: &str) -> Fact {
    let [root, ..] = roots();
    let plain = root.enroll("tablet", Role::Device, "n").enrollment().as_enrollment().unwrap().clone();
    root.sign(Body::Enrollment(Enrollment { label: Some(label.parse().unwrap()), ..plain }))
}

#[test]
fn no_character_makes_an_enrollment_invalid() {
    // Controls, an unassigned character, a noncharacter, both spellings of an accent, and the longest.
    let labels = ["\0\x1b[2J", "\u{50000}", "\u{ffff}", "e\u{301}", "é", &"é".repeat(32)];
    let phone = Phone::of(&roots()[0]).holding(&labels.map(labelled));
    assert_eq!(phone.arrivals(0, 99).unwrap().facts.len(), labels.len());
}

#[test]
fn a_label_is_utf8_of_at_most_64_bytes() {
    let mut bytes = labelled(&"a".repeat(64)).bytes().to_vec();
    let start = bytes.len() - 64 - 64 - 4 - 64;
    bytes[start] = 0xff;
    assert!(matches!(Fact::decode(&bytes), Err(FormatError::Malformed(_))));
    bytes.splice(start - 1..=start, [65, b'a', b'a']);
    assert_eq!(Fact::decode(&bytes), Err(FormatError::Oversized("label")));
    assert!("".parse::<Label>().is_err());
}

#[test]
fn every_script_is_shown_as_it_is_and_every_control_is_escaped() {
    let shown = |text: &str| text.parse::<Label>().unwrap().to_string();
    for text in ["O'Brien's tablet", "टीम का टैबलेट", "แท็บเล็ต", "دستگاه\u{200c}ها", "北部 👩\u{200d}🚒"]
    {
        assert_eq!(shown(text), format!("\"{text}\""));
    }
    assert_eq!(
        shown("a\"\\\n\x1b\u{9b}\u{202e}\u{2066}\u{2028}\u{200b}"),
        r#""a\"\\\n\u{1b}\u{9b}\u{202e}\u{2066}\u{2028}\u{200b}""#
    );
}
