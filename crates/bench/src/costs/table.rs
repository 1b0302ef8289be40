//! The table as Markdown, and how a measured row differs from the one that is written down.

use std::fmt;

use anyhow::{Context, Result, ensure};

const COLUMNS: [&str; 5] = ["Round trips", "Records", "Commits", "Nodes", "FUSE requests"];
/// Stands between a count beside few idle mounts and another beside many.
const GROWS: &str = ", grows to ";

/// In the order of [`COLUMNS`]. Round trips can come in halves.
pub type Counts = [f64; COLUMNS.len()];

#[derive(Debug, PartialEq)]
pub struct Row {
    pub operation: String,
    pub way: String,
    /// Beside few idle mounts, and beside many, if that is known.
    pub few: Counts,
    pub many: Option<Counts>,
}

pub fn head() -> String {
    format!("| Operation | Way in | {} |\n|---|---|{}", COLUMNS.join(" | "), "---|".repeat(COLUMNS.len()))
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.start())?;
        self.few.iter().zip(self.many.unwrap_or(self.few)).try_for_each(|(few, many)| match *few == many {
            true => write!(f, " {few} |"),
            false => write!(f, " {few}{GROWS}{many} |"),
        })
    }
}

impl Row {
    fn start(&self) -> String {
        format!("| `{}` | {} |", self.operation, self.way)
    }

    /// In place of the row with the same operation and way in, or else at the end of the table.
    pub fn put_in(&self, document: &str) -> Result<String> {
        let (head, row) = (head(), self.to_string());
        let (before, table) =
            document.split_once(&format!("{head}\n")).context("the file has no table of costs")?;
        let mut lines = Vec::from_iter(table.lines());
        let end = lines.iter().take_while(|line| line.starts_with('|')).count();
        match lines[..end].iter().position(|line| line.starts_with(&self.start())) {
            Some(place) => lines[place] = &row,
            None => lines.insert(end, &row),
        }
        Ok(format!("{before}{head}\n{}\n", lines.join("\n")))
    }

    /// The one in `document` with the same operation and way in.
    fn written_in(&self, document: &str) -> Result<Self> {
        let start = self.start();
        let rest =
            document.lines().find_map(|line| line.strip_prefix(&start)).context("the table lacks it")?;
        let cells = Vec::from_iter(rest.trim_end().split_terminator('|').map(str::trim));
        ensure!(
            cells.len() == COLUMNS.len(),
            "its row has {} counts, and not {}",
            cells.len(),
            COLUMNS.len()
        );
        let (mut few, mut many) = (Counts::default(), Counts::default());
        for (column, cell) in cells.into_iter().enumerate() {
            let number = |text: &str| text.parse().with_context(|| format!("{cell:?} is no count"));
            let (first, second) = cell.split_once(GROWS).unwrap_or((cell, cell));
            (few[column], many[column]) = (number(first)?, number(second)?);
        }
        Ok(Self { operation: self.operation.clone(), way: self.way.clone(), few, many: Some(many) })
    }

    /// A line for each count that isn't as `document` has it.
    pub fn differences(&self, document: &str) -> Vec<String> {
        let about = format!("`{}` by {}", self.operation, self.way);
        let written = match self.written_in(document) {
            Ok(written) => written,
            Err(why) => return vec![format!("{about}: {why}")],
        };
        let difference = |(column, name): (usize, &str)| {
            let among_many =
                self.many.zip(written.many).map(|(is, was)| (is, was, " beside many idle mounts"));
            let mut both = [(self.few, written.few, "")].into_iter().chain(among_many);
            let (is, was, place) = both.find(|(is, was, _)| is[column] != was[column])?;
            let (is, was) = (is[column], was[column]);
            let (verb, advice) = match is > was {
                true => ("rose", "Take the cost out, or else write it down and say why in the changelog"),
                false => ("fell", "Write that down"),
            };
            Some(format!("{about}: \"{name}\" {verb} from {was} to {is}{place}. {advice}"))
        };
        COLUMNS.into_iter().enumerate().filter_map(difference).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(round_trips: f64, nodes: f64) -> Row {
        let (few, many) = ([round_trips, 1.0, 1.0, 2.0, 9.0], Some([round_trips, 1.0, 1.0, nodes, 9.0]));
        Row { operation: "rename-dir".into(), way: "mount".into(), few, many }
    }

    #[test]
    fn a_saved_row_replaces_its_own_or_ends_the_table() {
        let page = |rows: String| format!("Text.\n\n{}\n{rows}\nMore.\n", head());
        let (old, new) = (row(5.0, 101.0), row(4.0, 2.0));
        let other = Row { way: "library".into(), ..row(1.0, 2.0) };
        let both = other.put_in(&page(format!("{old}\n"))).unwrap();
        assert_eq!(new.put_in(&both).unwrap(), page(format!("{new}\n{other}\n")));
        assert!(new.put_in("Text.").is_err());
    }

    #[test]
    fn a_row_is_held_to_what_is_written_whichever_way_it_moves() {
        let document = format!("Text.\n\n{}\n{}\n", head(), row(4.5, 101.0));
        assert!(document.contains("| 4.5 | 1 | 1 | 2, grows to 101 | 9 |"));
        assert_eq!(row(4.5, 101.0).differences(&document), [""; 0]);
        assert_eq!(Row { many: None, ..row(4.5, 0.0) }.differences(&document), [""; 0]);
        for (measured, said) in [
            (row(5.0, 101.0), "\"Round trips\" rose from 4.5 to 5."),
            (row(4.0, 101.0), "\"Round trips\" fell from 4.5 to 4."),
            (row(4.5, 102.0), "\"Nodes\" rose from 101 to 102 beside many"),
            (row(4.5, 2.0), "\"Nodes\" fell from 101 to 2 beside many"),
            (Row { way: "library".into(), ..row(4.5, 101.0) }, "the table lacks it"),
        ] {
            let differences = measured.differences(&document);
            assert!(matches!(&differences[..], [only] if only.contains(said)), "{differences:?}");
        }
    }
}
