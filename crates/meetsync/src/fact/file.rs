//! Fact files: facts one after another, each behind its length as a little-endian `u32`.

use super::FormatError;

pub fn encode<F: AsRef<[u8]>>(facts: impl IntoIterator<Item = F>) -> Vec<u8> {
    let mut file = Vec::new();
    for fact in facts {
        file.extend((fact.as_ref().len() as u32).to_le_bytes());
        file.extend(fact.as_ref());
    }
    file
}

/// The entries of a file, not yet decoded, so that a bad one need not spoil the rest.
/// If the file is cut short, the last item says so.
pub fn entries(mut file: &[u8]) -> impl Iterator<Item = Result<&[u8], FormatError>> {
    std::iter::from_fn(move || {
        if file.is_empty() {
            return None;
        }
        let split = file
            .split_first_chunk()
            .and_then(|(len, rest)| rest.split_at_checked(u32::from_le_bytes(*len) as usize));
        file = split.map_or(&[], |(_, rest)| rest);
        Some(split.map(|(entry, _)| entry).ok_or(FormatError::Malformed("the file ends inside a fact")))
    })
}
