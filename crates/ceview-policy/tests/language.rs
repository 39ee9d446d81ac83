//! The policy language: what compiles to which rules, and what is refused with which message.

use ceview_model::{TCP, UDP};
use ceview_policy::{
    Explanation, MAX_POLICY_BYTES, Policy, PolicyErrors, parse_probe, read_inventory,
};
use ipnet::Ipv4Net;

const POLICY: &str = include_str!("../../../examples/policy.hujson");
const INVENTORY: &str = include_str!("../../../examples/inventory.csv");

fn list_rules(text: &str) -> Vec<String> {
    let rules = Policy::parse(text).unwrap().into_rules();
    let rules = rules.as_slice().iter();
    rules.map(|rule| format!("{} {} {}", rule.source, rule.destination, rule.service)).collect()
}

fn check_policy(text: &str) -> Result<usize, String> {
    let inventory = read_inventory(INVENTORY).unwrap();
    let report = Policy::parse(text).and_then(|policy| policy.check(&inventory.list_subjects()));
    report.map(|report| report.assertion_count).map_err(|error| error.to_string())
}

fn format_grant(source: &str, destination: &str, ip: &str) -> String {
    format!(r#"{{"grants": [{{"src": ["{source}"], "dst": ["{destination}"], "ip": ["{ip}"]}}]}}"#)
}

#[test]
fn example_policy_passes_its_tests() {
    assert_eq!(check_policy(POLICY), Ok(6));
    assert_eq!(Policy::parse(POLICY).unwrap().warnings(), []);
}

#[test]
fn grants_expand_to_rules() {
    let test_cases: [([&str; 3], &[&str]); 8] = [
        (["*", "db", "*"], &["* db icmp:*", "* db tcp:*", "* db udp:*"]),
        (["*", "db", "53"], &["* db icmp:*", "* db tcp:53", "* db udp:53"]),
        (["Tag:A", " DB ", "TCP:80-90, 443"], &["tag:a db tcp:80-90", "tag:a db tcp:443"]),
        (["10.0.0.1", "10.0.0.0/8", "gre:*"], &["10.0.0.1/32 10.0.0.0/8 47:*"]),
        (["*", "10.0.0.1-10.0.0.3", "6:1"], &["* 10.0.0.1/32 tcp:1", "* 10.0.0.2/31 tcp:1"]),
        (["a@x", "autogroup:self", "tcp:1"], &["a@x a@x tcp:1"]),
        (["*", "autogroup:self", "tcp:1"], &["autogroup:member autogroup:self tcp:1"]),
        (["fd7a::1", "fd7a::/64", "*"], &[]),
    ];
    for ([source, destination, ip], expected) in test_cases {
        assert_eq!(list_rules(&format_grant(source, destination, ip)), expected);
    }
}

#[test]
fn acls_accept_former_spellings_and_definitions_after_use() {
    let text = r#"{
        "ACLs": [{"Action": "accept", "Users": ["group:a"], "Proto": 17, "Ports": ["db:53,67-68"]}],
        "Groups": {"group:a": ["a@x"]},
        "Hosts": {"db": "10.0.0.1"},
    }"#;
    assert_eq!(list_rules(text), ["a@x 10.0.0.1/32 udp:53", "a@x 10.0.0.1/32 udp:67-68"]);
}

#[test]
fn missing_and_empty_sections_deny_everything() {
    for text in ["{}", r#"{"grants": []}"#, r#"{"acls": null}"#] {
        let policy = Policy::parse(text).unwrap();
        assert_eq!(policy.rules().as_slice(), []);
        assert!(policy.warnings()[0].message.contains("denies all traffic"));
    }
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let text = format!("\u{feff}{}", POLICY.replace('\n', "\r\n"));
    assert_eq!(list_rules(&text), list_rules(POLICY));
}

#[test]
fn unused_sections_are_reported() {
    let text = POLICY.replace("\"tests\":", "\"ssh\": [{\"action\": \"check\"}], \"tests\":");
    let warnings = Policy::parse(&text).unwrap().warnings();
    assert_eq!(warnings.len(), 1);
    assert!(warnings[0].message.starts_with("section \"ssh\" is unused"));
}

