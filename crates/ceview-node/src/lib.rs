//! The protocol logic of one node, without I/O.
