//! Backups, deleting teams, the audit lines, the choice of keys, and the alert rules.

use std::{fs, net::TcpListener};

use rustix::process::{Signal, kill_process, test_kill_process};

use crate::{
    TRACE, request,
    running::{Cluster, Running, fails, pid, succeeds, tidewrack, wait_until},
    total,
};

fn bucket(cluster: &Cluster, name: &str) -> String {
    format!("{}/{name}", cluster.described["store"]["url"].as_str().expect("a URL"))
}

fn import(cluster: &Cluster, id: u64, name: &str, text: &str) {
    cluster.write("a.json", request(id, name, text).to_string());
    succeeds(cluster.run(&["import", "a.json"]));
}

#[test]
fn a_backup_of_a_running_cluster_is_updated_and_restored() {
    let cluster = Cluster::new("1");
    let (live, copy) = (bucket(&cluster, "tidewrack"), bucket(&cluster, "backups/monday"));
    let run = |args: &[&str]| cluster.environment_of(0).args(args).output().unwrap();
    for id in 1..=2 {
        // Several pages, and the last not full.
        import(&cluster, id, "kept", &String::from_iter((0..20_000 * id).map(|word| format!("w{word} "))));
        succeeds(cluster.run(&["flush"]));
        let report = succeeds(run(&["backup", "--store-url", &live, "--to", &copy]));
        assert!(report.contains(&format!("about {id} spans")), "{report}");
    }
    assert!(fails(run(&["backup", "--store-url", &copy, "--to", &live])).contains("must be empty"));
    import(&cluster, 3, "later", "");
    assert!(fails(run(&["restore", "--store-url", &live, "--yes"])).contains("is running on this bucket"));

    let node = &cluster.described["nodes"][0];
    kill_process(pid(&node["pid"]), Signal::KILL).unwrap();
    wait_until(|| test_kill_process(pid(&node["pid"])).is_err());
    fs::remove_dir_all(node["data_dir"].as_str().unwrap()).unwrap();
    let argv = node["argv"].as_array().unwrap()[1..].iter().map(|word| word.as_str().unwrap());
    let argv = Vec::from_iter(argv.map(|word| if word == live { &copy } else { word }));
    assert!(fails(run(&argv)).contains("holds a backup"));
    succeeds(run(&["restore", "--store-url", &copy, "--yes"]));
    assert!(succeeds(run(&["restore", "--store-url", &copy, "--undo"])).contains("a backup again"));
    succeeds(run(&["restore", "--store-url", &copy, "--yes"]));
    let _node = Running(cluster.environment_of(0).args(argv).spawn().unwrap());
    wait_until(|| cluster.run(&["status"]).status.success());
    assert_eq!(["kept w19999", "w39999", "later"].map(|query| total(&cluster, query)), [2, 1, 0]);
}

