//! Keys and limits do what the operator has asked, also beside a broken link, a slow bucket or a restore.

use tidewrack_cluster::{Error, Limit, NewKey, Node, Result, Scope, TeamLimits};

use super::*;
use crate::bucket::Access;

async fn team_name(node: &Node) -> Result<String> {
    Ok(node.status().await?.teams.remove(TEAM).name)
}

impl World {
    fn break_link(&self, one: &Machine, other: &Machine) {
        self.sim.cut(&one.addr, &other.addr);
        self.sim.cut(&other.addr, &one.addr);
    }

    async fn another_key(&self, request: Option<&'static [u8]>) -> (String, NewKey) {
        let create = move |node: Node| async move {
            let team = team_name(&node).await?;
            node.create_key_once(&team, Scope::Full, request).await.map(|key| (team, key))
        };
        self.admin("a key is made", create).await
    }
}

async fn revoke_via(via: &Machine, (team, key): (String, NewKey)) -> Result<()> {
    via.ask(async move |node| node.revoke_key(&team, &key.id).await).await.unwrap()
}

async fn limit_ingest_via(via: &Machine, team: String, bytes: u64) {
    let change = move |old: TeamLimits| TeamLimits { ingest_bytes_per_s: Some(bytes), ..old };
    via.ask(async move |node| node.change_limits(&team, &change).await).await.unwrap().unwrap();
}

async fn send(via: &Machine, key: String, id: u64) -> Result<u64> {
    let ingest = async move |node: Node| {
        let caller = node.authenticate(&key, Scope::Write).await?;
        node.learn_controls().await;
        node.ingest(&caller, &node.admit_write(&caller).await?, vec![span(id).span(&Default::default())]).await
    };
    via.ask(ingest).await.unwrap()
}

#[test]
fn the_end_of_a_broken_link_revokes_flushes_and_is_ready() {
    play_every_cast(calm(), async |world, [far, near, _]| {
        let key = world.another_key(None).await;
        world.break_link(&far, &near);
        wait(5_000).await;
        assert_eq!(revoke_via(&near, key).await, Ok(()));
        near.ask(async |node| node.flush().await).await.unwrap().unwrap();
        assert_eq!(near.ask(async |node| node.serving().await).await, Some(Ok(())));
        world.isolate(&near);
        wait(2_000).await;
        assert!(near.ask(async |node| node.serving().await).await.unwrap().is_err());
    });
}

#[test]
fn with_a_slow_bucket_each_try_of_a_revocation_is_timely_and_one_succeeds_beside_writes() {
    play(3, calm(), async |world| {
        let key = world.another_key(None).await;
        world.seal_each([1]).await;
        world.bucket.set_weather(3_000..3_500, 0.0);
        for (id, via) in (10..).zip(world.machines().iter().cycle()) {
            assert!(id < 40, "no try has succeeded");
            world.write(TEAM, via, &[span(id)]).await;
            let began = world.sim.now();
            let outcome = revoke_via(via, key.clone()).await;
            assert!(world.sim.now() - began < seconds(5));
            match outcome {
                Ok(()) | Err(Error::NotFound(_)) => break,
                Err(refusal) => assert!(refusal.to_string().contains("out of use"), "{refusal}"),
            }
        }
        let restored = world.restore("new", world.bucket.copy(), false).await;
        assert!(restored.is_shut_out(&key.1.api_key, &restored.any()).await);
    });
}

#[test]
fn in_an_outage_no_repeated_removal_gets_a_404() {
    play(3, calm(), async |world| {
        let (via, rotated, revoked) = (world.any(), world.another_key(None).await, world.another_key(None).await);
        world.flush().await;
        world.machines().iter().for_each(|it| world.bucket.set_access(&it.addr, Access::Unreachable));
        let is_open =
            |outcome: Result<()>| matches!(outcome, Err(Error::Unavailable(why)) if why.contains("out of use"));
        for (team, key) in [rotated.clone(), rotated] {
            assert!(is_open(via.ask(async move |node| node.rotate_key(&team, &key.id).await).await.unwrap().map(drop)));
        }
        let team = revoked.0.clone();
        assert!(is_open(via.ask(async move |node| node.delete_team(&team).await).await.unwrap()));
        assert!(is_open(revoke_via(&via, revoked.clone()).await));
        world.machines().iter().for_each(|it| world.bucket.set_access(&it.addr, Access::Full));
        wait(30_000).await;
        assert!(matches!(revoke_via(&via, revoked).await, Err(Error::NotFound(_))));
    });
}

#[test]
fn with_a_slow_bucket_a_revocation_is_confirmed_while_others_keep_coming() {
    play(3, calm(), async |world| {
        let (via, mine, mut others) = (world.any(), world.another_key(None).await, Vec::new());
        for _ in 0..30 {
            others.push(world.another_key(None).await);
        }
        world.flush().await;
        world.bucket.set_weather(2_000..2_100, 0.0);
        let mut others = others.into_iter();
        loop {
            let other = others.next().expect("no try has succeeded");
            revoke_via(&via, other).await.ok();
            if let Ok(()) | Err(Error::NotFound(_)) = revoke_via(&via, mine.clone()).await {
                break;
            }
        }
        let restored = world.restore("new", world.bucket.copy(), false).await;
        assert!(restored.is_shut_out(&mine.1.api_key, &restored.any()).await);
    });
}

