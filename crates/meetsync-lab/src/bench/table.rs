//! What a benchmark prints.

use std::fmt;

use comfy_table::presets::ASCII_MARKDOWN;
use indicatif::HumanCount;

pub struct Table {
    title: String,
    grid: comfy_table::Table,
}

/// What a row is held against.
pub enum Target {
    None,
    /// In words, and whether it was met.
    Is(String, bool),
}

impl Target {
    /// A figure that is not a number misses.
    pub fn at_most(limit: f64, figures: &[f64]) -> Self {
        Self::Is(format!("≤ {limit}"), figures.iter().all(|&figure| figure <= limit))
    }

    pub fn at_least(limit: f64, figure: f64) -> Self {
        Self::Is(format!("≥ {limit}"), figure >= limit)
    }
}

impl Table {
    /// The first column names the row, and a last one is added for its target.
    pub fn new(title: impl Into<String>, columns: impl IntoIterator<Item = impl ToString>) -> Self {
        let mut grid = comfy_table::Table::new();
        grid.load_style(ASCII_MARKDOWN);
        grid.set_header(columns.into_iter().map(|column| column.to_string()).chain(["target".into()]));
        Self { title: title.into(), grid }
    }

    pub fn row(&mut self, name: impl ToString, figures: &[f64], target: Target) {
        let target = match target {
            Target::None => String::new(),
            Target::Is(target, is_met) => format!("{target}: {}", if is_met { "met" } else { "MISSED" }),
        };
        let figures = figures.iter().map(|&figure| number(figure));
        self.grid.add_row([name.to_string()].into_iter().chain(figures).chain([target]));
    }

    /// A row whose figures must all stay within `limit`.
    pub fn capped_row(&mut self, name: impl ToString, figures: &[f64], limit: f64) {
        self.row(name, figures, Target::at_most(limit, figures));
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n\n{}", self.title, self.grid)
    }
}

/// About three significant digits, and all of a count's.
pub fn number(figure: f64) -> String {
    match figure {
        _ if !figure.is_finite() => "-".into(),
        _ if figure >= 100.0 || figure.fract() == 0.0 => HumanCount(figure.round() as u64).to_string(),
        10.0.. => format!("{figure:.1}"),
        0.1.. => format!("{figure:.2}"),
        _ => format!("{figure:.3}"),
    }
}
