//! Splits a CSV text into rows and cells, numbered as a spreadsheet shows them.
//!
//! The `csv` crate reads something out of any text, so an unclosed quote would swallow the later rows in silence.
//! Each cell that it gives is therefore held against the text that it came from.

use itertools::Itertools;

pub const LINE_BREAKS: [char; 2] = ['\n', '\r'];

pub struct Row {
    pub number: usize,
    pub cells: Vec<String>,
    /// The place of the first cell that has a line break. From there on, a cell may be from another row or column.
    pub first_break: Option<usize>,
    /// Whether it would be several whole rows without its quotes. Two stray quotes, such as ditto marks, make one cell of
    /// all that lies between them.
    pub looks_like_several: bool,
}

/// The number of a row in which a quote is out of place. Nothing after it can be read with certainty.
pub struct BadQuote(pub usize);

/// The rows that are not blank. Nothing follows an error.
pub fn rows(text: &str, separator: char) -> impl Iterator<Item = Result<Row, BadQuote>> {
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(separator as u8).has_headers(false).flexible(true);
    let mut records = reader.from_reader(text.as_bytes()).into_records().map_while(Result::ok);
    let (mut unread, mut number) = (Some(text), 1);
    std::iter::from_fn(move || {
        let (mut rest, record) = (unread.take()?, records.next()?);
        while let Some(next_line) = ["\r\n", "\n", "\r"].iter().find_map(|end| rest.strip_prefix(end)) {
            (rest, number) = (next_line, number + 1);
        }
        unread = record.iter().try_fold(rest, |rest, cell| after_cell(rest, cell, separator));
        let cells = record.iter().map(|cell| cell.trim_matches(is_invisible).to_owned()).collect();
        let unquoted = record.iter().join(&separator.to_string());
        let is_whole = |line: &&str| !line.trim().is_empty() && line.split(separator).count() >= record.len();
        let looks_like_several = unquoted.split(LINE_BREAKS).filter(is_whole).count() > 1;
        let first_break = record.iter().position(|cell| cell.contains(LINE_BREAKS));
        Some(unread.map(|_| Row { number, cells, first_break, looks_like_several }).ok_or(BadQuote(number)))
    })
    .filter(|row| !row.as_ref().is_ok_and(|row| row.cells.iter().all(String::is_empty)))
}

/// What follows `cell` and its separator, if `text` begins with a right way to write it.
fn after_cell<'a>(text: &'a str, cell: &str, separator: char) -> Option<&'a str> {
    let rest = if text.starts_with('"') {
        let after = |content: &str| text.strip_prefix(&format!("\"{}\"", content.replace('"', "\"\"")));
        after(cell).or_else(|| after(cell.trim_end_matches(' ')))?.trim_start_matches(' ')
    } else if cell.trim_start().starts_with('"') {
        return None;
    } else {
        text.strip_prefix(cell)?
    };
    Some(rest.strip_prefix(separator).unwrap_or(rest))
}

/// White space, and the marks that come along when a cell is pasted from a web page or a chat.
fn is_invisible(c: char) -> bool {
    c.is_whitespace() || matches!(c, '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{2060}' | '\u{feff}')
}
