//! The spreadsheet that says what each request is to be enrolled as.

use std::collections::HashMap;
use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;

use meetsync::fact::{Label, Role, Scope};
use meetsync::ticket::Nickname;

use super::reader::{self, Sheet};
use crate::failure::{Failure, Result};

const COLUMNS: [&str; 6] = ["request", "label", "team", "role", "scope", "key"];
/// Beside any word that begins with `expir`.
const WORDS_FOR_AN_END: [&str; 10] =
    ["until", "till", "end", "ends", "valid", "validity", "deadline", "duration", "lifetime", "ttl"];
/// Only as the letters of a whole heading, since `Issued to` names no end.
const HEADINGS_FOR_AN_END: [&str; 7] =
    ["to", "todate", "dateto", "lastday", "lastworkingday", "leavingdate", "departuredate"];

#[derive(Clone)]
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

pub fn read(path: &Path) -> Result<Sheet<SheetRow>> {
    let mut row_of = HashMap::new();
    let sheet = reader::read(path, &COLUMNS, |number, cells| {
        Ok(parse(number, cells).and_then(|row| match row_of.insert(row.request.clone(), number) {
            Some(earlier) => Err(format!("row {earlier} names the same request")),
            None => Ok(row),
        }))
    })?;
    if let Some(head) = sheet.filled_columns.iter().find(|head| names_an_end(head)) {
        return Err(Failure::Usage(format!(
            "nothing was signed, since the column {head:?} seems to say when access ends, and an enrollment lasts until \
             its key is revoked. To end many at once, have an admin of their own enroll them, and revoke that admin on \
             the day. To enroll them for good, remove or rename the column"
        )));
    }
    Ok(sheet)
}

/// Such as `expires`, `Valid to`, `endDate` or `Last day`.
fn names_an_end(head: &str) -> bool {
    let lower = head.to_lowercase();
    let mut words = lower.split(|c: char| !c.is_alphabetic());
    lower.contains("expir")
        || HEADINGS_FOR_AN_END.contains(&words.clone().collect::<String>().as_str())
        || words.any(|word| {
            let first = ["date", "until", "till", "to"].iter().find_map(|last| word.strip_suffix(last));
            [Some(word), first].iter().flatten().any(|word| WORDS_FOR_AN_END.contains(word))
        })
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
