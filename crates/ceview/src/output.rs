//! Writes results to stdout and notes to stderr. Unlike `println!`, nothing here panics on a
//! closed pipe.

use std::borrow::Cow;
use std::io::{self, Write};

use anyhow::Context;
use serde::Serialize;

/// A reader that stops early, such as `head`, is not an error.
pub fn print_bytes(bytes: &[u8]) -> anyhow::Result<()> {
    try_print_bytes(bytes).map(drop)
}

/// Returns whether stdout is still open.
pub fn try_print_bytes(bytes: &[u8]) -> anyhow::Result<bool> {
    let mut stdout = io::stdout().lock();
    match stdout.write_all(bytes).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        result => result.map(|()| true).context("cannot write to stdout"),
    }
}

/// Prints `text` and a line break, with control characters escaped.
pub fn print_text(text: &str) -> anyhow::Result<()> {
    print_bytes(format!("{}\n", escape_lines(text.trim_end())).as_bytes())
}

pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    let mut bytes = serde_json::to_vec_pretty(value)?;
    bytes.push(b'\n');
    print_bytes(&bytes)
}

/// Prints `value` as JSON if `is_json`, and otherwise the text that `render` makes of it.
pub fn print_result<T: Serialize>(
    is_json: bool,
    value: &T,
    render: impl FnOnce(&T) -> String,
) -> anyhow::Result<()> {
    if is_json { print_json(value) } else { print_text(&render(value)) }
}

/// Prints a line of progress to stderr.
pub fn note(text: &str) {
    let _ = writeln!(io::stderr(), "{}", escape_lines(text.trim_end()));
}

pub fn warn(text: &str) {
    note(&format!("warning: {text}"));
}

/// Escapes the control characters in `text` other than line feeds and tabs, so that users' text
/// cannot drive the terminal.
pub fn escape_lines(text: &str) -> Cow<'_, str> {
    let is_unsafe = |character: char| character.is_control() && !matches!(character, '\n' | '\t');
    if !text.contains(is_unsafe) {
        return text.into();
    }
    let mut escaped = String::with_capacity(text.len());
    for character in text.replace("\r\n", "\n").chars() {
        match is_unsafe(character) {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
    }
    escaped.into()
}
