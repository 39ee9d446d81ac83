//! Runs nodes: control connection, storage, UDP socket and application proxies.