#[test]
fn errors_name_the_location_and_a_correction() {
    let test_cases = [
        (
            "\"grants\"",
            "\"grnats\"",
            "line 21, column 3: unknown section \"grnats\"; did you mean \"grants\"?",
        ),
        (
            "[\"tag:gateway\"]",
            "[\"tag:gatway\"]",
            "line 27, column 14: \"tag:gatway\" is not defined in \"tagOwners\"; did you mean \"tag:gateway\"?",
        ),
        ("[\"orders-db\"]", "[\"order-db\"]", "did you mean \"orders-db\"?"),
        ("[\"label-printer\"]", "[\"label-printr\"]", "did you mean \"label-printer\"?"),
        ("[\"tag:gateway\"]", "[\"gateway\"]", "did you mean \"tag:gateway\"?"),
        ("[\"tag:gateway\"]", "[\"tags:gateway\"]", "did you mean \"tag\"?"),
        ("[\"tag:gateway\"]", "\"tag:gateway\"", "expected an array, found a string"),
        ("[\"group:operations\"]", "[\"group:operation\"]", "did you mean \"group:operations\"?"),
        ("[\"autogroup:member\"]", "[\"tag:central\"]", "tag:central names no user"),
        ("[\"autogroup:member\"]", "[\"autogroup:self\"]", "cannot be a source"),
        ("[\"autogroup:member\"]", "[\"autogroup:admins\"]", "unknown autogroup"),
        ("10.10.0.0/24", "10.10.0.1/24", "write 10.10.0.0/24 for the network"),
        ("10.10.1.40", "10.10.1.400", "invalid address \"10.10.1.400\""),
        ("\"icmp:*\"", "\"icmp\"", "write \"icmp:*\""),
        ("\"icmp:*\"", "\"icmp:8\"", "not filtered by port"),
        ("\"tcp:22\"", "22", "write \"22\""),
        ("\"tcp:22\"", "\"tcp:65536\"", "invalid port \"65536\""),
        ("\"tcp:22\"", "\"tcp:30-20\"", "write 20-30"),
        ("\"ip\": [\"*\"]", "\"srcPosture\": []", "unsupported grant field \"srcPosture\""),
        (", \"ip\": [\"*\"]", "", "missing field \"ip\""),
        ("\"ip\": [\"*\"]", "\"ip\": [\"*\"], \"IP\": []", "duplicate grant field \"IP\""),
        ("\"tag:gateway\": []", "\"tag:Central\": []", "\"tag:central\" is defined twice"),
        ("[\"tcp:9100\"]},", "[\"tcp:9100\"]}", "invalid HuJSON"),
        ("10.10.1.10:22", "10.10.1.0/24:22", "cannot test \"10.10.1.0/24\""),
        ("10.10.1.10:22", "10.10.1.10:22,23", "invalid port \"22,23\""),
        ("[\"10.10.1.10:22\"]", "[]", "the test asserts nothing"),
        ("[\"orders-db\"]", "[\"a\\nb\"]", "invalid node name \"a\\nb\""),
        (POLICY, " // comment\n", "the policy is empty"),
    ];
    for (original, replacement, expected) in test_cases {
        assert!(POLICY.contains(original), "original={original}");
        let error = check_policy(&POLICY.replacen(original, replacement, 1)).unwrap_err();
        assert!(error.contains(expected), "replacement={replacement}: {error}");
    }
}

