//! Closes the mesh's ranges between a boot and the agent's start, when the kernel has no routes yet (R27).
//!
//! The ranges come from the node's store, which has each one before a program can use it. A file in
//! the data directory records that `--tun` has routed them, and under which interface name. Its
//! second line names the interface of an old mesh that the node filters.

use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use ceview_model::Addresses;
use ceview_node::StoredNode;

use super::firewall::build_legacy_ruleset;
use super::links::{list_links, set_alias};
use super::nftables::Table;
use super::plan::{AddressSpace, Configuration, Target};
use super::routing::{Routing, get_table};
use super::rules::set_rules;
use crate::data_file::write_data_file;
use crate::log_limit::log_limited;

const FILE_NAME: &str = "tun-interface";
/// Has a link to each data directory whose old mesh [`close_ranges`] has closed in this boot.
const RUNTIME_DIRECTORY: &str = "/run/ceview-close-ranges";

/// Network namespaces share `/run`, and each can have an interface `name`.
fn get_link_path(name: &str) -> std::io::Result<PathBuf> {
    let namespace_id = std::fs::metadata("/proc/thread-self/ns/net")?.ino();
    Ok(Path::new(RUNTIME_DIRECTORY).join(format!("{namespace_id}-{name}")))
}

/// Replaces the alias of [`BootRecord::label_interface`] while the interface `name` does not exist.
fn link_data_directory(name: &str, data_directory: &Path) -> std::io::Result<()> {
    let link_path = get_link_path(name)?;
    std::fs::create_dir_all(RUNTIME_DIRECTORY)?;
    let _ = std::fs::remove_file(&link_path);
    std::os::unix::fs::symlink(std::path::absolute(data_directory)?, link_path)
}

/// The file that makes [`close_ranges`] act on a data directory.
pub(crate) struct BootRecord {
    path: PathBuf,
}

impl BootRecord {
    pub fn new(data_directory: &Path) -> Self {
        Self { path: data_directory.join(FILE_NAME) }
    }

    /// Makes the data directory the alias of the interface `index`, for [`Self::delete_for_interface`].
    pub fn label_interface(&self, index: u32) {
        let directory = self.path.parent().and_then(|it| std::path::absolute(it).ok());
        if let Some(Err(error)) = directory.map(|it| set_alias(index, &it.to_string_lossy())) {
            tracing::debug!(%error, "cannot set the alias of the --tun interface");
        }
    }

    /// Deletes the record that names the interface `name`, so that the next start is a first one.
    pub fn delete_for_interface(name: &str) {
        let link = list_links().into_iter().flatten().find(|it| it.name == name.as_bytes());
        let alias = link.map(|it| PathBuf::from(String::from_utf8_lossy(&it.alias).into_owned()));
        let link_path = get_link_path(name).ok();
        let directory = alias.or_else(|| std::fs::read_link(link_path.as_ref()?).ok());
        if let Some(record) = directory.filter(|it| it.is_absolute()).map(|it| Self::new(&it))
            && record.read_name().is_ok_and(|it| it.as_deref() == Some(name))
        {
            record.set_name(None);
        }
        let _ = link_path.map(std::fs::remove_file);
    }

    pub fn read_name(&self) -> std::io::Result<Option<String>> {
        Ok(self.read_contents()?.map(|it| it.lines().next().unwrap_or_default().into()))
    }

    fn read_transit_name(&self) -> Option<String> {
        self.read_contents().ok()??.lines().nth(1).map(String::from)
    }

