//! CSV files with a header row, as spreadsheets save them.

use std::borrow::Cow;

use csv::{Reader, ReaderBuilder, StringRecord};

use crate::names::quote;
use crate::{MAX_CSV_BYTES, find_similar, validate_name};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// These are one edit away from `site`, and no misspellings of it.
const COMMON_HEADINGS: [&str; 3] = ["size", "side", "suite"];
const LINE_BREAKS: [char; 2] = ['\r', '\n'];
/// The header must be among this many non-empty rows at the start of a file.
const MAX_PREAMBLE_ROW_COUNT: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct CsvError {
    pub line: usize,
    pub message: String,
}

pub(crate) struct Column {
    /// The documented heading first, then its synonyms.
    pub headings: &'static [&'static str],
    pub is_required: bool,
}

/// Calls `read_row` with the line number and the trimmed cells of each non-empty row below the
/// header. Returns which of `columns` the file has, and warnings. The cells of the others are empty.
pub(crate) fn read_table<const N: usize>(
    text: &str,
    columns: &[Column; N],
    mut read_row: impl FnMut(usize, [&str; N]) -> Result<(), String>,
) -> Result<([bool; N], Vec<CsvError>), CsvError> {
    if text.len() > MAX_CSV_BYTES {
        let message =
            format!("the file has {} bytes, over the limit of {MAX_CSV_BYTES}", text.len());
        return Err(CsvError { line: 1, message });
    }
    let (mut rows, header, preamble) = find_header(text, columns);
    let indexes = locate_columns(&header, columns).map_err(|message| rows.build_error(message))?;
    let layout = Layout {
        name_index: indexes[0].expect("the first column is the required name"),
        column_count: header.len(),
    };
    rows.check_quotes(layout, &header)?;
    let header_line = rows.line;
    let mut record = StringRecord::new();
    let mut has_capitalized_names = false;
    let mut warnings = Vec::from_iter(
        rows.iter_quoted_names(layout).next().map(|name| rows.describe_quoted_name(name)),
    );
    while rows.read(&mut record) {
        rows.check_quotes(layout, &record)?;
        let own_name = record.get(layout.name_index).unwrap_or_default().trim();
        let is_like_own_name = |name: &&str| {
            is_capitalized(name) == is_capitalized(own_name) && name.contains(char::is_alphabetic)
        };
        if let Some(name) = rows.iter_quoted_names(layout).find(is_like_own_name) {
            return Err(rows.build_error(format!(
                "a quoted cell includes the line {}, which is also a row with only a name: close \
                 its quote on this line, or put the cell on one line",
                quote(name)
            )));
        }
        warnings
            .extend(rows.iter_quoted_names(layout).next().map(|it| rows.describe_quoted_name(it)));
        if is_header(&record, columns) {
            let is_equal = |index| {
                let [cell, heading] = [&record, &header].map(|it| it.get(index).unwrap_or(""));
                fold_heading(cell).eq(fold_heading(heading))
            };
            if (0..record.len().max(header.len())).all(is_equal) {
                continue;
            }
            return Err(rows.build_error(describe_other_header(header_line)));
        }
        if let Some(cell) = record.iter().skip(header.len()).find(|cell| !cell.trim().is_empty()) {
            return Err(rows.build_error(format!(
                "cell {} is beyond the header's {} columns: quote cells that contain the separator",
                quote(cell),
                header.len()
            )));
        }
        let cells = select_cells(&record, indexes);
        has_capitalized_names |= is_capitalized(cells[0]);
        read_row(rows.line, cells).map_err(|message| rows.build_error(message))?;
    }
    // These come last, so that a title that `read_row` refuses has no effect on the other rows.
    for (line, record) in preamble {
        let cells = select_cells(&record, indexes);
        let (name, is_name_only) = (cells[0], cells[1..].iter().all(|cell| cell.is_empty()));
        // A title such as `Inventory` or `2027-01-09` is also a valid name.
        let is_title = validate_name(&name.to_ascii_lowercase()).is_ok()
            && (is_capitalized(name) && !has_capitalized_names
                || !name.contains(char::is_alphabetic));
        let message = if is_header(&record, columns) {
            describe_other_header(header_line)
        } else if is_name_only && is_heading(name, &columns[0]) {
            continue;
        } else if is_name_only && is_title {
            let message = format!(
                "skipped {} as a title: if it is a node, move it below the header",
                quote(name)
            );
            warnings.push(CsvError { line, message });
            continue;
        } else if read_row(line, cells).is_ok() {
            format!("a row is above the header on line {header_line}: move the header to the top")
        } else {
            continue;
        };
        return Err(CsvError { line, message });
    }
    Ok((indexes.map(|index| index.is_some()), warnings))
}

