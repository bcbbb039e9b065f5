//! The spreadsheet that says what each request is to be enrolled as. Any mistake in it stops the whole batch.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::fs::File;
use std::path::Path;
use std::str::FromStr;

use itertools::Itertools;
use meetsync::fact::{Label, Role, Scope};
use meetsync::ticket::Nickname;
use meetsync_cli::folder::AtPath;
use meetsync_cli::text;

use super::cells::{self, BadQuote, Row};
use crate::failure::{Failure, Result};
use crate::input;

const COLUMNS: [&str; 6] = ["request", "label", "team", "role", "scope", "key"];
/// Where a comma is the decimal sign, spreadsheets write semicolons. Cells that are copied out of one have tabs.
const SEPARATORS: [char; 3] = [',', ';', '\t'];
const BAD_QUOTE: &str = "a quote is not closed, or is out of place; put quotes around the whole cell, and double each quote inside it";
/// Beside any word that begins with `expir`.
const WORDS_FOR_AN_END: [&str; 10] =
    ["until", "till", "end", "ends", "valid", "validity", "deadline", "duration", "lifetime", "ttl"];
const MISTAKES_SHOWN: usize = 20;

pub struct SheetRow {
    /// As the spreadsheet numbers it.
    pub number: usize,
    /// A file's name, with or without its extension.
    pub request: String,
    pub label: Option<Label>,
    pub team: Option<Scope>,
    pub role: Role,
    /// By default the team, or else the sponsor's.
    pub scope: Option<Scope>,
    /// The first digits of the key, or none of them.
    pub digits: String,
}

/// Other columns are the organisation's own, and are passed over.
pub struct Sheet {
    pub rows: Vec<SheetRow>,
    /// Rows of one cell may stand above the columns' names.
    pub has_title: bool,
    pub other_columns: Vec<String>,
}

pub fn read(path: &Path) -> Result<Sheet> {
    let bad = |why: &str| Failure::Usage(format!("{} is no sheet: {why}", path.display()));
    let text = text::decode(&input::bytes_in(File::open(path).at(path)?, path)?);
    if text.contains(['\0', char::REPLACEMENT_CHARACTER]) {
        return Err(bad("it is not text in UTF-8; save it as CSV in UTF-8"));
    }
    let (separator, header) = find_header(&text).ok_or_else(|| {
        bad("no row names the column `request`. Separate the columns by commas, semicolons or tabs, and close each quote")
    })?;
    let heads = header.cells.iter().map(|head| head.to_lowercase()).collect_vec();
    if let Some(twice) = heads.iter().duplicates().find(|head| COLUMNS.contains(&head.as_str())) {
        return Err(bad(&format!("row {} names the column `{twice}` twice", header.number)));
    }
    if let Some((head, column)) = misspelt(&header.cells) {
        return Err(Failure::Usage(format!(
            "nothing was signed, since the column `{head}` may be meant as `{column}`; correct it, or give it a name \
             that is less alike"
        )));
    }

    let (mut rows, mut mistakes, mut row_of, mut has_title) = (Vec::new(), Vec::new(), HashMap::new(), false);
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
            match by_column(&heads, &cells, separator).and_then(|cells| parse(number, &cells)) {
                Err(why) => mistakes.push((number, why)),
                Ok(row) => match row_of.insert(row.request.clone(), number) {
                    Some(earlier) => mistakes.push((number, format!("row {earlier} names the same request"))),
                    None => rows.push(row),
                },
            }
        }
    }
    refuse(&mistakes)?;
    if let Some(head) =
        filled.iter().sorted().filter_map(|place| header.cells.get(*place)).find(|it| names_an_end(it))
    {
        return Err(Failure::Usage(format!(
            "nothing was signed, since the column {head:?} seems to say when access ends, and an enrollment lasts until \
             its key is revoked. To end many at once, have an admin of their own enroll them, and revoke that admin on \
             the day. To enroll them for good, remove or rename the column"
        )));
    }
    let others = heads.into_iter().enumerate().filter_map(|(place, head)| match head.as_str() {
        "" => filled.contains(&place).then(|| format!("column {} (no name)", place + 1)),
        name => (!COLUMNS.contains(&name)).then_some(head),
    });
    Ok(Sheet { rows, has_title, other_columns: others.collect() })
}

