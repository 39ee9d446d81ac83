//! Launches clusters and runs scenarios of traffic, changes and faults.