fn is_capitalized(name: &str) -> bool {
    name.starts_with(char::is_uppercase)
}

fn select_cells<const N: usize>(record: &StringRecord, indexes: [Option<usize>; N]) -> [&str; N] {
    indexes.map(|index| {
        unescape_formula(index.and_then(|index| record.get(index)).unwrap_or("").trim())
    })
}

fn is_header(record: &StringRecord, columns: &[Column]) -> bool {
    let mut required = columns.iter().filter(|column| column.is_required);
    required.all(|column| record.iter().any(|cell| is_heading(cell, column)))
}

fn describe_other_header(header_line: usize) -> String {
    format!("this header differs from the one on line {header_line}: use one header for all rows")
}

/// What the header shows about the other rows.
#[derive(Clone, Copy)]
struct Layout {
    name_index: usize,
    column_count: usize,
}

/// The non-empty rows of a file.
struct Rows<'a> {
    text: &'a str,
    reader: Reader<&'a [u8]>,
    delimiter: char,
    /// The line and the offset at which the last row starts.
    line: usize,
    offset: usize,
}

impl<'a> Rows<'a> {
    fn new(text: &'a str, delimiter: u8) -> Self {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true);
        let reader = builder.from_reader(text.as_bytes());
        Self { text, reader, delimiter: delimiter.into(), line: 1, offset: 0 }
    }

    fn read(&mut self, record: &mut StringRecord) -> bool {
        loop {
            let previous_end = self.reader.position().byte() as usize;
            if !self.reader.read_record(record).expect("a flexible reader accepts any UTF-8") {
                return false;
            }
            if record.iter().any(|cell| !cell.trim().is_empty()) {
                // The reader's own line number is that of the end of the previous row.
                let tail = self.text[previous_end..].trim_start_matches(['\r', '\n']);
                let start = self.text.len() - tail.len();
                let skipped = &self.text[self.offset..start];
                self.line +=
                    skipped.matches(['\r', '\n']).count() - skipped.matches("\r\n").count();
                self.offset = start;
                return true;
            }
        }
    }

