//! Parses, compiles, tests and compares policies and inventories.
