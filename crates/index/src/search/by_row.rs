//! Decides the conditions on `@span` fields. A span's row tells them, so neither its recipe nor its text is read.

use std::sync::Arc;

use tidewrack_spans::Status;
use tidewrack_spans::otlp::Value;
use tidewrack_spans::query::{Header, Inspection, Pacer, SpanField, Test, Tester};

use super::inspect::Slices;
use super::plan::{Leaf, Plan};
use super::{Bits, Findings, Gate, Reader, Sifted, Subject};
use crate::budget::Claim;
use crate::recipe::Owner;
use crate::row::Row;
use crate::{Filter, Result};

#[derive(Debug, Clone)]
pub(super) struct RowPlan {
    field: SpanField,
    test: Arc<Test>,
    /// The rows that pass and those that may, among those that the gate admits, if a column tells.
    pub sifted: Option<Arc<Sifted>>,
    /// The number that its witnesses have, if snippets may need it.
    pub shown: Option<u32>,
}

impl RowPlan {
    /// `None` unless it is about a `@span` field.
    pub fn new(inspection: &Inspection, sifted: Option<Arc<Sifted>>, shown: Option<u32>) -> Option<RowPlan> {
        let field = inspection.fields.span_field()?;
        // A row that is sure from the start would have no witness.
        let doubted = |sifted: Arc<Sifted>| {
            let mut unknown = sifted.unknown.clone();
            unknown.unite(&sifted.admitted);
            Arc::new(Sifted { admitted: Bits::default(), unknown })
        };
        let sifted = if shown.is_some() { sifted.map(doubted) } else { sifted };
        Some(RowPlan { field, test: Arc::new(inspection.test.clone()), sifted, shown })
    }
}

/// What the column of labels says of a test of `@span.status`.
pub(super) async fn sift_statuses(reader: &impl Reader, gate: &Gate<'_>, test: &Test) -> Result<Option<Sifted>> {
    let none = || Bits::with_size(reader.rows());
    let (mut either, mut tester) = (Sifted { admitted: none(), unknown: none() }, Tester::new(test));
    for status in [Status::Unset, Status::Ok, Status::Error] {
        if tester.accepts(Value::Text { text: status.name(), at: 0 }, &mut Slices::new(reader.io())).await? {
            let filter = &Filter { status: Some(status), ..Filter::default() };
            let Some(sifted) = reader.sift(&Gate { filter, times: gate.times.clone(), ..*gate }).await? else {
                return Ok(None);
            };
            either.admitted.unite(&sifted.admitted);
            either.unknown.unite(&sifted.unknown);
        }
    }
    Ok(Some(either))
}

/// Leaves no such leaf unsure of these rows, which are in either order of key.
pub(super) async fn settle<R: Reader>(
    reader: &R,
    plan: &Plan,
    findings: &mut Findings<'_, R::Io>,
    unsure: &[(Subject, Owner)],
) -> Result<()> {
    let _claim = Claim::new(reader.io(), (size_of::<Header>() + 8) * unsure.len())?;
    let is_open = |subject| plan.of_rows().any(|(leaf, _)| findings.leaves[leaf].is_unsure(subject));
    let rows = unsure.iter().filter_map(|&(subject, _)| if let Subject::Row(row) = subject { Some(row) } else { None });
    let rows = Vec::from_iter(rows.filter(|&row| is_open(Subject::Row(row))));
    let (mut headers, mut slices) = (Vec::with_capacity(rows.len()), Slices::new(reader.io()));
    reader.visit_rows(&rows, |_, row: &Row| headers.push(row.header())).await?;
    for (leaf, RowPlan { field, test, .. }) in plan.of_rows() {
        let mut tester = Tester::new(test);
        for (subject, &header) in rows.iter().copied().map(Subject::Row).zip(&headers) {
            if findings.leaves[leaf].is_unsure(subject) {
                if tester.accepts(field.of(header).value(), &mut slices).await? {
                    findings.prove(leaf, subject, 0, Some(0));
                }
                findings.leaves[leaf].maybe.remove(subject);
            }
            slices.spent(50, 0).await?;
        }
    }
    Ok(())
}

impl Plan {
    pub fn of_rows(&self) -> impl Iterator<Item = (usize, &RowPlan)> {
        self.leaves.iter().enumerate().filter_map(|(index, leaf)| match leaf {
            Leaf::Row(plan) => Some((index, plan)),
            _ => None,
        })
    }
}
