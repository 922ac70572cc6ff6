//! The table of field names. A block is `zstd(count:varint  name:bytes*)`, and its key is its first name's number.

use std::ops::Range;

use bytes::Bytes;

use super::{SegmentReader, SegmentWriter, Table};
use crate::budget::Claim;
use crate::codec::{Cursor, decompress, put_bytes, put_len, utf8};
use crate::threshold::Threshold;
use crate::{Io, Output, Result};

const BLOCK: Threshold = Threshold::new(32 << 10, 8);

/// Takes names in order of number.
#[derive(Debug, Default)]
pub(crate) struct FieldWriter {
    names: Vec<u8>,
    first: u32,
    count: u32,
}

impl FieldWriter {
    pub fn push(&mut self, writer: &mut SegmentWriter<'_, impl Output>, name: &str) {
        if self.names.len() >= BLOCK.get() {
            self.flush(writer);
        }
        put_bytes(&mut self.names, name.as_bytes());
        self.count += 1;
        writer.keys.add_field(name);
        writer.tables.nanos += 100 + name.len();
    }

    /// Writes the open block. The table has one even if there are no names.
    pub(super) fn flush(&mut self, writer: &mut SegmentWriter<'_, impl Output>) {
        let mut block = Vec::new();
        put_len(&mut block, (self.count - self.first) as usize);
        block.append(&mut self.names);
        let first = std::mem::replace(&mut self.first, self.count);
        let stored = writer.tables.add_compressed(Table::Fields, first, &block, None);
        let layout = &mut writer.tables.segment.layout;
        layout.fields_len = layout.fields_len.saturating_add(stored as u32);
        layout.names_len = layout.names_len.saturating_add(block.len() as u32);
    }
}

/// Calls `each` with the number and name of a decompressed block's fields.
pub(crate) fn read_names(raw: &[u8], first: u32, mut each: impl FnMut(u32, &str) -> Result<()>) -> Result<()> {
    let mut names = Cursor(raw);
    (0..names.count()? as u32).try_for_each(|at| each(first.wrapping_add(at), utf8(names.bytes()?)?))
}

impl<I: Io> SegmentReader<'_, I> {
    /// Calls `each` with all the fields of the blocks that hold these numbers.
    pub(super) async fn visit_field_blocks(
        &self,
        numbers: &[Range<u32>],
        mut each: impl FnMut(u32, &str) -> Result<usize> + Send,
    ) -> Result<()> {
        let index = self.footer.index(Table::Fields);
        let (mut raw, mut claim) = (Vec::new(), Claim::empty(self.io));
        let open = |block, frame: &Bytes| {
            let mut nanos = index.raw_len(block)?;
            claim.cover(2 * nanos)?;
            raw.clear();
            decompress(frame, nanos, &mut raw)?;
            read_names(&raw, index.key(block), |number, name| each(number, name).map(|spent| nanos += spent))?;
            Ok(nanos)
        };
        self.visit_paced(Table::Fields, &index.covering(numbers), open).await
    }
}
