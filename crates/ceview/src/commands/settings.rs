//! `ceview settings`.

use ceview_api::Operation;
use ceview_rollout::format_duration;
use serde_json::{Map, Value};

use crate::exit::Failure;
use crate::operator::format::format_columns;
use crate::operator::submit::{DryRunArguments, submit_action};
use crate::options::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Print the settings, or one of them
    Get { name: Option<String> },
    /// Change settings; the others stay
    #[command(after_help = "\
Examples:
  ceview settings set offline_deadline=48h drain=5s
  ceview settings set offline_deadline_by_tag.tag:gateway=72h    # =none removes the entry
  ceview settings set offline_start_sites=north,south            # ='*' for every site
  ceview settings set key_lifetime=90d                           # =none turns it off")]
    Set {
        #[arg(value_name = "NAME=VALUE", required = true, value_parser = parse_assignment)]
        assignments: Vec<(String, String)>,
        #[command(flatten)]
        preview: DryRunArguments,
    },
}

fn parse_assignment(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((name.into(), value.into()))
}

/// Accepts hyphens in place of underscores.
fn normalize_name(name: &str) -> String {
    name.replace('-', "_")
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match arguments {
        Arguments::Get { name } => {
            let settings =
                options.run_with_client(async |client| Ok(client.get_settings().await?))?;
            let mut settings: Map<String, Value> =
                serde_json::from_value(serde_json::to_value(settings)?)?;
            // The API omits it while it is empty.
            settings.entry("offline_start_sites").or_insert(Value::Array(Vec::new()));
            let Some(name) = name else {
                let rows = settings.iter().map(|(name, value)| [name.clone(), format_value(value)]);
                return print_result(options.json, &settings, |_| format_columns(rows));
            };
            let value = settings.get(&normalize_name(&name)).ok_or_else(|| {
                Failure::failed(format!("there is no setting {name:?}"))
                    .with_help("`ceview settings get` prints the names")
            })?;
            print_result(options.json, value, format_value)
        }
        Arguments::Set { assignments, preview } => {
            let changed: Vec<_> =
                assignments.iter().map(|(name, value)| format!("{name}={value}")).collect();
            let operation = Operation::UpdateSettings(build_patch(&assignments)?);
            submit_action(options, &operation, preview, format!("set {}", changed.join(" ")))
        }
    }
}

fn build_patch(assignments: &[(String, String)]) -> Result<Value, Failure> {
    let mut patch = Value::Object(Map::new());
    for (path, text) in assignments {
        let (name, key) =
            path.split_once('.').map_or((&**path, None), |(name, key)| (name, Some(key)));
        let name = normalize_name(name);
        let is_list = name.ends_with("_tags") || name.ends_with("_sites");
        let value = match text.as_str() {
            "none" if is_list => Value::Array(Vec::new()),
            _ if is_list => text.split([',', ' ']).filter(|tag| !tag.is_empty()).collect(),
            "none" => Value::Null,
            _ => serde_json::from_str(text).unwrap_or_else(|_| text.as_str().into()),
        };
        if key.is_some() && patch.get(&name) == Some(&Value::Null) {
            let failure = Failure::usage(format!("{path} cannot follow {name}=none"));
            return Err(failure.with_help("set them in two commands"));
        }
        match (key, &mut patch[name]) {
            (None, entry) => *entry = value,
            (Some(key), Value::Object(entries)) => drop(entries.insert(key.into(), value)),
            (Some(key), entry) => *entry = serde_json::json!({ key: value }),
        }
    }
    Ok(patch)
}

fn format_value(value: &Value) -> String {
    let items: Vec<_> = match value {
        Value::Null => Vec::new(),
        Value::String(text) => {
            vec![ceview_api::parse_duration(text).map_or_else(|_| text.clone(), format_duration)]
        }
        Value::Array(items) => items.iter().map(format_value).collect(),
        Value::Object(entries) => {
            entries.iter().map(|(key, it)| format!("{key}={}", format_value(it))).collect()
        }
        Value::Bool(_) | Value::Number(_) => vec![value.to_string()],
    };
    if items.is_empty() { "none".into() } else { items.join(",") }
}
