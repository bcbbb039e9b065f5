//! The bodies of the fuzz targets for the program's own decoders. `verification/fuzz/main.rs` includes this file.

use meetsync::fact::Label;
use meetsync_cli::labels::{self, LabelSearch, LabelWarning};
use meetsync_cli::{Callsign, kiss};

/// Longer than any datagram, and short enough for a frame.
const MAX_DATAGRAM_BYTES: usize = 2000;

/// Whatever the modem has said before, a frame comes through byte for byte.
pub fn kiss(input: &[u8]) {
    let mut decoder = kiss::Decoder::default();
    let mut hear = |bytes: &[u8]| bytes.iter().filter_map(|byte| decoder.push(*byte)).collect::<Vec<_>>();
    let callsign = Callsign::try_from(String::from_utf8_lossy(input).into_owned()).unwrap_or_default();
    assert_eq!(Callsign::try_from(callsign.to_string()).as_ref(), Ok(&callsign));
    for mut datagram in hear(input).into_iter().chain([input.to_vec()]) {
        datagram.truncate(MAX_DATAGRAM_BYTES);
        assert_eq!(hear(&kiss::encode(&callsign, &datagram)).last(), Some(&datagram));
    }
}

/// What is shown of a label cannot act on a terminal, turn the text around or end its quotes, and hides nothing.
pub fn label(input: &[u8]) {
    let Ok(label) = String::from_utf8_lossy(input).parse::<Label>() else { return };
    for shown in [label.to_string(), format!("\"{}\"", labels::escaped(&label))] {
        let turns =
            |c| matches!(c, '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        assert!(!shown.contains(|c: char| c.is_control() || turns(c)), "{shown:?}");
        assert_eq!(unquoted(&shown).as_deref(), Some(label.as_str()));
    }
    LabelWarning::of(&label);
    let has_letters = label.as_str().contains(|c: char| c.is_ascii_alphanumeric());
    assert!(LabelSearch::new(label.as_str()).finds(&label) || !has_letters);
}

/// `None` unless the first quote that is not escaped ends the text.
fn unquoted(shown: &str) -> Option<String> {
    let (mut rest, mut text) = (shown.strip_prefix('"')?.chars(), String::new());
    loop {
        text.push(match rest.next()? {
            '"' => return rest.next().is_none().then_some(text),
            '\\' => match rest.next()? {
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                'u' => {
                    let digits: String = rest.by_ref().skip(1).take_while(|c| *c != '}').collect();
                    char::from_u32(u32::from_str_radix(&digits, 16).ok()?)?
                }
                itself => itself,
            },
            plain => plain,
        });
    }
}

#[test]
fn both_targets_survive_a_sample_of_all_characters() {
    for c in ('\0'..'\u{3000}').chain(('\u{3000}'..=char::MAX).step_by(97)) {
        let text = format!("é{c}a{c}");
        kiss(text.as_bytes());
        label(text.as_bytes());
    }
}
