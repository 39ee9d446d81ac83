//! Asks the operator before a change with consequences.

use std::io::{IsTerminal, Write, stderr, stdin};

use crate::exit::Failure;

pub fn is_interactive() -> bool {
    stdin().is_terminal() && stderr().is_terminal()
}

/// Fails unless the operator answers `question` with yes.
pub fn ask_confirmation(question: &str) -> anyhow::Result<()> {
    write!(stderr(), "{question} [y/N] ")?;
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    match answer.trim().to_ascii_lowercase().as_str() {
        "y" | "yes" => Ok(()),
        _ => Err(Failure::failed("cancelled; nothing was changed")
            .with_help("--yes skips the question")
            .into()),
    }
}