    /// Returns the text of the last row, without its line ending.
    fn get_row_text(&self) -> &'a str {
        let row = &self.text[self.offset..self.reader.position().byte() as usize];
        row.trim_start_matches('\u{feff}').trim_end_matches(LINE_BREAKS)
    }

    /// Iterates over the lines in the quoted cells of the last row that also read as a row with only a
    /// name. A bare LF between rows that end with CRLF, as spreadsheets write it, starts no such line.
    fn iter_quoted_names(&self, layout: Layout) -> impl Iterator<Item = &'a str> + use<'a> {
        let end = self.reader.position().byte() as usize;
        // The reader stops after the CR of a CRLF. The last row may have no line ending of its own.
        let (previous, current) = (&self.text[..self.offset], &self.text[..end]);
        let is_crlf = match current.ends_with(LINE_BREAKS) {
            true => current.ends_with('\r'),
            false => previous.ends_with("\r\n"),
        };
        let separators = if is_crlf { &LINE_BREAKS[..1] } else { &LINE_BREAKS[..] };
        let row = if layout.name_index == 0 { self.get_row_text() } else { "" };
        (row.split(separators).skip(1))
            .map(|line| line.trim().trim_end_matches('"').trim_end())
            .filter(|name| validate_name(&name.to_ascii_lowercase()).is_ok())
    }

    fn describe_quoted_name(&self, name: &str) -> CsvError {
        self.build_error(format!(
            "read the line {} as a part of a quoted cell: if it is a node, close the quote above it",
            quote(name)
        ))
    }

    /// The reader ends an unclosed quote at the next quote or at the end of the file, which would
    /// drop rows or cells unnoticed. Refuses `record`, the last row, if it can have such a quote.
    fn check_quotes(&self, layout: Layout, record: &StringRecord) -> Result<(), CsvError> {
        let row = self.get_row_text();
        if !self.has_joined_rows(row, record, layout) && !has_unclosed_quote(row, self.delimiter) {
            return Ok(());
        }
        let message = match row.contains(LINE_BREAKS) {
            true => "a quoted cell includes the next rows: close its quote on this line",
            false => "a quoted cell includes the next cells: close its quote",
        };
        Err(self.build_error(message.into()))
    }

    /// Two stray quotes are valid CSV if the second one ends its cell. Returns whether `row`, the
    /// text of `record`, has a line that reads as a row, besides the line of its name.
    fn has_joined_rows(&self, row: &str, record: &StringRecord, layout: Layout) -> bool {
        if !row.contains(LINE_BREAKS) {
            return false;
        }
        let is_padded =
            |text: &str| text.split(self.delimiter).skip(1).all(|it| it.starts_with(' '));
        let iter_multiline_cells = || record.iter().filter(|cell| cell.contains(LINE_BREAKS));
        // A space follows each delimiter inside the multi-line cells, and none between the cells.
        let is_prose = iter_multiline_cells().any(|cell| cell.contains(self.delimiter))
            && iter_multiline_cells().all(is_padded)
            && !record.iter().skip(1).any(|cell| cell.starts_with(' '));
        let is_row = |line: &str| {
            let mut cells = StringRecord::new();
            Rows::new(line, self.delimiter as u8).read(&mut cells);
            let name = cells.get(layout.name_index).unwrap_or_default().trim();
            let has_all_cells = cells.len() >= record.len().min(layout.column_count);
            let has_name = validate_name(&name.to_ascii_lowercase()).is_ok();
            match is_prose {
                true => has_all_cells && has_name && is_padded(line),
                false => has_all_cells || has_name,
            }
        };
        let name_line_index = record
            .iter()
            .take(layout.name_index)
            .flat_map(|cell| cell.matches(LINE_BREAKS))
            .count();
        let lines = row.split(LINE_BREAKS).enumerate();
        let mut other_lines = lines
            .filter(|&(index, line)| index != name_line_index && line.contains(self.delimiter));
        other_lines.any(|(index, line)| match line.rsplit_once('"') {
            Some((before, after)) if index == 0 => is_row(&[before, after].concat()),
            _ => is_row(line),
        })
    }

    fn build_error(&self, message: String) -> CsvError {
        CsvError { line: self.line, message }
    }
}

/// Returns whether a quoted cell of `row` contains `delimiter` or a line break, and does not end
/// with its closing quote.
fn has_unclosed_quote(mut row: &str, delimiter: char) -> bool {
    loop {
        let mut has_separator = false;
        // An escaped quote reads as the end of one quoted part and the start of the next.
        while let Some(tail) = row.strip_prefix('"') {
            let parts = tail.split_once('"');
            has_separator |= parts.map_or(tail, |it| it.0).contains([delimiter, '\r', '\n']);
            let Some((_, rest)) = parts else { return has_separator };
            row = rest;
        }
        let (suffix, next_cells) = row.split_once(delimiter).unwrap_or((row, ""));
        let is_unclosed = has_separator && !suffix.trim().is_empty();
        if is_unclosed || next_cells.is_empty() {
            return is_unclosed;
        }
        row = next_cells;
    }
}

