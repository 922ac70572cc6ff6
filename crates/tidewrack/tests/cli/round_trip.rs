//! Whatever a team holds comes back whole from its export.

use fastrand::Rng;
use tidewrack_spans::otlp;

use crate::running::{Cluster, fails, free_ports, succeeds};

const JSON: &str = "application/json";
const PROTOBUF: &str = "application/x-protobuf";

fn field(number: u32, payload: impl AsRef<[u8]>) -> Vec<u8> {
    let mut out = Vec::new();
    prost::encoding::bytes::encode(number, &payload.as_ref().to_vec(), &mut out);
    out
}

fn fixed(number: u8, value: u64) -> Vec<u8> {
    [&[number << 3 | 1][..], &value.to_le_bytes()].concat()
}

fn entry(key: &str, value: Vec<u8>) -> Vec<u8> {
    [field(1, key), field(2, value)].concat()
}

fn span(trace: u64, id: u64, rest: &[u8]) -> Vec<u8> {
    let ids = [field(1, u128::from(trace).to_be_bytes()), field(2, id.to_be_bytes())].concat();
    field(2, [&ids, &fixed(7, 1_700_000_000_000_000_000 + id), rest].concat())
}

fn text(rng: &mut Rng, len: usize) -> String {
    let odd = ['"', '\\', '\n', '\0', '{', '}', ' ', 'é', '你', '\u{2028}', '😀'];
    String::from_iter((0..len).map(|_| if rng.u8(..8) == 0 { odd[rng.usize(..odd.len())] } else { rng.lowercase() }))
}

fn value(rng: &mut Rng, depth: u32) -> Vec<u8> {
    let len = rng.usize(..40);
    match rng.u8(..if depth > 0 { 6 } else { 4 }) {
        0 => field(1, text(rng, len)),
        1 => {
            let mut out = Vec::new();
            prost::encoding::int64::encode(3, &rng.i64(..), &mut out);
            out
        }
        2 => fixed(4, [-0.0, f64::INFINITY, f64::MIN_POSITIVE, rng.f64(), 1e300 * rng.f64()][len % 5].to_bits()),
        3 => field(7, Vec::from_iter((0..len).map(|_| rng.u8(..)))),
        4 => field(5, Vec::from_iter((0..len % 4).flat_map(|_| field(1, value(rng, depth - 1))))),
        _ => field(6, Vec::from_iter((0..len % 4).flat_map(|_| field(1, entry("inner", value(rng, depth - 1)))))),
    }
}

/// Fields of a later OTLP, or mostly none.
fn unknown(rng: &mut Rng) -> Vec<u8> {
    Vec::from_iter((5..rng.u8(..8)).flat_map(|_| field(rng.u32(30..900), text(rng, 5))))
}

/// The requests of a trace whose resources and scopes take turns, as processes would send them.
fn requests(rng: &mut Rng, trace: u64) -> Vec<Vec<u8>> {
    let (resources, scopes) = (1 + rng.u64(..4) / 3, [1, 2, 5, 60][rng.usize(..4)]);
    let (size, spans) = ([10, 8_000, 400_000][rng.usize(..3)], rng.u64(100..300));
    let size = if resources > 1 { size.min(8_000) } else { size };
    let resources =
        Vec::from_iter((0..resources).map(|_| field(1, field(1, entry("args", field(1, text(rng, size)))))));
    let origins = resources.len() as u64 * scopes;
    let request = |origin: u64| {
        let mut group = field(1, [field(1, format!("scope {}", origin % scopes)), unknown(rng)].concat());
        for id in (1..=spans).filter(|id| id % origins == origin) {
            let attributes = Vec::from_iter(
                (0..rng.u8(..4)).flat_map(|_| field(9, [entry("key", value(rng, 3)), unknown(rng)].concat())),
            );
            group.extend(span(trace, id, &[field(5, text(rng, 9)), attributes, unknown(rng)].concat()));
        }
        field(1, [resources[(origin / scopes) as usize].clone(), field(2, group)].concat())
    };
    (0..origins).map(request).collect()
}

struct Team<'a>(&'a Cluster, String);

impl<'a> Team<'a> {
    fn new(cluster: &'a Cluster, name: &str) -> Self {
        Team(cluster, succeeds(cluster.run(&["team", "create", name])).trim().to_owned())
    }

    fn ask(&self, path: &str, format: &str, body: Option<Vec<u8>>) -> Vec<u8> {
        let url = format!("{}/v1/{path}", self.0.described["nodes"][0]["url"].as_str().expect("a URL"));
        let http = reqwest::blocking::Client::builder().tls_certs_only([]).no_proxy().timeout(None).build();
        let http = http.expect("a client");
        loop {
            let request = body.clone().map_or_else(|| http.get(&url), |body| http.post(&url).body(body));
            let request = request.bearer_auth(&self.1).header("content-type", format).header("accept", format);
            let reply = request.send().expect("a reply");
            match reply.status().as_u16() {
                429 | 503 => std::thread::sleep(std::time::Duration::from_secs(1)),
                200 => return reply.bytes().expect("a body").into(),
                status => panic!("{status}: {:?}", reply.text()),
            }
        }
    }

    fn spans(&self, trace: u64) -> Vec<otlp::Span> {
        otlp::parse_saved(self.ask(&format!("traces/{trace:032x}"), PROTOBUF, None).into()).expect("a trace")
    }

    fn export(&self) -> String {
        succeeds(self.0.run(&["export", "--key", &self.1]))
    }

