//! Durations as text, such as `1h 30m`. Also a module for `#[serde(with)]`.

use std::collections::BTreeMap;
use std::time::Duration;

use humantime_serde::Serde;
use humantime_serde::re::humantime;
pub use humantime_serde::serialize;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};

/// A million years. Its milliseconds fit 64 bits, and it can be added to any clock reading.
const MAX_DURATION: Duration = Duration::from_secs(1_000_000 * 31_557_600);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DurationError {
    #[error("expected a duration such as 30s: {0}")]
    Syntax(humantime::DurationError),
    #[error("the duration exceeds a million years")]
    TooLong,
}

pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    // `humantime` panics on some sums of terms that overflow, so it gets one term at a time.
    let (mut total, mut rest) = (Duration::ZERO, text);
    loop {
        let unit = rest.trim_start_matches(|it: char| !it.is_alphabetic());
        let remainder = unit.trim_start_matches(char::is_alphabetic);
        let term = humantime::parse_duration(&rest[..rest.len() - remainder.len()]);
        total = total.saturating_add(term.map_err(DurationError::Syntax)?);
        if total > MAX_DURATION {
            return Err(DurationError::TooLong);
        }
        if remainder.trim().is_empty() {
            return Ok(total);
        }
        rest = remainder;
    }
}

pub fn deserialize<'de, T: FromText, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    T::from_text(T::Text::deserialize(deserializer)?).map_err(D::Error::custom)
}

/// A duration, or a container of durations.
pub trait FromText: Sized {
    /// The same container with a string for each duration.
    type Text: DeserializeOwned;

    fn from_text(text: Self::Text) -> Result<Self, DurationError>;
}

impl FromText for Duration {
    type Text = String;

    fn from_text(text: String) -> Result<Self, DurationError> {
        parse_duration(&text)
    }
}

impl<T: FromText> FromText for Option<T> {
    type Text = Option<T::Text>;

    fn from_text(text: Self::Text) -> Result<Self, DurationError> {
        text.map(T::from_text).transpose()
    }
}

impl<T: FromText> FromText for Serde<T> {
    type Text = T::Text;

    fn from_text(text: Self::Text) -> Result<Self, DurationError> {
        T::from_text(text).map(Self::from)
    }
}

impl<T: FromText> FromText for BTreeMap<String, T> {
    type Text = BTreeMap<String, T::Text>;

    fn from_text(text: Self::Text) -> Result<Self, DurationError> {
        text.into_iter().map(|(key, text)| Ok((key, T::from_text(text)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_add_up_and_no_sum_overflows() {
        for (text, expected_ms) in [("0", 0), ("1h30m", 5_400_000), (" 1.5s 2 ms ", 1502)] {
            assert_eq!(parse_duration(text), Ok(Duration::from_millis(expected_ms)), "{text:?}");
        }
        for text in ["", " ", "5", "1h 5", "-1s", "1s s", "1 fortnight", "1é"] {
            assert!(matches!(parse_duration(text), Err(DurationError::Syntax(_))), "{text:?}");
        }
        let max = u64::MAX;
        for text in [format!("{max}s 1000ms"), format!("0.5s{max}.5s"), "1000000y 1ns".into()] {
            assert_eq!(parse_duration(&text), Err(DurationError::TooLong), "{text:?}");
        }
    }
}
