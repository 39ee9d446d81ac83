//! Pins every field and variant of the wire and stored messages by a sample of the release that
//! introduced it.
//!
//! A line of `tests/samples/messages-RELEASE.tsv` has a type, the fields and variants that the line
//! is the first to cover, the bytes, and the value as text. `CEVIEW_WRITE_SAMPLES=1` writes
//! `messages-unreleased.tsv`, which a release renames. In a released file only names may change.

mod generator;

use std::collections::BTreeSet;
use std::fmt::Write;
use std::path::Path;

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_model::encoding::{Encoding, encode_for_previous_release};
use ceview_node::{Checkpoint, Header, LogRecord};
use ceview_rollout::{Command, FormatVersion, Mesh};
use openraft::raft::AppendEntriesRequest;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::generator::Generator;
use super::cluster_state::ClusterState;
use super::log_file::LogWrite;
use super::messages::{AppendResponse, PeerHello, PeerHelloResponse, Request, Response};
use super::types::TypeConfig;

const RELEASES: [&str; 5] = ["0.2.0", "0.3.0", "0.4.0", "0.5.0", UNRELEASED];
const UNRELEASED: &str = "unreleased";
const SAMPLES_0_2: &str = include_str!("../../tests/samples/messages-0.2.0.tsv");
const SAMPLES_0_3: &str = include_str!("../../tests/samples/messages-0.3.0.tsv");
const SAMPLES_0_4: &str = include_str!("../../tests/samples/messages-0.4.0.tsv");
const SAMPLES_0_5: &str = include_str!("../../tests/samples/messages-0.5.0.tsv");
const SEED_COUNT: u64 = 1000;

/// A type that is encoded by itself.
struct Format {
    name: &'static str,
    /// Returns the bytes of the generated value.
    generate: fn(&mut Generator) -> Vec<u8>,
    /// Returns the text of the value that the bytes decode to.
    describe: fn(&[u8]) -> String,
}

impl Format {
    fn new<T: Serialize + DeserializeOwned>(name: &'static str) -> Self {
        Self {
            name,
            generate: |generator| Encoding::V2.encode(&T::deserialize(generator).unwrap()),
            describe: |bytes| match Encoding::V2.decode::<T>(bytes) {
                Ok(value) => ron::to_string(&value).unwrap(),
                Err(error) => error.to_string(),
            },
        }
    }
}

fn list_formats() -> [Format; 15] {
    [
        Format::new::<NodeMessage>("NodeMessage"),
        Format::new::<ControllerMessage>("ControllerMessage"),
        Format::new::<Header>("Header"),
        Format::new::<Checkpoint>("Checkpoint"),
        Format::new::<LogRecord>("LogRecord"),
        Format::new::<Command>("Command"),
        Format::new::<PeerHello>("PeerHello"),
        Format::new::<Request>("PeerRequest"),
        Format::new::<Response>("PeerResponse"),
        Format::new::<AppendEntriesRequest<TypeConfig>>("AppendRequest"),
        Format::new::<AppendResponse>("AppendResponse"),
        Format::new::<ClusterState>("ClusterState"),
        Format::new::<Mesh>("Mesh"),
        Format::new::<LogWrite>("LogWrite"),
        Format::new::<PeerHelloResponse>("PeerHelloResponse"),
    ]
}

/// Returns lines for what `covered` lacks, and adds that to it.
fn generate_missing_samples(covered: &mut BTreeSet<String>) -> String {
    let mut lines = String::new();
    for Format { name, generate, describe } in list_formats() {
        for seed in 0..SEED_COUNT {
            let mut generator = Generator::new(seed);
            let bytes = generate(&mut generator);
            let visited = generator.visited.into_iter();
            let missing = Vec::from_iter(visited.filter(|it| covered.insert(it.clone())));
            if !missing.is_empty() {
                let (missing, text) = (missing.join(" "), describe(&bytes));
                writeln!(lines, "{name}\t{missing}\t{}\t{text}", hex::encode(bytes)).unwrap();
            }
        }
    }
    lines
}

/// Returns the first word of `expected` that `actual` lacks. `actual` may also have later fields.
fn find_missing_word<'a>(expected: &'a str, actual: &str) -> Option<&'a str> {
    let is_separator = |it: char| "()[]{},:".contains(it);
    let mut actual_words = actual.split(is_separator);
    let mut words = expected.split(is_separator).filter(|word| !word.is_empty());
    words.find(|word| !actual_words.any(|actual| actual == *word))
}