#[test]
fn a_restored_copy_makes_other_keys_than_its_original() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        let (copy, request) = (world.bucket.copy(), Some(&b"from a script"[..]));
        let (_, key) = world.another_key(request).await;
        assert_eq!(world.another_key(request).await.1.api_key, key.api_key);
        let restored = world.restore("new", copy, false).await;
        assert_ne!(restored.another_key(request).await.1.api_key, key.api_key);
    });
}

#[test]
fn two_copies_that_each_accept_a_loss_make_different_keys() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        let (node, mut keys) = (world.any(), Vec::new());
        for copy in [world.bucket.copy(), world.bucket.copy()] {
            world.sim.power_loss(&node.addr);
            world.sim.disk(&node.addr).wipe();
            wait(1_000).await;
            world.boot_on(&node, &copy);
            wait(3_000).await;
            node.ask(async |node| node.accept_loss(true).await).await.unwrap().unwrap();
            keys.push(world.another_key(Some(b"from a script")).await.1.api_key);
        }
        assert_ne!(keys[0], keys[1]);
    });
}

#[test]
fn a_team_that_changes_before_its_first_key_goes_to_just_one_of_its_makers() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        let create = async |via: &Machine, request: &'static [u8]| {
            via.ask(async move |node| node.create_team_once("new", Some(request)).await).await.unwrap()
        };
        // Its key is derived only after a query of the root group.
        world.sim.intercept(|message| only_if(is(message, Service::RootGroup), Verdict::Hold));
        assert!(matches!(create(&machines[0], b"one").await, Err(Error::Unavailable(_))));
        world.let_everything_pass();
        wait(10_000).await;
        let change = |node: Node| async move {
            node.set_retention("new", Some(seconds(86_400))).await?;
            node.keys("new").await
        };
        assert!(world.admin("the team is changed", change).await.is_empty());
        let requests = [b"one", b"two"];
        let rivals = futures::join!(create(&machines[1], requests[0]), create(&machines[2], requests[1]));
        let (key, request) = match rivals {
            (Ok(key), Err(Error::Conflict(_))) => (key, requests[0]),
            (Err(Error::Conflict(_)), Ok(key)) => (key, requests[1]),
            other => panic!("{other:?}"),
        };
        assert_eq!(create(&machines[0], request).await.unwrap().api_key, key.api_key);
        revoke_via(&machines[0], ("new".into(), key)).await.unwrap();
        for request in requests {
            assert!(matches!(create(&machines[0], request).await, Err(Error::Conflict(_))));
        }
    });
}

#[test]
fn both_ends_of_a_broken_link_count_against_one_limit() {
    play_every_cast(calm(), async |world, [one, other, third]| {
        limit_ingest_via(&third, world.team_statuses().await.remove(TEAM).name, 1).await;
        world.break_link(&one, &other);
        wait(5_000).await;
        send(&one, world.clients.key(TEAM), 1).await.unwrap();
        let second = send(&other, world.clients.key(TEAM), 2).await;
        assert!(matches!(second, Err(Error::Limited(Limit::Ingest, _))), "{second:?}");
    });
}

#[test]
fn a_node_that_has_missed_the_news_of_a_limit_holds_to_it() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        send(&machines[1], world.clients.key(TEAM), 1).await.unwrap();
        world.sim.intercept(|message| only_if(is(message, Service::Limited), Verdict::Hold));
        limit_ingest_via(&machines[0], world.team_statuses().await.remove(TEAM).name, 0).await;
        let next = send(&machines[1], world.clients.key(TEAM), 2).await;
        assert!(matches!(next, Err(Error::Limited(Limit::Ingest, _))), "{next:?}");
    });
}

#[test]
#[should_panic(expected = "bug 391")]
fn a_node_that_has_missed_the_news_of_a_limit_holds_to_it_while_the_first_group_is_down() {
    play(3, Config { ledger_groups: 2, ..calm() }, async |world| {
        let machines = world.machines();
        // A key has its team's number, which gives the group.
        while world.clients.key(world.clients.teams() - 1).split('_').nth(1).unwrap().parse::<u32>().unwrap() % 2 == 0 {
            world.add_team().await;
        }
        let team = world.clients.teams() - 1;
        send(&machines[1], world.clients.key(team), 1).await.unwrap();
        world.sim.intercept(|message| only_if(is(message, Service::Limited), Verdict::Hold));
        limit_ingest_via(&machines[0], world.team_statuses().await.remove(team).name, 0).await;
        // Raft's messages begin with their group.
        world.sim.intercept(|message| match is(message, Service::TeamGroups) && message.body[0] == 0 {
            true => only_if(!message.is_reply, Verdict::Lose),
            false => only_if(is(message, Service::Limited), Verdict::Hold),
        });
        let next = send(&machines[1], world.clients.key(team), 2).await;
        assert!(next.is_err(), "bug 391: a write has passed a limit of 0");
    });
}

#[test]
fn a_revoked_key_uses_none_of_its_teams_limit() {
    play(1, calm(), async |world| {
        let (node, key) = (world.any(), world.another_key(None).await);
        send(&node, key.1.api_key.clone(), 1).await.unwrap();
        limit_ingest_via(&node, key.0.clone(), 1).await;
        revoke_via(&node, key.clone()).await.unwrap();
        assert!(matches!(send(&node, key.1.api_key, 2).await, Err(Error::Unauthorized(_))));
        assert_eq!(send(&node, world.clients.key(TEAM), 3).await, Ok(0));
    });
}
