//! What a run takes besides its plan.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::SystemTime;

#[derive(Clone)]
pub struct RunOptions {
    /// The name in the report.
    pub name: String,
    /// Receives the histories and logs.
    pub directory: PathBuf,
    /// Receives the state of the controllers and nodes. The default is `directory/data`.
    pub data_directory: Option<PathBuf>,
    /// Replaces the scenario's value.
    pub nodes_per_process: Option<usize>,
    /// The timeline does not start before this time, so that outside faults can be aimed at it.
    pub start_at: Option<SystemTime>,
    /// `None` runs everything on this machine's loopback interface.
    pub cluster: Option<ClusterOptions>,
    pub print_progress: fn(&str),
}

impl RunOptions {
    /// Returns the options of a run on this machine alone.
    pub fn new(name: String, directory: PathBuf, print_progress: fn(&str)) -> Self {
        Self {
            name,
            directory,
            data_directory: None,
            nodes_per_process: None,
            start_at: None,
            cluster: None,
            print_progress,
        }
    }
}

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub machine_index: usize,
    /// The `host:port` of machine 0.
    pub coordinator: String,
    /// The default is this machine's address on the route to the coordinator.
    pub advertised_host: Option<String>,
    /// The default is the advertised address.
    pub listen_address: Option<IpAddr>,
    /// The coordinator's value applies to every machine.
    pub base_port: u16,
    /// Rejoins a run on the directories of an earlier process.
    pub is_resumed: bool,
}
