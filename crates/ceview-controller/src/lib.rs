//! A controller replica: Raft, node connections and the operator API.
