//! The evidence by which others show a controller that its disk predates the cluster's growth (R20).

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Identifies a membership of the controllers. Within one cluster, neither number ever decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MembershipStamp {
    /// `None` if the holder knows only how many controllers there are.
    pub cluster_id: Option<u64>,
    /// The number of issued IDs that await no promotion. Unlike a log index, it does not grow while
    /// an old disk runs alone.
    pub settled_count: u64,
    /// The highest controller ID that was issued.
    pub max_controller_id: u64,
    /// The ID and the random `join_key` of the member with the highest ID. A fork issues the same IDs
    /// with other keys.
    #[serde(with = "ceview_model::encoding::added")]
    pub newest_member: Option<(u64, u64)>,
    /// Shows a controller that another one has published the other fields. Its key is that of the
    /// certificate authority.
    #[serde(with = "ceview_model::encoding::added")]
    pub mac: Option<u64>,
}

impl fmt::Display for MembershipStamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cluster_id = self.cluster_id.unwrap_or(0);
        write!(formatter, "{cluster_id:016x}-{}-{}", self.settled_count, self.max_controller_id)?;
        self.newest_member.map_or(Ok(()), |(id, key)| write!(formatter, "-{id}-{key:016x}"))?;
        self.mac.map_or(Ok(()), |mac| write!(formatter, "-{mac:016x}"))
    }
}

impl FromStr for MembershipStamp {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = Vec::from_iter(text.splitn(6, '-'));
        let parse_part = |index, radix| {
            u64::from_str_radix(parts.get(index).copied().unwrap_or_default(), radix)
        };
        let parse_member = || Ok((parse_part(3, 10)?, parse_part(4, 16)?));
        Ok(Self {
            cluster_id: Some(parse_part(0, 16)?),
            settled_count: parse_part(1, 10)?,
            max_controller_id: parse_part(2, 10)?,
            newest_member: (parts.len() > 3).then(parse_member).transpose()?,
            mac: (parts.len() > 5).then(|| parse_part(5, 16)).transpose()?,
        })
    }
}
