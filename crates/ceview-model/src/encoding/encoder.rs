//! Writes the structure of a value, and leaves its primitives to postcard.

use serde::Serialize;
use serde::ser::{self, Serializer};
use smallvec::SmallVec;

use super::{ADDED_FIELD, END_OF_STRUCT, Encoding, Error, PreviousRelease};

pub struct Encoder<'a, W> {
    encoding: Encoding,
    sink: &'a mut W,
    /// Omit the added fields that this release lacks, and fail at a variant that it lacks.
    reader: Option<PreviousRelease>,
    /// Applies to the next value, if it is an added field.
    omits_added_field: bool,
}

impl<'a, W> Encoder<'a, W> {
    pub fn new(encoding: Encoding, sink: &'a mut W, reader: Option<PreviousRelease>) -> Self {
        Self { encoding, sink, reader, omits_added_field: encoding == Encoding::V1 }
    }
}

impl<W: Extend<u8>> Encoder<'_, W> {
    #[inline]
    fn write_primitive(&mut self, value: impl Serialize) -> Result<(), Error> {
        postcard::to_extend(&value, &mut *self.sink).map(drop).map_err(Error::from_cause)
    }

    fn write_variant(&mut self, name: &'static str, index: u32) -> Result<&mut Self, Error> {
        if self.reader.is_some_and(|release| !release.has_variant(name, index)) {
            return Err(Error::UnknownVariant { name, index });
        }
        self.write_primitive(index).map(|()| self)
    }

    fn write_length(&mut self, length: Option<usize>) -> Result<&mut Self, Error> {
        let length = length.ok_or_else(|| Error::from_cause("a collection has no length"))?;
        self.write_primitive(length).map(|()| self)
    }

    fn write_added_field(&mut self, value: &(impl Serialize + ?Sized)) -> Result<(), Error> {
        if self.omits_added_field {
            return Ok(());
        }
        let mut bytes = SmallVec::<[u8; 64]>::new();
        value.serialize(&mut Encoder::new(self.encoding, &mut bytes, self.reader))?;
        self.write_primitive(bytes.len() + 1)?;
        self.sink.extend(bytes.iter().copied());
        Ok(())
    }
}

macro_rules! serialize_primitives {
    ($($method:ident($primitive:ty)),* $(,)?) => {$(
        #[inline]
        fn $method(self, value: $primitive) -> Result<(), Error> {
            self.write_primitive(value)
        }
    )*};
}

impl<'a, 'b, W: Extend<u8>> Serializer for &'a mut Encoder<'b, W> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = StructEncoder<'a, 'b, W>;
    type SerializeStructVariant = StructEncoder<'a, 'b, W>;

    serialize_primitives! {
        serialize_bool(bool), serialize_char(char), serialize_str(&str), serialize_bytes(&[u8]),
        serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64),
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64),
        serialize_i128(i128), serialize_u128(u128), serialize_f32(f32), serialize_f64(f64),
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_none(self) -> Result<(), Error> {
        self.write_primitive(false)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        self.write_primitive(true)?;
        value.serialize(self)
    }

    fn serialize_unit(self) -> Result<(), Error> {
        Ok(())
    }

    fn serialize_unit_struct(self, _: &'static str) -> Result<(), Error> {
        Ok(())
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        value: &T,
    ) -> Result<(), Error> {
        if name == ADDED_FIELD { self.write_added_field(value) } else { value.serialize(self) }
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: &'static str, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_struct(
        self,
        name: &'static str,
        _: usize,
    ) -> Result<Self::SerializeStruct, Error> {
        Ok(StructEncoder { encoder: self, name })
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Self, Error> {
        self.write_length(length)
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Self, Error> {
        self.write_length(length)
    }

    fn serialize_unit_variant(self, name: &'static str, index: u32, _: &str) -> Result<(), Error> {
        self.write_variant(name, index).map(drop)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        index: u32,
        _: &str,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self.write_variant(name, index)?)
    }

    fn serialize_tuple_variant(
        self,
        name: &'static str,
        index: u32,
        _: &str,
        _: usize,
    ) -> Result<Self, Error> {
        self.write_variant(name, index)
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        index: u32,
        _: &str,
        _: usize,
    ) -> Result<Self::SerializeStructVariant, Error> {
        Ok(StructEncoder { encoder: self.write_variant(name, index)?, name })
    }
}

macro_rules! implement_collections {
    ($($collection:ident { $($method:ident),* }),* $(,)?) => {$(
        impl<W: Extend<u8>> ser::$collection for &mut Encoder<'_, W> {
            type Ok = ();
            type Error = Error;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
                value.serialize(&mut **self)
            })*

            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
}

implement_collections! {
    SerializeSeq { serialize_element },
    SerializeTuple { serialize_element },
    SerializeTupleStruct { serialize_field },
    SerializeTupleVariant { serialize_field },
    SerializeMap { serialize_key, serialize_value },
}

pub struct StructEncoder<'a, 'b, W> {
    encoder: &'a mut Encoder<'b, W>,
    name: &'static str,
}

macro_rules! implement_structs {
    ($($structure:ident),*) => {$(
        impl<W: Extend<u8>> ser::$structure for StructEncoder<'_, '_, W> {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn serialize_field<T>(&mut self, field: &str, value: &T) -> Result<(), Error>
            where
                T: Serialize + ?Sized,
            {
                if let Some(release) = self.encoder.reader {
                    self.encoder.omits_added_field =
                        !(release.has_added_field)(self.name, field);
                }
                value.serialize(&mut *self.encoder)
            }

            fn end(self) -> Result<(), Error> {
                match self.encoder.encoding {
                    Encoding::V1 => Ok(()),
                    Encoding::V2 => self.encoder.write_primitive(END_OF_STRUCT),
                }
            }
        }
    )*};
}

implement_structs!(SerializeStruct, SerializeStructVariant);
