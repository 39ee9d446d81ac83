//! The names of policy parts, and sets of them.

use std::fmt;
use std::sync::Arc;

use derive_more::Deref;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::Refusal;

const MAIN_NAME: &str = "main";
const MAX_NAME_LENGTH: usize = 63;

/// The name of a policy part. The default is `main`, which sorts first.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PartName(SmolStr);

impl PartName {
    pub const MAIN: Self = Self(SmolStr::new_static(""));

    /// Accepts `text` in any letter case.
    pub fn parse(text: &str) -> Result<Self, Refusal> {
        let name = text.to_ascii_lowercase();
        let is_valid = name.len() <= MAX_NAME_LENGTH
            && name.starts_with(|it: char| it.is_ascii_alphanumeric())
            && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
        if !is_valid {
            let text = &text[..text.floor_char_boundary(2 * MAX_NAME_LENGTH)];
            return Err(Refusal::invalid(format!("{text:?} is not a valid name of a part"))
                .with_help(format!(
                    "use 1 to {MAX_NAME_LENGTH} letters, digits, - and _, starting with a letter or digit"
                )));
        }
        Ok(if name == MAIN_NAME { Self::MAIN } else { Self(name.into()) })
    }

    pub fn is_main(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the text of this part before its first change, which allows nothing. It names the part
    /// if `is_declared`.
    pub(crate) fn build_initial_text(&self, is_declared: bool) -> Arc<str> {
        let declaration =
            if is_declared { format!("  \"part\": \"{self}\",\n") } else { String::new() };
        format!("{{\n{declaration}  \"grants\": [],\n}}\n").into()
    }

    /// Returns the option that selects this part in a command, with a leading space, or "" for `main`.
    pub fn format_option(&self) -> String {
        if self.is_main() { String::new() } else { format!(" --part {self}") }
    }
}

impl fmt::Display for PartName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.is_main() { MAIN_NAME } else { &self.0 })
    }
}

/// Sorted and unique. The default has only `main`, the one part of state version 5.
#[derive(Clone, Debug, Deref, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[deref(forward)]
#[serde(transparent)]
pub(crate) struct PartSet(Arc<[PartName]>);

impl PartSet {
    pub fn intersects(&self, other: &[PartName]) -> bool {
        other.iter().any(|part| self.binary_search(part).is_ok())
    }
}

impl Default for PartSet {
    fn default() -> Self {
        Self([PartName::MAIN].into())
    }
}

impl FromIterator<PartName> for PartSet {
    fn from_iter<I: IntoIterator<Item = PartName>>(parts: I) -> Self {
        Self(std::collections::BTreeSet::from_iter(parts).into_iter().collect())
    }
}
