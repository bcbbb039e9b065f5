//! Reads a spreadsheet as people save it. Any mistake in it stops the whole batch.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::Path;

use itertools::Itertools;
use meetsync_cli::folder::AtPath;
use meetsync_cli::text;

use super::cells::{self, BadQuote, LINE_BREAKS, Row};
use crate::failure::{Failure, Result};
use crate::input;
use crate::output::Output;

/// Where a comma is the decimal sign, spreadsheets write semicolons. Cells that are copied out of one have tabs.
const SEPARATORS: [char; 3] = [',', ';', '\t'];
const BAD_QUOTE: &str = "a quote is not closed, or is out of place; put quotes around the whole cell, and double each quote inside it";
const SWALLOWED: &str = "a cell has a line break, and the line after it looks like a row, which would not be read; remove the quotes or ditto marks that join them, or the line break";
const MISTAKES_SHOWN: usize = 20;

type Columns = &'static [&'static str];

/// Other columns are the organisation's own, and are passed over.
pub struct Sheet<T> {
    pub rows: Vec<T>,
    pub unread: Unread,
    /// The headings above cells that are not empty, as they are written.
    pub filled_columns: Vec<String>,
}

/// All of a sheet that was passed over.
#[derive(Default)]
pub struct Unread {
    /// Rows of one cell may stand above the columns' names.
    pub title_rows: Vec<usize>,
    pub columns: Vec<String>,
    /// What those rows and columns hold, and the columns' names.
    pub cells: Vec<UnreadCell>,
}

pub struct UnreadCell {
    pub row: usize,
    /// `None` above the first row that is read.
    pub column: Option<String>,
    pub text: String,
    /// Whether it has one, or an earlier cell of its row has.
    pub has_line_break: bool,
}

impl Unread {
    pub fn tell(&self, output: Output) {
        if !self.title_rows.is_empty() {
            let rows = self.title_rows.iter().map(|row| format!("row {row}")).collect_vec();
            output
                .advise(&format!("The rows above the columns' names are not read: {}.", super::some(&rows)));
        }
        if !self.columns.is_empty() {
            output.advise(&format!("These columns are not read: {}.", super::some(&self.columns)));
        }
    }
}

/// The sheet must have the first of `columns`. `parse` gets each row's number and its cells that are not empty, and
/// gives the row or its mistake.
pub fn read<T>(
    path: &Path,
    columns: Columns,
    mut parse: impl FnMut(usize, &HashMap<&str, &str>) -> Result<Result<T, String>>,
) -> Result<Sheet<T>> {
    let bad = |why: &str| Failure::Usage(format!("{} is no sheet: {why}", path.display()));
    let text = text::decode_exactly(&input::bytes_in(File::open(path).at(path)?, path)?)
        .filter(|text| !text.contains('\0'))
        .ok_or_else(|| bad("it is not text in UTF-8; save it as CSV in UTF-8"))?;
    let (separator, header) = find_header(&text, columns).ok_or_else(|| {
        bad(&format!("no row names the column `{}`. Separate the columns by commas, semicolons or tabs, and close each quote", columns[0]))
    })?;
    let heads = header.cells.iter().map(|head| head.to_lowercase()).collect_vec();
    if let Some(twice) = heads.iter().duplicates().find(|head| columns.contains(&head.as_str())) {
        return Err(bad(&format!("row {} names the column `{twice}` twice", header.number)));
    }
    if let Some((head, column)) = misspelt(&header.cells, columns) {
        return Err(Failure::Usage(format!(
            "nothing was signed, since the column `{head}` may be meant as `{column}`; correct it, or give it a name \
             that is less alike"
        )));
    }

    let (mut rows, mut mistakes, mut unread) = (Vec::new(), Vec::new(), Unread::default());
    let mut filled = HashSet::new();
    let other_column = |place: usize| match heads.get(place)?.as_str() {
        "" => Some(format!("column {} (no name)", place + 1)),
        name => (!columns.contains(&name)).then(|| name.to_owned()),
    };
    for row in cells::rows(&text, separator) {
        let Ok(Row { number, cells, first_break, looks_like_several }) =
            row.map_err(|BadQuote(number)| mistakes.push((number, BAD_QUOTE.into())))
        else {
            break;
        };
        for (place, text) in cells.iter().enumerate().filter(|(_, text)| !text.is_empty()) {
            let column = other_column(place);
            if number < header.number || column.is_some() {
                let column = column.filter(|_| number > header.number);
                let has_line_break = first_break.is_some_and(|first| first <= place);
                unread.cells.push(UnreadCell { row: number, column, text: text.clone(), has_line_break });
            }
        }
        if number < header.number {
            unread.title_rows.push(number);
            if cells.iter().filter(|cell| !cell.is_empty()).count() > 1 || heads.len() == 1 {
                mistakes.push((number, format!("it is above the columns' names, in row {}", header.number)));
            }
        } else if number == header.number {
            mistakes.extend(looks_like_several.then(|| (number, SWALLOWED.into())));
        } else {
            filled.extend(cells.iter().positions(|cell| !cell.is_empty()));
            let cells = by_column(&heads, &cells, separator, columns)
                .and_then(|cells| if looks_like_several { Err(SWALLOWED.into()) } else { Ok(cells) });
            match cells.map_or_else(|why| Ok(Err(why)), |cells| parse(number, &cells))? {
                Err(why) => mistakes.push((number, why)),
                Ok(row) => rows.push(row),
            }
        }
    }
    refuse(&mistakes)?;
    let filled_columns =
        filled.iter().sorted().filter_map(|place| header.cells.get(*place)).cloned().collect();
    let named = (0..heads.len()).filter(|place| !heads[*place].is_empty() || filled.contains(place));
    unread.columns = named.filter_map(other_column).collect();
    Ok(Sheet { rows, unread, filled_columns })
}

