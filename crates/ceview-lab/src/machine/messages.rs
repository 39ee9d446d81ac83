//! What the coordinator asks of a machine. A request names parts of the machine's own plan by
//! index. None carries a command line or a path.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use ceview_api::Config;
use ceview_checker::Timestamp;
use serde::{Deserialize, Serialize};

use super::load_sampler::Sample;
use crate::host::messages::{Milestone, Tally};
use crate::scenario::{Direction, Links};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MachineRequest {
    Identify,
    ReadClock,
    SetNetwork {
        machine_addresses: Vec<Ipv4Addr>,
        base_port: u16,
    },
    Controller(usize, ControllerOperation),
    Relay(usize, RelayOperation),
    /// Replaces the list of partitioned controllers.
    SetPartitions(Vec<Partition>),
    /// Starts the nodes, each with the token for its tags.
    Enroll(BTreeMap<Vec<String>, String>),
    /// Has an entry for each flow whose source is on this machine.
    StartTraffic(Vec<FlowStart>),
    CountPending,
    DiagnoseMachine,
    DiagnoseNodes,
    DescribeNodes(Vec<u32>),
    CountControlBytes,
    CountSessions,
    ListProxies,
    CountReceivedPackets,
    ReadUsage,
    ListFinishes(Milestone),
    /// Returns the kernel's counters at these past times.
    ReadSamples(Vec<Timestamp>),
    /// Counts the connections to the node listeners of this machine's controllers.
    CountConnections,
    /// Counts what this machine's kernel has sent since the previous such request.
    CountSentPackets,
    CopyDisks {
        fault: usize,
    },
    StartFault {
        fault: usize,
        occurrence: u32,
        /// Replaces the nodes of a fault that has a `proxy_fraction`.
        proxies: Option<Vec<u32>>,
    },
    EndFault {
        fault: usize,
        occurrence: u32,
        generation: u64,
        replacement_tokens: BTreeMap<u32, String>,
    },
    MeasureReconnect {
        fault: usize,
    },
    StopTraffic,
    Finish,
    ReadHistory {
        file_index: usize,
        offset: u64,
    },
    /// The run has ended in order.
    Dismiss,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControllerOperation {
    Initialize,
    Join {
        config: Config,
        replaced_id: Option<u64>,
    },
    /// Does nothing if the controller is running.
    Start,
    Stop {
        is_clean: bool,
    },
    SetPaused(bool),
    SetDiskFull(bool),
    CopyDisk {
        fault: usize,
    },
    RestoreDisk {
        fault: usize,
    },
    EraseDisk,
    WriteBackup(Config),
    RestoreBackup,
    Inspect,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayOperation {
    Start {
        token: Option<String>,
    },
    Stop {
        is_clean: bool,
    },
    SetPaused(bool),
    /// Waits until the relay has noticed its removal.
    AwaitExit,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partition {
    pub controller: usize,
    pub direction: Direction,
    pub links: Links,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FlowStart {
    pub flow: u32,
    pub destination_address: Ipv4Addr,
    pub is_awaited: bool,
}

#[derive(Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "most replies are a `Tally`")]
pub enum MachineReply {
    Done,
    Identity(Identity),
    Clock(Timestamp),
    Config(Config),
    /// The controller's peak resident bytes, or how it exited without being asked to.
    Inspection(Result<Option<u64>, String>),
    Tally(Tally),
    Samples {
        samples: Vec<Sample>,
        /// The machine's monotonic clock less its Unix time.
        wall_offset_us: i64,
    },
    /// Shorter than a full chunk at the end of the file, and `None` after the last file.
    HistoryChunk(Option<Vec<u8>>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Identity {
    pub machine: usize,
    pub address: Ipv4Addr,
    pub plan_digest: String,
}
