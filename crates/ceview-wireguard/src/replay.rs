//! Accepts each counter of a session at most once.

const WORD_BITS: u64 = u64::BITS as u64;
const WORD_COUNT: u64 = 64;

/// A counter is accepted if it is less than this far below the highest one.
const WINDOW_SIZE: u64 = WORD_COUNT * WORD_BITS;

#[derive(Default)]
pub(crate) struct ReplayWindow {
    /// One more than the highest counter that was accepted.
    end: u64,
    /// A ring with a set bit for each counter in the window that has not arrived. It is allocated
    /// at the first gap, which most sessions never have.
    missing: Option<Box<[u64; WORD_COUNT as usize]>>,
}

/// Returns the index of the word that holds `counter`, and the mask of its bit.
fn locate_bit(counter: u64) -> (usize, u64) {
    ((counter / WORD_BITS % WORD_COUNT) as usize, 1 << (counter % WORD_BITS))
}

impl ReplayWindow {
    /// Returns `end`, and the words of `missing` if any has a set bit.
    pub fn export(&self) -> (u64, Vec<u64>) {
        let missing = self.missing.as_deref().filter(|words| words.iter().any(|&word| word != 0));
        (self.end, missing.map_or(Vec::new(), |words| words.to_vec()))
    }

    /// With another number of `words`, every counter below `end` counts as accepted.
    pub fn import((end, words): (u64, Vec<u64>)) -> Self {
        Self { end, missing: words.try_into().ok() }
    }

    pub fn is_newest(&self, counter: u64) -> bool {
        counter >= self.end
    }

    /// `counter` must be below `u64::MAX`.
    pub fn accept_counter(&mut self, counter: u64) -> bool {
        let is_newest = self.is_newest(counter);
        if is_newest {
            for skipped in self.end.max(counter.saturating_sub(WINDOW_SIZE))..counter {
                let (index, mask) = locate_bit(skipped);
                self.missing.get_or_insert_with(|| Box::new([0; _]))[index] |= mask;
            }
            self.end = counter + 1;
        } else if self.end - counter > WINDOW_SIZE {
            return false;
        }
        let Some(missing) = &mut self.missing else { return is_newest };
        let (index, mask) = locate_bit(counter);
        let was_missing = missing[index] & mask != 0;
        missing[index] &= !mask;
        is_newest || was_missing
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn window_agrees_with_a_set_of_all_accepted_counters() {
        for (seed, max_step) in [2, 70, WINDOW_SIZE + 2, 3 * WINDOW_SIZE].into_iter().enumerate() {
            let mut rng = StdRng::seed_from_u64(seed as u64);
            let (mut window, mut accepted) = (ReplayWindow::default(), BTreeSet::<u64>::new());
            for _ in 0..50_000 {
                let highest = accepted.last().copied().unwrap_or(0);
                let counter = match rng.random_range(0..8) {
                    0 => highest + rng.random_range(0..max_step),
                    1 => highest.saturating_sub(WINDOW_SIZE - 2 + rng.random_range(0..4)),
                    2 => accepted.iter().rev().nth(rng.random_range(0..8)).copied().unwrap_or(0),
                    _ => highest.saturating_sub(rng.random_range(0..max_step)),
                };
                let expected = counter + WINDOW_SIZE > highest && accepted.insert(counter);
                assert_eq!(window.accept_counter(counter), expected, "counter={counter}");
            }
        }
    }
}
