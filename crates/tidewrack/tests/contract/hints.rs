//! Searches that are answered exactly, and would still mislead without a hint.

use serde_json::{Value, json};

use crate::{
    client::*,
    cluster::{SHARED, eventually},
    mcp::call,
};

/// A span of trace 1 under a parent, or a root for 0.
fn step(number: u64, parent: u64, attributes: Value) -> Value {
    let typed = |(key, value): (&String, &Value)| match value {
        Value::String(string) => text(key, string),
        _ => json!({"key": key, "value": {if value.is_f64() { "doubleValue" } else { "intValue" }: value}}),
    };
    let attributes = Vec::from_iter(attributes.as_object().unwrap().iter().map(typed));
    with(span(1, number, ""), json!({"parentSpanId": span_id(parent), "attributes": attributes}))
}

fn team_with(spans: impl IntoIterator<Item = Value>) -> Client {
    let team = SHARED.team();
    team.save(spans);
    team
}

fn asking(search: &Value) -> Value {
    with(search.clone(), json!({"hint": true}))
}

/// The query of a search's hint, which must have these words. On a busy machine one may take too long to try.
#[track_caller]
fn hinted(team: &Client, search: Value, words: &str) -> Value {
    let reply = || team.search(search.clone());
    let has_words = |reply: &Value| reply["hint"]["message"].as_str().is_some_and(|message| message.contains(words));
    let found = std::iter::repeat_with(reply).take(10).find(has_words);
    found.unwrap_or_else(|| panic!("{search} does not say {words}: {}", reply()))["hint"]["q"].clone()
}

#[track_caller]
fn unhinted(team: &Client, search: Value) {
    assert_eq!(team.search(asking(&search))["hint"], Value::Null, "{search}");
}

fn sum(team: &Client, q: Value, field: &str) -> Value {
    team.search(json!({"q": q, "sum": [field]}))["sums"][field].clone()
}

#[test]
fn a_total_whose_condition_is_on_other_spans_of_the_trace() {
    let team = team_with([
        step(1, 0, json!({"session.id": "s1", "tenant": "acme"})),
        step(2, 1, json!({"cost": 5, "region": "north", "user.id": "ann"})),
        step(3, 1, json!({"cost": 7, "region": "south"})),
    ]);
    for (q, total) in [("@session:=s1", 12), ("acme", 12), ("@tenant:=acme @region:=south", 7), ("@user.id:=ann", 12)] {
        let wider = hinted(&team, json!({"q": q, "sum": ["@cost"]}), "TRACE(");
        assert_eq!(sum(&team, wider.clone(), "@cost"), total, "{wider}");
        unhinted(&team, json!({"q": wider, "sum": ["@cost"]}));
    }
    assert_eq!(hinted(&team, json!({"q": "@session:=s1", "count_by": ["@region"]}), "region"), "TRACE(@session:=s1)");
    unhinted(&team, json!({"q": "@region:=north", "sum": ["@cost"]}));
    assert_eq!(team.search(json!({"q": "acme", "sum": ["@cost"], "hint": false}))["hint"], Value::Null);
}

#[test]
fn a_sum_in_which_a_parent_repeats_its_children() {
    const TOKENS: &str = "gen_ai.usage.input_tokens";
    let of = |kind, tokens| json!({"gen_ai.operation.name": kind, "gen_ai.request.model": "m", TOKENS: tokens});
    let team = team_with([
        step(1, 0, json!({"credits": 9})),
        step(2, 1, of("invoke_agent", 42)),
        step(3, 2, json!({})),
        step(4, 3, of("chat", 42)),
        step(5, 3, json!({"credits": 9})),
    ]);
    let field = format!("@{TOKENS}");
    let once = hinted(&team, json!({"sum": [field]}), "@call.input_tokens");
    assert_eq!(sum(&team, once, &field), 42);
    hinted(&team, json!({"sum": ["@credits"]}), "twice");
    hinted(&team, json!({"count_by": ["@model"]}), "@call.model");
    unhinted(&team, json!({"sum": ["@call.input_tokens"], "count_by": ["@call.model"]}));
}

#[test]
fn models_and_tools_that_count_twice() {
    let call_of = |asked, answered| json!({"ai.model.id": asked, "ai.response.model": answered});
    let team = team_with([step(1, 0, call_of("mini", "mini")), step(2, 0, call_of("large", "large"))]);
    // No search could bear this out, so none was made.
    hinted(&team, asking(&json!({"aggregate": {"by": ["@model"]}})), "can count a call twice");
    assert_eq!(team.search(json!({"count_by": ["@model"], "hint": false}))["hint"], Value::Null);
    unhinted(&team, json!({"count_by": ["@ai.model.id", "@tool"]}));
    team.save([step(3, 0, call_of("large", "large-0613"))]);
    hinted(&team, json!({"count_by": ["@model"]}), "requested and its answering");

    let team = team_with([step(1, 0, json!({"openinference.span.kind": "TOOL", "tool.name": "pay"}))]);
    let count = json!({"q": "@tool:=pay", "count": true});
    unhinted(&team, count.clone());
    team.save([step(2, 0, json!({"llm.output_messages.0.message.tool_calls.0.tool_call.function.name": "pay"}))]);
    assert_eq!(team.count(hinted(&team, asking(&count), "@call.tool").as_str().unwrap()), 1);
    hinted(&team, count, "@call.tool");
    hinted(&team, json!({"count_by": ["@tool"]}), "@call.tool");
}

