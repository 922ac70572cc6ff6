//! The cursor of a search across teams. It has each team's snapshot, in a few characters for a small team.
//!
//! The text is `x`, and then base64 of postcard and of a [signature](Signer) that ties it to the key and the search.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewrack_index::Sortable;
use tidewrack_spans::SpanKey;

use super::Part;
use crate::{
    Covered, Error, Result, SearchRequest,
    ledger::TeamId,
    read::{
        Reading,
        keys::Gaps,
        routes::{cursor::Signer, verdicts::Verdicts},
    },
};

/// A request has room for one of these, beside its query and two snapshots.
const LONGEST_CURSOR: usize = 64 << 10;

/// How to go on in one team.
#[derive(Clone, Serialize, Deserialize)]
pub struct Position {
    pub snapshot: u64,
    /// `None` if nothing matches there.
    pub paging: Option<(Gaps, Option<Verdicts>)>,
}

/// What the pages of a search by trace, oldest first, have shown of one team. Its [`Gaps`] depend on that.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Shown {
    /// The trace of the last hit, at that time. Several teams may have it, and a page may end among them.
    pub has_last_trace: bool,
    /// Nothing since its last gap.
    pub is_idle: bool,
}

/// Something of each of some teams. Their numbers are in order, and each is given as the step from the one before.
#[derive(Default, Serialize, Deserialize)]
pub struct ByTeam<T>(Vec<(TeamId, T)>);

impl<T> ByTeam<T> {
    pub(super) fn of(covered: &Covered, parts: &BTreeMap<usize, Part>, each: impl Fn(&Part) -> Option<T>) -> Self {
        Self::new(parts.iter().filter_map(|(&at, part)| Some((covered.teams[at].number, each(part)?))))
    }

    pub(super) fn new(known: impl Iterator<Item = (TeamId, T)>) -> Self {
        let step = |last: &mut TeamId, (team, it)| Some((team - std::mem::replace(last, team), it));
        Self(BTreeMap::from_iter(known).into_iter().scan(0, step).collect())
    }

    pub fn into_map(self) -> BTreeMap<TeamId, T> {
        let number = |team: &mut TeamId, (step, it)| {
            *team = team.wrapping_add(step);
            Some((*team, it))
        };
        self.0.into_iter().scan(0, number).collect()
    }
}

pub fn write<const N: usize>(content: &impl Serialize, sign: impl Fn(&[u8]) -> [u8; N]) -> String {
    let mut bytes = postcard::to_stdvec(content).expect("a token is plain data");
    bytes.extend(sign(&bytes));
    format!("x{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
}

/// Reads a pair. Release 0.3.0 writes only the first part, and ignores what follows that.
pub fn read<T: DeserializeOwned, U: DeserializeOwned + Default, const N: usize>(
    text: &str,
    sign: impl Fn(&[u8]) -> [u8; N],
) -> Option<(T, U)> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.strip_prefix('x')?).ok()?;
    let (body, signature) = bytes.split_last_chunk()?;
    let (first, rest) = (*signature == sign(body)).then(|| postcard::take_from_bytes(body).ok())??;
    Some((first, postcard::from_bytes(rest).unwrap_or_default()))
}

/// Where a hit stands among all: by its number in a search for the largest, its key and its team's name.
pub type Place<T = String> = (Option<Sortable>, SpanKey, T);

/// The last hit of the page before, and the teams to search.
type Start = (Option<Place>, BTreeMap<usize, Part>);

impl Reading {
    fn signer_across(&self, covered: &Covered, request: &SearchRequest) -> Signer {
        let chosen = covered.is_narrowed.then(|| Vec::from_iter(covered.teams.iter().map(|team| team.number)));
        Signer::new(&self.cx.config.secret, self.cx.cluster, (TeamId::MAX, covered.caller.key, chosen), request)
    }

    pub(super) fn cursor_across(
        &self,
        covered: &Covered,
        request: &SearchRequest,
        (number, key, team): Place<&str>,
        parts: &BTreeMap<usize, Part>,
    ) -> Result<String> {
        let signer = self.signer_across(covered, request);
        let positions = ByTeam::of(covered, parts, |part| part.position.clone());
        let shown = ByTeam::of(covered, parts, |part| Some(part.shown).filter(|it| *it != Shown::default()));
        let (start, sign) = (((key, team), positions), |body: &[u8]| signer.signature(body));
        let cursor = if number.is_some() { write(&(start, number), sign) } else { write(&(start, shown), sign) };
        let too_long = || Error::Invalid("the cursor would be over its limit of 64 KiB; name fewer `teams`".into());
        Some(cursor).filter(|cursor| cursor.len() <= LONGEST_CURSOR).ok_or_else(too_long)
    }

    /// A later page leaves out the teams that were made or deleted since the first.
    pub(super) fn start_across(
        &self,
        covered: &Covered,
        request: &SearchRequest,
        mut parts: BTreeMap<usize, Part>,
    ) -> Result<Start> {
        let Some(cursor) = &request.cursor else { return Ok((None, parts)) };
        let signer = self.signer_across(covered, request);
        let wrong = "the cursor is not from this key's search with these teams, and this query, order and filters";
        let sign = |body: &[u8]| signer.signature(body);
        let read = match request.largest {
            Some(_) => read(cursor, sign).map(|(start, number)| (start, number, ByTeam::<Shown>::default())),
            None => read(cursor, sign).map(|(start, shown)| (start, None, shown)),
        };
        let (((key, team), positions), number, shown): ((_, ByTeam<Position>), _, _) =
            read.ok_or_else(|| Error::Invalid(wrong.into()))?;
        let (mut positions, mut shown) = (positions.into_map(), shown.into_map());
        parts.retain(|&at, part| {
            part.position = positions.remove(&covered.teams[at].number);
            part.shown = shown.remove(&covered.teams[at].number).unwrap_or_default();
            part.position.is_some()
        });
        Ok((Some((number, key, team)), parts))
    }
}