/// Finds the row that names the most `columns` under any delimiter. Returns the rows after it, that
/// row, and the rows before it with their line numbers.
fn find_header<'a>(
    text: &'a str,
    columns: &[Column],
) -> (Rows<'a>, StringRecord, Vec<(usize, StringRecord)>) {
    let mut record = StringRecord::new();
    let (mut best_score, mut best_delimiter, mut best_row_count) = (0, DELIMITERS[0], 1);
    for delimiter in DELIMITERS {
        let mut rows = Rows::new(text, delimiter);
        for row_count in 1..=MAX_PREAMBLE_ROW_COUNT {
            if !rows.read(&mut record) {
                break;
            }
            let is_named = |column: &&Column| record.iter().any(|cell| is_heading(cell, column));
            let score = columns.iter().filter(is_named).count();
            if score > best_score {
                (best_score, best_delimiter, best_row_count) = (score, delimiter, row_count);
            }
        }
    }
    let mut rows = Rows::new(text, best_delimiter);
    let mut preamble = Vec::new();
    for _ in 1..best_row_count {
        rows.read(&mut record);
        preamble.push((rows.line, record.clone()));
    }
    rows.read(&mut record);
    (rows, record, preamble)
}

fn is_heading(cell: &str, column: &Column) -> bool {
    column.headings.iter().any(|heading| fold_heading(heading).eq(fold_heading(cell)))
}

/// Headings compare only by letters and digits, without regard to case.
fn fold_heading(text: &str) -> impl Iterator<Item = char> {
    text.chars().filter(|c| c.is_alphanumeric()).map(|c| c.to_ascii_lowercase())
}

fn locate_columns<const N: usize>(
    header: &StringRecord,
    columns: &[Column; N],
) -> Result<[Option<usize>; N], String> {
    let mut indexes = [None; N];
    for (column, index) in columns.iter().zip(&mut indexes) {
        let heading = column.headings[0];
        let mut matches = (0..header.len()).filter(|&index| is_heading(&header[index], column));
        *index = matches.next();
        if let Some((first, second)) = index.zip(matches.next()) {
            let (first, second) = (quote(&header[first]), quote(&header[second]));
            return Err(format!("columns {first} and {second} both mean {heading:?}: rename one"));
        }
        if index.is_some() {
            continue;
        }
        let is_typo = |cell: &&str| {
            let word = cell.trim().to_lowercase();
            !COMMON_HEADINGS.contains(&&*word) && find_similar(&word, [heading]).is_some()
        };
        if let Some(cell) = header.iter().find(is_typo) {
            return Err(format!("unknown column {}: did you mean {heading:?}?", quote(cell)));
        }
        if column.is_required {
            let expected = columns.each_ref().map(|column| column.headings[0]).join(",");
            return Err(format!("missing column {heading:?}: expected the header row {expected}"));
        }
    }
    Ok(indexes)
}

/// Formats a CSV file. A cell that a spreadsheet would evaluate gets a leading apostrophe.
pub fn write_table<'a>(
    header: impl IntoIterator<Item = &'a str>,
    rows: impl IntoIterator<Item = impl AsRef<[String]>>,
) -> String {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(header).expect("a Vec accepts writes");
    for row in rows {
        let cells = smallvec::SmallVec::<[_; 12]>::from_iter(
            row.as_ref().iter().map(|cell| escape_formula(cell)),
        );
        writer
            .write_record(cells.iter().map(|cell| cell.as_bytes()))
            .expect("each row has a cell for each heading");
    }
    let bytes = writer.into_inner().expect("a Vec accepts writes");
    String::from_utf8(bytes).expect("the cells are UTF-8")
}

fn is_formula(cell: &str) -> bool {
    cell.starts_with(['\t', '\r']) || cell.trim_start().starts_with(['=', '+', '-', '@'])
}

fn unescape_formula(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|it| is_formula(it)).unwrap_or(cell)
}

fn escape_formula(cell: &str) -> Cow<'_, str> {
    if is_formula(cell) { Cow::Owned(format!("'{cell}")) } else { Cow::Borrowed(cell) }
}