#[test]
fn a_team_is_deleted_only_when_confirmed_and_every_change_is_logged() {
    let cluster = Cluster::new("1");
    import(&cluster, 1, "first", "");
    assert!(cluster.json(&["status"])["teams"]["default"]["ingested_bytes"].as_u64() > Some(0));
    let key = cluster.json(&["key", "create", "default", "--scope", "full"]);
    let (id, secret) = (key["id"].as_str().unwrap(), key["api_key"].as_str().unwrap());
    assert!(fails(cluster.run(&["team", "delete", "default"])).contains("its 1 span"));
    succeeds(cluster.run(&["export", "first", "--key", secret]));
    succeeds(cluster.run(&["delete-trace", TRACE, "--yes", "--key", secret]));
    succeeds(cluster.run(&["team", "retention", "default", "1d"]));
    assert!(fails(cluster.run(&["team", "delete", "de\tfault", "--yes"])).contains("control characters"));
    succeeds(cluster.run(&["team", "delete", "default", "--yes"]));
    assert!(fails(cluster.run(&["search", "first", "--key", secret])).contains("unknown API key"));
    assert!(fails(cluster.run(&["team", "delete", "a\"\u{2028}b", "--yes"])).contains("no team"));
    // The new team of that name has neither the old one's retention nor its deletions.
    import(&cluster, 2, "second", "");
    assert_eq!(["first", "second"].map(|query| total(&cluster, query)), [0, 1]);

    let log = fs::read_to_string(cluster.dir.path().join("node-0.log")).unwrap();
    for line in [
        r#"audit: create team "default", making key "#,
        &format!(r#"audit: create key of team "default", making key {id} of scope full outcome="done""#),
        &format!("audit: delete trace {TRACE} of team number "),
        &format!(r#", by key {id} outcome="done""#),
        r#"audit: set retention of team "default" to 86400 s outcome="done""#,
        "audit: export of team number ",
        r#"audit: delete team "default" outcome="done""#,
        r#"audit: delete team "a\"\u{2028}b" outcome="refused""#,
    ] {
        assert!(log.contains(line), "{line} is not in {log}");
    }
    assert!(!log.contains(secret));
}

#[test]
fn a_roles_source_is_asked_only_when_the_option_names_it() {
    let (source, dir) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
    source.set_nonblocking(true).unwrap();
    let (url, token) = (format!("http://{}", source.local_addr().unwrap()), dir.path().join("token"));
    fs::write(&token, "token").unwrap();
    let backup = |options: &[&str]| {
        let mut command = tidewrack();
        command.args(["backup", "--store-url", &format!("{url}/a"), "--to", &format!("{url}/b")]).args(options);
        command.env("AWS_EC2_METADATA_SERVICE_ENDPOINT", format!("{url}/instance"));
        command.env("AWS_CONTAINER_CREDENTIALS_FULL_URI", format!("{url}/container"));
        command.env("AWS_ENDPOINT_URL_STS", format!("{url}/web-identity")).env("AWS_ROLE_ARN", "role");
        command.env("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", &token).env("AWS_WEB_IDENTITY_TOKEN_FILE", &token);
        command
    };
    assert!(fails(backup(&[]).output().unwrap()).contains("set AWS_ACCESS_KEY_ID"));
    assert!(source.accept().is_err());
    for name in ["instance", "container", "web-identity"] {
        let (_asking, mut first) = (Running(backup(&["--store-credentials", name]).spawn().unwrap()), None);
        wait_until(|| source.accept().map(|(stream, _)| first = Some(stream)).is_ok());
        let mut line = String::new();
        std::io::BufRead::read_line(&mut std::io::BufReader::new(first.as_ref().unwrap()), &mut line).unwrap();
        assert!(line.contains(&format!(" /{name}")), "{line}");
    }
}

#[test]
fn the_alert_rules_name_only_metrics_that_a_node_has() {
    let cluster = Cluster::new("1");
    import(&cluster, 1, "first", "");
    let url = format!("{}/metrics", cluster.described["nodes"][0]["url"].as_str().unwrap());
    let metrics =
        reqwest::blocking::Client::builder().no_proxy().build().unwrap().get(url).send().unwrap().text().unwrap();
    let rules = fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/alerts.yml")).unwrap();
    let words = rules.split(|char: char| !char.is_alphanumeric() && char != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("tidewrack_")));
    assert!(names.len() > 5 && metrics.contains("\ntidewrack_nodes_up 1\n"));
    for name in names {
        assert!([' ', '{'].iter().any(|next| metrics.contains(&format!("\n{name}{next}"))), "{name}");
    }
}

/// The data folder is a file, so a node that passes the check stops at that, before it opens any socket.
#[test]
fn a_node_serves_other_machines_without_tls_only_when_told_to() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let is_refused = |options: &str, store: &str| {
        let mut node = crate::running::tidewrack();
        node.args(["node", "--store-url", store, "--data-dir"]).arg(file.path()).args(options.split(' '));
        let secrets = ["TIDEWRACK_SECRET", "TIDEWRACK_ADMIN_TOKEN", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
        let error = fails(node.envs(secrets.map(|name| (name, "sixteen-characters"))).output().unwrap());
        assert!(error.contains("--allow-plaintext") != error.contains("can't use"), "{error}");
        error.contains("--allow-plaintext")
    };
    let own = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let store = format!("http://{}/bucket", own.local_addr().unwrap());
    for options in ["--host 192.0.2.1", "--host 10.0.0.1", "--bind 0.0.0.0", "--bind ::"] {
        assert!(is_refused(options, &store), "{options}");
        assert!(!is_refused(&format!("{options} --allow-plaintext"), &store), "{options}");
    }
    assert!(!is_refused("--host 192.0.2.1 --bind 127.0.0.1", &store));
    assert!(is_refused("--host 10.0.0.1", "http://store.invalid/bucket"), "a bucket in clear is taken for consent");
}
