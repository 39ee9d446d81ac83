//! One node of a fleet.

#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    pub name: String,
    /// Sorted and unique.
    pub tags: Vec<String>,
    pub group_index: usize,
    pub site: Option<usize>,
}
