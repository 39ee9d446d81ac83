//! A dense set of nodes, for loops over millions of peerings in which a compressed one is too slow.

use ceview_model::NodeId;

#[derive(Clone, Debug, Default)]
pub(crate) struct NodeBits {
    words: Vec<u64>,
}

fn split_index(NodeId(id): NodeId) -> (usize, u64) {
    (id as usize / 64, 1 << (id % 64))
}

/// Iterates over the indexes of the set bits of `word`, the lowest first.
pub(crate) fn iter_set_bits(mut word: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let index = (word != 0).then(|| word.trailing_zeros())?;
        word &= word - 1;
        Some(index)
    })
}

impl NodeBits {
    /// Returns whether `node_id` is new.
    pub fn insert(&mut self, node_id: NodeId) -> bool {
        let (index, bit) = split_index(node_id);
        if index >= self.words.len() {
            self.words.resize(index + 1, 0);
        }
        let word = self.words[index];
        self.words[index] = word | bit;
        word & bit == 0
    }

    pub fn contains(&self, node_id: NodeId) -> bool {
        let (index, bit) = split_index(node_id);
        self.words.get(index).is_some_and(|word| word & bit != 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = NodeId> {
        self.words.iter().zip((0..).step_by(64)).flat_map(|(&word, first_id)| {
            iter_set_bits(word).map(move |index| NodeId(first_id + index))
        })
    }

    pub fn into_ranks(self) -> NodeRanks {
        let mut node_count = 0;
        let add_rank = |word: u64| {
            node_count += word.count_ones();
            (word, node_count - word.count_ones())
        };
        NodeRanks(self.words.into_iter().map(add_rank).collect())
    }
}

impl FromIterator<NodeId> for NodeBits {
    fn from_iter<T: IntoIterator<Item = NodeId>>(node_ids: T) -> Self {
        let mut bits = Self::default();
        node_ids.into_iter().for_each(|node_id| _ = bits.insert(node_id));
        bits
    }
}

/// For each 64 node IDs, the bits of the set and the number of its earlier nodes.
#[derive(Clone, Debug, Default)]
pub(crate) struct NodeRanks(Vec<(u64, u32)>);

impl NodeRanks {
    /// Returns the number of lower IDs in the set, if that has `node_id`.
    pub fn find_rank(&self, node_id: NodeId) -> Option<u32> {
        let (index, bit) = split_index(node_id);
        let &(word, rank) = self.0.get(index)?;
        (word & bit != 0).then(|| rank + (word & (bit - 1)).count_ones())
    }
}