/// A decoded mesh derives its key index from its nodes, which the random index of a sample contradicts.
/// The `replay` tests of `ceview-rollout` compare the encoded index with that of release 0.4.0.
fn omit_key_index(text: &str) -> String {
    let Some((before, rest)) = text.split_once("index:(by_identity_key:") else {
        return text.into();
    };
    format!("{before}{}", &rest[rest.find("open:").expect("the open rotations follow")..])
}

#[test]
fn every_field_and_variant_has_a_sample_that_decodes_to_the_same_value() {
    let (formats, mut covered) = (list_formats(), BTreeSet::new());
    for release in RELEASES {
        let name = format!("tests/samples/messages-{release}.tsv");
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(name);
        if release == UNRELEASED && std::env::var_os("CEVIEW_WRITE_SAMPLES").is_some() {
            std::fs::write(&path, generate_missing_samples(&mut covered.clone())).unwrap();
        }
        for line in std::fs::read_to_string(&path).unwrap().lines() {
            let [name, labels, bytes, expected] = Vec::from_iter(line.split('\t'))[..] else {
                panic!("line={line:?} does not have 4 columns")
            };
            let format = formats.iter().find(|format| format.name == name).unwrap();
            let actual = (format.describe)(&hex::decode(bytes).unwrap());
            if let Some(word) = find_missing_word(&omit_key_index(expected), &actual) {
                panic!("a {name} of {release} lost {word:?}\nexpected={expected}\nactual={actual}");
            }
            covered.extend(labels.split(' ').map(String::from));
        }
    }
    let sampled = covered.clone();
    generate_missing_samples(&mut covered);
    let missing = &covered - &sampled;
    assert!(missing.is_empty(), "no sample has {missing:?}; run with CEVIEW_WRITE_SAMPLES=1");
}

#[test]
fn a_hello_response_has_the_encoding_of_release_0_3_0() {
    let responses = [PeerHelloResponse::Accepted, PeerHelloResponse::Refused("reason".into())];
    assert_eq!(Encoding::V2.encode(&responses), Encoding::V2.encode(&[Ok(()), Err("reason")]));
}

#[test]
fn only_what_release_0_4_0_decodes_enters_the_log_at_version_5() {
    check_log_restriction(FormatVersion::V5, &[SAMPLES_0_2, SAMPLES_0_3, SAMPLES_0_4]);
}

#[test]
fn only_what_release_0_5_0_decodes_enters_the_log_at_version_6() {
    check_log_restriction(FormatVersion::V6, &[SAMPLES_0_2, SAMPLES_0_3, SAMPLES_0_4, SAMPLES_0_5]);
}

/// The last of `files` has the samples of the release that introduced `version`.
fn check_log_restriction(version: FormatVersion, files: &[&'static str]) {
    let file = files[files.len() - 1];
    let parse = |file: &'static str| file.lines().map(|line| Vec::from_iter(line.split('\t')));
    for sample in parse(file).filter(|sample| sample[0] == "Command") {
        let bytes = hex::decode(sample[2]).unwrap();
        let command: Command = Encoding::V2.decode(&bytes).unwrap();
        assert_eq!(
            encode_for_previous_release(&command, version.get_previous_release().unwrap()),
            Ok(bytes)
        );
        assert_eq!(command.clone().restrict_to(version), Ok(command));
    }
    let samples = files.iter().copied().flat_map(parse);
    let known = BTreeSet::from_iter(samples.flat_map(|sample| sample[1].split(' ')));
    for seed in 0..SEED_COUNT {
        let mut generator = Generator::new(seed);
        let command = Command::deserialize(&mut generator).unwrap();
        assert_eq!(command.clone().restrict_to(FormatVersion::LATEST).as_ref(), Ok(&command));
        // The upgrade is proposed only once every controller can read it.
        let is_upgrade = ["Action::UpgradeToVersion6", "Action::UpgradeToVersion7"]
            .iter()
            .any(|&it| generator.visited.contains(it));
        let later = generator.visited.iter().find(|it| !is_upgrade && !known.contains(it.as_str()));
        match (later, command.clone().restrict_to(version)) {
            (None, restricted) => assert_eq!(restricted, Ok(command)),
            (Some(_), Err(refusal)) => assert!(refusal.message.contains("needs state version")),
            (Some(label), Ok(restricted)) => {
                assert!(!matches!(command, Command::Operate(_)), "a request lost {label}");
                assert_ne!(restricted, command, "a report kept {label}");
            }
        }
    }
}
