//! The text in a file that a person has saved.

/// UTF-8, or UTF-16 if it has that byte order mark, as Windows writes it. Bytes that are neither become U+FFFD.
pub fn decode(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.into_owned()
}

/// As [`decode`], but `None` if any bytes are neither.
pub fn decode_exactly(bytes: &[u8]) -> Option<String> {
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(bytes);
    (!has_errors).then(|| text.into_owned())
}
