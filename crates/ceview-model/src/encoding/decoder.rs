//! Reads the structure of a value, and leaves its primitives to postcard.

use serde::Deserialize;
use serde::de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};

use super::{ADDED_FIELD, END_OF_STRUCT, Encoding, Error};

pub struct Decoder<'de> {
    encoding: Encoding,
    message: &'de [u8],
    remainder: &'de [u8],
}

impl<'de> Decoder<'de> {
    pub fn new(encoding: Encoding, message: &'de [u8]) -> Self {
        Self { encoding, message, remainder: message }
    }

    pub fn into_remainder(self) -> &'de [u8] {
        self.remainder
    }

    #[inline]
    fn read_primitive<T: Deserialize<'de>>(&mut self) -> Result<T, Error> {
        let value;
        (value, self.remainder) =
            postcard::take_from_bytes(self.remainder).map_err(Error::from_cause)?;
        Ok(value)
    }

    /// Returns the bytes of the next added field, or `None` at the end of the struct.
    #[inline]
    fn read_added_field(&mut self) -> Result<Option<&'de [u8]>, Error> {
        if self.encoding == Encoding::V1 || self.remainder.first() == Some(&END_OF_STRUCT) {
            return Ok(None);
        }
        let size = self.read_primitive::<usize>()?.wrapping_sub(1);
        let field = self.remainder.split_off(..size);
        field.map(Some).ok_or(Error::Truncated)
    }

    #[inline]
    fn read_struct<V: Visitor<'de>>(
        &mut self,
        field_count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let value = self.deserialize_tuple(field_count, visitor)?;
        if self.encoding != Encoding::V1 {
            // The remaining fields are those of a later release.
            while self.read_added_field()?.is_some() {}
            self.read_primitive::<u8>()?;
        }
        Ok(value)
    }
}

macro_rules! deserialize_primitives {
    ($($method:ident => $visit:ident),* $(,)?) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.read_primitive()?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Decoder<'de> {
    type Error = Error;

    deserialize_primitives! {
        deserialize_bool => visit_bool, deserialize_char => visit_char,
        deserialize_str => visit_borrowed_str, deserialize_string => visit_borrowed_str,
        deserialize_bytes => visit_borrowed_bytes, deserialize_byte_buf => visit_borrowed_bytes,
        deserialize_i8 => visit_i8, deserialize_i16 => visit_i16, deserialize_i32 => visit_i32,
        deserialize_u16 => visit_u16, deserialize_u32 => visit_u32,
        deserialize_i64 => visit_i64, deserialize_i128 => visit_i128, deserialize_f32 => visit_f32,
        deserialize_u64 => visit_u64, deserialize_u128 => visit_u128, deserialize_f64 => visit_f64,
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::from_cause("the encoding is not self-describing"))
    }

    /// Keys and hashes are arrays, which serde reads a byte at a time.
    #[inline]
    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u8(*self.remainder.split_off_first().ok_or(Error::Truncated)?)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.read_primitive()? { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V>(self, _: &str, visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        visitor.visit_unit()
    }

    #[inline]
    fn deserialize_newtype_struct<V>(self, name: &str, visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        if name != ADDED_FIELD {
            return visitor.visit_newtype_struct(self);
        }
        let Some(field) = self.read_added_field()? else { return visitor.visit_unit() };
        let mut decoder = Decoder { remainder: field, ..*self };
        let value = visitor.visit_newtype_struct(&mut decoder)?;
        let is_exact = decoder.remainder.is_empty();
        is_exact.then_some(value).ok_or_else(|| Error::from_cause("an added field is too long"))
    }

    #[inline]
    fn deserialize_tuple<V>(self, remaining_count: usize, visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        visitor.visit_seq(Elements { decoder: self, remaining_count })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        field_count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(field_count, visitor)
    }

    fn deserialize_struct<V>(self, _: &str, fields: &[&str], visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        self.read_struct(fields.len(), visitor)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.read_primitive()?;
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Elements { remaining_count: self.read_primitive()?, decoder: self })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let is_message = std::ptr::eq(self.remainder, self.message);
        match self.read_primitive::<u32>()? {
            index if (index as usize) < variants.len() => {
                visitor.visit_enum(Variant { decoder: self, index })
            }
            index if is_message => Err(Error::UnknownMessage { name, index }),
            index => Err(Error::UnknownVariant { name, index }),
        }
    }
}

/// The fields of a struct, the elements of a sequence or the entries of a map.
struct Elements<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    remaining_count: usize,
}

impl<'de> de::SeqAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<T>(&mut self, seed: T) -> Result<Option<T::Value>, Error>
    where
        T: DeserializeSeed<'de>,
    {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    /// A claimed length reserves no more elements than there are bytes.
    fn size_hint(&self) -> Option<usize> {
        Some(self.remaining_count.min(self.decoder.remainder.len()))
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    fn next_key_seed<K>(&mut self, seed: K) -> Result<Option<K::Value>, Error>
    where
        K: DeserializeSeed<'de>,
    {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.decoder)
    }

    fn size_hint(&self) -> Option<usize> {
        de::SeqAccess::size_hint(self)
    }
}

struct Variant<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    index: u32,
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.decoder)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.decoder.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        self.decoder.read_struct(fields.len(), visitor)
    }
}
