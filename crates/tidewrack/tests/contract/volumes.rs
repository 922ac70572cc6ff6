//! Real nodes build volumes of full segments, and count through them.

use serde_json::{Value, json};

use crate::{
    client::{span, trace_path, with},
    cluster::{Cluster, eventually},
};

/// A segment gets a column from eight million words on.
const SPANS: u64 = 3_000;
const WORDS: usize = 10_000;

/// A few letters are very common, and the pairs of letters rarer and rarer.
fn output(number: u64) -> String {
    let (mut rng, mut text) = (fastrand::Rng::with_seed(number), String::from(" "));
    for _ in 0..WORDS {
        let rank = (700f64.powf(rng.f64().powi(2)) as u32).saturating_sub(1);
        text.extend([rank % 26].into_iter().chain((rank / 26).checked_sub(1)).map(|at| char::from(b'a' + at as u8)));
        text.push(' ');
    }
    text
}

/// Ten are a trace. Later seconds of 1970 would be taken for milliseconds.
fn dated(number: u64, output: &str) -> Value {
    let start = (1_700_000_000 + number) * 1_000_000_000;
    let times = json!({"startTimeUnixNano": start.to_string(), "endTimeUnixNano": (start + 1).to_string()});
    with(span(number.div_ceil(10), number, output), times)
}

#[test]
fn counts_through_volumes_equal_a_scan_before_and_after_a_deletion_and_a_nodes_loss() {
    let cluster = Cluster::start(&["--segment-max-spans", "1000", "--shelving", "2,2,2", "--memory-limit", "2GiB"]);
    let (name, team) = cluster.named_team();
    let mut outputs = Vec::from_iter((1..=SPANS).map(|number| (number, output(number))));
    for (at, spans) in outputs.chunks(125).enumerate() {
        team.save(spans.iter().map(|(number, output)| dated(*number, output)));
        if at % 2 == 1 {
            cluster.flush();
        }
    }
    cluster.admin().post("/v1/admin/compact", json!({})).ok();
    let settled = || {
        let status = || cluster.admin().get("/v1/admin/status").ok()["teams"][&name].clone();
        let is_settled = |team: &Value| team["compactions_pending"] == 0 && team["deletions_pending"] == 0;
        let team = eventually("the volumes", || Some(status()).filter(is_settled));
        assert!(team["segments_in_volumes"].as_u64() >= Some(2) && team["volume_bytes"].as_u64() > Some(0), "{team}");
    };
    let passage = outputs[1_234].1.split(' ').skip(50).take(30).collect::<Vec<_>>().join(" ");
    let check = |outputs: &[(u64, String)]| {
        let having = |words: &str| Vec::from_iter(outputs.iter().map(|(_, it)| it.contains(&format!(" {words} "))));
        for words in ["a", "zx", "a b a", "c zx a", "k l m n", &passage] {
            let expected = having(words).into_iter().filter(|&has| has).count();
            assert_eq!(team.on(0).count(&format!("\"{words}\"")), expected as u64, "{words}");
        }
        let expected = having("zx").into_iter().zip(having("k l m")).filter(|&(has, other)| has && !other).count();
        assert_eq!(team.on(0).count("zx NOT \"k l m\""), expected as u64);
    };
    settled();
    check(&outputs);
    assert!(cluster.metric("tidewrack_volume_counts_total") >= 8.0);

    team.delete(&trace_path(124)).ok();
    outputs.retain(|(number, _)| number.div_ceil(10) != 124);
    check(&outputs);
    settled();
    cluster.kill(2);
    check(&outputs);
}