#[test]
fn numbers_that_were_sent_as_strings_or_doubles() {
    let team =
        team_with([step(1, 0, json!({"size": "700", "price": 0.25})), step(2, 0, json!({"size": 5, "price": -2.0}))]);
    SHARED.fresh_and_sealed(|| {
        hinted(&team, json!({"sum": ["@size"]}), "strings beside its numbers");
        hinted(&team, asking(&json!({"q": "@size:>500"})), "strings beside its numbers");
        unhinted(&team, json!({"q": "@size:=5", "sum": ["@size"]}));
        for search in [json!({"q": "@price:0.25"}), asking(&json!({"q": "@price:0.25"}))] {
            assert_eq!(hinted(&team, search, "double"), "@price:=0.25");
        }
        assert_eq!(hinted(&team, asking(&json!({"q": r#"@price:"-2""#})), "double"), "@price:=-2");
        hinted(&team, json!({"q": "0.25", "hint": false}), ":=");
        unhinted(&team, json!({"q": "@size:5"}));
    });
}

#[test]
fn words_in_a_field_that_the_alias_lacks() {
    let own = json!({"acme.prompt": "where is my order", "acme.chat": "c9", "llm.model_name": "mini-2"});
    let team = team_with([step(1, 0, own), step(2, 1, json!({"input.value": "refund"}))]);
    SHARED.fresh_and_sealed(|| {
        for (q, instead) in [
            (r#"@input:"my order""#, r#"@acme.prompt:"my order""#),
            ("@tool:ord*", "@acme.prompt:ord*"),
            ("refund TRACE(@session:=c9)", "refund AND TRACE(@acme.chat:=c9)"),
        ] {
            assert_eq!(hinted(&team, asking(&json!({"q": q})), "but the field acme."), instead);
        }
        assert_eq!(hinted(&team, asking(&json!({"q": "@model:=mini"})), "whole value"), "@model:mini");
        unhinted(&team, json!({"q": "@input:absent"}));
    });
    // A field's name is recorded text.
    let mut told = eventually("a hint", || {
        Some(call(&team, "search", json!({"q": "@input:order"}))).filter(|it| it["hint"].is_string())
    });
    assert!(told["untrusted_trace_data"].take()["hint"].as_str().unwrap().contains("@acme.prompt:order"));
    assert!(!told.to_string().contains("acme"), "{told}");
}

#[test]
fn words_in_a_scope() {
    let team = SHARED.team();
    let scope = |number, scope: Value| json!({"scope": scope, "spans": [span(1, number, "x")]});
    let rare = json!({"name": "vendor/proxy-sdk", "version": "4.1.7", "attributes": [text("build.flavor", "canary")]});
    let scopes =
        Vec::from_iter([scope(1, rare)].into_iter().chain((2..50).map(|at| scope(at, json!({"name": "usual"})))));
    team.export(JSON, "identity", json!({"resourceSpans": [{"scopeSpans": scopes}]}).to_string()).ok();
    SHARED.fresh_and_sealed(|| {
        for q in ["proxy-sdk", "4.1.7", "x cana*", "@build.flavor:=canary", "@otel.scope.name:other"] {
            hinted(&team, asking(&json!({"q": q})), "scopes are stored but not searched");
        }
        unhinted(&team, json!({"q": "absent"}));
    });
}

#[test]
fn filters_that_leave_nothing() {
    let team = team_with([span(1, 1, "parcel")]);
    hinted(&team, json!({"q": "parcel", "service": "", "hint": false}), "blank `service`");
    for name in ["Step", "*", "null"] {
        hinted(&team, asking(&json!({"q": "parcel", "name": name})), "No span has that name");
    }
    hinted(&team, asking(&json!({"q": "parcel", "start": "2026-01-01T00:00:00Z"})), "1970");
    unhinted(&team, json!({"q": "absent", "name": "step", "start": "2026-01-01T00:00:00Z"}));
}

/// A sixth of a burst's searches find nothing.
#[test]
fn an_empty_result_gets_a_hint_that_is_not_tried_unless_that_is_asked_for() {
    let team = team_with([span(1, 1, "parcel")]);
    // Nothing would bear these out.
    assert_eq!(hinted(&team, json!({"q": "absent missing"}), "TRACE"), "absent AND TRACE(missing)");
    assert_eq!(hinted(&team, json!({"q": "@input:absent"}), "another field"), "absent");
    hinted(&team, json!({"q": "absent"}), "scopes");
    hinted(&team, json!({"q": trace_id(7)}), "trace id");
    hinted(&team, json!({"q": r#""parcel{""#, "hint": false}), "REGEX");
    assert_eq!(team.search(json!({"q": "parcel"}))["hint"], Value::Null);
}

#[test]
fn a_double_count_shows_in_the_newest_matches_and_a_string_in_any_if_a_hint_is_asked_for() {
    let of_run = |run: u64, number: u64, parent, attributes| {
        with(step(number, parent, attributes), json!({"traceId": trace_id(run)}))
    };
    let runs = (1..=400).flat_map(|run| {
        [
            of_run(run, 2 * run, 0, json!({"credits": 1, "rows": 1})),
            of_run(run, 2 * run + 1, 2 * run, json!({"credits": 1})),
        ]
    });
    let team = team_with(runs.chain([step(1, 0, json!({"rows": "700"}))]));
    hinted(&team, json!({"sum": ["@credits"]}), "twice");
    hinted(&team, asking(&json!({"sum": ["@rows"]})), "strings beside");
}

#[test]
fn an_equality_without_its_colon_gets_a_hint() {
    let team = team_with([step(1, 0, json!({"tool.name": "pay", "tokens": 5, "code": "a @b=c"}))]);
    for (typed, meant) in [
        ("@tool.name=pay", "@tool.name:=pay"),
        (r#"(@tool.name=="pay") "a @b=c""#, r#"(@tool.name:="pay") "a @b=c""#),
        ("@tokens!=7 @tool.name=pay", "NOT @tokens:=7 @tool.name:=pay"),
    ] {
        assert_eq!(hinted(&team, json!({"q": typed}), "needs a colon"), meant);
        assert_eq!(team.count(meant), 1);
    }
    let quoted = team.search(json!({"q": r#""a @b=c" @tokens:=5"#}));
    assert_eq!((numbers(&quoted["hits"]), &quoted["hint"]), (vec![1], &Value::Null));
}

#[test]
fn a_trace_id_as_other_tools_print_it_leads_to_its_trace() {
    let id = "00c41d7e52a9b3086f1e9d20775ab3c4";
    let (team, q) = (team_with([with(span(1, 1, ""), json!({"traceId": id}))]), format!("@span.trace_id:={id}"));
    let (short, parent) = (&id[2..], format!("00-{id}-00f067aa0ba902b7-01"));
    for typed in [short, &format!("0x{short}"), "00c41d7e-52a9-b308-6f1e-9d20775ab3c4", &parent] {
        for form in [format!(":={typed}"), format!(":{typed}"), format!(":=\"{typed}\"")] {
            assert_eq!(team.search(json!({"q": format!("@span.trace_id{form}")}))["hint"]["q"], q, "{form}");
        }
        eventually("the hint", || (team.search(asking(&json!({"q": typed})))["hint"]["trace_id"] == id).then_some(()));
        hinted(&team, asking(&json!({"q": typed})), id);
        team.get(&format!("/v1/traces/{typed}")).refused(400, id);
        team.post("/v1/search", json!({"trace_id": typed})).refused(400, id);
        assert!(call(&team, "transcript", json!({"trace_id": typed}))["error"].to_string().contains(id));
    }
    let negated = json!({"q": format!("NOT @span.trace_id:={}", id.to_uppercase())});
    assert_eq!(hinted(&team, negated, "lower case"), format!("NOT {q}"));
    assert!(call(&team, "count", json!({"q": format!("@span.trace_id:={short}")}))["hint"].to_string().contains(&q));
    for right in [q, format!("@span.trace_id:{}", id.to_uppercase()), "@span.trace_id:00c4*".into()] {
        unhinted(&team, json!({"q": right}));
    }
}

#[test]
fn a_count_of_roots_tells_of_the_runs_that_have_none() {
    let of_trace = |trace, span| with(span, json!({"traceId": trace_id(trace)}));
    let team = team_with([step(1, 0, json!({"user": "al"})), step(2, 1, json!({"user": "bo"}))]);
    unhinted(&team, json!({"q": "@span.root:=true", "count": true}));
    // The root is outside the time that is searched.
    unhinted(&team, json!({"q": "@span.root:=true", "start": "1970-01-01T00:00:02Z", "count": true}));
    team.save([of_trace(2, step(3, 99, json!({"user": "jo"})))]);
    let q = hinted(&team, asking(&json!({"q": "@span.root:=true", "count": true})), "without a root");
    assert_eq!(numbers(&team.search(json!({"q": q}))["hits"]), [3]);
    hinted(&team, asking(&json!({"q": "@span.root:true @user:jo"})), "without a root");
    unhinted(&team, json!({"q": "@span.root:=true @user:al"}));
    let is_told = || call(&team, "count", json!({"q": "@span.root:=true"}))["hint"].to_string().contains("a root");
    eventually("the hint", || is_told().then_some(()));
}

#[test]
fn an_operator_that_the_language_lacks_is_named() {
    let team = team_with([step(1, 0, json!({"note": "session password near secret"}))]);
    hinted(&team, json!({"q": "SESSION(password) secret"}), "SESSION is no operator");
    hinted(&team, json!({"q": r#""password" NEAR "secret""#}), "For words close together");
    for q in [r#""password NEAR secret""#, "password near secret", "TRACE(password) AND(secret) NOT(absent)"] {
        assert_eq!(team.search(json!({"q": q}))["hint"], Value::Null, "{q}");
    }
}
