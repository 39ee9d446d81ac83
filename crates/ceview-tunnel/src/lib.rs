//! WireGuard sessions under two keys, the packet filter and address translation.
