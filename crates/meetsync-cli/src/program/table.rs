//! Rows of text, in columns for a terminal or as CSV for a spreadsheet.

use std::io;

use itertools::Itertools;
use unicode_width::UnicodeWidthStr;

use crate::failure::{Failure, Result};

/// No cell may hold a control character.
pub struct Table(Vec<Vec<String>>);

impl Table {
    pub fn new<const N: usize>(heads: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> Self {
        Self([heads.map(String::from)].into_iter().chain(rows).map(Vec::from).collect())
    }

    pub fn to_text(&self) -> String {
        let width_of = |column: usize| self.0.iter().map(|row| row[column].width()).max().unwrap_or(0);
        let widths = (0..self.0[0].len()).map(width_of).collect_vec();
        let padded = |(cell, width): (&String, &usize)| format!("{cell}{}", " ".repeat(width - cell.width()));
        self.0
            .iter()
            .map(|row| row.iter().zip(&widths).map(padded).join("  ").trim_end().to_owned())
            .join("\n")
    }

    pub fn to(&self, csv: bool) -> Result<String> {
        if csv { self.to_csv().map_err(Failure::System) } else { Ok(self.to_text()) }
    }

    fn to_csv(&self) -> io::Result<String> {
        // Without a byte order mark, Excel takes the file for a local code page, and garbles the labels.
        let mut writer = csv::Writer::from_writer(Vec::from("\u{feff}"));
        for row in &self.0 {
            writer.write_record(row.iter().map(|cell| never_a_formula(cell)))?;
        }
        Ok(String::from_utf8_lossy(&writer.into_inner().map_err(|error| error.into_error())?).into_owned())
    }
}

/// A spreadsheet runs a cell as a formula if it begins with one of these characters. In some locales a
/// semicolon also begins a cell.
fn never_a_formula(cell: &str) -> String {
    let is_formula = |part: &str| part.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
    cell.split(';').map(|part| if is_formula(part) { format!("'{part}") } else { part.into() }).join(";")
}
