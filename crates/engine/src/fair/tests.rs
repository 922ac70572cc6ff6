use std::time::Duration;

use proptest::prelude::*;

use super::*;
use crate::account::{Account, Phase};

fn flow(class: Class, team: u32, work: u64, level: u8) -> Flow {
    Flow { class, team, work, level, price: if class == Class::Upkeep { 2 } else { 1 }, is_seal: false, is_scan: false }
}

fn serve(queue: &mut FairQueue<(Flow, u128)>) -> (Flow, u128) {
    let ticket = queue.heads().next().unwrap().0;
    let (flow, cost) = queue.take(ticket).unwrap();
    queue.charge(flow, cost);
    (flow, cost)
}

/// The service that each of these always-busy flows gets, in percent.
fn shares(busy: &[(Flow, u128)]) -> Vec<u128> {
    let mut queue = FairQueue::new(100);
    busy.iter().for_each(|item| _ = queue.push(item.0, *item));
    let mut service = vec![0; busy.len()];
    for _ in 0..100_000 {
        let item = serve(&mut queue);
        service[busy.iter().position(|other| *other == item).unwrap()] += item.1;
        queue.push(item.0, item);
    }
    let total: u128 = service.iter().sum();
    service.iter().map(|own| (own * 200 + total) / (2 * total)).collect()
}

#[test]
fn teams_get_equal_service_whatever_their_items_cost() {
    assert_eq!(shares(&[(flow(Class::Search, 1, 1, 0), 1), (flow(Class::Search, 2, 2, 0), 90)]), [50, 50]);
}

#[test]
fn classes_keep_their_shares_however_many_teams_they_have() {
    let searches = (0..4).map(|team| (flow(Class::Search, team, 0, 0), 7));
    let others = [(flow(Class::Ingest, 0, 1, 0), 3), (flow(Class::Upkeep, 0, 2, 0), 20)];
    assert_eq!(shares(&searches.chain(others).collect::<Vec<_>>()), [10, 10, 10, 10, 40, 20]);
}

/// The shares of searches, ingest and a job of upkeep that has computed and waited for so many seconds.
async fn shares_beside_a_job(computed: u64, waited: u64) -> Vec<u128> {
    let accounts = Class::ALL.map(|class| Account::new(class, 1, 1));
    accounts[2].spend_cpu(Duration::from_secs(computed), Duration::ZERO);
    let _waiting = accounts.each_ref().map(|account| account.enter(Phase::Waiting));
    tokio::time::sleep(Duration::from_secs(waited)).await;
    shares(&accounts.each_ref().map(|account| (account.flow(), 10)))
}

#[tokio::test(start_paused = true)]
async fn upkeep_gives_way_until_it_is_in_debt_and_never_takes_more_than_a_fifth() {
    assert_eq!(shares_beside_a_job(0, 0).await, [25, 74, 2], "a seal as a burst begins");
    assert_eq!(shares_beside_a_job(30, 3).await, [25, 74, 2], "a long merge as the burst ends");
    assert_eq!(shares_beside_a_job(0, 2).await, [22, 67, 11]);
    assert_eq!(shares_beside_a_job(0, 4).await, [20, 60, 20]);
    assert_eq!(shares_beside_a_job(30, 3_600).await, [20, 60, 20], "a backlog");
}

#[test]
fn a_seal_goes_before_older_merges_of_any_team_and_starves_none() {
    let [own, other, seal] = [(1, 1), (2, 2), (1, 3)].map(|(team, work)| flow(Class::Upkeep, team, work, 5));
    assert_eq!(shares(&[(own, 640), (seal.sealing(), 32)]), [6, 94]);
    let ingest = flow(Class::Ingest, 1, 4, 0);
    assert_eq!(shares(&[(own, 32), (other, 32), (seal.sealing(), 32), (ingest, 32)]), [2, 2, 30, 67]);
}

#[test]
fn short_requests_go_first_but_the_oldest_never_starves() {
    let requests = [(1, 5), (2, 5), (3, 0)].map(|(work, level)| (flow(Class::Search, 1, work, level), 1));
    assert_eq!(shares(&requests), [25, 0, 75]);
}

#[test]
fn a_charge_demotes_what_a_request_has_already_queued() {
    let mut queue = FairQueue::new(0);
    let (count, top) = (flow(Class::Search, 1, 1, 0), flow(Class::Search, 1, 2, 0));
    (0..1000).for_each(|_| _ = queue.push(count, (count, 1)));
    queue.push(top, (top, 1));
    queue.charge(Flow { level: 1, ..count }, 1);
    assert_eq!(serve(&mut queue).0, top);
}

#[test]
fn a_newcomer_goes_first_for_its_credit_and_no_longer() {
    let mut queue = FairQueue::new(50);
    let (flood, quiet) = (flow(Class::Search, 1, 1, 0), flow(Class::Search, 2, 2, 0));
    (0..2000).for_each(|_| _ = queue.push(flood, (flood, 10)));
    (0..1000).for_each(|_| _ = serve(&mut queue));
    assert!(!queue.is_behind(Class::Search, 1));
    (0..1000).for_each(|_| _ = queue.push(quiet, (quiet, 10)));
    assert!(queue.is_behind(Class::Search, 2));
    let order: Vec<u32> = (0..10).map(|_| serve(&mut queue).0.team).collect();
    assert_eq!(order, [2, 2, 2, 2, 2, 2, 1, 2, 1, 2]);
}

proptest! {
    #[test]
    fn every_item_leaves_exactly_once(steps in prop::collection::vec((0..4u8, 0..3usize, 0..200u32, 0..4u64, 0..6u8), 0..600)) {
        let mut queue = FairQueue::new(5);
        let mut queued: Vec<(Ticket, usize)> = Vec::new();
        for (item, (action, class, team, work, level)) in steps.into_iter().enumerate() {
            let flow = flow(Class::ALL[class], team, work, level);
            match action {
                0 | 1 => queued.push((queue.push(flow, item), item)),
                2 => queue.charge(flow, u128::from(team)),
                _ if queued.is_empty() => {}
                _ => {
                    let (ticket, item) = queued.swap_remove(team as usize % queued.len());
                    prop_assert_eq!(queue.withdraw(ticket), Some(item));
                    prop_assert_eq!(queue.withdraw(ticket), None);
                }
            }
            prop_assert_eq!(queue.len(), queued.len());
        }
        while let Some(ticket) = { queue.heads().next().map(|(ticket, _)| ticket) } {
            let place = queued.iter().position(|(other, _)| *other == ticket).unwrap();
            prop_assert_eq!(queue.take(ticket), Some(queued.swap_remove(place).1));
        }
        prop_assert!(queued.is_empty());
    }
}
