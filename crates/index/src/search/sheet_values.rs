//! Reads the keys, their digests or the numbers that matches have in fields with columns. Only the values that those rows use are decoded.

use std::ops::Range;

use futures::future::try_join_all;
use tidewrack_spans::otlp::{STATUS_MESSAGE, Value};
use tidewrack_spans::query::Fields;
use tidewrack_spans::text::Number;

use super::Reader;
use super::batches::Digests;
use super::by_field::Goal;
use super::cells::{Numbered, Sheet};
use crate::budget::{Claim, Pace};
use crate::codec::Cursor;
use crate::names::NameList;
use crate::sheet::Entries;
use crate::sheet::entry::{self, Stored};
use crate::{Io, Result, scalar};

/// What a batch of rows has of one input.
pub(super) struct SheetValues {
    /// For each row, the number of its values.
    pub items: Vec<u32>,
    /// Where those start among the keys, the digests or the numbers, whichever were asked for, and where the last end.
    starts: Vec<u32>,
    keys: NameList,
    digests: Vec<u128>,
    /// For the keys.
    claimed: usize,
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
            all = all.join(more, &mut joining).await?;
        }

        let Numbered { items, entries } = all;
        claim.grow(4 * (entries.len() as usize + 2))?;
        let (starts, keys, digests, numbers) = (vec![0], NameList::default(), Vec::new(), Vec::new());
        let (mut read, mut pace) = (SheetValues { items, starts, keys, digests, claimed: 0, numbers }, Pace::default());
        read.starts.reserve_exact(entries.len() as usize + 1);
        if fields.name() == STATUS_MESSAGE {
            read.add(Value::Omitted, goal, claim)?;
        }
        read.end_item();
        for entry in entries.iter() {
            let mut rest = Cursor(entry);
            while let Some(value) = entry::next(&mut rest)? {
                match (value, goal) {
                    _ if fields.has_path() => {
                        fields.at_path(value.json()?).try_for_each(|held| read.add(held.value(), goal, claim))?;
                    }
                    (Stored::Text(_) | Stored::Abridged { .. }, Goal::Numbers { .. }) => {}
                    (Stored::Text(text), Goal::Digests) => read.add_digest(scalar::digest(text), claim)?,
                    (Stored::Abridged { digest, .. }, Goal::Digests) => read.add_digest(digest, claim)?,
                    _ => read.add(value.value()?, goal, claim)?,
                }
            }
            read.end_item();
            pace.spent(30 + if fields.has_path() { 100 + 3 * entry.len() } else { entry.len() }).await;
        }
        Ok(read)
    }

    /// Where the values of the item in hand start.
    #[inline]
    fn first(&self) -> u32 {
        self.starts[self.starts.len() - 1]
    }

    #[inline]
    fn end_item(&mut self) {
        self.starts.push(self.keys.len() + (self.digests.len() + self.numbers.len()) as u32);
    }

    #[inline]
    fn add(&mut self, value: Value, goal: Goal, claim: &mut Claim<'_, impl Io>) -> Result<()> {
        if let Goal::Numbers { .. } = goal {
            claim.reserve(&mut self.numbers, 1)?;
            self.numbers.extend(value.number());
        } else if let Some(key) = scalar::key(value) {
            if goal == Goal::Digests {
                self.add_digest(scalar::digest_of_key(&key), claim)?;
            } else if (self.first()..self.keys.len()).all(|it| self.keys.get(it) != key) {
                self.keys.push(&key);
                // The list is copied as it doubles.
                let needed = 3 * self.keys.memory();
                claim.grow(needed - std::mem::replace(&mut self.claimed, needed))?;
            }
        }
        Ok(())
    }

    #[inline]
    fn add_digest(&mut self, digest: u128, claim: &mut Claim<'_, impl Io>) -> Result<()> {
        if !self.digests[self.first() as usize..].contains(&digest) {
            claim.reserve(&mut self.digests, 1)?;
            self.digests.push(digest);
        }
        Ok(())
    }

    /// If those were asked for.
    pub fn into_digests(self) -> Digests {
        Digests { items: self.items, starts: self.starts, all: self.digests }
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
    pub fn keys(&self, row: usize) -> impl ExactSizeIterator<Item = &str> {
        self.of(row).map(|key| self.keys.get(key))
    }

    #[inline]
    pub fn numbers(&self, row: usize) -> &[Number] {
        let Range { start, end } = self.of(row);
        &self.numbers[start as usize..end as usize]
    }
}
