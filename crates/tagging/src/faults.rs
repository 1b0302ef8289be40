//! Gathers what is wrong with a manifest, so that its author can mend much of it at once.

use crate::{Error, Result};

/// So many are reported.
pub const MAX_FAULTS: usize = 20;

/// The earliest faults, in the order of their rows.
#[derive(Default)]
pub struct Faults(Vec<Error>);

impl Faults {
    pub fn add(&mut self, error: Error) {
        let row = |error: &Error| match error {
            Error::Row { row, .. } | Error::File { row, .. } => *row,
            _ => u64::MAX,
        };
        match error {
            Error::Several(all) => all.into_iter().for_each(|it| self.add(it)),
            error => self.0.insert(self.0.partition_point(|it| row(it) <= row(&error)), error),
        }
        self.0.truncate(MAX_FAULTS + 1);
    }

    /// Whether it has more than will be reported, so that looking further is of no use.
    pub fn is_full(&self) -> bool {
        self.0.len() > MAX_FAULTS
    }

    pub fn into_result(mut self) -> Result<()> {
        if self.is_full() {
            self.0[MAX_FAULTS] = Error::More;
        }
        match self.0.len() {
            0 => Ok(()),
            1 => Err(self.0.remove(0)),
            _ => Err(Error::Several(self.0)),
        }
    }
}

impl FromIterator<Error> for Faults {
    fn from_iter<I: IntoIterator<Item = Error>>(errors: I) -> Self {
        let mut faults = Self::default();
        errors.into_iter().for_each(|error| faults.add(error));
        faults
    }
}