/// A heading that is one slip away from a column that the sheet lacks, or contains it, and that column. `key` is part of
/// too many words, so it counts only where no small letter but an `s` follows.
fn misspelt(heads: &[String]) -> Option<(String, &'static str)> {
    let lacking =
        COLUMNS.into_iter().filter(|column| !heads.iter().any(|head| head.to_lowercase() == *column));
    heads.iter().cartesian_product(lacking).find_map(|(head, column)| {
        let lower = head.to_ascii_lowercase();
        let ends_a_word =
            |at: usize| !head[at + column.len()..].trim_start_matches('s').starts_with(char::is_lowercase);
        let contains = lower.match_indices(column).any(|(at, _)| column != "key" || ends_a_word(at));
        (contains || strsim::osa_distance(&lower, column) == 1).then_some((lower, column))
    })
}

/// Such as `expires`, `Valid to` or `endDate`.
fn names_an_end(head: &str) -> bool {
    let lower = head.to_lowercase();
    let mut words = lower.split(|c: char| !c.is_alphabetic());
    lower.contains("expir")
        || words.any(|word| {
            let first = ["date", "until", "till", "to"].iter().find_map(|last| word.strip_suffix(last));
            [Some(word), first].iter().flatten().any(|word| WORDS_FOR_AN_END.contains(word))
        })
}

/// The first row with a cell `request`, and the separator under which it has that.
fn find_header(text: &str) -> Option<(char, Row)> {
    let is_header = |row: &Row| row.cells.iter().any(|cell| cell.eq_ignore_ascii_case("request"));
    let with = |separator| Some((separator, cells::rows(text, separator).flatten().find(is_header)?));
    let known = |row: &Row| row.cells.iter().filter(|cell| COLUMNS.contains(&&*cell.to_lowercase())).count();
    SEPARATORS.into_iter().filter_map(with).min_by_key(|(_, row)| (row.number, Reverse(known(row))))
}

/// The cells that are not empty.
fn by_column<'a>(
    heads: &'a [String],
    cells: &'a [String],
    separator: char,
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
    match COLUMNS.iter().find(|column| named.get(*column).is_some_and(|cell| cell.contains(['\n', '\r']))) {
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

fn parse(number: usize, cells: &HashMap<&str, &str>) -> Result<SheetRow, String> {
    let role = match cells.get("role").map(|role| role.to_lowercase()).as_deref() {
        None | Some("device") => Role::Device,
        Some("admin") => Role::Admin,
        Some(_) => return Err("the role must be `admin`, `device` or empty".into()),
    };
    let digits = cells.get("key").map(|digits| digits.to_lowercase()).unwrap_or_default();
    if !digits.is_empty() && !Nickname::is_key_prefix(&digits) {
        return Err("the key must be 6 or more hex digits, or empty; a spreadsheet keeps them only in a column of text".into());
    }
    if let Some(label) = cells.get("label").filter(|label| label.len() > Label::MAX_BYTES) {
        let fitting = label[..label.floor_char_boundary(Label::MAX_BYTES)].chars().count();
        let all = label.chars().count();
        return Err(format!(
            "the label is too long: {fitting} of its {all} characters fit in {} bytes",
            Label::MAX_BYTES
        ));
    }
    let (label, team) = (cell(cells, "label")?, cell::<Scope>(cells, "team")?);
    let scope = cell(cells, "scope")?.or(team.clone());
    if role == Role::Admin && scope.is_none() {
        return Err("an admin needs a scope or a team".into());
    }
    let request = cell(cells, "request")?.ok_or("it names no request")?;
    Ok(SheetRow { number, request, label, team, role, scope, digits })
}

fn cell<T: FromStr<Err: Display>>(cells: &HashMap<&str, &str>, column: &str) -> Result<Option<T>, String> {
    cells.get(column).map(|cell| cell.parse().map_err(|why| format!("bad {column} ({why})"))).transpose()
}
