//! Reads the keys and the numbers that matches have in fields with columns. Only the values that those rows use are decoded.

use std::ops::Range;

use futures::future::try_join_all;
use tidewrack_spans::otlp::STATUS_MESSAGE;
use tidewrack_spans::query::Fields;
use tidewrack_spans::text::Number;

use super::Reader;
use super::by_field::Goal;
use super::cells::{Numbered, Sheet};
use crate::budget::{Claim, Pace};
use crate::codec::Cursor;
use crate::names::NameList;
use crate::sheet::Entries;
use crate::sheet::entry::{self, Stored};
use crate::{Result, scalar};

/// What a batch of rows has of one input.
pub(super) struct SheetValues {
    /// For each row, the number of its values.
    pub items: Vec<u32>,
    /// Where those start among the keys or the numbers, whichever were asked for, and where the last end.
    starts: Vec<u32>,
    keys: NameList,
    numbers: Vec<Number>,
}

impl SheetValues {
    /// For rising rows whose cells all tell.
    pub async fn read<R: Reader>(
        reader: &R,
        (sheet, rows): (&Sheet, &[u32]),
        (fields, goal): (&Fields, Goal),
        claim: &mut Claim<'_, R::Io>,
    ) -> Result<SheetValues> {
        let read = async |column: usize| {
            let mut claim = Claim::new(reader.io(), 4 * rows.len())?;
            let numbered = Numbered::read(reader, (&sheet.columns[column].1, rows), goal == Goal::Keys, &mut claim);
            numbered.await.map(|numbered| (numbered, claim))
        };
        let (columns, _claims): (Vec<_>, Vec<_>) =
            try_join_all(Vec::from_iter((0..sheet.columns.len()).map(read))).await?.into_iter().unzip();
        let (mut columns, mut joining) = (columns.into_iter(), Claim::empty(reader.io()));
        let mut all =
            columns.next().unwrap_or_else(|| Numbered { items: vec![0; rows.len()], entries: Entries::default() });
        for more in columns {
            all = all.join(&more, &mut joining).await?;
        }

        let Numbered { items, entries } = all;
        claim.grow(4 * (entries.len() as usize + 2))?;
        let (mut keys, mut numbers, mut pace) = (NameList::default(), Vec::new(), Pace::default());
        if goal == Goal::Keys && fields.name() == STATUS_MESSAGE {
            keys.push("");
        }
        let mut starts = Vec::with_capacity(entries.len() as usize + 2);
        starts.extend([0, keys.len()]);
        let mut claimed = 0;
        for number in 0..entries.len() {
            let (mut rest, first) = (Cursor(entries.get(number)), keys.len());
            while let Some(value) = entry::next(&mut rest)? {
                match (value, goal) {
                    (Stored::Number(number), Goal::Numbers { .. }) => {
                        claim.reserve(&mut numbers, 1)?;
                        numbers.push(number);
                    }
                    (Stored::Text(_), Goal::Numbers { .. }) => {}
                    (_, Goal::Keys) => {
                        let key =
                            scalar::key(value.value()?).filter(|key| (first..keys.len()).all(|it| keys.get(it) != key));
                        key.into_iter().for_each(|key| keys.push(&key));
                        // The list is copied as it doubles.
                        let needed = 3 * keys.memory();
                        claim.grow(needed - std::mem::replace(&mut claimed, needed))?;
                        pace.spent(80).await;
                    }
                }
            }
            starts.push(keys.len() + numbers.len() as u32);
            pace.spent(10).await;
        }
        Ok(SheetValues { items, starts, keys, numbers })
    }

    /// How many distinct items there may be.
    pub fn len(&self) -> usize {
        self.starts.len() - 1
    }

    #[inline]
    fn of(&self, row: usize) -> Range<u32> {
        let item = self.items[row] as usize;
        self.starts[item]..self.starts[item + 1]
    }

    /// A row's keys, each once.
    pub fn keys(&self, row: usize) -> impl Iterator<Item = &str> {
        self.of(row).map(|key| self.keys.get(key))
    }

    #[inline]
    pub fn numbers(&self, row: usize) -> &[Number] {
        let Range { start, end } = self.of(row);
        &self.numbers[start as usize..end as usize]
    }
}
