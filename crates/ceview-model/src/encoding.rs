//! How wire and stored messages become bytes, and how they gain fields and variants.
//!
//! [`Encoding::V2`] is postcard with two additions: every struct ends with a zero byte, and a field
//! marked `#[serde(with = "ceview_model::encoding::added")]` starts with its size plus one.
//!
//! - **A new field** goes at the end of its struct or struct variant, with that mark. A reader that
//!   does not know it skips it. A reader that does not find it uses its `Default`.
//! - **A new variant** goes at the end of its enum. A reader that does not know it returns
//!   [`Error::UnknownMessage`] if it is the whole message, and [`Error::UnknownVariant`] if it is
//!   nested. A nested one is therefore sent only to an end with a matching [`crate::Capability`].

mod decoder;
mod encoder;
mod previous_release;

use serde::{Deserialize, Serialize};

pub use self::previous_release::PreviousRelease;

/// The newtype name by which [`added`] marks a field. Other formats, such as JSON, ignore it.
const ADDED_FIELD: &str = "CeviewAddedField";
const END_OF_STRUCT: u8 = 0;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{name} has no variant with index={index} in this release")]
    UnknownMessage { name: &'static str, index: u32 },
    #[error("{name} has no variant with index={index} in the reader's release")]
    UnknownVariant { name: &'static str, index: u32 },
    #[error("the input ends in the middle of a value")]
    Truncated,
    #[error("{0}")]
    Invalid(Box<str>),
}

impl Error {
    #[cold]
    fn from_cause(cause: impl std::fmt::Display) -> Self {
        Self::Invalid(cause.to_string().into())
    }
}

impl serde::ser::Error for Error {
    fn custom<T: std::fmt::Display>(message: T) -> Self {
        Self::from_cause(message)
    }
}

impl serde::de::Error for Error {
    fn custom<T: std::fmt::Display>(message: T) -> Self {
        Self::from_cause(message)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Encoding {
    /// Plain postcard, without added fields: the input of history hashes, and what 0.1.0 stored.
    V1,
    #[default]
    V2,
}

impl Encoding {
    pub fn encode(self, value: &impl Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.encode_into(value, &mut bytes);
        bytes
    }

    /// Appends the encoding of `value` to `sink`.
    ///
    /// # Panics
    /// If the `Serialize` implementation of `value` fails, or gives a sequence no length.
    pub fn encode_into(self, value: &impl Serialize, sink: &mut impl Extend<u8>) {
        let mut encoder = encoder::Encoder::new(self, sink, None);
        value.serialize(&mut encoder).expect("message types serialize infallibly");
    }

    /// Decodes a value that fills `bytes`.
    pub fn decode<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Result<T, Error> {
        match self.decode_prefix(bytes)? {
            (value, []) => Ok(value),
            (_, rest) => Err(Error::from_cause(format_args!("{} trailing bytes", rest.len()))),
        }
    }

    /// Decodes a value from the start of `bytes`, and also returns the remaining bytes.
    pub fn decode_prefix<'a, T: Deserialize<'a>>(
        self,
        bytes: &'a [u8],
    ) -> Result<(T, &'a [u8]), Error> {
        let mut decoder = decoder::Decoder::new(self, bytes);
        Ok((T::deserialize(&mut decoder)?, decoder.into_remainder()))
    }
}

/// Returns the bytes that `release` writes for a log entry or a part of the mesh state:
/// later added fields are omitted, and a later variant is an error.
pub fn encode_for_previous_release(
    value: &impl Serialize,
    release: PreviousRelease,
) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    value
        .serialize(&mut encoder::Encoder::new(Encoding::V2, &mut bytes, Some(release)))
        .map(|()| bytes)
}

/// For `#[serde(with)]` on a field that an earlier release does not have.
pub mod added {
    use std::marker::PhantomData;

    use serde::de::{Error, Visitor};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_struct(super::ADDED_FIELD, value)
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        deserializer.deserialize_newtype_struct(super::ADDED_FIELD, FieldVisitor(PhantomData))
    }

    struct FieldVisitor<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de> + Default> Visitor<'de> for FieldVisitor<T> {
        type Value = T;

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str("an added field")
        }

        fn visit_newtype_struct<D: Deserializer<'de>>(self, field: D) -> Result<T, D::Error> {
            T::deserialize(field)
        }

        /// The decoder presents an absent field as a unit.
        fn visit_unit<E: Error>(self) -> Result<T, E> {
            Ok(T::default())
        }
    }
}
