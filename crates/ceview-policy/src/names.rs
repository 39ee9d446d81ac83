//! The syntax of node names, tags and users.

use std::borrow::Cow;

/// Formats user input for a message: quoted, with control characters escaped, and truncated.
pub(crate) fn quote(value: &str) -> String {
    const MAX_QUOTED_BYTES: usize = 100;
    let prefix = &value[..value.floor_char_boundary(MAX_QUOTED_BYTES)];
    format!("{prefix:?}{}", if prefix.len() < value.len() { "..." } else { "" })
}

const MAX_LABEL_BYTES: usize = 63;
const MAX_USER_BYTES: usize = 254;
/// Bounds the search for a similar name, in cells of the edit distance matrices.
const MAX_COMPARISON_COST: usize = 4_000_000;

/// Accepts a lowercase DNS label.
pub fn validate_name(name: &str) -> Result<(), String> {
    if is_label(name, b"-") && !name.ends_with('-') {
        return Ok(());
    }
    Err(format!(
        "invalid node name {}: expected 1 to {MAX_LABEL_BYTES} lowercase letters, digits and \
         hyphens, with no hyphen at either end",
        quote(name)
    ))
}

/// Accepts `tag:` followed by lowercase letters, digits, hyphens and underscores.
pub fn validate_tag(tag: &str) -> Result<(), String> {
    if tag.strip_prefix("tag:").is_some_and(|label| is_label(label, b"-_")) {
        return Ok(());
    }
    Err(format!(
        "invalid tag {}: expected \"tag:\" and 1 to {MAX_LABEL_BYTES} lowercase letters, digits, \
         hyphens and underscores, such as \"tag:scanner\"",
        quote(tag)
    ))
}

/// Accepts the name of a site, without the `site:` prefix.
pub fn validate_site(site: &str) -> Result<(), String> {
    if is_label(site, b"-_") {
        return Ok(());
    }
    Err(format!(
        "invalid site {}: expected 1 to {MAX_LABEL_BYTES} lowercase letters, digits, hyphens and \
         underscores, such as \"north\"",
        quote(site)
    ))
}

/// Returns the canonical form of a site as an operator writes it, with or without its prefix.
pub fn normalize_site(text: &str) -> smol_str::SmolStr {
    let site = normalize_name(text);
    site.strip_prefix("site:").filter(|name| !name.is_empty()).unwrap_or(&site).into()
}

/// Accepts a lowercase login name with one `@`, such as an email address.
pub fn validate_user(user: &str) -> Result<(), String> {
    let is_allowed = |character: char| {
        (character.is_alphanumeric() && !character.is_uppercase()) || "@._+-'".contains(character)
    };
    if user.len() <= MAX_USER_BYTES
        && user.starts_with(char::is_alphanumeric)
        && user.chars().all(is_allowed)
        && user.matches('@').count() == 1
    {
        return Ok(());
    }
    Err(format!(
        "invalid user {}: expected a lowercase login name such as \"dispatcher@example.com\"",
        quote(user)
    ))
}

fn is_label(text: &str, punctuation: &[u8]) -> bool {
    let is_alphanumeric = |byte: &u8| byte.is_ascii_lowercase() || byte.is_ascii_digit();
    text.len() <= MAX_LABEL_BYTES
        && text.as_bytes().first().is_some_and(is_alphanumeric)
        && text.bytes().all(|byte| is_alphanumeric(&byte) || punctuation.contains(&byte))
}

/// Returns the canonical form of a name in a policy or CSV file: trimmed and in lowercase.
pub(crate) fn normalize_name(text: &str) -> Cow<'_, str> {
    let text = text.trim();
    if text.bytes().any(|byte| byte.is_ascii_uppercase() || !byte.is_ascii()) {
        Cow::Owned(text.to_lowercase())
    } else {
        Cow::Borrowed(text)
    }
}

/// Returns the candidate with the smallest edit distance to `value`, if it is a plausible typo.
pub fn find_similar<'a>(
    value: &str,
    candidates: impl IntoIterator<Item = &'a str>,
) -> Option<&'a str> {
    if value.len() > MAX_USER_BYTES {
        return None;
    }
    let unprefixed = value.rsplit(':').next().unwrap_or(value);
    let max_distance = (unprefixed.len() / 3).clamp(1, 3);
    candidates
        .into_iter()
        .filter(|candidate| candidate.len().abs_diff(value.len()) <= max_distance)
        .take(MAX_COMPARISON_COST / value.len().max(8).pow(2))
        .map(|candidate| (strsim::osa_distance(value, candidate), candidate))
        .filter(|&(distance, _)| distance <= max_distance)
        .min()
        .map(|(_, candidate)| candidate)
}
