//! The history format and the checker that judges it against the promises.
