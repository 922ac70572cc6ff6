//! Reads the values that the hits of a page have in some fields.

use tidewrack_spans::otlp::{STATUS_MESSAGE, Value};
use tidewrack_spans::query::Fields;

use super::Reader;
use super::selection::Needed;
use super::whole::Whole;
use crate::budget::Claim;
use crate::recipe::Owner;
use crate::{Place, Result, Scalar, Values};

const MORE: &str = "… [more values]";

/// For each place, the values of its span in the order that they were sent, and then those of its resource.
pub(crate) async fn values<R: Reader>(reader: &R, fields: &[Fields], places: &[Place]) -> Result<Vec<Values>> {
    let mut origins = Vec::from_iter(places.iter().map(|place| place.origin));
    origins.sort_unstable();
    origins.dedup();
    let spans = places.iter().map(|place| Owner::Span(place.recipe));
    let owners = Vec::from_iter(spans.chain(origins.iter().map(|&origin| Owner::Origin(origin))));

    let mut claim = Claim::new(reader.io(), owners.len() * (fields.len() + 2) * size_of::<Values>())?;
    let mut found = vec![vec![Vec::new(); fields.len()]; owners.len()];
    let all = Vec::from_iter(fields);
    let needed = Needed::to_pick(reader, &all, &mut claim).await?;
    let mut keep = |list: &mut Vec<Scalar>, scalar: Scalar| {
        if list.len() <= Scalar::MOST_LISTED {
            claim.grow(scalar.memory() + 2 * size_of::<Scalar>())?;
            list.push(if list.len() < Scalar::MOST_LISTED { scalar } else { Scalar::Text(MORE.into()) });
        }
        Ok(())
    };
    let add = |owner: usize, field: usize, value: Value| keep(&mut found[owner][field], Scalar::of(value));
    Whole::for_only(reader, &owners, &needed).await?.visit(reader, &all, add).await?;

    let of_origins = found.split_off(places.len());
    for (place, own) in places.iter().zip(&mut found) {
        let inherited = &of_origins[origins.partition_point(|&origin| origin < place.origin)];
        for ((fields, own), inherited) in fields.iter().zip(own).zip(inherited) {
            own.extend((own.is_empty() && fields.name() == STATUS_MESSAGE).then(|| Scalar::of(Value::Omitted)));
            inherited.iter().try_for_each(|scalar| keep(own, scalar.clone()))?;
        }
    }
    Ok(found)
}
