//! Finds out whether a segment holds a trace, which is how a deletion knows what to rewrite.

use tidewrack_spans::TraceId;

use super::{RowBlock, Segment, SegmentReader, Table};
use crate::budget::Claim;
use crate::{Io, Result};

/// The first block nearly always settles it.
const BLOCKS_PER_ROUND: usize = 4;

impl Segment {
    /// Whether it has a copy, standing or replaced, of any span of the traces, which are sorted.
    pub async fn holds_any(&self, io: &impl Io, traces: &[TraceId]) -> Result<bool> {
        let _claim = Claim::new(io, size_of_val(traces))?;
        let (reader, mut found) = (SegmentReader::open(io, self).await?, false);
        // The table of traces has only 32 bits of each, so 50,000 others would find a match in one large segment in six.
        let mut blocks = reader.trace_blocks(traces).await?;
        blocks.sort_unstable();
        blocks.dedup();
        for blocks in blocks.chunks(BLOCKS_PER_ROUND) {
            let look = |_, bytes: &bytes::Bytes| {
                let block = RowBlock::read(bytes)?;
                for row in 0..block.rows() {
                    found |= traces.binary_search(&block.row(row)?.key.trace).is_ok();
                }
                Ok(())
            };
            reader.visit(Table::Rows, blocks, look).await?;
            if found {
                break;
            }
        }
        Ok(found)
    }
}
