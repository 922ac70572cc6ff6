//! Second readings, whole values and doubles, as a client sees them.

use serde_json::{Value, json};

use crate::{client::*, cluster::SHARED};

fn holding(number: u64, key: &str, value: Value) -> Value {
    with(span(1, number, ""), json!({"attributes": [{"key": key, "value": value}]}))
}

#[test]
fn a_word_after_an_escape_is_found_and_shown_in_the_reading_that_has_it() {
    let team = SHARED.team();
    let repr = r"Result(out='1 failed\nAssertionError in C:\new')";
    team.save([span(1, 1, repr), span(1, 2, &json!({"log": repr}).to_string()), span(1, 3, "İPTAL edildi")]);
    SHARED.fresh_and_sealed(|| {
        let shown = |q: &str| team.search(json!({"q": q, "order": "oldest"}))["hits"][0]["snippets"][0]["text"].clone();
        assert_eq!(team.find(json!({"q": "“failed AssertionError”"})), [2, 1]);
        assert_eq!(shown("AssertionError"), "Result(out='1 failed\nAssertionError in C:\new')");
        assert_eq!([shown("new"), shown("failed")], [repr; 2]);
        assert_eq!(team.count(r#""AssertionError in C new""#), 0);
        assert_eq!(["iptal", "İptal"].map(|q| team.count(q)), [1, 1]);
    });
}

#[test]
fn an_equality_wants_the_whole_value_or_an_equal_number() {
    let (team, large) = (SHARED.team(), (1_i64 << 53) + 1);
    let values = [
        json!({"stringValue": "500"}),
        json!({"intValue": 500}),
        json!({"doubleValue": 500.0}),
        json!({"stringValue": "500 ms"}),
        json!({"arrayValue": {"values": [{"intValue": -500}, {"intValue": large.to_string()}]}}),
        json!({"doubleValue": large as f64}),
        json!({"stringValue": "->"}),
    ];
    team.save(values.into_iter().zip(1..).map(|(value, number)| holding(number, "a:b", value)));
    SHARED.fresh_and_sealed(|| {
        let find = |rest: &str| team.find(json!({"q": format!(r#"@"a:b":{rest}"#), "order": "oldest"}));
        assert_eq!(find("500"), [1, 2, 4, 5]);
        assert_eq!(find("=500"), [1, 2, 3]);
        assert_eq!(find(r#"="500""#), [1, 2]);
        assert_eq!(find("=5e2"), [2, 3]);
        assert_eq!([find(&format!("={large}")), find(&format!("={}", large - 1)), find("=->")], [[5], [6], [7]]);
        assert!(find(&format!(r#""500 {large}""#)).is_empty());
        let hits = team.search(json!({"q": format!("{large} @service.name:=agent")}))["hits"].clone();
        assert_eq!(hits[0]["snippets"], json!([{"field": "a:b", "text": large.to_string()}]));
        assert_eq!([r#"@status.message:="""#, "@service.name:=Agent"].map(|q| team.count(q)), [7, 0]);
    });
    team.post("/v1/search", json!({"q": r#"@"a:b":==500"#})).refused(400, "the signs are");
}

#[test]
fn a_field_of_doubles_is_known_and_listed() {
    let team = SHARED.team();
    team.save([holding(1, "cost", json!({"doubleValue": 0.25})), holding(2, "odd", json!({"doubleValue": "NaN"}))]);
    SHARED.fresh_and_sealed(|| {
        let reply = team.search(json!({"q": "@cost:=0.25 OR @odd:=NaN OR @cots:=1"}));
        assert_eq!((numbers(&reply["hits"]), &reply["unknown_fields"]), (vec![1], &json!(["cots"])));
        assert_eq!(team.count("25"), 0);
        let listed = team.get(&(span_path(1, 1) + "/values")).ok();
        assert_eq!(listed["values"][0], json!({"field": "cost", "index": 0, "size_bytes": 4, "preview": "0.25"}));
        assert_eq!(team.get(&(span_path(1, 2) + "/value?field=odd")).ok()["text"], "NaN");
    });
}
