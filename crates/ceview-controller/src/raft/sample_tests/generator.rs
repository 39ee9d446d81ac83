//! A deserializer without input, which builds a value of any type from a seed.
//!
//! Every option and collection has one element, and neighboring numbers differ.

use std::collections::BTreeSet;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::de::value::Error;
use serde::de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};

type Names = &'static [&'static str];

pub struct Generator {
    /// Each field and variant of the value, such as `Hello.head` and `Report::Ack`.
    pub visited: BTreeSet<String>,
    random: Xoshiro256PlusPlus,
    counter: u8,
    /// The innermost struct or variant, and field.
    owner: String,
    field: &'static str,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { visited: BTreeSet::new(), random, counter: 0, owner: String::new(), field: "" }
    }

    /// Returns a number that is also a valid prefix length.
    fn draw_number(&mut self) -> u8 {
        self.counter = self.counter % 31 + 1;
        // These must be indexes of a list, or keys of a map.
        if matches!(self.field, "edit_indexes" | "configs" | "nodes") { 0 } else { self.counter }
    }

    fn build_elements(&mut self, count: usize, fields: Names) -> Elements<'_> {
        Elements { owner: self.owner.clone(), generator: self, indexes: 0..count, fields }
    }
}

impl<'de> Deserializer<'de> for &mut Generator {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u8(self.draw_number())
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char identifier ignored_any unit_struct
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.draw_number().is_multiple_of(2))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(format!("text{}", self.draw_number()))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    /// Bitmaps are the only byte strings that are validated.
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let (bitmap, mut bytes) =
            (roaring::RoaringBitmap::from([self.draw_number().into()]), Vec::new());
        bitmap.serialize_into(&mut bytes).unwrap();
        visitor.visit_byte_buf(bytes)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.build_elements(1, &[]))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.build_elements(count, &[]))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.owner = name.into();
        de::VariantAccess::struct_variant(self, fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.field = variants[self.random.random_range(0..variants.len() as u32) as usize];
        self.owner = format!("{name}::{}", self.field);
        self.visited.insert(self.owner.clone());
        visitor.visit_enum(self)
    }
}

struct Elements<'a> {
    generator: &'a mut Generator,
    owner: String,
    indexes: std::ops::Range<usize>,
    /// Empty unless the elements are fields.
    fields: Names,
}

impl<'de> de::SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(index) = self.indexes.next() else { return Ok(None) };
        if let Some(field) = self.fields.get(index) {
            self.generator.field = field;
            self.generator.visited.insert(format!("{}.{field}", self.owner));
        }
        seed.deserialize(&mut *self.generator).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.generator)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Generator {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(self.field.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Generator {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.build_elements(fields.len(), fields))
    }
}
