//! Types and client of the operator HTTP API.
