//! Finds the rules of one node without reading those of every site.

use crate::model::Selector;
use foldhash::HashMap;

#[derive(Debug, Default, PartialEq)]
pub(super) struct HolderIndex {
    /// The indexes of the rules that the nodes of each selector hold.
    by_selector: HashMap<Selector, Vec<u32>>,
    prefix_lengths: u64,
}
