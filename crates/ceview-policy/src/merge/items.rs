//! Splits a valid HuJSON container into its members and comments, and joins them again.

/// An element, a property or a comment.
#[derive(Clone, Copy)]
pub struct Item<'a> {
    /// The white space and the comma before it.
    pub lead: &'a str,
    /// Empty, or the name of a property and everything up to its value.
    pub head: &'a str,
    pub body: &'a str,
}

impl<'a> Item<'a> {
    pub fn is_comment(&self) -> bool {
        self.body.starts_with('/')
    }

    /// Returns the name of a property with its quotes, and otherwise an empty string.
    pub fn get_name(&self) -> &'a str {
        &self.head[..if self.head.is_empty() { 0 } else { skip_token(self.head.as_bytes(), 0) }]
    }
}

/// Returns the items of `text`, which is between the brackets of a container, and the text after them.
pub fn split_items(text: &str, has_names: bool) -> (Vec<Item<'_>>, &str) {
    let (bytes, mut items, mut end) = (text.as_bytes(), Vec::new(), 0);
    let skip_space = |start: usize| {
        let is_space = |it: char| it.is_whitespace() || matches!(it, ',' | ':' | '\u{feff}');
        text.len() - text[start..].trim_start_matches(is_space).len()
    };
    loop {
        let start = skip_space(end);
        let Some(&first) = bytes.get(start) else { return (items, &text[end..]) };
        let mut body_start = start;
        if has_names && first == b'"' {
            body_start = skip_space(skip_token(bytes, start));
            while bytes.get(body_start) == Some(&b'/') {
                body_start = skip_space(skip_token(bytes, body_start));
            }
        }
        let lead = &text[end..start];
        end = skip_token(bytes, body_start);
        items.push(Item { lead, head: &text[start..body_start], body: &text[body_start..end] });
    }
}

/// Returns `value` without its white space and trailing commas. A comment keeps its words.
pub fn strip_layout(value: &str) -> String {
    let (bytes, mut output, mut index) = (value.as_bytes(), String::with_capacity(value.len()), 0);
    while let Some(character) = value[index..].chars().next() {
        let end = match character {
            '"' | '/' => skip_token(bytes, index),
            _ => index + character.len_utf8(),
        };
        let token = &value[index..end];
        match character {
            '/' => token.split_whitespace().for_each(|word| output.extend([word, "\n"])),
            ']' | '}' if output.ends_with(',') => output.replace_range(output.len() - 1.., token),
            _ if character.is_whitespace() => {}
            _ => output.push_str(token),
        }
        index = end;
    }
    output
}

/// Returns the end of the comment or the value that starts at `index`.
fn skip_token(bytes: &[u8], mut index: usize) -> usize {
    let find = |start: usize, is_end: fn(&[u8]) -> bool| {
        (start..bytes.len()).find(|&it| is_end(&bytes[it..])).unwrap_or(bytes.len())
    };
    let mut depth = 0_usize;
    while let Some(&byte) = bytes.get(index) {
        index += 1;
        match byte {
            b'"' => {
                while let Some(&byte) = bytes.get(index) {
                    index += 1 + usize::from(byte == b'\\');
                    if byte == b'"' {
                        break;
                    }
                }
            }
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.saturating_sub(1),
            b'/' if bytes.get(index) == Some(&b'*') => {
                index = find(index + 1, |it| it.starts_with(b"*/")) + 2;
            }
            b'/' => index = find(index, |it| it.starts_with(b"\n") || it.starts_with(b"\r\n")),
            _ if depth == 0 => {
                index =
                    find(index, |it| !(it[0].is_ascii_alphanumeric() || b"+-.".contains(&it[0])));
            }
            _ => {}
        }
        if depth == 0 {
            break;
        }
    }
    index.min(bytes.len())
}

/// Joins items from several texts, and corrects the commas and line breaks between them.
#[derive(Default)]
pub struct ItemWriter {
    output: String,
    /// The end of the last member, if no comma follows it yet.
    comma_offset: Option<usize>,
    is_in_line_comment: bool,
}

impl ItemWriter {
    pub fn write_item(&mut self, item: Item<'_>) {
        self.write_lead(item.lead);
        if let Some(offset) = self.comma_offset.take_if(|_| !item.is_comment()) {
            self.output.insert(offset, ',');
        }
        self.output.extend([item.head, item.body]);
        self.is_in_line_comment = item.body.starts_with("//");
        if !item.is_comment() {
            self.comma_offset = Some(self.output.len());
        }
    }

    pub fn finish(mut self, tail: &str) -> String {
        self.write_lead(tail);
        self.output
    }

    fn write_lead(&mut self, mut lead: &str) {
        if let Some((before, after)) = lead.split_once(',') {
            match self.comma_offset.take() {
                Some(offset) if self.is_in_line_comment => self.output.insert(offset, ','),
                Some(_) => self.output.extend([before, ","]),
                None => {}
            }
            lead = after;
        }
        if self.is_in_line_comment && !lead.contains('\n') {
            self.output.push('\n');
        }
        self.output.push_str(lead);
    }
}
