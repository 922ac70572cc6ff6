//! A key that was made is not lost with its reply.

use crate::{
    export::run_through,
    running::{Cluster, fails, succeeds},
};

fn ids(cluster: &Cluster, team: &str) -> Vec<String> {
    let list = cluster.json(&["key", "list", team]);
    list["keys"].as_array().expect("a list").iter().map(|key| key["id"].as_str().expect("an id").to_owned()).collect()
}

/// Makes a team, rotates its key and adds another, each with `run`, which gives the key.
fn make_keys(run: impl Fn(&Cluster, &[&str]) -> String) {
    let cluster = Cluster::new("1");
    succeeds(cluster.run(&["team", "create", "default"]));
    let works = |key: &str| cluster.run(&["search", "--key", key.trim()]).status.success();
    let first = run(&cluster, &["team", "create", "acme"]);
    assert!(works(&first));
    let [old] = &ids(&cluster, "acme")[..] else { panic!("the team has not just one key") };
    let second = run(&cluster, &["key", "rotate", "acme", old]);
    assert!(works(&second) && !works(&first));
    assert!(works(&run(&cluster, &["key", "create", "acme", "--scope", "read"])));
    assert!(fails(cluster.run(&["key", "create", "acme"])).contains("--scope"));
    assert_eq!(ids(&cluster, "acme").len(), 2);

    assert!(fails(cluster.run(&["key", "rotate", "acme", old])).contains("404"));
    assert!(fails(cluster.run(&["team", "create", "acme"])).contains("409"));
}

#[test]
fn a_command_that_asks_again_gets_the_key_that_it_made() {
    make_keys(|cluster, command| {
        let mut is_first = true;
        succeeds(run_through(cluster, command, "HTTP/1.1", |_| std::mem::take(&mut is_first)).unwrap())
    });
}

#[test]
fn a_command_that_gives_up_says_how_to_get_the_key() {
    make_keys(|cluster, command| {
        let advice = fails(run_through(cluster, command, "HTTP/1.1", |_| true).unwrap());
        let (_, id) = advice.split_once("--request-id ").expect(&advice);
        succeeds(cluster.run(&[command, &["--request-id", id.trim()]].concat()))
    });
}

#[test]
fn a_key_that_only_writes_imports_into_its_own_team_by_name_and_into_no_other() {
    let cluster = Cluster::new("1");
    succeeds(cluster.run(&["team", "create", "acme"]));
    let key = succeeds(cluster.run(&["key", "create", "acme", "--scope", "write"]));
    cluster.write("span", crate::request(1, "step", "").to_string());
    let import = |team| cluster.run(&["import", "span", "--key", key.trim(), "--team", team]);
    assert!(fails(import("globex")).contains("400"));
    assert!(succeeds(import("acme")).starts_with("Imported 1 span"));
}
