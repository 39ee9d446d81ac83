//! Points in a run, written as an event and a delay: `5s`, `rotate.switch`, `outage.done+2s`.

use std::fmt;
use std::time::Duration;

use serde::Deserialize;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Trigger {
    /// [`Trigger::START`], or `ITEM.EVENT`.
    pub event: String,
    pub delay: Duration,
}

impl Trigger {
    /// The event at which the timeline starts.
    pub const START: &str = "start";
    /// The event part that stands for each step of a change.
    pub const EACH_STEP: &str = "each_step";

    pub fn at_event(event: String) -> Self {
        Self { event, delay: Duration::ZERO }
    }

    /// Returns the item's name and its event, or `None` for [`Trigger::START`].
    pub fn split_event(&self) -> Option<(&str, &str)> {
        self.event.split_once('.')
    }
}

impl Default for Trigger {
    fn default() -> Self {
        Self::at_event(Self::START.into())
    }
}

impl TryFrom<String> for Trigger {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let (event, delay) = match text.split_once('+') {
            Some(parts) => parts,
            None if text.starts_with(|first: char| first.is_ascii_digit()) => (Self::START, &*text),
            None => (&*text, "0s"),
        };
        let trigger = Self {
            event: event.trim().into(),
            delay: ceview_api::parse_duration(delay.trim())
                .map_err(|error| format!("invalid delay in {text:?}: {error}"))?,
        };
        if trigger.event != Self::START && trigger.split_event().is_none() {
            return Err(format!(
                "{text:?} is not a trigger; write 5s, NAME.EVENT or NAME.EVENT+5s"
            ));
        }
        Ok(trigger)
    }
}

impl fmt::Display for Trigger {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.event)?;
        if !self.delay.is_zero() {
            write!(formatter, "+{}", humantime::format_duration(self.delay))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_events_and_delays() {
        let test_cases = [
            ("5s", Some("start+5s")),
            ("start", Some("start")),
            ("rotate.switch", Some("rotate.switch")),
            ("outage.done + 1500ms", Some("outage.done+1s 500ms")),
            ("rotate", None),
            ("rotate.saved+soon", None),
        ];
        for (text, expected) in test_cases {
            let actual = Trigger::try_from(text.to_owned()).ok().map(|value| value.to_string());
            assert_eq!(actual.as_deref(), expected, "text={text}");
        }
    }
}
