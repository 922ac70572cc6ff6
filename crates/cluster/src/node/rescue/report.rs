//! What `accept-loss` tells the operator.

use std::{collections::BTreeSet, fmt::Display};

use tidewrack_mesh::Addr;

use super::look::{Plan, Source};

/// What going on would do.
pub fn foresee(plan: &Plan) -> String {
    format!(
        "Nodes that don't answer: {}.\n\
         Going on removes them from the cluster, so they must be stopped for good, and their data folders never used \
         again. Open cursors expire.\n{}\
         It would give up {} unsealed batches that the ledger lists and no remaining node holds.",
        list(&plan.silent),
        sources(plan),
        plan.missing
    )
}

/// What going on has done.
/// `short` has the groups that still wait for voters.
pub fn tell(plan: &Plan, lost: u32, short: &BTreeSet<u32>) -> String {
    let name = |&group: &u32| if group as usize == plan.groups.len() { "root".into() } else { group.to_string() };
    let warning = match Vec::from_iter(short.iter().map(name)).join(", ") {
        none if none.is_empty() => none,
        groups => format!(
            "Ledger groups that have too few voters so far: {groups}. Stop no node until all pass /readyz, since one \
             more failure may stop them again.\n"
        ),
    };
    format!(
        "Removed nodes: {}.\n{}{warning}Gave up {lost} unsealed batches that the ledger lists and no remaining node holds.",
        list(&plan.silent),
        sources(plan)
    )
}

/// What a try had set out to do, for the report of a later one.
pub fn begun(plan: &Plan) -> String {
    format!(
        "An earlier try was broken off, and may have done some or all of this.\nNodes to remove: {}.\n{}\
         Unsealed batches to give up: {}.\nThe next try did what was left.\n",
        list(&plan.silent),
        sources(plan),
        plan.missing
    )
}

/// Why it does not do what the operator may think it would.
pub fn more_are_silent(plan: &Plan, unnamed: &BTreeSet<Addr>) -> String {
    format!(
        "nothing was changed, because the last report did not name {}, from which there is no answer now. Bring that \
         back, or run this again to accept the following.\n{}",
        list(unnamed),
        foresee(plan)
    )
}

/// Why it can't go on.
pub fn damage(groups: &BTreeSet<u32>) -> String {
    let options = String::from_iter(groups.iter().map(|group| format!(" --give-up-group {group}")));
    format!(
        "nothing was changed, because the bucket's checkpoint is missing or corrupt for ledger groups {}, and may have \
         teams and flushed spans that no remaining node knows of. Put it back from a bucket version. Failing that, \
         add{options} to go on with what the remaining nodes have, which may be nothing",
        list(groups)
    )
}

fn sources(plan: &Plan) -> String {
    let kinds = [
        (Source::Majority, "kept their majority"),
        (Source::Log, "go on from a remaining node's log"),
        (Source::Checkpoint, "go on from their checkpoints"),
        (Source::Damaged, "go on without their checkpoints, and may lose flushed spans and whole teams"),
    ];
    let mut lines = String::new();
    for (groups, fate) in kinds.map(|(source, fate)| (plan.from(source), fate)) {
        if !groups.is_empty() {
            lines += &format!("Ledger groups that {fate}: {}.\n", list(&groups));
        }
    }
    if plan.from(Source::Majority).len() < plan.groups.len() {
        lines += "What a group without its majority acknowledged after that log or checkpoint can't be known, and is lost: \
                  spans that no remaining node holds, and changes to teams, keys and deletions. So a deleted trace may be \
                  back, as may a key or a team that was revoked or deleted while the bucket was down.\n";
    }
    if !plan.doubtful.is_empty() {
        lines += &format!(
            "Remaining nodes hold {} spans that no log or checkpoint that is left shows to be saved. They are copied to the \
             bucket's lost and found, and those that may have been acknowledged are saved from there. Some may be of requests \
             that timed out or got a 503, or of traces that were deleted in the last seconds: delete those again. The spans that \
             are not saved stay listed: `tidewrack status` counts them, and `tidewrack lost-and-found list TEAM` names them.\n",
            plan.doubtful.values().map(|sifted| sifted.spans).sum::<usize>()
        );
    }
    if let holes @ 1.. = plan.holes {
        lines += &format!(
            "{holes} log records are damaged on every remaining node that had them. The spans of the records after those go \
             through the lost and found. Those that shared text with a damaged record stay listed as `unreadable`.\n"
        );
    }
    if let by_clocks @ 1.. = plan.doubtful.values().map(|sifted| sifted.by_clocks).sum::<usize>() {
        lines += &format!(
            "For {by_clocks} spans they have several versions with the same end, and nothing shows which was acknowledged. The \
             one that was sent last by the nodes' clocks is chosen, and the others are listed.\n"
        );
    }
    if !plan.lengthened.is_empty() {
        lines += &format!(
            "Teams that go on with the longer retention that their last spans were saved under: {}. If it was shortened \
             after those, set it again.\n",
            list(&plan.lengthened)
        );
    }
    if !plan.recalled.is_empty() {
        lines += &format!(
            "Nodes that serve again, since their drains had counted on the lost ones: {}.\n",
            list(&plan.recalled)
        );
    }
    let names = BTreeSet::from_iter(plan.groups.iter().flat_map(|group| group.holdings.names.values()));
    if !names.is_empty() {
        lines += &format!(
            "Some are of teams whose names and keys are lost. These go on without keys, as: {}.\n",
            list(&names)
        );
    }
    lines
}

fn list(items: &BTreeSet<impl Display>) -> String {
    if items.is_empty() { "none".into() } else { Vec::from_iter(items.iter().map(ToString::to_string)).join(", ") }
}