#[test]
fn constructs_without_a_counterpart_allow_nothing_and_are_reported() {
    let format_fields =
        |fields| format!(r#"{{"grants": [{{"src": ["*"], "dst": ["*"], {fields}}}]}}"#);
    let test_cases = [
        (format_grant("*", "autogroup:internet", "*"), "no exit nodes"),
        (format_grant("autogroup:admin", "*", "*"), "users have no roles"),
        (format_grant("autogroup:shared", "autogroup:self", "*"), "not shared"),
        (format_fields(r#""app": {"example.com/cap/a": [{}]}"#), "\"app\" is unused"),
        (format_fields(r#""ip": ["*"], "via": ["tag:router"]"#), "\"via\" allows nothing"),
        (r#"{"derpMap": {"Regions": {}}}"#.into(), "\"derpMap\" is unused"),
    ];
    for (text, expected) in test_cases {
        let policy = Policy::parse(&text).unwrap();
        assert_eq!(policy.rules().as_slice(), [], "text={text}");
        assert!(policy.warnings()[0].message.contains(expected), "text={text}");
    }
    assert_eq!(list_rules(&format_fields(r#""ip": ["tcp:1"], "app": {}"#)), ["* * tcp:1"]);
}

const IP_SETS: &str = r#"{
    "hosts": {"printer": "10.10.0.2"},
    "ipsets": {
        "ipset:office": ["add ipset:floor", "remove host:printer", "Remove  10.10.0.4/30"],
        "ipset:floor": ["10.10.0.0/29", "add autogroup:internet", "add fd7a::/64"],
    },
    "acls": [{"action": "accept", "proto": "tcp", "src": ["host:printer"], "dst": ["ipset:office:80"]}],
}"#;

#[test]
fn ip_sets_add_and_remove_in_order_and_follow_a_renumber() {
    let expected = ["10.10.0.2/32 10.10.0.0/31 tcp:80", "10.10.0.2/32 10.10.0.3/32 tcp:80"];
    assert_eq!(list_rules(IP_SETS), expected);
    let translated = rewrite_text(IP_SETS).unwrap();
    assert_eq!(list_rules(&translated), expected.map(|rule| rule.replace("10.10.", "100.64.")));
    for (entry, expected) in [
        ("ipset:office", "\"ipset:office\" includes itself"),
        ("ipset:flor", "did you mean \"ipset:floor\"?"),
        ("add tag:server", "invalid ipset entry"),
    ] {
        let error = check_policy(&IP_SETS.replace("10.10.0.0/29", entry)).unwrap_err();
        assert!(error.contains(expected), "entry={entry}: {error}");
    }
}

#[test]
fn one_run_reports_each_error_once() {
    let inventory = read_inventory(INVENTORY).unwrap();
    let list_lines = |text: &str| {
        let errors = Policy::parse_and_check(text, || inventory.list_subjects()).unwrap_err();
        Vec::from_iter(errors.errors.iter().map(|error| error.location.line))
    };
    let text = r#"{"grants": [
        {"src": ["group:none", "tags:a"], "dst": ["printer"], "ip": ["tcp:99999"]},
        {"scr": ["*"], "dst": ["no-such-node"], "ip": ["*"]}],
        "hosts": {"printer": "10.10.0.256"},
        "test": []}"#;
    assert_eq!(list_lines(text), [2, 2, 2, 3, 3, 4, 5]);
    let failing_test = "{\"src\": \"tag:a\", \"accept\": [\"tag:b:1\"]},\n";
    let format_tests = |count| format!("{{\"tests\": [{}]}}", failing_test.repeat(count));
    assert_eq!(list_lines(&format_tests(3)), [1, 2, 3]);
    assert!(check_policy(&format_tests(500)).unwrap_err().starts_with("stopped after 50 errors"));
}

#[test]
fn failed_tests_name_a_counterexample() {
    let closed = POLICY.replace("\"dst\": [\"tag:central\"]", "\"dst\": [\"orders-db\"]");
    let error = check_policy(&closed).unwrap_err();
    assert!(
        error.contains("to tag:central (node telemetry-1) on tcp:8883 or udp:8883, but no rule")
    );
    let opened = POLICY.replace("udp:123", "udp:5000-6000");
    let error = check_policy(&opened).unwrap_err();
    assert!(
        error.contains("but autogroup:tagged -> 10.10.0.0/24 udp:5000-6000 allows it"),
        "{error}"
    );
}

#[test]
fn tests_do_not_pass_for_lack_of_nodes() {
    let format_policy = |test: &str| {
        let grant = r#"{"src": ["tag:new"], "dst": ["new@x"], "ip": ["tcp:1"]}"#;
        format!(r#"{{"grants": [{grant}], "tests": [{{"src": "tag:new", {test}}}]}}"#)
    };
    assert_eq!(check_policy(&format_policy(r#""accept": ["new@x:1"], "deny": ["b@x:1"]"#)), Ok(2));
    assert!(check_policy(&format_policy(r#""accept": ["new@x:2"]"#)).is_err());
    assert!(check_policy(&format_policy(r#""deny": ["new@x:1"]"#)).is_err());
}

#[test]
fn assumed_node_has_an_address_in_the_range() {
    for (source, is_allowed) in
        [("10.10.0.0/16", true), ("10.0.0.0/8", true), ("10.10.0.0/24", false)]
    {
        for (key, is_expected) in [("accept", is_allowed), ("deny", !is_allowed)] {
            let text = format!(
                r#"{{"grants": [{{"src": ["{source}"], "dst": ["tag:db"], "ip": ["tcp:1"]}}],
                    "tests": [{{"src": "tag:new", "{key}": ["tag:db:1"]}}]}}"#
            );
            assert_eq!(check_policy(&text).is_ok(), is_expected, "text={text}");
        }
    }
}

#[test]
fn inventory_row_without_an_address_is_tested_with_one_in_the_range() {
    for rows in ["db,10.10.0.5,db\nlaptop,,guest", "db,,db\nlaptop,,guest", "db,,db"] {
        let inventory = read_inventory(&format!("name,address,tags\n{rows}\n")).unwrap();
        for (source, is_allowed) in
            [("10.10.0.0/16", true), ("10.0.0.0/8", true), ("10.10.0.0/24", false)]
        {
            for (key, is_expected) in [("accept", is_allowed), ("deny", !is_allowed)] {
                let text = format!(
                    r#"{{"grants": [{{"src": ["{source}"], "dst": ["tag:db"], "ip": ["tcp:1"]}}],
                        "tests": [{{"src": "tag:guest", "{key}": ["tag:db:1"]}}]}}"#
                );
                let result = Policy::parse_and_check(&text, || inventory.list_subjects());
                if rows.contains("10.10.0.5") {
                    assert_eq!(result.is_ok(), is_expected, "rows={rows:?} text={text}");
                    continue;
                }
                // Either verdict is wrong for some range, and one for another port is right for all.
                let error = format!("{:?}", result.map(drop).unwrap_err());
                assert!(error.contains("give a row of the inventory its address"), "{error}");
                let text = text.replace("tag:db:1", "tag:db:2");
                let result = Policy::parse_and_check(&text, || inventory.list_subjects());
                assert_eq!(result.is_ok(), key == "deny", "rows={rows:?} text={text}");
            }
        }
    }
}

#[test]
fn input_over_a_limit_is_refused() {
    let names: Vec<_> = (0..1001).map(|index| format!("n{index}")).collect();
    let names = names.join("\", \"");
    let hosts = (0..20_000).map(|index| format!(r#""h{index}": "0.0.0.1-255.255.255.254","#));
    let ip_sets = (0..40).map(|index| format!(r#""ipset:s{index}": ["ipset:s{}"],"#, index + 1));
    let test_cases = [
        (format_grant(&names, &names, "tcp:1"), "expands to over 250000 rules"),
        (format!(r#"{{"hosts": {{{}}}}}"#, String::from_iter(hosts)), "over 1000000 selectors"),
        (format!(r#"{{"ipsets": {{{}}}}}"#, String::from_iter(ip_sets)), "nested over 32 deep"),
        (format!(r#"{{"ssh": [{}]}}"#, "0,".repeat(1_000_000)), "over 1000000 JSON keys"),
        (" ".repeat(MAX_POLICY_BYTES + 1), "over the limit"),
        (format!("{{\"ssh\": {}", "[".repeat(100_000)), "nesting depth"),
    ];
    for (text, expected) in test_cases {
        assert!(check_policy(&text).unwrap_err().contains(expected), "expected={expected}");
    }
}

#[test]
fn explain_names_the_deciding_line() {
    let (policy, inventory) = (Policy::parse(POLICY).unwrap(), read_inventory(INVENTORY).unwrap());
    let subjects = inventory.list_subjects();
    let (database, truck) = (subjects[0], subjects[7]);
    let Explanation::Allowed(deciding) = policy.explain(truck, database, UDP, 123) else {
        panic!("expected udp:123 to be allowed");
    };
    assert_eq!(deciding.location.line, 31);
    let Explanation::Denied(related) = policy.explain(truck, database, TCP, 5432) else {
        panic!("expected tcp:5432 to be denied");
    };
    assert_eq!(Vec::from_iter(related.iter().map(|related| related.location.line)), [27, 31]);
    assert_eq!(policy.explain(database, truck, TCP, 8883), Explanation::Denied(vec![]));
}

#[test]
fn probes_default_to_tcp() {
    assert_eq!(
        ["443", "udp:53", "icmp"].map(parse_probe),
        [Ok((6, 443)), Ok((17, 53)), Ok((1, 0))]
    );
    assert!(["", "tcp", "70000", "http:80"].iter().all(|text| parse_probe(text).is_err()));
}

fn translate_network(network: Ipv4Net) -> Result<Ipv4Net, String> {
    match network.addr().octets() {
        [10, 10, 9, 9] => Ok("100.64.77.1/32".parse().unwrap()),
        [10, 10, c, d] => Ok(Ipv4Net::new_assert([100, 64, c, d].into(), network.prefix_len())),
        [100, ..] => Err(format!("{network} overlaps the new range")),
        _ => Ok(network),
    }
}

fn rewrite_text(text: &str) -> Result<String, PolicyErrors> {
    Ok(Policy::parse(text)?.rewrite_networks(translate_network)?.unwrap_or(text.into()))
}

#[test]
fn rewrite_changes_only_literals() {
    let text = format!("// was 10.10.0.0/16\r\n{POLICY}");
    let expected = format!("// was 10.10.0.0/16\r\n{}", POLICY.replace("10.10.", "100.64."));
    assert_eq!(rewrite_text(&text).unwrap(), expected);
}

#[test]
fn rewrite_keeps_the_form_of_each_literal() {
    let format_acl = |target: &str| {
        format!(r#"{{"acls": [{{"action": "accept", "src": ["*"], "dst": ["{target}"]}}]}}"#)
    };
    let test_cases = [
        ("10.10.0.1/32:22,80-90", Ok("100.64.0.1/32:22,80-90")),
        (r"10.10.0.0\/24:*", Ok("100.64.0.0/24:*")),
        ("10.10.0.3-10.10.1.7:1", Ok("100.64.0.3-100.64.1.7:1")),
        ("10.10.0.0-10.10.0.3:1", Ok("100.64.0.0-100.64.0.3:1")),
        (r"192.168.0.0\/16:1", Ok(r"192.168.0.0\/16:1")),
        ("10.10.9.9-10.10.9.11:1", Err("would no longer be consecutive")),
        ("100.0.0.0/8:1", Err("line 1, column 54: 100.0.0.0/8 overlaps the new range")),
    ];
    for (target, expected) in test_cases {
        match (rewrite_text(&format_acl(target)), expected) {
            (Ok(actual), Ok(expected)) => assert_eq!(actual, format_acl(expected)),
            (Err(error), Err(expected)) => assert!(error.to_string().contains(expected), "{error}"),
            (actual, _) => panic!("target={target}: {actual:?}"),
        }
    }
}

#[test]
fn no_truncation_or_deletion_panics() {
    let text = POLICY.replace("oncall", "öncall");
    let mut refusal_count = 0;
    for (index, character) in text.char_indices() {
        let deleted = [&text[..index], &text[index + character.len_utf8()..]].concat();
        refusal_count += usize::from(check_policy(&deleted).is_err());
        assert!(check_policy(&text[..index]).is_err() || index == text.len() - 1);
    }
    assert!(refusal_count > text.len() / 4);
}

#[test]
fn constructs_that_would_open_more_than_in_tailscale_are_refused_unless_saved_already() {
    let format_ip_set = |entries: &str| {
        let sets = format!(
            r#""ipset:a": [{entries}], "ipset:b": ["ipset:c"], "ipset:c": ["add autogroup:internet"]"#
        );
        format_grant("*", "ipset:a", "tcp:1").replacen(
            '{',
            &format!(r#"{{"ipsets": {{{sets}}},"#),
            1,
        )
    };
    let acl = r#"{"acls": [{"action": "accept", "proto": "tcp", "src": ["*"], "dst": ["Autogroup:Danger-All:1"]}]}"#;
    let public_rule = "* 198.18.0.0/16 tcp:1";
    let test_cases = [
        (format_grant("*", "autogroup:danger-all", "tcp:1"), "only a source", "* * tcp:1"),
        (acl.to_owned(), "only a source", "* * tcp:1"),
        (format_ip_set(r#""198.18.0.0/16", "remove autogroup:internet""#), "public", public_rule),
        (format_ip_set(r#""198.18.0.0/16", "remove ipset:b""#), "198.18.0.0-", public_rule),
    ];
    for (text, expected_message, expected_rule) in test_cases {
        for result in [Policy::parse(&text), Policy::parse_and_check(&text, Vec::new)] {
            assert!(result.unwrap_err().to_string().contains(expected_message), "{text}");
        }
        let saved = Policy::parse_saved(&text).unwrap();
        let [rule] = saved.rules().as_slice() else { panic!("{text}") };
        assert_eq!(format!("{} {} {}", rule.source, rule.destination, rule.service), expected_rule);
        assert!(saved.warnings().iter().any(|it| it.message.contains(expected_message)), "{text}");
    }
    let private_set = format_ip_set(r#""10.0.0.0/8", "remove autogroup:internet""#);
    assert_eq!(list_rules(&private_set), ["* 10.0.0.0/8 tcp:1"]);
    assert_eq!(list_rules(&format_grant("autogroup:danger-all", "*", "tcp:1")), ["* * tcp:1"]);
}

#[test]
fn failed_accept_test_names_the_selectors_that_select_no_node() {
    let text = r#"{"tests": [{"src": "a@example.com", "accept": ["tag:server:22"]}],
        "grants": [{"src": ["autogroup:admin"], "dst": ["*"], "ip": ["*"]}]}"#;
    let error = check_policy(text).unwrap_err();
    assert!(error.contains("on line 2, autogroup:admin selects no node"), "{error}");
}

#[test]
fn spaces_around_an_action_are_ignored() {
    let text =
        r#"{"acls": [{"action": " Accept ", "proto": "tcp", "src": ["*"], "dst": ["*:1"]}]}"#;
    assert_eq!(list_rules(text), ["* * tcp:1"]);
}
