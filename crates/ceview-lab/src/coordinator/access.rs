//! Grants the flows of a rule for a time.

use std::time::Duration;

use anyhow::{Context, Result};
use ceview_api::{AccessRequest, Operation};
use ceview_checker::{Event, Grant, Timestamp};

use super::Coordinator;
use crate::plan::{render_selector, render_service};

impl Coordinator {
    /// Makes one access grant for each source and destination of the rules that `pattern` selects.
    pub(super) async fn grant_access(
        &self,
        pattern: &str,
        repetition: usize,
        duration: Duration,
    ) -> Result<()> {
        for index in self.plan.rules.select(pattern, repetition)? {
            let Grant { sources, destinations, services } = &self.plan.rules.grants[index];
            for (source, destination) in Vec::from_iter(
                sources.iter().flat_map(|it| destinations.iter().map(move |to| (it, to))),
            ) {
                let request = AccessRequest {
                    source: render_selector(source).context("grant_access cannot use same_site")?,
                    destination: render_selector(destination)
                        .context("grant_access cannot use same_site")?,
                    services: services.iter().map(render_service).collect(),
                    duration,
                    part: None,
                };
                let requested_at = Timestamp::now();
                self.get_client().submit(&Operation::GrantAccess(request)).await?;
                let grant = Box::new(Grant {
                    sources: vec![source.clone()],
                    destinations: vec![destination.clone()],
                    services: services.clone(),
                });
                self.history.record(Event::AccessGranted { requested_at, duration, grant });
            }
        }
        Ok(())
    }
}
