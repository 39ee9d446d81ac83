//! Drives data planes through their public interface, on a simulated network in virtual time.

mod addresses;
mod fencing;
mod filter;
mod floods;
mod handshakes;
mod hub;
mod hub_failover;
mod initiators;
mod keys;
mod legacy;
mod nat;
mod overload;
mod peerings;
mod relay_failover;
mod relay_liveness;
mod relay_load;
mod relay_trust;
mod restart_notices;
mod retries;
mod reused_addresses;
mod robustness;
mod support;
mod takeovers;
mod translation;
mod underlays;
mod usage;
