use std::os::unix::fs::PermissionsExt;

use ceview_api::{Client, Config, format_operator_token};

const SAMPLE: &str = include_str!("samples/config-v1.toml");

fn load_text(text: &str) -> Result<Config, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    let config = Config::load(file.path()).map_err(|error| error.to_string())?;
    Client::new(&config).map_err(|error| error.to_string())?;
    Ok(config)
}

#[test]
fn the_version_1_sample_loads_and_saves_identically_with_mode_0600() {
    let config = load_text(SAMPLE).unwrap();
    assert_eq!(config.controllers, ["one.example:7102"]);
    assert_eq!(config.token, format_operator_token(&[7; 32]));
    assert!(!format!("{config:?}").contains(&config.token));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("config.toml");
    config.save(&path).unwrap();
    assert_eq!(std::fs::read_to_string(&path).unwrap(), SAMPLE);
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn a_byte_order_mark_line_endings_and_indentation_make_no_difference() {
    let expected = load_text(SAMPLE).unwrap();
    for text in
        [format!("\u{feff}{SAMPLE}"), SAMPLE.replace('\n', "\r\n"), SAMPLE.replace('\n', "\n  ")]
    {
        let config = load_text(&text).unwrap();
        assert_eq!((&config.controllers, &config.token), (&expected.controllers, &expected.token));
        assert_eq!(config.parse_trust_anchors().unwrap(), expected.parse_trust_anchors().unwrap());
    }
}

#[test]
fn an_invalid_file_names_the_cause_and_never_the_token() {
    for (old, new, expected) in [
        ("version = 1", "version = 2", "version=2"),
        ("controllers", "controler", "line 2: unknown field `controler`"),
        ("example:7102", "example", "\"one.example\" is not HOST:PORT"),
        ("\"one.example:7102\"", "", "lists no address"),
        ("Bwc\"", "Bwc", "line 3"),
        (&format_operator_token(&[7; 32]), "", "`token` is empty"),
        ("token = ", "token =\u{a0}", "U+00A0"),
        ("token = \"", "token = \u{201c}", "U+201C"),
        ("-----BEGIN", "", "no PEM certificate"),
    ] {
        let error = load_text(&SAMPLE.replace(old, new)).unwrap_err();
        assert!(error.contains(expected) && !error.contains("BwcH"), "error={error}");
    }
}