    fn read_contents(&self) -> std::io::Result<Option<String>> {
        match std::fs::read_to_string(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the recorded name if no interface has it, so that only [`close_ranges`] can have used its routes.
    pub fn find_unused_name(&self) -> Option<String> {
        let name = self.read_name().ok()??;
        nix::net::if_::if_nametoindex(&*name).is_err().then_some(name)
    }

    /// Returns the name under which [`close_ranges`] has installed routes that no agent has taken over.
    fn find_closed_name(&self) -> Option<String> {
        let has_routes = |name: &String| {
            Routing::new(name, 0).read_state().is_ok_and(|it| !it.installed.fallbacks.is_empty())
        };
        self.find_unused_name().filter(has_routes)
    }

    /// Warns if [`close_ranges`] has run for an earlier `--tun`, whose routes this agent may not delete.
    pub fn warn_of_closed_ranges(&self) {
        if let Some(name) = self.find_closed_name() {
            tracing::warn!(
                "the mesh's ranges are unreachable until the next boot, because the last run had \
                 --tun; `ceview remove-tun {name}` opens them"
            );
        }
    }

    /// Deletes the record if `interface_name` is `None`. A node also runs on a disk that takes no writes.
    pub fn set_name(&self, interface_name: Option<&str>) {
        self.set_names(interface_name, None);
    }

    /// Like [`Self::set_name`]. `transit_name` is the interface of an old mesh that is not retired.
    pub fn set_names(&self, interface_name: Option<&str>, transit_name: Option<&str>) {
        let contents = interface_name
            .map(|name| transit_name.map_or(name.into(), |transit| format!("{name}\n{transit}")));
        let result = match &contents {
            _ if self.read_contents().is_ok_and(|it| it == contents) => Ok(()),
            Some(contents) => write_data_file(&self.path, contents.as_bytes()),
            None => std::fs::remove_file(&self.path),
        };
        if let Err(error) = result {
            log_limited!(warn, path = ?self.path, %error, "cannot record whether a boot closes the mesh's ranges");
        }
    }
}

/// Makes the ranges of the node in `data_directory` unreachable, if its last run had `--tun`. It leaves
/// the routes of an agent alone, and an agent that starts later takes these over.
pub fn close_ranges(data_directory: &Path) -> anyhow::Result<()> {
    let record = BootRecord::new(data_directory);
    let name = record.read_name().with_context(|| format!("cannot read {:?}", record.path))?;
    let Some(name) = name else { return Ok(()) };
    let routing = Routing::new(&name, 0);
    let installed = routing.read_state().context("cannot read routes")?.installed;
    if !installed.fallbacks.is_empty() {
        return Ok(());
    }
    let nodes = crate::store::read_nodes(data_directory)
        .with_context(|| format!("cannot read the node in {data_directory:?}"))?;
    let mut expected = Configuration::default();
    for mut node in nodes {
        // A part of the log still names most peers, and the ranges are in the header.
        let _ = node.replay_log();
        if node.checkpoint.as_ref().is_some_and(|it| it.view.local.legacy.is_on_old_mesh())
            && let Err(error) = link_data_directory(&name, data_directory)
        {
            tracing::warn!(%error, "cannot write to {RUNTIME_DIRECTORY}, so remove-tun will keep {:?}", record.path);
        }
        let Configuration { routes, fallbacks, .. } = plan_stored_node(node);
        expected
            .routes
            .extend(routes.into_iter().filter(|&(_, target)| target == Target::Underlay));
        expected.fallbacks.extend(fallbacks);
    }
    // As while the agent is stopped, the machine receives nothing on an old mesh, and a hub forwards within it.
    let transit_name = record.read_transit_name();
    let guard_result = transit_name.as_deref().map_or(Ok(()), |transit_name| {
        Table::new_legacy(&name).install_ruleset(build_legacy_ruleset(transit_name, true))
    });
    let transit_name = transit_name.as_deref().filter(|_| guard_result.is_ok());
    routing
        .apply_difference(&installed, &expected)
        .and_then(|()| set_rules(get_table(&name), &[], transit_name, false))
        .and(guard_result)
        .context("cannot close the mesh's ranges, which needs CAP_NET_ADMIN")
}

fn plan_stored_node(node: StoredNode) -> Configuration {
    let peers = node.checkpoint.iter().flat_map(|it| it.view.peers.values());
    let exclusions = &node.header.exclusions.unwrap_or_default().prefixes;
    let space = AddressSpace { ranges: &node.header.ranges, unstored_ranges: &[], exclusions };
    let peer_addresses = peers.flat_map(|peer| peer.record.addresses.iter());
    Configuration::plan(Addresses::Single(Ipv4Addr::UNSPECIFIED), space, peer_addresses, &[])
}
