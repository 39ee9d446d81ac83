//! Tells a flow whether its verdict has to be computed again.

use ceview_model::{EditedServices, TCP};

/// Changes whenever an input of a verdict does, so that a rule swap takes constant time.
pub(crate) struct RuleVersion {
    /// Starts above 1, so that no verdict of version 0 is current.
    number: u64,
    /// The services on which verdicts can differ from those of the previous version.
    edited: EditedServices,
}

impl Default for RuleVersion {
    fn default() -> Self {
        Self { number: 2, edited: EditedServices::default() }
    }
}

impl RuleVersion {
    pub fn get_number(&self) -> u64 {
        self.number
    }

    pub fn advance(&mut self, edited: EditedServices) {
        *self = Self { number: self.number + 1, edited };
    }

    pub fn may_affect_tcp(&self) -> bool {
        self.edited.may_include(|service| service.protocol == TCP)
    }

    /// Returns whether a verdict on `port` from version `number` still holds.
    pub fn is_verdict_current(&self, number: u64, protocol: u8, port: u16) -> bool {
        number == self.number
            || number + 1 == self.number
                && !self.edited.may_include(|service| service.contains(protocol, port))
    }
}
