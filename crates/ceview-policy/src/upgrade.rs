//! The parser as release 0.1.0 ran it inside the state machine. While controllers of that release
//! apply the same log, a renumber has to accept and refuse exactly the policies that they do.

use ceview_model::RuleSet;
use ipnet::Ipv4Net;
use jsonc_parser::ast::Value;

use crate::error::{Diagnostic, Diagnostics};
use crate::limits::Limits;
use crate::names::normalize_name;
use crate::syntax::{parse_hujson, read_list, read_map};
use crate::{Policy, PolicyErrors};

const LIMITS: Limits = Limits {
    byte_count: 32 << 20,
    value_count: usize::MAX,
    rule_count: 1_000_000,
    selector_count: usize::MAX,
};

/// Returns the text and rules of the saved policy `text` with its literals translated, or `None`
/// if that changes nothing.
pub fn translate_as_previous_release(
    text: &str,
    translate: impl FnMut(Ipv4Net) -> Result<Ipv4Net, String>,
) -> Result<Option<(String, RuleSet)>, PolicyErrors> {
    if parse_hujson(text, LIMITS).is_ok_and(|root| has_new_construct(&root)) {
        let message = "the policy has a construct that controllers of release 0.1.0 cannot read";
        let error = Diagnostic::new(0, message).with_help("upgrade every controller first");
        return Err(Diagnostics::from(error).into_errors(text));
    }
    let Some(text) = Policy::parse_within(text, LIMITS)?.rewrite_networks(translate)? else {
        return Ok(None);
    };
    let rules = Policy::parse_within(&text, LIMITS)?.into_rules();
    Ok(Some((text, rules)))
}

fn has_new_construct(root: &Value<'_>) -> bool {
    any_property(root, |section, value| match section {
        "groups" | "hosts" | "tagowners" | "ssh" | "autoapprovers" | "nodeattrs" => false,
        "grants" | "acls" | "tests" => {
            read_list(Some(value)).unwrap_or_default().iter().any(|entry| {
                any_property(entry, |key, value| {
                    matches!(key, "app" | "via") || has_new_selector(value)
                })
            })
        }
        _ => true,
    })
}

fn any_property(object: &Value<'_>, predicate: impl Fn(&str, &Value<'_>) -> bool) -> bool {
    let mut properties = read_map(Some(object)).unwrap_or_default().iter();
    properties.any(|property| predicate(&normalize_name(property.name.as_str()), &property.value))
}

fn has_new_selector(value: &Value<'_>) -> bool {
    match value {
        Value::Array(array) => array.elements.iter().any(has_new_selector),
        Value::StringLit(string) => {
            let name = normalize_name(&string.value);
            match Vec::from_iter(name.splitn(3, ':').map(str::trim))[..] {
                // In `acls` and `tests`, a node that is named like a prefix has its port here.
                [_, ports] if ports.bytes().all(|byte| b"0123456789*,- ".contains(&byte)) => false,
                ["autogroup", "member" | "members" | "tagged" | "self", ..] => false,
                ["autogroup" | "host", _, ..] => true,
                _ => false,
            }
        }
        _ => false,
    }
}
