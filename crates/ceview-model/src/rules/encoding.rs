//! Encodes a rule so that a program without sites never allows more than the rule does (R36).
//!
//! Such a program skips added fields. A rule that uses sites therefore has its ends in an added
//! field, and a selector that matches no node in their place. Every other rule has only three fields.

use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smol_str::SmolStr;

use super::{Rule, Selector, Service};

/// No node has the empty name.
const NO_NODE: Selector = Selector::Node(SmolStr::new_static(""));

#[derive(Serialize, Deserialize)]
#[serde(rename = "Rule")]
struct EncodedRule {
    source: Selector,
    destination: Selector,
    service: Service,
    #[serde(default, with = "crate::encoding::added")]
    site_ends: Option<SiteEnds>,
}

#[derive(Serialize, Deserialize)]
enum SiteEnds {
    Same(Selector, Selector),
    From(SmolStr, Selector),
    To(Selector, SmolStr),
}

impl Serialize for Rule {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { source, destination, is_same_site, service } = self;
        let site_ends = Some(match (source, destination) {
            _ if *is_same_site => SiteEnds::Same(source.clone(), destination.clone()),
            (Selector::Site(site), _) => SiteEnds::From(site.clone(), destination.clone()),
            (_, Selector::Site(site)) => SiteEnds::To(source.clone(), site.clone()),
            _ => {
                let mut fields = serializer.serialize_struct("Rule", 3)?;
                fields.serialize_field("source", source)?;
                fields.serialize_field("destination", destination)?;
                fields.serialize_field("service", service)?;
                return fields.end();
            }
        });
        EncodedRule { source: NO_NODE, destination: NO_NODE, service: *service, site_ends }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Rule {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EncodedRule { source, destination, service, site_ends } =
            EncodedRule::deserialize(deserializer)?;
        Ok(match site_ends {
            None => Self::new(source, destination, service),
            Some(SiteEnds::Same(source, destination)) => {
                Self { source, destination, is_same_site: true, service }
            }
            Some(SiteEnds::From(site, to)) => Self::new(Selector::Site(site), to, service),
            Some(SiteEnds::To(from, site)) => Self::new(from, Selector::Site(site), service),
        })
    }
}
