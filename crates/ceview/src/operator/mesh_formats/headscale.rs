//! Reads the node lists of Headscale's command line and HTTP APIs, from release 0.12 to 0.30.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use anyhow::ensure;
use serde::Deserialize;

use super::Row;

/// The longest node name, without a suffix such as `-100-100-100-100`.
const MAX_STEM_LENGTH: usize = 63 - 16;

/// An empty list can be absent or `null`.
type List = Option<Vec<String>>;

/// The command line omits empty fields. The APIs, and release 0.30, write the names in camel case.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Node {
    /// The host name, or from release 0.30 on the given name.
    name: String,
    #[serde(alias = "givenName")]
    given_name: String,
    #[serde(alias = "ipAddresses", alias = "addresses")]
    ip_addresses: List,
    /// Release 0.12 has one address.
    #[serde(alias = "ipAddress")]
    ip_address: Option<String>,
    /// Up to release 0.18, users are called namespaces.
    #[serde(alias = "namespace")]
    user: Option<User>,
    /// Releases 0.28 and 0.29 have this in place of the other two.
    tags: List,
    #[serde(alias = "forcedTags")]
    forced_tags: List,
    #[serde(alias = "validTags")]
    valid_tags: List,
    /// Release 0.30 has this in place of the user and the tags.
    owner: Option<Owner>,
    #[serde(alias = "approvedRoutes", alias = "enabledRoutes")]
    approved_routes: List,
}

#[derive(Default, Deserialize)]
struct Owner {
    user: Option<User>,
    tags: List,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct User {
    name: String,
    email: String,
}

#[derive(Deserialize)]
struct Response {
    #[serde(alias = "machines")]
    nodes: Vec<Node>,
    #[serde(rename = "nextPageToken")]
    next_page_token: Option<String>,
}

fn parse_nodes(text: &str) -> anyhow::Result<Vec<Node>> {
    // The command line can print an update notice first.
    let is_notice =
        |line: &&str| !line.trim_start().starts_with(['[', '{']) && line.trim() != "null";
    let notice = Vec::from_iter(text.split_inclusive('\n').take_while(is_notice));
    let text = &text[notice.iter().map(|line| line.len()).sum()..];
    let response = match text.trim_start().starts_with('{') {
        true => serde_json::from_str(text),
        false => serde_json::from_str(text).map(|nodes: Option<_>| Response {
            nodes: nodes.unwrap_or_default(),
            next_page_token: None,
        }),
    };
    // The parser's message can quote a value, which may be a pre-authentication key.
    let Response { nodes, next_page_token } = response.map_err(|error| {
        let (line, column) = (notice.len() + error.line(), error.column());
        anyhow::anyhow!("line {line}, column {column}: expected the output of `headscale nodes list --output json`")
    })?;
    ensure!(
        next_page_token.is_none_or(|it| it.is_empty()),
        "the file has a nextPageToken, so it is one page of the list; use `headscale nodes list --output json`"
    );
    Ok(nodes)
}

/// Returns the user's name in the inventory, and the other one by which a Headscale policy selects it.
fn list_login_names(User { name, email }: User) -> (String, Option<String>) {
    // Headscale's policies write a user without a domain as `NAME@`.
    let name = if name.is_empty() || name.contains('@') { name } else { name + "@" };
    if email.is_empty() {
        return (name, None);
    }
    let other = Some(name).filter(|it| !it.is_empty() && !it.eq_ignore_ascii_case(&email));
    (email, other)
}

pub fn read_headscale_nodes(text: &str, warnings: &mut Vec<String>) -> anyhow::Result<Vec<Row>> {
    let (mut rows, mut names, mut renamed_users) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for node in parse_nodes(text)? {
        let mut name = if node.given_name.is_empty() { node.name } else { node.given_name };
        let mut addresses = node.ip_addresses.into_iter().flatten().chain(node.ip_address);
        let Some(address) = addresses.find(|it| it.parse::<Ipv4Addr>().is_ok()) else {
            warnings.push(format!("node {name:?} has no IPv4 address, and is left out"));
            continue;
        };
        // Earlier releases keep a name unique only among the nodes of one user.
        if !names.insert(name.to_lowercase()) {
            let stem = &name[..name.floor_char_boundary(MAX_STEM_LENGTH)];
            let unique_name = format!("{stem}-{}", address.replace('.', "-"));
            warnings.push(format!(
                "another node is named {name:?}, so {address} gets the name {unique_name:?}"
            ));
            name = unique_name;
        }
        if let Some(routes) = node.approved_routes.filter(|it| !it.is_empty()) {
            warnings.push(format!(
                "node {name:?} also routes {routes:?}, which is not imported; add the hosts behind it as devices"
            ));
        }
        let owner = node.owner.unwrap_or_default();
        let tags = [node.tags, node.forced_tags, node.valid_tags, owner.tags];
        let tags = BTreeSet::from_iter(tags.into_iter().flatten().flatten());
        let user = node.user.or(owner.user).filter(|_| tags.is_empty());
        let (user, other_name) = list_login_names(user.unwrap_or_default());
        renamed_users.extend(other_name.map(|it| (it, user.clone())));
        rows.push([name, address, Vec::from_iter(tags).join(" "), user]);
    }
    warnings.extend(renamed_users.iter().map(|(name, email)| {
        format!("user {name:?} is imported as {email:?}, so a policy has to use that name")
    }));
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_rows(text: &str) -> (Vec<String>, Vec<String>) {
        let mut warnings = Vec::new();
        let rows = read_headscale_nodes(text, &mut warnings).unwrap();
        (rows.iter().map(|row| row.join(",")).collect(), warnings)
    }

    #[test]
    fn each_release_gives_the_same_row() {
        for text in [
            r#"[{"name": "pc", "ip_address": "100.64.0.1", "namespace": {"name": "ann"}}]"#,
            r#"{"machines": [{"givenName": "pc", "ipAddresses": ["100.64.0.1"], "user": {"name": "ann"}, "validTags": null}]}"#,
            r#"[{"name": "pc", "hostname": "PC1", "addresses": ["100.64.0.1"], "owner": {"user": {"name": "ann"}, "tags": []}}]"#,
            "Update available\r\n\r\n[{\"name\": \"pc\", \"ip_addresses\": [\"100.64.0.1\"], \"user\": {\"name\": \"ann\"}}]",
        ] {
            assert_eq!(read_rows(text), (vec!["pc,100.64.0.1,,ann@".into()], vec![]), "{text}");
        }
    }

    #[test]
    fn nothing_is_dropped_or_renamed_without_a_message() {
        let (rows, warnings) = read_rows(
            r#"[{"name": "pc", "ip_addresses": ["100.64.0.1"], "user": {"name": "ann", "email": "a@example.com"}},
                {"name": "pc", "addresses": ["100.64.0.2"], "owner": {"user": null, "tags": ["tag:a"]}, "enabledRoutes": ["10.1.0.0/24"]}]"#,
        );
        assert_eq!(rows, ["pc,100.64.0.1,,a@example.com", "pc-100-64-0-2,100.64.0.2,tag:a,"]);
        for expected in ["pc-100-64-0-2", "10.1.0.0/24", "ann@"] {
            assert!(warnings.iter().any(|it| it.contains(expected)), "{warnings:?}");
        }
        let error = parse_nodes(r#"{"nodes": [], "nextPageToken": "2"}"#).err().unwrap();
        assert!(error.to_string().contains("one page"), "{error}");
    }
}