/// A heading that is one slip away from a column that the sheet lacks, or contains it, and that column. `key` is part of
/// too many words, so it counts only where no small letter but an `s` follows.
fn misspelt(heads: &[String], columns: Columns) -> Option<(String, &'static str)> {
    let lacking =
        columns.iter().copied().filter(|column| !heads.iter().any(|head| head.to_lowercase() == *column));
    heads.iter().cartesian_product(lacking).find_map(|(head, column)| {
        let lower = head.to_ascii_lowercase();
        let ends_a_word =
            |at: usize| !head[at + column.len()..].trim_start_matches('s').starts_with(char::is_lowercase);
        let contains = lower.match_indices(column).any(|(at, _)| column != "key" || ends_a_word(at));
        (contains || strsim::osa_distance(&lower, column) == 1).then_some((lower, column))
    })
}

/// The first row with a cell that names the first of `columns`, and the separator under which it has that.
fn find_header(text: &str, columns: Columns) -> Option<(char, Row)> {
    let is_header = |row: &Row| row.cells.iter().any(|cell| cell.eq_ignore_ascii_case(columns[0]));
    let with = |separator| Some((separator, cells::rows(text, separator).flatten().find(is_header)?));
    let known = |row: &Row| row.cells.iter().filter(|cell| columns.contains(&&*cell.to_lowercase())).count();
    SEPARATORS.into_iter().filter_map(with).min_by_key(|(_, row)| (row.number, Reverse(known(row))))
}

/// The cells that are not empty.
fn by_column<'a>(
    heads: &'a [String],
    cells: &'a [String],
    separator: char,
    columns: Columns,
) -> Result<HashMap<&'a str, &'a str>, String> {
    // One more or fewer may have shifted the others into the wrong columns.
    if cells.len() != heads.len() {
        return Err(format!(
            "it has {} for {}; give empty cells too, and put quotes around a cell with a {separator:?} in it",
            super::count(cells.len(), "cell"),
            super::count(heads.len(), "column")
        ));
    }
    let filled = heads.iter().zip(cells).filter(|(_, cell)| !cell.is_empty());
    let named: HashMap<_, _> = filled.map(|(head, cell)| (head.as_str(), cell.as_str())).collect();
    match columns.iter().find(|column| named.get(*column).is_some_and(|cell| cell.contains(LINE_BREAKS))) {
        Some(column) => Err(format!("the {column} has a line break; remove it, or close its quote")),
        None => Ok(named),
    }
}

/// Fails if there are any mistakes, each of which comes with its row.
pub fn refuse(mistakes: &[(usize, String)]) -> Result<()> {
    if mistakes.is_empty() {
        return Ok(());
    }
    let lines =
        mistakes.iter().take(MISTAKES_SHOWN).map(|(row, why)| format!("\n  row {row}: {why}")).join("");
    let all = super::count(mistakes.len(), "mistake");
    Err(Failure::Usage(format!(
        "nothing was signed, since the sheet has {all}; correct it, and run this again{lines}"
    )))
}
