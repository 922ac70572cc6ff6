//! The keys and the measures of groups of spans, as an `aggregate` and a [`HAVING`](super::Having) name them.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Fields, QueryError};

const MAX_DECIMALS: usize = 15;
const STATISTICS: [(&str, Statistic); 4] =
    [("sum", Statistic::Sum), ("min", Statistic::Min), ("max", Statistic::Max), ("avg", Statistic::Avg)];
const WITHOUT_FIELDS: [(&str, Measure); 5] = [
    ("spans", Measure::Spans),
    ("traces", Measure::Traces),
    ("first", Measure::First),
    ("last", Measure::Last),
    ("duration_ms", Measure::Duration),
];

/// What a span has values of.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Dimension {
    /// Its service.
    Service,
    /// Its name.
    Name,
    /// The interval of so many nanoseconds in which it starts.
    Time(u64),
    /// Some fields.
    Fields(Fields),
}

/// Something that is worked out for a group.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Measure {
    /// The number of its spans.
    Spans,
    /// The number of their traces. Equal ids in two teams are two traces.
    Traces,
    /// The number of their distinct values.
    Distinct(Dimension),
    /// A statistic of their integers and doubles in some fields.
    Of(Fields, Statistic),
    /// The one with the least key. Format 7 added this and the rest.
    First,
    /// The one with the greatest.
    Last,
    /// The milliseconds from their earliest start to their latest end, or 0.
    Duration,
}

/// One number that stands for many.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Statistic {
    /// Their sum.
    Sum,
    /// The least.
    Min,
    /// The greatest.
    Max,
    /// Their mean.
    Avg,
    /// The one whose rank is this fraction of their count, rounded up. It is above 0 and below 1.
    Quantile(u64, u64),
}

impl Dimension {
    /// Its status, by [`name`](crate::Status::name).
    pub fn status() -> Dimension {
        Dimension::Fields(Fields::unquoted("span.status"))
    }

    /// Its trace, in hex.
    pub fn trace() -> Dimension {
        Dimension::Fields(Fields::unquoted("span.trace_id"))
    }

    /// Its fields, if it is of some.
    pub fn fields(&self) -> Option<&Fields> {
        if let Dimension::Fields(fields) = self { Some(fields) } else { None }
    }
}

impl Measure {
    /// The one that a text such as `sum(@tokens)` names, if any.
    pub fn parse(text: &str) -> Result<Option<Measure>, QueryError> {
        Ok(match Fields::applied(text)? {
            Some(("distinct", fields)) => Some(Measure::Distinct(Dimension::Fields(fields))),
            Some((name, fields)) => Statistic::named(name)
                .map(|statistic| fields.for_numbers().map(|it| Measure::Of(it, statistic)))
                .transpose()?,
            None => WITHOUT_FIELDS.into_iter().find_map(|(name, measure)| (name == text).then_some(measure)),
        })
    }

    /// Those that it is of.
    pub fn fields(&self) -> Option<&Fields> {
        match self {
            Measure::Distinct(dimension) => dimension.fields(),
            Measure::Of(fields, _) => Some(fields),
            _ => None,
        }
    }

    /// Whether its value is a span, and no number.
    pub fn is_span(&self) -> bool {
        matches!(self, Measure::First | Measure::Last)
    }
}

impl Fields {
    /// The name and the fields of a text such as `sum(@tokens)`.
    pub fn applied(text: &str) -> Result<Option<(&str, Fields)>, QueryError> {
        let Some((name, inner)) = text.strip_suffix(')').and_then(|text| text.split_once('(')) else { return Ok(None) };
        let field = inner.strip_prefix('@').or(inner.starts_with("~\"").then_some(inner)).filter(|it| !it.is_empty());
        field.map(|field| Ok((name, Fields::parse(field)?))).transpose()
    }
}

impl Statistic {
    fn named(name: &str) -> Option<Statistic> {
        STATISTICS.into_iter().find_map(|(own, statistic)| (own == name).then_some(statistic)).or_else(|| {
            let percent = name.strip_prefix('p').filter(|it| !it.starts_with('+') && !it.ends_with('.'))?;
            let (whole, decimals) = percent.split_once('.').unwrap_or((percent, ""));
            let one = (decimals.len() <= MAX_DECIMALS).then(|| 10_u64.pow(decimals.len() as u32))?;
            let part = format!("{whole}{decimals}").parse().ok().filter(|part| (one..100 * one).contains(part))?;
            Some(Statistic::Quantile(part, 100 * one))
        })
    }

    /// For a quantile of so many numbers, how many of them sort before it.
    pub fn place_among(self, count: u64) -> Option<u64> {
        let Statistic::Quantile(part, whole) = self else { return None };
        ((u128::from(part) * u128::from(count)).div_ceil(whole.into()) as u64).checked_sub(1)
    }
}

impl fmt::Display for Dimension {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Dimension::Service => f.write_str("service"),
            Dimension::Name => f.write_str("name"),
            Dimension::Time(interval) => write!(f, "{interval} ns"),
            Dimension::Fields(fields) => f.write_str(fields.to_string().trim_end_matches(':')),
        }
    }
}

impl fmt::Display for Measure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (fields, statistic) = match self {
            Measure::Distinct(dimension) => return write!(f, "distinct({dimension})"),
            Measure::Of(fields, statistic) => (Dimension::Fields(fields.clone()), *statistic),
            _ => return WITHOUT_FIELDS.iter().filter(|it| it.1 == *self).try_for_each(|(name, _)| f.write_str(name)),
        };
        match statistic {
            Statistic::Quantile(part, 100) => write!(f, "p{part}")?,
            Statistic::Quantile(part, whole) => {
                let one = whole / 100;
                write!(f, "p{}.{:02$}", part / one, part % one, one.ilog10() as usize)?;
            }
            _ => STATISTICS.iter().filter(|it| it.1 == statistic).try_for_each(|(name, _)| f.write_str(name))?,
        }
        write!(f, "({fields})")
    }
}
