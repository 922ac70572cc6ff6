//! The guards of recovery whose races are too narrow to stage with whole nodes, tested one part at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::raft::{AppendEntriesRequest, VoteRequest, VoteResponse};

use super::cluster::{Cluster, GROUP, addr, addrs, pass_ms};
use crate::raft::fence::Fence;
use crate::raft::survey::{Report, Standing, Survey, Verdict};
use crate::raft::types::{LeaderId, LogId, Membership, Types, Vote};
use crate::raft::wire::{Appended, Link, Request};
use crate::sim::{self, Sim};
use crate::{Addr, Lane};

fn set(nodes: impl IntoIterator<Item = usize>) -> BTreeSet<Addr> {
    addrs(nodes).into_iter().collect()
}

fn link(cluster: &Cluster, node: usize) -> Link {
    cluster.groups(node).node().route(GROUP).link.clone()
}

/// The verdict for node 0, given a letter for each node: Proven, Unproven, Lost, or `-` for silent.
fn verdict(configs: &[std::ops::Range<usize>], standings: &str) -> &'static str {
    let last = LogId::new(LeaderId { term: 1, node_id: addr(0) }, 9);
    let members = openraft::Membership::new_with_defaults(configs.iter().cloned().map(set).collect(), []);
    let membership = Membership::new(Some(last.clone()), members);
    let report = |letter| match letter {
        'L' => Report::default(),
        _ => Report {
            standing: if letter == 'P' { Standing::Proven } else { Standing::Unproven },
            last: Some(last.clone()),
            membership: membership.clone(),
            ..Report::default()
        },
    };
    let heard = standings.chars().enumerate().filter(|(_, letter)| *letter != '-');
    let survey = Survey { me: addr(0), reports: heard.map(|(node, letter)| (addr(node), report(letter))).collect() };
    match survey.verdict() {
        Verdict::Start => "start",
        Verdict::Wait(_) => "wait",
        Verdict::Removed(_) => "removed",
    }
}

#[test]
fn the_silent_and_the_forgetful_must_be_fewer_than_a_majority() {
    let cases = [
        ("start", &["U", "UP", "LP", "UPP", "UUU", "LUU", "UPP-", "UPPP-", "LPPP-", "UUUUU", "LLUUU"][..]),
        ("wait", &["L", "U-", "UP-", "LLP", "UPP--", "LLPP-", "LLLPP", "UUPP-", "UUUU-", "LUUU-"]),
    ];
    for (expected, surveys) in cases {
        for standings in surveys {
            assert_eq!(verdict(std::slice::from_ref(&(0..standings.len())), standings), expected, "{standings}");
        }
    }
}

#[test]
fn a_change_of_voters_needs_both_the_old_and_the_new_accounted_for() {
    assert_eq!(verdict(&[0..3, 0..5], "UPPP-"), "start");
    assert_eq!(verdict(&[0..3, 0..5], "UPP--"), "wait");
    assert_eq!(verdict(&[0..3, 0..5], "UP-PP"), "wait");
}

#[test]
fn a_survey_is_not_confirmed_if_a_member_has_restarted_or_left() {
    Sim::run(1, async |sim| {
        let cluster = Cluster::found(sim.clone(), 5, 5).await;
        let link = link(&cluster, 0);
        let survey = Survey::explore(&link, set(0..5)).await;
        assert!(survey.confirm(&link).await.is_some());
        cluster.boot(1).await;
        cluster.settle([1]).await;
        assert!(survey.confirm(&link).await.is_none());
        let survey = Survey::explore(&link, set(0..5)).await;
        sim.crash(&addr(2));
        assert!(survey.confirm(&link).await.is_none());
    });
}

#[test]
fn a_term_that_was_asked_for_before_a_fence_does_not_lift_it() {
    let mut fence = Fence::default();
    fence.raise(&set(0..2));
    let asked_at = fence.generation();
    fence.raise(&set(0..2));
    fence.admit(&addr(2), 0, asked_at);
    assert_eq!(fence.floor(&addr(2)), None);
    fence.admit(&addr(2), 7, fence.generation());
    assert_eq!((fence.floor(&addr(1)), fence.floor(&addr(2))), (Some(0), Some(7)));
}

/// Node 2's request is past the fence but waits in node 1's queue, behind a slow vote, while a survey comes and goes.
#[test]
fn a_request_that_a_survey_overtakes_is_not_granted() {
    for is_vote in [true, false] {
        Sim::run(2, async |sim| {
            let cluster = Cluster::found(sim.clone(), 3, 3).await;
            cluster.lead_from(0).await;
            cluster.intercept(|seen| match seen.request {
                // The requests are made up, so node 2 would deny their term and be admitted again.
                Request::PreVote(_) | Request::OwnTerm(_) => sim::Verdict::Lose,
                Request::Append(_) if seen.from == 0 => sim::Verdict::Lose,
                _ => sim::Verdict::Pass,
            });
            pass_ms(500).await;
            sim.disk(&addr(1)).set_sync_ms(200..201);
            let last = cluster.groups(1).running(GROUP).unwrap().state.applied().last_log_id;
            let campaign = |term, node| Request::Vote(VoteRequest::new(Vote::new(term, addr(node)), last.clone()));
            let (first, second, limit) = (link(&cluster, 0), link(&cluster, 2), Duration::from_secs(5));
            let to = addr(1);
            let slow_vote = first.call::<VoteResponse<Types>>(&to, Lane::Control, limit, campaign(50, 0));
            let granted = async {
                pass_ms(20).await;
                if is_vote {
                    let reply = second.call::<VoteResponse<Types>>(&to, Lane::Control, limit, campaign(60, 2)).await;
                    return reply.is_ok_and(|reply| reply.vote_granted);
                }
                let vote = Vote::new_committed(60, addr(2));
                let append = AppendEntriesRequest { vote, prev_log_id: None, entries: vec![], leader_commit: None };
                matches!(
                    second.call(&to, Lane::Control, limit, Request::Append(append)).await,
                    Ok(Appended::Matched(_))
                )
            };
            let report = async {
                pass_ms(40).await;
                first
                    .call::<Report>(&to, Lane::Control, limit, Request::Survey(Some((set(0..2), Default::default()))))
                    .await
                    .unwrap()
            };
            let (_, granted, report) = tokio::join!(slow_vote, granted, report);
            assert_eq!((report.vote, granted), (Some(Vote::new(50, addr(0))), false));
        });
    }
}
