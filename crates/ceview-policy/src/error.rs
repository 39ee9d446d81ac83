//! Errors and warnings that point into the policy text.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::find_similar;

/// A position in a text. Both fields start at 1, and `column` counts characters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub line: usize,
    pub column: usize,
}

impl Location {
    pub(crate) fn from_offset(text: &str, offset: usize) -> Self {
        let prefix = &text[..text.floor_char_boundary(offset)];
        let last_line = prefix.rsplit('\n').next().unwrap_or_default();
        Self {
            line: prefix.bytes().filter(|&byte| byte == b'\n').count() + 1,
            column: last_line.trim_start_matches('\u{feff}').chars().count() + 1,
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "line {}, column {}", self.line, self.column)
    }
}

/// A problem in a policy. `Display` prints the location, the message and the help on one line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyError {
    pub location: Location,
    pub message: String,
    /// The suggested correction.
    pub help: Option<String>,
}

impl fmt::Display for PolicyError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.location, self.message)?;
        self.help.iter().try_for_each(|help| write!(formatter, "; {help}"))
    }
}

impl std::error::Error for PolicyError {}

/// A [`PolicyError`] at a byte offset. Counting lines is deferred until it is reported.
#[derive(Clone, Debug)]
pub(crate) struct Diagnostic {
    offset: usize,
    message: String,
    help: Option<String>,
}

pub(crate) type Result<T> = std::result::Result<T, Diagnostic>;

impl Diagnostic {
    pub fn new(offset: usize, message: impl Into<String>) -> Self {
        Self { offset, message: message.into(), help: None }
    }

    pub fn with_help(self, help: impl Into<String>) -> Self {
        Self { help: Some(help.into()), ..self }
    }

    /// Replaces the help with the candidate that `value` most likely misspells, if there is one.
    pub fn with_suggestion<'a>(
        self,
        value: &str,
        candidates: impl IntoIterator<Item = &'a str>,
    ) -> Self {
        match find_similar(value, candidates) {
            Some(candidate) => self.with_help(format!("did you mean {}?", quote(candidate))),
            None => self,
        }
    }

    pub fn locate(self, text: &str) -> PolicyError {
        let location = Location::from_offset(text, self.offset);
        PolicyError { location, message: self.message, help: self.help }
    }
}

/// Formats user input for a message: quoted, with control characters escaped, and truncated.
pub(crate) fn quote(value: &str) -> String {
    const MAX_QUOTED_BYTES: usize = 100;
    let prefix = &value[..value.floor_char_boundary(MAX_QUOTED_BYTES)];
    format!("{prefix:?}{}", if prefix.len() < value.len() { "..." } else { "" })
}
