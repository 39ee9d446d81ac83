//! Selection of local port numbers.

use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;

const EPHEMERAL_PORTS: RangeInclusive<u16> = 32768..=u16::MAX;

/// Hands out ephemeral ports in rotation, so that a closed port is reused as late as possible.
#[derive(Default)]
pub(crate) struct PortAllocator {
    previous_port: Option<u16>,
    /// Not handed out, although they can be bound.
    pub reserved_ports: foldhash::HashSet<u16>,
    /// If present, the only ports that are handed out.
    pub allowed_ports: Option<foldhash::HashSet<u16>>,
}

impl PortAllocator {
    /// Returns `port` if it is free, or a free ephemeral port if `port` is 0.
    pub fn select_port(&mut self, port: u16, is_used: impl Fn(u16) -> bool) -> io::Result<u16> {
        if port != 0 {
            if is_used(port) {
                return Err(io::Error::new(ErrorKind::AddrInUse, format!("port={port} is in use")));
            }
            return Ok(port);
        }
        // A random start keeps a restarted node off the ports that its peers still track.
        let previous = self.previous_port.unwrap_or_else(|| rand::random_range(EPHEMERAL_PORTS));
        let later_ports = (previous..=*EPHEMERAL_PORTS.end()).skip(1);
        let earlier_ports = *EPHEMERAL_PORTS.start()..=previous;
        let is_free = |port: &u16| {
            self.allowed_ports.as_ref().is_none_or(|allowed| allowed.contains(port))
                && !is_used(*port)
                && !self.reserved_ports.contains(port)
        };
        self.previous_port = later_ports.chain(earlier_ports).find(is_free);
        self.previous_port.ok_or_else(|| {
            let message = format!("every ephemeral port in {EPHEMERAL_PORTS:?} is in use");
            io::Error::new(ErrorKind::QuotaExceeded, message)
        })
    }
}
