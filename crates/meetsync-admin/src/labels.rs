//! Showing and comparing labels. Any sponsor can sign any label, so each is hostile text.
//!
//! All of this follows Unicode's tables, which change. So it is only for people, and no verdict depends on it.

use meetsync::fact::{Label, Scope};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::canonical_combining_class;
use unicode_security::general_security_profile::IdentifierType;
use unicode_security::{GeneralSecurityProfile, MixedScript, skeleton};

/// A reason to look twice at a label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
#[serde(rename_all = "snake_case")]
pub enum LabelWarning {
    /// A word has letters of several scripts, such as a Cyrillic "А" in "Аna".
    MixedScripts,
    /// Another trusted key in the same list and the same scope has a label that looks the same.
    LookAlike,
}

impl LabelWarning {
    /// What can be told from the label alone.
    pub fn of(label: &Label) -> Option<Self> {
        let mut words = label.as_str().split(|c: char| c.is_whitespace() || c.is_ascii_punctuation());
        let is_mixed = |word: &str| {
            !word.chars().filter(|c| c.is_alphabetic()).collect::<String>().as_str().is_single_script()
        };
        words.any(is_mixed).then_some(Self::MixedScripts)
    }

    /// For a caption or a table.
    pub fn in_words(self) -> &'static str {
        match self {
            Self::MixedScripts => "mixed scripts",
            Self::LookAlike => "looks like another",
        }
    }
}

/// The label with an escape for each character that is invisible, acts on a terminal, turns the text around, or
/// could pass for the closing quote.
pub fn escaped(label: &Label) -> String {
    let (quoted, mut text) = (label.to_string(), String::new());
    let mut previous = ' ';
    for c in quoted[1..quoted.len() - 1].chars() {
        // Persian, the Indic scripts and emoji are spelt with these. After an ASCII letter they can only hide
        // something.
        let is_spelling = matches!(c, '\u{200c}' | '\u{200d}' | '\u{fe0f}') && !previous.is_ascii();
        let is_like_quote = !c.is_ascii() && skeleton(&c.to_string()).eq("''".chars());
        if is_like_quote || (is_invisible(c) && !is_spelling) {
            text.extend(c.escape_unicode());
        } else {
            text.push(c);
        }
        previous = c;
    }
    text
}

/// As in `"Tablet 3" in north/team-17`. It goes after a key's digits, where no label can imitate or displace them.
pub fn caption(label: &Label, scope: &Scope, warning: Option<LabelWarning>) -> String {
    let scope = if *scope == Scope::ALL { "the whole network" } else { scope.as_str() };
    let warning = warning.map(|warning| format!(", WARNING: {}", warning.in_words())).unwrap_or_default();
    format!("\"{}\" in {scope}{warning}", escaped(label))
}

/// A form that is equal for texts which a hurried reader would confuse: the UTS #39 skeleton of the letters
/// and digits alone.
pub fn appearance(text: &str) -> String {
    let shapes: String = skeleton(&text.nfkd().collect::<String>()).collect();
    // The skeleton turns a capital I into l, so a small i must become l too.
    skeleton(&bare(&shapes)).map(|c| if c == 'i' { 'l' } else { c }).collect()
}

/// Some typed text, which finds the labels that hold it and the labels that imitate those.
pub struct LabelSearch {
    bare: String,
    appearance: String,
    words: Vec<String>,
}

impl LabelSearch {
    /// A text with no letter or digit finds nothing.
    pub fn new(text: &str) -> Self {
        Self { bare: bare(text), appearance: appearance(text), words: words(text) }
    }

    /// Case, accents, spaces and punctuation do not count. Words in another order are found if each begins a word of
    /// the label.
    pub fn finds(&self, label: &Label) -> bool {
        !self.bare.is_empty()
            && (bare(label.as_str()).contains(&self.bare)
                || appearance(label.as_str()).contains(&self.appearance)
                || self.finds_each_word(label))
    }

    fn finds_each_word(&self, label: &Label) -> bool {
        self.words.len() > 1 && {
            let held = words(label.as_str());
            self.words.iter().all(|typed| held.iter().any(|word| word.starts_with(typed)))
        }
    }
}

fn words(text: &str) -> Vec<String> {
    let parts = text.split(|c: char| c.is_whitespace() || c.is_ascii_punctuation());
    parts.map(bare).filter(|word| !word.is_empty()).collect()
}

/// Without case, accents, spaces, punctuation or invisible characters.
fn bare(text: &str) -> String {
    let is_kept = |c: &char| {
        let is_sign = c.is_ascii_punctuation() || c.is_whitespace() || c.is_control();
        !is_sign && !is_invisible(*c) && canonical_combining_class(*c) == 0
    };
    // By way of capitals, so that ß is ss and a final sigma is a sigma.
    text.nfkd().filter(is_kept).flat_map(char::to_uppercase).flat_map(char::to_lowercase).collect()
}

fn is_invisible(c: char) -> bool {
    const BLANK_BRAILLE: char = '\u{2800}';
    const JOINERS: [char; 2] = ['\u{200c}', '\u{200d}'];
    c == BLANK_BRAILLE
        || JOINERS.contains(&c)
        || (!c.is_ascii() && c.identifier_type() == Some(IdentifierType::Default_Ignorable))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn label(text: &str) -> Label {
        text.parse().unwrap()
    }

    #[test]
    fn honest_names_are_shown_as_they_are_and_get_no_warning() {
        for name in [
            "Ana Pérez",
            "محمد",
            "Ana محمد 3",
            "علی\u{200c}رضا",
            "राम",
            "山田 さくら子",
            "O'Neil",
            "Ольга-PC",
        ] {
            assert_eq!(escaped(&label(name)), name);
            assert_eq!(LabelWarning::of(&label(name)), None, "{name}");
        }
    }

    #[test]
    fn what_is_invisible_or_acts_on_a_terminal_is_escaped() {
        for c in "\u{1b}\n\r\u{9b}\u{202e}\u{2066}\u{200b}\u{200d}\u{3164}\u{2800}\u{e0041}\"”＂".chars() {
            let shown = escaped(&label(&format!("Ana{c}")));
            assert!(shown.starts_with("Ana\\") && shown.chars().all(|c| c.is_ascii_graphic()), "{shown:?}");
        }
    }

    #[test]
    fn an_imitation_looks_the_same_and_is_found_with_the_original() {
        let search = LabelSearch::new("ian perez");
        for text in
            ["Ian Pérez", "lan Perez", "Iаn Рérеz", "Ｉａｎ  Pe\u{301}rez", "Ian\u{3164}Pé\u{200d}rez"]
        {
            assert_eq!(appearance(text), appearance("Ian Pérez"), "{text}");
            assert!(search.finds(&label(text)), "{text}");
        }
        assert_eq!(LabelWarning::of(&label("Iаn")), Some(LabelWarning::MixedScripts));
    }

    #[test]
    fn different_names_stay_apart() {
        for (one, other) in [("Tablet 3", "Tablet 8"), ("राम", "रमा"), ("محمد", "احمد")] {
            assert_ne!(appearance(one), appearance(other));
            assert!(!LabelSearch::new(one).finds(&label(other)));
        }
    }

    #[test]
    fn a_search_ignores_case_and_vowel_points_in_any_script() {
        for (typed, text) in [("вера", "ВЕРА Иванова"), ("محمد", "مُحَمَّد"), ("strasse", "Straße 1")]
        {
            assert!(LabelSearch::new(typed).finds(&label(text)), "{text}");
        }
    }
}
