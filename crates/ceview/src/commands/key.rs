//! `ceview key`.

use ceview_api::{NodeSelection, Operation, RotationRequest};

use crate::operator::submit::{DeadlineArguments, SubmitArguments, submit_change};
use crate::options::GlobalOptions;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Replace the WireGuard and identity keys of nodes, without interrupting traffic
    Rotate {
        #[command(flatten)]
        selection: Selection,
        #[command(flatten)]
        deadline: DeadlineArguments,
        #[command(flatten)]
        submit: SubmitArguments,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Selection {
    /// Every node
    #[arg(long)]
    all: bool,
    /// The nodes with this tag
    #[arg(long)]
    tag: Option<String>,
    /// The nodes of this site
    #[arg(long)]
    site: Option<String>,
    /// One node
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
}

impl From<Selection> for NodeSelection {
    fn from(selection: Selection) -> Self {
        let group = selection.tag.map(Self::Tag).or(selection.site.map(Self::Site));
        group.or(selection.node.map(Self::Node)).unwrap_or(Self::All)
    }
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let Arguments::Rotate { selection, deadline, submit } = arguments;
    let request = RotationRequest { nodes: selection.into(), deadline: deadline.deadline };
    submit_change(options, &Operation::RotateKeys(request), submit)
}
