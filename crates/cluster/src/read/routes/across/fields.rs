//! The field names of several teams. Each team is read once, and all their names are merged on disk before the first page is sent.

use std::sync::Arc;

use futures::FutureExt;
use tidewrack_engine::Work;

use super::fan_out::{cost, fan_out};
use crate::{
    Covered, FieldCursor,
    base::fault::Outcome,
    read::{
        Reading,
        memory::{Room, Spill},
        routes::fields::{FieldPages, Next},
    },
};

/// A page ends once its names take so many bytes.
const PAGE: usize = 1 << 20;

impl Reading {
    /// See [`Node::fields_across`](crate::Node::fields_across).
    pub async fn fields_across(
        self: &Arc<Self>,
        covered: &Covered,
        work: &Work,
        cursor: FieldCursor,
    ) -> Outcome<(Vec<String>, Option<FieldCursor>)> {
        match cursor.0 {
            Next::Gathered(pages) => pages.take_first(),
            Next::From(first) => self.gather_fields_across(covered, work, &first).await?.take_first(),
        }
    }

    async fn gather_fields_across(
        self: &Arc<Self>,
        covered: &Covered,
        work: &Work,
        first: &str,
    ) -> Outcome<FieldPages> {
        let scratch = self.scratch();
        let all = &Spill::<String>::new(&scratch, Room::new(&self.cx.engine, work, 0));
        let add = async move |mut pages: FieldPages| {
            while let Some(names) = pages.pop()? {
                all.add(names.into_iter().map(|name| (name, 1)).collect()).await?;
            }
            Outcome::Ok(())
        };
        let ask = |team| {
            let caller = covered.part(team);
            let work = work.reading(caller.team);
            // A team that has added some names must not be asked again, so a failure to add the rest is its answer.
            async move { Ok(add(self.gather_fields(&caller, &work, first.to_owned()).await?).await) }.boxed()
        };
        let costs = covered.teams.iter().map(|team| cost(team, 0, true)).enumerate().collect();
        fan_out(costs, ask, |_, added| added.unwrap_or(Ok(()))).await?;
        self.views.across_key(&covered.caller).await?;

        let (mut merged, mut pages) = (all.merged().await?, FieldPages::new(self));
        let (mut page, mut bytes) = (Vec::new(), 0);
        while let Some((name, _)) = merged.next().await? {
            if bytes >= PAGE {
                pages.push(&std::mem::take(&mut page))?;
                bytes = 0;
            }
            bytes += size_of::<String>() + name.len();
            page.push(name);
        }
        pages.push(&page)?;
        Ok(pages)
    }
}
