//! Errors and warnings that point into the policy text.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::names::{find_similar, quote};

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

/// The problems in a policy, in text order. `Display` prints one on each line.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PolicyErrors {
    pub errors: Vec<PolicyError>,
    /// Whether the search stopped at [`Self::MAX_COUNT`] errors.
    pub is_truncated: bool,
}

impl PolicyErrors {
    pub const MAX_COUNT: usize = 50;
}

impl fmt::Display for PolicyErrors {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.errors[..], self.is_truncated) {
            ([error], _) => return error.fmt(formatter),
            (errors, false) => write!(formatter, "{} errors:", errors.len())?,
            (errors, true) => write!(formatter, "stopped after {} errors:", errors.len())?,
        }
        self.errors.iter().try_for_each(|error| write!(formatter, "\n  {error}"))
    }
}

impl std::error::Error for PolicyErrors {}

/// Collects the errors and warnings of one pass over a policy.
#[derive(Clone, Debug, Default)]
pub(crate) struct Diagnostics {
    errors: Vec<Diagnostic>,
    /// The text has a `site:` selector, `same` or `different`.
    pub has_site_syntax: bool,
    pub warnings: Vec<Diagnostic>,
    /// The warnings about parts of rules that allow nothing here, and can allow traffic in Tailscale.
    pub ineffective_parts: Vec<Diagnostic>,
    /// Constructs that open more than in Tailscale. Errors in new text, and warnings in a saved one.
    pub widenings: Vec<Diagnostic>,
}

impl Diagnostics {
    pub fn get_error_count(&self) -> usize {
        self.errors.len()
    }

    pub fn is_empty(&self) -> bool {
        self.errors.is_empty() && self.warnings.is_empty() && self.widenings.is_empty()
    }

    /// Returns whether the pass has to end, because of an exceeded limit or the number of errors.
    pub fn is_stopped(&self) -> bool {
        self.errors.len() == PolicyErrors::MAX_COUNT
            || self.errors.last().is_some_and(|error| error.is_fatal)
    }

    pub fn add_error(&mut self, error: Diagnostic) {
        if !self.is_stopped() && self.errors.last() != Some(&error) {
            self.errors.push(error);
        }
    }

    /// Adds the error of `result`, or returns its value.
    pub fn record<T>(&mut self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.add_error(error)).ok()
    }

    /// Adds a warning, unless an earlier one has the same `message`.
    pub fn add_warning(&mut self, offset: usize, message: impl Into<String>) {
        let message = message.into();
        if self.warnings.iter().all(|warning| warning.message != message) {
            self.warnings.push(Diagnostic::new(offset, message));
        }
    }

    pub fn add_ineffective_part(&mut self, offset: usize, message: impl Into<String>) {
        let warning_count = self.warnings.len();
        self.add_warning(offset, message);
        self.ineffective_parts.extend_from_slice(&self.warnings[warning_count..]);
    }

    pub fn add_widening(&mut self, widening: Diagnostic) {
        if self.widenings.len() < PolicyErrors::MAX_COUNT {
            self.widenings.push(widening);
        }
    }

    pub fn refuse_widenings(&mut self) {
        std::mem::take(&mut self.widenings).into_iter().for_each(|error| self.add_error(error));
    }

    pub fn into_errors(mut self, text: &str) -> PolicyErrors {
        self.errors.sort_by_key(|error| error.offset);
        PolicyErrors {
            is_truncated: self.errors.len() == PolicyErrors::MAX_COUNT,
            errors: self.errors.into_iter().map(|error| error.locate(text)).collect(),
        }
    }

    pub fn into_result(self, text: &str) -> std::result::Result<(), PolicyErrors> {
        if self.errors.is_empty() { Ok(()) } else { Err(self.into_errors(text)) }
    }
}

impl From<Diagnostic> for Diagnostics {
    fn from(error: Diagnostic) -> Self {
        Self { errors: vec![error], ..Self::default() }
    }
}

/// A [`PolicyError`] at a byte offset. Counting lines is deferred until it is reported.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Diagnostic {
    pub offset: usize,
    message: String,
    help: Option<String>,
    is_fatal: bool,
}

pub(crate) type Result<T> = std::result::Result<T, Diagnostic>;

impl Diagnostic {
    pub fn new(offset: usize, message: impl Into<String>) -> Self {
        Self { offset, message: message.into(), help: None, is_fatal: false }
    }

    /// Makes this the last error of its pass.
    pub fn into_fatal(self) -> Self {
        Self { is_fatal: true, ..self }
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
