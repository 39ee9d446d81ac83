//! Framing, TLS identities and protocol versions.
