//! Where a data plane gets its random numbers.

use ceview_wireguard::EphemeralSource;
use rand::distr::{Distribution, StandardUniform};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

#[derive(Clone, Copy)]
pub enum Entropy {
    /// Each ephemeral key comes from the operating system, and nothing that could recreate it stays
    /// in memory.
    System,
    /// Makes a simulation reproducible. It has no forward secrecy, because the seed reveals every
    /// ephemeral key.
    Seeded([u8; 32]),
}

pub(crate) struct RandomSource {
    rng: StdRng,
    is_seeded: bool,
}

impl RandomSource {
    pub fn new(entropy: Entropy) -> Self {
        match entropy {
            Entropy::System => Self { rng: StdRng::from_seed(rand::random()), is_seeded: false },
            Entropy::Seeded(seed) => Self { rng: StdRng::from_seed(seed), is_seeded: true },
        }
    }

    /// Returns a value that has to be unpredictable, but protects no past traffic.
    pub fn generate_value<T>(&mut self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.rng.random()
    }

    pub fn create_ephemeral_source(&mut self) -> EphemeralSource {
        match self.is_seeded {
            true => EphemeralSource::Fixed(self.rng.random()),
            false => EphemeralSource::System,
        }
    }
}
