//! Rewrites the address literals of a policy for a renumber (R10).

use foldhash::HashMap;
use ipnet::Ipv4Net;
use smallvec::SmallVec;

use crate::address::Literal;
use crate::error::{Diagnostic, Diagnostics, PolicyErrors};

/// Replaces each of `literals` in `text` by its translation. Returns `None` if none changes.
pub fn rewrite_literals(
    text: &str,
    literals: &[Literal],
    mut translate: impl FnMut(Ipv4Net) -> Result<Ipv4Net, String>,
) -> Result<Option<String>, PolicyErrors> {
    let (mut output, mut copied_length) = (String::new(), 0);
    let mut diagnostics = Diagnostics::default();
    // One translation can read every node, and a policy can repeat a literal many times.
    let mut results = HashMap::default();
    let mut translate =
        |network| results.entry(network).or_insert_with(|| translate(network)).clone();
    for literal in literals {
        if diagnostics.is_stopped() {
            break;
        }
        let original = &text[literal.span.clone()];
        let replacement = translate_literal(literal, original.contains('/'), &mut translate)
            .map_err(|message| Diagnostic::new(literal.span.start, message));
        if let Some(replacement) = diagnostics.record(replacement).flatten() {
            output.push_str(&text[copied_length..literal.span.start]);
            output.extend(["\"", literal.prefix, &replacement, &literal.suffix, "\""]);
            copied_length = literal.span.end;
        }
    }
    diagnostics.into_result(text)?;
    Ok((copied_length > 0).then(|| output + &text[copied_length..]))
}

/// Returns the new text of `literal`, or `None` if it is unchanged.
fn translate_literal(
    literal: &Literal,
    is_cidr: bool,
    translate: impl FnMut(Ipv4Net) -> Result<Ipv4Net, String>,
) -> Result<Option<String>, String> {
    let translated = literal.networks.iter().copied().map(translate);
    let translated = translated.collect::<Result<SmallVec<[_; 1]>, _>>()?;
    if translated == literal.networks {
        return Ok(None);
    }
    let networks = Ipv4Net::aggregate(&translated.into_vec());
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

#[cfg(test)]
mod tests {
    #[test]
    fn a_repeated_literal_is_translated_once() {
        let grant = r#"{"src": ["10.10.0.0/17"], "dst": ["10.10.0.0/17"], "ip": ["tcp:443"]}"#;
        let policy = crate::Policy::parse(&format!(r#"{{"grants": [{grant}, {grant}]}}"#)).unwrap();
        let mut call_count = 0;
        let translate = |network| {
            call_count += 1;
            Ok(network)
        };
        assert_eq!(policy.rewrite_networks(translate).unwrap(), None);
        assert_eq!(call_count, 1);
    }
}
