//! Chooses whether the kernel backs this process with transparent huge pages.
//!
//! They speed up a host of thousands of nodes. They add 7 MB to an idle single node, and about
//! 100 MB to a controller of 40,000 nodes (`journal/controller-memory.md`).

pub fn disable_huge_pages() {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot disable transparent huge pages");
    }
}
