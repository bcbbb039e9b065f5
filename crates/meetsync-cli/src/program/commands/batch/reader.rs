//! Reads a spreadsheet as people save it. Any mistake in it stops the whole batch.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::Path;

use itertools::Itertools;
use meetsync_cli::folder::AtPath;
use meetsync_cli::text;

use super::cells::{self, BadQuote, Row};
use crate::failure::{Failure, Result};
use crate::input;

/// Where a comma is the decimal sign, spreadsheets write semicolons. Cells that are copied out of one have tabs.
const SEPARATORS: [char; 3] = [',', ';', '\t'];
const BAD_QUOTE: &str = "a quote is not closed, or is out of place; put quotes around the whole cell, and double each quote inside it";
const MISTAKES_SHOWN: usize = 20;

type Columns = &'static [&'static str];

/// Other columns are the organisation's own, and are passed over.
pub struct Sheet<T> {
    pub rows: Vec<T>,
    /// Rows of one cell may stand above the columns' names.
    pub has_title: bool,
    pub other_columns: Vec<String>,
    /// The headings above cells that are not empty, as they are written.
    pub filled_columns: Vec<String>,
}

/// The sheet must have the first of `columns`. `parse` gets each row's number and its cells that are not empty, and
/// gives the row or its mistake.
pub fn read<T>(
    path: &Path,
    columns: Columns,
    mut parse: impl FnMut(usize, &HashMap<&str, &str>) -> Result<Result<T, String>>,
) -> Result<Sheet<T>> {
    let bad = |why: &str| Failure::Usage(format!("{} is no sheet: {why}", path.display()));
    let text = text::decode(&input::bytes_in(File::open(path).at(path)?, path)?);
    if text.contains(['\0', char::REPLACEMENT_CHARACTER]) {
        return Err(bad("it is not text in UTF-8; save it as CSV in UTF-8"));
    }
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

    let (mut rows, mut mistakes, mut has_title) = (Vec::new(), Vec::new(), false);
    let mut filled = HashSet::new();
    for row in cells::rows(&text, separator) {
        let Ok(Row { number, cells }) =
            row.map_err(|BadQuote(number)| mistakes.push((number, BAD_QUOTE.into())))
        else {
            break;
        };
        if number < header.number {
            has_title = true;
            if cells.iter().filter(|cell| !cell.is_empty()).count() > 1 || heads.len() == 1 {
                mistakes.push((number, format!("it is above the columns' names, in row {}", header.number)));
            }
        } else if number > header.number {
            filled.extend(cells.iter().positions(|cell| !cell.is_empty()));
            let cells = by_column(&heads, &cells, separator, columns);
            match cells.map_or_else(|why| Ok(Err(why)), |cells| parse(number, &cells))? {
                Err(why) => mistakes.push((number, why)),
                Ok(row) => rows.push(row),
            }
        }
    }
    refuse(&mistakes)?;
    let filled_columns =
        filled.iter().sorted().filter_map(|place| header.cells.get(*place)).cloned().collect();
    let others = heads.into_iter().enumerate().filter_map(|(place, head)| match head.as_str() {
        "" => filled.contains(&place).then(|| format!("column {} (no name)", place + 1)),
        name => (!columns.contains(&name)).then_some(head),
    });
    Ok(Sheet { rows, has_title, other_columns: others.collect(), filled_columns })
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
    match columns.iter().find(|column| named.get(*column).is_some_and(|cell| cell.contains(['\n', '\r']))) {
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
