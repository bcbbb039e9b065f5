//! The one reader of the times that people type, such as `90s` or `1h 30m`.

use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Deserializer};

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DurationError {
    #[error("`M` could mean minutes or months; write `m` or `months`")]
    CapitalM,
    #[error("a number has no unit; write a time like 90s, 15m, 12h, 2days or 1h 30m")]
    NoUnit,
    #[error("{0}; write a time like 90s, 15m, 12h, 2days or 1h 30m")]
    Other(#[from] humantime::DurationError),
}

/// Refuses the two forms that `humantime` would read otherwise than they were meant: `30M` as 30 months, and
/// `1 30m` as 130 minutes.
pub fn parse(text: &str) -> Result<Duration, DurationError> {
    if text.split(|c: char| !c.is_alphabetic()).contains(&"M") {
        return Err(DurationError::CapitalM);
    }
    let is_numeral = |c: char| c.is_ascii_digit() || c == '.';
    let mut neighbours = text.split_whitespace().tuple_windows();
    if neighbours.any(|(one, next)| one.ends_with(is_numeral) && next.starts_with(is_numeral)) {
        return Err(DurationError::NoUnit);
    }
    // It panics on some of those.
    if text.split(|c: char| !c.is_ascii_digit()).any(|number| number.len() > 10) {
        return Err(humantime::DurationError::NumberOverflow.into());
    }
    Ok(humantime::parse_duration(text)?)
}

/// For `#[serde(deserialize_with)]`.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    parse(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

/// For `#[serde(with)]`: a time, or `off`.
pub mod or_off {
    use std::time::Duration;

    use serde::{Deserialize, Deserializer, Serializer};

    const OFF: &str = "off";

    pub fn text(time: &Option<Duration>) -> String {
        time.map_or(OFF.into(), |time| humantime::format_duration(time).to_string())
    }

    pub fn serialize<S: Serializer>(time: &Option<Duration>, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&text(time))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
        let text = Option::<String>::deserialize(deserializer)?.filter(|text| text != OFF);
        text.map(|text| super::parse(&text)).transpose().map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_as_it_was_meant() {
        for (text, seconds) in
            [("30m", 1800), (" 30 min ", 1800), ("1h 30m", 5400), ("1.5h", 5400), ("1month", 2_630_016)]
        {
            assert_eq!(parse(text), Ok(Duration::from_secs(seconds)), "{text}");
        }
    }

    #[test]
    fn one_that_could_be_misread_is_refused() {
        for text in ["30M", "30 M", "1h30M", "1M 2s"] {
            assert_eq!(parse(text), Err(DurationError::CapitalM), "{text}");
        }
        for text in ["1 30m", "1. 5h", "1h 2 3s"] {
            assert_eq!(parse(text), Err(DurationError::NoUnit), "{text}");
        }
        for text in ["", "30", "1h30", "12H", "1,5h", "1:30", "-5m", "18446744073709551615s 1000000000ns"] {
            assert!(matches!(parse(text), Err(DurationError::Other(_))), "{text}");
        }
    }
}