    fn import(&self, file: impl AsRef<[u8]>) -> std::process::Output {
        self.0.write("file", file);
        self.0.run(&["import", "file", "--key", &self.1])
    }
}

#[test]
fn seeded_traces_come_back_through_import_and_through_the_api() {
    let cluster = Cluster::new("1");
    let [first, imported, posted] = ["first", "imported", "posted"].map(|name| Team::new(&cluster, name));
    let seeds = 1..=16;
    for request in seeds.clone().flat_map(|seed| requests(&mut Rng::with_seed(seed), seed)) {
        first.ask("traces", PROTOBUF, Some(request));
    }
    let exported = first.export();
    succeeds(imported.import(&exported));
    exported.lines().for_each(|line| assert_eq!(posted.ask("traces", JSON, Some(line.into())), b"{}"));
    for seed in seeds {
        let spans = first.spans(seed);
        assert!(spans.len() >= 100 && spans == imported.spans(seed) && spans == posted.spans(seed), "seed {seed}");
    }
}

#[test]
fn the_unsealed_spans_are_exported_whenever_they_started_and_no_others() {
    let cluster = {
        let port = free_ports().to_string();
        let options =
            ["--nodes", "1", "--base-port", &port, "--memory-limit", "1GiB", "--cores", "1", "--seal-after", "1h"];
        Cluster::start(tempfile::tempdir().unwrap(), &options)
    };
    let [first, copy] = ["first", "copy"].map(|name| Team::new(&cluster, name));
    let send = |spans: Vec<u8>| first.ask("traces", PROTOBUF, Some(field(1, field(2, spans))));
    let rescue = || succeeds(copy.import(succeeds(cluster.run(&["export", "--unsealed", "--key", &first.1]))));
    send([span(1, 1, &[]), span(1, 20_000, &[])].concat());
    succeeds(cluster.run(&["flush"]));
    assert!(rescue().starts_with("Imported 0 spans"));
    send(Vec::from_iter((2..10_002).flat_map(|id| span(1 + id % 2, id, &field(99, "later")))));
    assert!(rescue().starts_with("Imported 10000 spans"));
    assert!(copy.spans(2) == first.spans(2) && copy.spans(1) == first.spans(1)[1..5_001]);
    assert!(fails(cluster.run(&["export", "--unsealed", "--since", "1h"])).contains("cannot be used with"));
}

#[test]
fn known_fields_do_not_pass_for_unknown_ones() {
    use base64::{Engine, prelude::BASE64_STANDARD};
    for bytes in [span(1, 2, &[]), [field(99, "a"), span(1, 2, &[])].concat(), field(99, "cut")[..4].to_vec()] {
        let (ids, fields) = (format!(r#""traceId":"{:032x}","spanId":"{:016x}""#, 1, 1), BASE64_STANDARD.encode(bytes));
        let scope = format!(r#"{{"spans":[{{{ids}}}],"tidewrackUnknownFields":["{fields}"]}}"#);
        let refusal = otlp::json_to_protobuf(format!(r#"{{"resourceSpans":[{{"scopeSpans":[{scope}]}}]}}"#).as_bytes());
        assert!(refusal.unwrap_err().to_string().contains("tidewrackUnknownFields is not"));
    }
}

/// An attribute whose field names come to so many MB.
fn names(megabytes: usize) -> Vec<u8> {
    field(9, entry(&"k".repeat(2_000), field(6, field(1, entry("k", field(1, "v"))).repeat(500 * megabytes))))
}

#[test]
fn spans_that_pass_the_limit_on_names_together_or_alone_are_imported() {
    let cluster = Cluster::new("1");
    let [first, copy] = ["first", "copy"].map(|name| Team::new(&cluster, name));
    let neighbour = span(2, 1, &field(5, "x".repeat(2 << 20)));
    for (id, megabytes) in [(1, 9), (2, 9), (3, 20)] {
        first.ask(
            "traces",
            PROTOBUF,
            Some(field(1, field(2, [span(1, id, &names(megabytes)), neighbour.clone()].concat()))),
        );
    }
    succeeds(copy.import(first.export()));
    assert!(copy.spans(1).len() == 3 && copy.spans(1) == first.spans(1));
}

#[test]
fn a_span_that_no_request_may_hold_is_named_and_spares_its_neighbours() {
    let cluster = Cluster::new("1");
    let team = Team::new(&cluster, "team");
    let spans = [span(1, 1, &[]), span(1, 2, &names(2_000)), span(1, 3, &[])].concat();
    assert!(fails(team.import(field(1, field(2, spans)))).contains("span 0000000000000002 of trace"));
    assert_eq!(team.spans(1).len(), 2);

    for (trace, depth) in [(2, 25), (3, 1_000)] {
        let deep = format!("{}{{}}{}", r#"{"arrayValue":{"values":["#.repeat(depth), "]}}".repeat(depth));
        let span = |id, value| {
            format!(r#"{{"traceId":"{trace:032x}","spanId":"{id:016x}","attributes":[{{"key":"k","value":{value}}}]}}"#)
        };
        let spans = [span(1, "{}"), span(2, &deep), span(3, "{}")].join(",");
        let complaint =
            fails(team.import(format!(r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{spans}]}}]}}]}}"#)));
        assert!(complaint.contains("line 1: 1 rejected") && complaint.contains("nest"), "{complaint}");
        assert_eq!(team.spans(trace).len(), 2);
    }
}
