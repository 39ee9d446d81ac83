//! HuJSON syntax, and typed access to its values.

use jsonc_parser::ast::{ObjectProp, StringLit, Value};
use jsonc_parser::common::Ranged;
use jsonc_parser::tokens::Token;
use jsonc_parser::{CollectOptions, ParseOptions, Scanner, ScannerOptions};

use crate::error::{Diagnostic, Diagnostics, Result};
use crate::limits::{MAX_POLICY_BYTES, MAX_VALUE_COUNT};
use crate::names::quote;

/// HuJSON adds only comments and trailing commas to JSON.
const HUJSON: ParseOptions = ParseOptions {
    allow_comments: true,
    allow_trailing_commas: true,
    allow_loose_object_property_names: false,
    allow_missing_commas: false,
    allow_single_quoted_strings: false,
    allow_hexadecimal_numbers: false,
    allow_unary_plus_numbers: false,
    allow_bare_decimal_point_numbers: false,
    allow_non_finite_numbers: false,
    allow_extended_string_escapes: false,
};

pub fn parse_hujson(text: &str) -> Result<Value<'_>> {
    let refuse =
        |message| Err(Diagnostic::new(0, message).with_help("select nodes by tag, not by name"));
    if text.len() > MAX_POLICY_BYTES {
        return refuse(format!(
            "the policy has {} bytes, over the limit of {MAX_POLICY_BYTES}",
            text.len()
        ));
    }
    if count_separators(text) >= MAX_VALUE_COUNT && count_values(text) > MAX_VALUE_COUNT {
        return refuse(format!("the policy has over {MAX_VALUE_COUNT} JSON keys and values"));
    }
    let result = jsonc_parser::parse_to_ast(text, &CollectOptions::default(), &HUJSON);
    let parsed = result.map_err(|error| {
        Diagnostic::new(error.range().start, format!("invalid HuJSON: {}", error.kind()))
            .with_help("a policy is JSON with optional comments and trailing commas")
    })?;
    parsed.value.ok_or_else(|| {
        Diagnostic::new(0, "the policy is empty").with_help("to deny all traffic, write {}")
    })
}

/// Counts the characters that can precede a key or value. Only the root follows none.
pub fn count_separators(text: &str) -> usize {
    let count_block = |block: &[u8]| {
        let is_separator = |&byte: &u8| (byte == b',') | (byte == b':') | (byte | 0x20 == b'{');
        usize::from(block.iter().map(|byte| u8::from(is_separator(byte))).fold(0, u8::wrapping_add))
    };
    // A count that fits in a byte lets the compiler use vector instructions.
    text.as_bytes().chunks(128).map(count_block).sum()
}

/// Counts the keys and values up to the first invalid token, without building a tree.
fn count_values(text: &str) -> usize {
    let mut scanner = Scanner::new(text, &ScannerOptions::default());
    let is_value = |token: &Token<'_>| {
        !matches!(token, Token::CloseBrace | Token::CloseBracket | Token::Comma | Token::Colon)
            && !matches!(token, Token::CommentLine(_) | Token::CommentBlock(_))
    };
    std::iter::from_fn(|| scanner.scan().ok()?).filter(is_value).count()
}

/// The keys that one kind of object may have. Keys are compared without regard to letter case.
pub struct Schema<const N: usize> {
    /// What a key is called in messages.
    pub noun: &'static str,
    pub keys: [&'static str; N],
    /// Former spellings, each with its entry in `keys`.
    pub synonyms: &'static [(&'static str, &'static str)],
    /// Keys of Tailscale's dialect that Ceview cannot enforce.
    pub unsupported: &'static [&'static str],
}

impl<const N: usize> Schema<N> {
    /// Returns the value of each of `keys` in `object`. Other keys are reported to `diagnostics`.
    pub fn read<'a, 't>(
        &self,
        object: &'a Value<'t>,
        diagnostics: &mut Diagnostics,
    ) -> Result<[Option<&'a Value<'t>>; N]> {
        let mut values = [None; N];
        for property in read_object(object)? {
            let (key, offset) = (property.name.as_str(), property.start());
            let synonym = self.synonyms.iter().find(|(old, _)| old.eq_ignore_ascii_case(key));
            let key = synonym.map_or(key, |(_, current)| current);
            match self.keys.iter().position(|known| known.eq_ignore_ascii_case(key)) {
                _ if diagnostics.is_stopped() => break,
                None => diagnostics.add_error(self.describe_unknown_key(key, offset)),
                Some(index) if values[index].is_some() => {
                    let message = format!("duplicate {} {}", self.noun, quote(key));
                    let error = Diagnostic::new(offset, message);
                    diagnostics.add_error(error.with_help("merge the two values"));
                }
                Some(index) => values[index] = Some(&property.value),
            }
        }
        Ok(values)
    }

    fn describe_unknown_key(&self, key: &str, offset: usize) -> Diagnostic {
        if self.unsupported.iter().any(|known| known.eq_ignore_ascii_case(key)) {
            return Diagnostic::new(offset, format!("unsupported {} {}", self.noun, quote(key)))
                .with_help("Ceview cannot enforce it; remove it, or the rule that depends on it");
        }
        Diagnostic::new(offset, format!("unknown {} {}", self.noun, quote(key)))
            .with_help(format!("expected one of {}", self.keys.join(", ")))
            .with_suggestion(key, self.keys)
    }
}

fn read_object<'a, 't>(value: &'a Value<'t>) -> Result<&'a [ObjectProp<'t>]> {
    let object = value.as_object().ok_or_else(|| describe_mismatch(value, "an object"))?;
    Ok(&object.properties)
}

/// Reads an object with arbitrary keys. An absent value and `null` are empty.
pub fn read_map<'a, 't>(value: Option<&'a Value<'t>>) -> Result<&'a [ObjectProp<'t>]> {
    match value {
        None | Some(Value::NullKeyword(_)) => Ok(&[]),
        Some(value) => read_object(value),
    }
}

/// Reads an array. An absent value and `null` are empty.
pub fn read_list<'a, 't>(value: Option<&'a Value<'t>>) -> Result<&'a [Value<'t>]> {
    match value {
        None | Some(Value::NullKeyword(_)) => Ok(&[]),
        Some(Value::Array(array)) => Ok(&array.elements),
        Some(other) => Err(describe_mismatch(other, "an array").with_help("enclose it in [ and ]")),
    }
}

pub fn read_string<'a, 't>(value: &'a Value<'t>) -> Result<&'a StringLit<'t>> {
    value.as_string_lit().ok_or_else(|| match value {
        Value::NumberLit(number) => {
            describe_mismatch(value, "a string").with_help(format!("write {}", quote(number.value)))
        }
        _ => describe_mismatch(value, "a string"),
    })
}

fn describe_mismatch(value: &Value<'_>, expected: &str) -> Diagnostic {
    let actual = match value {
        Value::StringLit(_) => "a string",
        Value::NumberLit(_) => "a number",
        Value::BooleanLit(_) => "a boolean",
        Value::Object(_) => "an object",
        Value::Array(_) => "an array",
        Value::NullKeyword(_) => "null",
    };
    Diagnostic::new(value.start(), format!("expected {expected}, found {actual}"))
}
