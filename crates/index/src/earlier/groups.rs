//! A page of groups as format 6 sends it.

use serde::{Deserialize, Serialize};

use crate::counts::weight;
use crate::{Group, GroupKey, Numbers};

/// Its groups have only their spans and their numbers. Its reader sorts them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sent {
    pub entries: Vec<(GroupKey, (u64, Vec<Numbers>))>,
    pub cut: Option<GroupKey>,
    pub left_out: u64,
    pub room: usize,
    pub is_indivisible: bool,
    bytes: usize,
    settled_bytes: usize,
}

impl Sent {
    pub fn new(
        page: Vec<(GroupKey, Group)>,
        (cut, left_out): (Option<GroupKey>, u64),
        (room, is_indivisible): (usize, bool),
    ) -> Sent {
        let bytes = page.iter().map(|(key, group)| weight(key, group)).sum();
        let entries = page.into_iter().map(|(key, group)| (key, (group.spans, group.numbers))).collect();
        Sent { entries, cut, left_out, room, is_indivisible, bytes, settled_bytes: 0 }
    }
}
