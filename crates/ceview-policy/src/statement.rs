//! The common form of `grants` and `acls` entries, and its expansion into rules.

use ceview_model::{Rule, Selector, Service};

use crate::alias::Selectors;
use crate::service::Services;

/// Allows every one of `sources` to use every one of `services` on every one of `destinations`.
#[derive(Clone, Debug)]
pub struct Statement {
    /// The offset of the entry in the policy text.
    pub offset: usize,
    pub end_offset: usize,
    pub sources: Selectors,
    pub destinations: Selectors,
    pub services: Services,
    pub is_same_site: bool,
}

impl Statement {
    pub fn expand(&self) -> impl Iterator<Item = Rule> {
        self.sources.iter().flat_map(move |source| {
            self.destinations.iter().flat_map(move |destination| {
                self.services.iter().map(move |&service| Rule {
                    is_same_site: self.is_same_site,
                    ..build_rule(source, destination, service)
                })
            })
        })
    }
}

fn build_rule(source: &Selector, destination: &Selector, service: Service) -> Rule {
    let (source, destination) = match (source, destination) {
        // Every user's nodes hold the rules with `SameUser`, and would learn this user's name.
        (Selector::User(_), Selector::SameUser) => (source, source),
        (Selector::Any, Selector::SameUser) => (&Selector::Member, destination),
        _ => (source, destination),
    };
    Rule::new(source.clone(), destination.clone(), service)
}
