//! Rewrites the address literals of a policy for a renumber (R10).

use ipnet::Ipv4Net;

use crate::alias::Literal;
use crate::document::Document;
use crate::error::{Diagnostic, PolicyError};

/// Replaces each address, CIDR and address range in `grants`, `acls`, `hosts` and `tests` by its
/// translation. All other bytes are kept.
///
/// `translate` receives an address as a /32, and a range as each of its CIDR blocks. Its error
/// becomes the message of a [`PolicyError`] at the literal.
pub fn rewrite_networks(
    text: &str,
    mut translate: impl FnMut(Ipv4Net) -> Result<Ipv4Net, String>,
) -> Result<String, PolicyError> {
    let document = Document::parse(text).map_err(|error| error.locate(text))?;
    let mut literals = document.references.literals;
    literals.sort_unstable_by_key(|literal| literal.span.start);
    let mut output = String::with_capacity(text.len());
    let mut copied_length = 0;
    for literal in &literals {
        let original = &text[literal.span.clone()];
        let replacement = translate_literal(literal, original.contains('/'), &mut translate)
            .map_err(|message| Diagnostic::new(literal.span.start, message).locate(text))?;
        if let Some(replacement) = replacement {
            output.push_str(&text[copied_length..literal.span.start]);
            output.extend(["\"", &replacement, &literal.suffix, "\""]);
            copied_length = literal.span.end;
        }
    }
    output.push_str(&text[copied_length..]);
    Ok(output)
}

/// Returns the new text of `literal`, or `None` if it is unchanged.
fn translate_literal(
    literal: &Literal,
    is_cidr: bool,
    translate: impl FnMut(Ipv4Net) -> Result<Ipv4Net, String>,
) -> Result<Option<String>, String> {
    let translated = literal.networks.iter().copied().map(translate);
    let networks = Ipv4Net::aggregate(&translated.collect::<Result<Vec<_>, _>>()?);
    if networks == literal.networks.as_slice() {
        return Ok(None);
    }
    let is_adjacent =
        |pair: &[Ipv4Net]| pair[0].broadcast().to_bits() + 1 == pair[1].network().to_bits();
    if !networks.windows(2).all(is_adjacent) {
        return Err("the addresses of this range would no longer be consecutive: select the \
                    nodes by tag or by name"
            .into());
    }
    let (first, last) = (networks[0].network(), networks[networks.len() - 1].broadcast());
    Ok(Some(match networks[..] {
        [network] if is_cidr => network.to_string(),
        _ if first == last => first.to_string(),
        _ => format!("{first}-{last}"),
    }))
}
