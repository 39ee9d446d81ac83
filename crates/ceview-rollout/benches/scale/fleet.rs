//! The nodes, grants and tunnels of `scenarios/freight.toml`, scaled to a node count.

use std::fmt::Write;

use ceview_model::NodeId;
use smol_str::{SmolStr, format_smolstr};

const SERVICE_COUNT: usize = 40;
const REGION_COUNT: usize = 10;
/// The machines enroll their nodes at the same time, which interleaves the IDs of their sites.
const MACHINE_COUNT: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Central,
    Server,
    Gateway,
    Scanner,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Central, Self::Server, Self::Gateway, Self::Scanner];
}

#[derive(Clone)]
pub struct Member {
    pub role: Role,
    pub name: SmolStr,
    pub tags: Vec<SmolStr>,
    /// The node is offline during the changes.
    pub is_away: bool,
}

pub struct Fleet {
    /// Indexed by node ID.
    pub members: Vec<Member>,
    site_count: usize,
    /// The cumulative share of the tunnels that lead to each central server.
    central_shares: Vec<f64>,
}

/// Returns the cumulative shares of a Zipf distribution.
fn accumulate_shares(count: usize, skew: f64) -> Vec<f64> {
    let weights = (1..=count).map(|rank| (rank as f64).powf(-skew));
    let (total, mut sum) = (weights.clone().sum::<f64>(), 0.0);
    Vec::from_iter(weights.map(|weight| {
        sum += weight;
        sum / total
    }))
}

fn find_rank(shares: &[f64], fraction: f64) -> usize {
    shares.partition_point(|&share| share < fraction).min(shares.len() - 1)
}

impl Fleet {
    pub fn new(node_count: usize) -> Self {
        let site_count = node_count / 200;
        let site_shares = accumulate_shares(site_count, 0.5);
        let mut members = Vec::new();
        for (role, count_per_site) in Role::ALL.into_iter().zip([1, 10, 44, 145]) {
            let (group, count) = (format!("{role:?}").to_lowercase(), count_per_site * site_count);
            for index in 0..count {
                let fraction = (index as f64 + 0.5) / count as f64;
                let site = find_rank(&site_shares, fraction);
                let subgroup = match role {
                    Role::Central => format_smolstr!("tag:service-{}", index % SERVICE_COUNT),
                    Role::Gateway => format_smolstr!("tag:region-{}", index % REGION_COUNT),
                    Role::Server | Role::Scanner => format_smolstr!("tag:{group}-{site}"),
                };
                let member = Member {
                    role,
                    name: format_smolstr!("{group}-{index}"),
                    tags: vec![format_smolstr!("tag:{group}"), subgroup],
                    is_away: role == Role::Gateway && index % count_per_site < 10,
                };
                members.push(((fraction * MACHINE_COUNT as f64) as usize, member));
            }
        }
        let mut enrolled_counts = [0; MACHINE_COUNT];
        members.sort_by_cached_key(|&(machine, _)| {
            enrolled_counts[machine] += 1;
            enrolled_counts[machine]
        });
        let members = members.into_iter().map(|(_, member)| member).collect();
        Self { members, site_count, central_shares: accumulate_shares(site_count, 0.8) }
    }

    pub fn get_member(&self, node_id: NodeId) -> &Member {
        &self.members[node_id.0 as usize]
    }

    /// Lists the names of the central servers to which `node_id` opens tunnels.
    pub fn list_centrals(&self, node_id: NodeId) -> Vec<SmolStr> {
        let tunnel_count = [0, 3, 2, 1][self.get_member(node_id).role as usize];
        let fractions = (0..tunnel_count).map(|index| {
            f64::from((node_id.0 * 3 + index).wrapping_mul(0x9E37_79B9)) / f64::from(u32::MAX)
        });
        let ranks = fractions.map(|fraction| find_rank(&self.central_shares, fraction));
        ranks.map(|rank| format_smolstr!("central-{rank}")).collect()
    }

    /// Every node may reach the central servers from `range`, and on `legacy_port`.
    pub fn render_policy(&self, range: &str, legacy_port: usize) -> String {
        let mut text = String::from("{\"grants\": [\n");
        let mut grant = |source: &str, destination: &str, first_port: usize, count: usize| {
            for port in first_port..first_port + count {
                let ends = format!(r#""src": ["{source}"], "dst": ["{destination}"]"#);
                writeln!(text, r#"{{{ends}, "ip": ["tcp:{port}"]}},"#).unwrap();
            }
        };
        for site in 0..self.site_count {
            let (scanner, server) = (format!("tag:scanner-{site}"), format!("tag:server-{site}"));
            grant(&scanner, &server, 7000, 7);
            grant(&server, &scanner, 8100, 2);
            grant(&server, &server, 5432, 2);
        }
        for index in 0..SERVICE_COUNT {
            for source in ["tag:scanner", "tag:gateway", "tag:server", "tag:central"] {
                grant(source, &format!("tag:service-{index}"), 9000 + index, 1);
            }
        }
        for index in 0..REGION_COUNT {
            let region = format!("tag:region-{index}");
            grant(&format!("tag:service-{index}"), &region, 9400, 1);
            grant("tag:central", &region, 9500, 1);
            grant(&region, "tag:central", 9600, 1);
        }
        grant("*", "tag:central", 6514, 6);
        grant("*", "tag:central", legacy_port, 1);
        grant(range, "tag:central", 53, 2);
        grant("tag:service-0", "*", 22, 1);
        grant("tag:central", "*", 7600, 2);
        text + "]}"
    }
}
