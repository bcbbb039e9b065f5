//! The spreadsheet that says what each request is to be enrolled as. Any mistake in it stops the whole batch.

use std::collections::HashMap;
use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;

use itertools::Itertools;
use meetsync::fact::{Label, Role, Scope};
use meetsync::ticket::Nickname;
use meetsync_cli::folder::AtPath;

use crate::failure::{Failure, Result};

const COLUMNS: [&str; 6] = ["request", "label", "team", "role", "scope", "key"];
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
    pub other_columns: Vec<String>,
}

pub fn read(path: &Path) -> Result<Sheet> {
    let bad = |why: &dyn Display| Failure::Usage(format!("{} is no sheet: {why}", path.display()));
    let text =
        String::from_utf8(std::fs::read(path).at(path)?).map_err(|_| bad(&"save it as CSV in UTF-8"))?;
    // Where a comma is the decimal sign, spreadsheets write semicolons.
    let first_line = text.lines().next().unwrap_or_default();
    let delimiter = if first_line.contains(';') && !first_line.contains(',') { b';' } else { b',' };
    let mut reader =
        csv::ReaderBuilder::new().delimiter(delimiter).trim(csv::Trim::All).from_reader(text.as_bytes());
    let heads = reader.headers().map_err(|error| bad(&error))?.iter().map(str::to_lowercase).collect_vec();
    if COLUMNS.iter().any(|column| heads.iter().filter(|head| head == column).count() > 1)
        || !heads.contains(&"request".into())
    {
        return Err(bad(&"its first row must name the column `request`, and no column twice"));
    }

    let (mut rows, mut mistakes, mut row_of) = (Vec::new(), Vec::new(), HashMap::new());
    for (number, record) in (2..).zip(reader.records()) {
        let record = record.map_err(|error| bad(&error))?;
        let cells: HashMap<&str, &str> =
            heads.iter().map(String::as_str).zip(&record).filter(|(_, cell)| !cell.is_empty()).collect();
        match parse(number, &cells) {
            _ if cells.is_empty() => {}
            Err(why) => mistakes.push((number, why)),
            Ok(row) => match row_of.insert(row.request.clone(), number) {
                Some(earlier) => mistakes.push((number, format!("row {earlier} names the same request"))),
                None => rows.push(row),
            },
        }
    }
    refuse(&mistakes)?;
    Ok(Sheet {
        rows,
        other_columns: heads.into_iter().filter(|head| !COLUMNS.contains(&head.as_str())).collect(),
    })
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
        return Err("the key must be 6 or more hex digits, or empty".into());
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
