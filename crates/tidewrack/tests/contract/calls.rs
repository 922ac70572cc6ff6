//! The `@call` fields count what happened. The spans have the shapes that `interop/calls.py` gets from each SDK.

use serde_json::{Value, json};

use crate::{
    client::*,
    cluster::{Cluster, SHARED},
};

/// A span's name and attributes, and the spans inside it.
#[derive(Clone)]
struct Tree(&'static str, Value, Vec<Tree>);

fn leaf(name: &'static str, own: Value) -> Tree {
    Tree(name, own, Vec::new())
}

pub fn attributes(object: &Value) -> Value {
    fn any(value: &Value) -> Value {
        match value {
            Value::Bool(_) => json!({"boolValue": value}),
            Value::Number(_) => json!({"intValue": value}),
            Value::Array(items) => json!({"arrayValue": {"values": Value::from_iter(items.iter().map(any))}}),
            Value::Object(_) => json!({"kvlistValue": {"values": attributes(value)}}),
            _ => json!({"stringValue": value.as_str().unwrap_or_default()}),
        }
    }
    object.as_object().unwrap().iter().map(|(key, value)| json!({"key": key, "value": any(value)})).collect()
}

impl Tree {
    /// Its spans are numbered from ten times the trace. They all overlap.
    fn spans(&self, trace: u64) -> Vec<Value> {
        let (mut spans, mut open) = (Vec::new(), vec![(self, 0)]);
        while let Some((Tree(name, own, inside), parent)) = open.pop() {
            let (at, second) = (spans.len() as u64, trace * 1_000_000_000);
            spans.push(json!({
                "traceId": trace_id(trace), "spanId": span_id(10 * trace + at), "parentSpanId": span_id(parent), "name": name,
                "startTimeUnixNano": second + at, "endTimeUnixNano": second + 1000 - at, "attributes": attributes(own),
            }));
            open.extend(inside.iter().rev().map(|child| (child, 10 * trace + at)));
        }
        spans
    }
}

fn chat(more: Value) -> Value {
    let used = json!({"gen_ai.usage.input_tokens": 100, "gen_ai.usage.output_tokens": 10});
    with(with(json!({"gen_ai.operation.name": "chat", "gen_ai.response.model": "small"}), used), more)
}

fn reply(name: &'static str, id: &str, inside: Vec<Tree>) -> Tree {
    Tree(name, chat(json!({"gen_ai.response.id": id})), inside)
}

fn agent(inside: Vec<Tree>) -> Tree {
    Tree("agent", json!({}), inside)
}

fn tool(more: Value, inside: Vec<Tree>) -> Tree {
    Tree(
        "execute_tool",
        with(json!({"gen_ai.operation.name": "execute_tool", "gen_ai.tool.name": "pay"}), more),
        inside,
    )
}

/// Each run has its calls, their tokens in and out, and its payments.
fn check(runs: Vec<(&str, Tree, [u64; 4])>) {
    let team = SHARED.team();
    team.save(runs.iter().zip(1..).flat_map(|((_, tree, _), trace)| tree.spans(trace)));
    SHARED.fresh_and_sealed(|| {
        let counted = |trace| {
            let ask = |search| team.search(with(json!({"trace_id": trace_id(trace), "count": true}), search));
            let sums = &ask(json!({"sum": ["@call.input_tokens", "@call.output_tokens"]}))["sums"];
            let [calls, paid] = ["@call.model:*", "@call.tool:=pay"].map(|q| ask(json!({"q": q}))["total"].clone());
            [&calls, &sums["@call.input_tokens"], &sums["@call.output_tokens"], &paid].map(|it| it.as_u64().unwrap())
        };
        let all = runs.iter().zip(1..).map(|((name, _, truth), trace)| (name, counted(trace), *truth));
        assert_eq!(Vec::from_iter(all.filter(|(_, counted, truth)| counted != truth)), []);
    });
}

#[test]
fn one_span_tells_its_call() {
    let langfuse = |usage: Value| {
        let kind = json!({"langfuse.observation.type": "generation", "langfuse.observation.model.name": "small"});
        leaf("ChatOpenAI", with(kind, json!({"langfuse.observation.usage_details": usage})))
    };
    let as_text = |usage: Value| langfuse(usage.to_string().into());
    let parts = json!({"input": 40, "input_cache_read": 60, "output": 6, "output_reasoning": 4, "total": 110});
    let cached = |input| json!({"input": input, "cache_read_input_tokens": 60, "output": 10, "total": 110});
    let operation = |word| leaf("request", chat(json!({"gen_ai.operation.name": word})));
    let asked = json!({"gen_ai.operation.name": "chat", "gen_ai.request.model": "small"});
    let streamed = leaf("streaming response from {model}", chat(json!({"logfire.span_type": "log"})));
    let function = json!({"logfire.msg_template": "Function: {name}", "logfire.span_type": "span", "name": "pay"});
    let llama = |name| leaf(name, json!({"openinference.span.kind": "LLM", "llm.model_name": "small"}));
    let deferred = |why| tool(json!({"pydantic_ai.tool.deferral.name": why}), vec![]);
    let (one, none, paid) = ([1, 100, 10, 0], [0; 4], [0, 0, 0, 1]);
    check(vec![
        ("parts", as_text(parts.clone()), one),
        ("parts in a list", langfuse(parts), one),
        ("cached apart", as_text(cached(40)), one),
        ("cached within", as_text(cached(100)), one),
        ("a stream", agent(vec![leaf("Chat Completion", asked), streamed]), one),
        ("LiteLLM's word", operation("anthropic_messages"), one),
        ("a new word", operation("summarize"), one),
        ("a word for more", operation("agent_step"), none),
        ("a function", leaf("Function: {name}", function), paid),
        ("helpers", agent(["OpenAI.apredict", "OpenAI._prepare_chat_with_tools"].map(llama).into()), none),
        ("no helpers", agent(["OpenAI.chat", "messages.stream"].map(llama).into()), [2, 0, 0, 0]),
        ("a cache", leaf("litellm_request", chat(json!({"litellm.cache_hit": true}))), none),
        ("an approval", deferred("ApprovalRequired"), none),
        ("a later result", deferred("CallDeferred"), paid),
    ]);
    let team = SHARED.team();
    team.save(leaf(r"execute_tool App\new", json!({"gen_ai.operation.name": "execute_tool"})).spans(1));
    assert_eq!([r#"@call.tool:="App\\new""#, "@call.tool:new", "@call.tool:ew"].map(|q| team.count(q)), [1; 3]);
}

#[test]
fn two_spans_of_one_call_count_once_and_two_calls_twice() {
    let (one, two) = ([1, 100, 10, 0], [2, 200, 20, 0]);
    let own = |id| reply("anthropic.messages.create", id, vec![]);
    let adk = chat(json!({"gen_ai.system": "gemini", "gcp.vertex.agent.event_id": "e"}));
    let generate = leaf("generate_content small", adk.clone());
    let embed = json!({"gen_ai.operation.name": "embeddings", "gen_ai.request.model": "small"});
    let request = leaf("embeddings small", with(embed.clone(), json!({"gen_ai.usage.input_tokens": 50})));
    let mcp = json!({"mcp.method.name": "tools/call"});
    let sent = Tree("MCP send", mcp.clone(), vec![tool(mcp, vec![])]);
    check(vec![
        ("side by side", agent(vec![reply("anthropic.chat", "a", vec![]), own("a")]), one),
        ("nested", reply("openai.response", "a", vec![reply("openai.response", "a", vec![])]), one),
        ("three", reply("chat", "a", vec![reply("request", "a", vec![own("a")])]), one),
        ("one id", Tree("ChatOpenAI", chat(json!({})), vec![reply("chat", "a", vec![])]), one),
        ("one id, side by side", agent(vec![leaf("ChatAnthropic", chat(json!({}))), own("a")]), two),
        ("two ids", reply("chat", "a", vec![own("b")]), two),
        ("a server with one id", agent(vec![reply("chat", "a", vec![]); 2]), two),
        ("ADK's first schema", Tree("call_llm", adk, vec![generate.clone()]), one),
        ("its second", agent(vec![generate]), one),
        ("embedMany", Tree("embeddings small", embed.clone(), vec![request; 2]), [2, 100, 0, 0]),
        ("no tokens", leaf("embeddings small", embed), [1, 0, 0, 0]),
        ("a server of MCP", tool(json!({}), vec![sent.clone()]), [0, 0, 0, 1]),
        ("asked twice", tool(json!({}), vec![sent.clone(); 2]), [0, 0, 0, 2]),
        ("a plain client", agent(vec![tool(json!({}), vec![]), sent]), [0, 0, 0, 2]),
    ]);
}

#[test]
fn a_repeat_is_a_span_without_a_call_in_every_kind_of_answer() {
    let (team, run) = (SHARED.team(), agent(vec![reply("outer", "a", vec![reply("inner", "a", vec![])])]));
    team.save((1..=3).flat_map(|trace| run.spans(trace)));
    SHARED.fresh_and_sealed(|| {
        let first = team.search(json!({"q": "@call.model:small", "limit": 2}));
        assert_eq!(
            (numbers(&first["hits"]), &first["hits"][0]["snippets"][0]["text"]),
            (vec![31, 21], &json!("small"))
        );
        assert_eq!(team.find(json!({"q": "@call.model:small", "cursor": first["next_cursor"]})), [11]);
        assert_eq!(team.find(json!({"q": "NOT @call.model:*", "limit": 3})), [32, 30, 22]);
        assert_eq!(team.find(json!({"q": "@call.model:*", "group_by": "trace"})), [31, 21, 11]);
        assert_eq!(team.count("@name:agent TRACE(@call.model:* THEN @call.model:*)"), 0);
        for having in
            ["HAVING sum(@call.input_tokens) = 100", "@call.model:* BY name HAVING max(@call.input_tokens) = 100"]
        {
            assert_eq!(team.count(&format!("TRACE({having})")), 9, "{having}");
        }
        assert_eq!(team.count("TRACE(@call.model:* HAVING spans > 1)"), 0);
        assert_eq!(
            team.count("TRACE(BY @call.model HAVING distinct(@call.model) = 0) TRACE(BY @call.model HAVING spans = 1)"),
            9
        );
        assert_eq!(team.find(json!({"largest": "@call.input_tokens"})), [31, 21, 11]);
        let hits = &team.search(json!({"fields": ["call.input_tokens"]}))["hits"];
        assert_eq!([0, 1].map(|at| hits[at]["fields"]["call.input_tokens"].clone()), [json!([]), json!([100])]);
        let table = json!({"by": ["@call.model"], "measures": ["spans", "traces", "sum(@call.input_tokens)"]});
        let reply = team.search(json!({"aggregate": table, "count": true}));
        let rows = json!([{"by": [null], "values": [6, 3, null]}, {"by": ["small"], "values": [3, 3, 300]}]);
        assert_eq!((&reply["aggregate"]["rows"], &reply["total"], &reply["hint"]), (&rows, &json!(9), &Value::Null));
    });
}

#[test]
fn calls_count_once_however_many_have_pairs() {
    let (team, run) = (SHARED.team(), reply("outer", "a", vec![reply("inner", "a", vec![])]));
    team.save((1..=6_000).flat_map(|trace| run.spans(trace)));
    team.save((100_001..=103_000).flat_map(|trace| reply("alone", "a", vec![]).spans(trace)));
    let count = || team.search(json!({"q": "@call.model:*", "count": true, "hint": false}));
    let all = count();
    assert_eq!((&all["total"], &all["hint"]), (&json!(9_000), &Value::Null));
    team.save((200_001..=230_000).flat_map(|trace| run.spans(trace)));
    let all = count();
    assert_eq!((&all["total"], &all["hint"]), (&json!(39_000), &Value::Null));
}

#[test]
fn a_call_counts_once_though_its_spans_lie_in_different_sources() {
    let cluster = Cluster::start(&[]);
    let team = cluster.team();
    let call = |id: u64| chat(json!({"gen_ai.response.id": id.to_string()}));
    let (ran, served) =
        (json!({"gen_ai.tool.name": "pay"}), json!({"gen_ai.tool.name": "pay", "mcp.method.name": "tools/call"}));
    // Each run has a model's call and a tool's in both sources, and one of each side in either alone.
    for (side, name, tool) in [(0, "tracer", ran), (1, "sdk", served)] {
        team.save((1..=300).flat_map(|trace| {
            [
                timed(trace, [1 + side, 0], name, 10_000, call(1)),
                timed(trace, [3 + side, 3 * side], name, 20_000, tool.clone()),
                timed(trace, [5 + side, 0], name, 30_000 + 10_000 * side, call(2 + side)),
                timed(trace, [7 + side, 0], name, 50_000, tool.clone()),
            ]
        }));
        if side == 0 {
            cluster.flush();
        }
    }
    cluster.fresh_and_sealed(|| {
        assert_eq!(listed_and_counted(&team, "@call.model:*"), json!([900, 900, null, null]));
        assert_eq!(listed_and_counted(&team, "@call.tool:=pay"), json!([900, 900, null, null]));
        assert_eq!(team.search(json!({"sum": ["@call.input_tokens"]}))["sums"]["@call.input_tokens"], 90_000);
    });
}

#[test]
fn a_path_in_an_alias_leads_through_key_value_lists() {
    let team = SHARED.team();
    let pay = |arguments: Value| tool(json!({"gen_ai.tool.call.arguments": arguments}), vec![]);
    let large = json!({"amount": 5000, "to": [{"name": "Ada Byron"}], "fee": {"amount": 1}});
    team.save(agent(vec![pay(large), pay(r#"{"amount": 7}"#.into())]).spans(1));
    SHARED.fresh_and_sealed(|| {
        let found = ["@input->amount:>1000", "@tool->amount:=5000", "@tool->to.name:ada", "@input->fee.amount:*"];
        assert_eq!(found.map(|q| team.find(json!({"q": q}))), [[11]; 4]);
        assert_eq!(["@input->amount:=1", "@input->name:ada", "@output->amount:*"].map(|q| team.count(q)), [0; 3]);
        assert_eq!(team.search(json!({"sum": ["@input->amount"]}))["sums"]["@input->amount"], 5007);
    });
}

#[test]
fn an_attribute_with_the_name_of_a_computed_field_gets_a_hint() {
    let team = SHARED.team();
    team.save(leaf("a", json!({"note.text": "refund", "call.model": "large", "a->b": "c"})).spans(1));
    for q in ["@note.text:refund", "@span.root:=true @call.model:large", "@a->b:c"] {
        assert_eq!(team.count(team.search(json!({"q": q}))["hint"]["q"].as_str().unwrap()), 1, "{q}");
    }
    let hint = &team.search(json!({"count_by": ["@call.model"]}))["hint"];
    assert!(hint["message"].as_str().unwrap().contains(r#"@"call.model""#));
    assert_eq!(team.search(json!({"q": "@span.root:=true"}))["hint"], Value::Null);
}

#[test]
fn calls_are_paired_one_to_one_and_a_doubt_is_told() {
    let own = |id| reply("anthropic.messages.create", id, vec![]);
    let traced = |inside| Tree("ChatAnthropic", chat(json!({})), inside);
    let asked = leaf("Chat Completion", json!({"gen_ai.operation.name": "chat", "gen_ai.request.model": "small"}));
    check(vec![
        ("a batch", agent(["a", "b", "c"].map(|id| traced(vec![own(id)])).into()), [3, 300, 30, 0]),
        ("two requests", traced(vec![own("a"), own("b")]), [2, 200, 20, 0]),
        ("between two ids", reply("chat", "a", vec![traced(vec![own("b")])]), [2, 200, 20, 0]),
        ("pairs with one id", agent(vec![reply("chat", "a", vec![own("a")]); 2]), [2, 200, 20, 0]),
        ("a stream", reply("chat", "a", vec![asked]), [1, 100, 10, 0]),
    ]);
    let team = SHARED.team();
    team.save(agent(vec![traced(vec![]), own("a")]).spans(1));
    let both = team.search(json!({"q": "@call.model:*", "count": true}));
    assert!(both["total"] == 2 && both["hint"]["message"].as_str().unwrap().contains("may count twice"));
}

#[test]
fn totals_pages_and_tables_agree_on_which_span_is_the_repeat() {
    let team = SHARED.team();
    let asked = json!({"gen_ai.operation.name": "chat", "gen_ai.request.model": "ai.small", "user": "ann"});
    team.save(Tree("wrapper", asked, vec![reply("chat", "a", vec![])]).spans(1));
    let mut slow = tool(json!({}), vec![tool(json!({"mcp.method.name": "tools/call"}), vec![])]).spans(2);
    slow[1]["startTimeUnixNano"] = 900_000_000_000_u64.into();
    team.save(slow.into_iter().map(|span| with(span, json!({"endTimeUnixNano": 901_000_000_000_u64}))));
    SHARED.fresh_and_sealed(|| {
        for (q, spans) in [
            ("@user:ann @call.model:*", vec![]),
            ("@call.tool:*", vec![20]),
            ("@call.model:=ai.small OR @call.tool:* OR @name:chat", vec![20, 11]),
            ("NOT @call.model:* NOT @call.tool:*", vec![21, 10]),
        ] {
            let reply = team.search(json!({"q": q, "count": true}));
            assert_eq!((&reply["total"], numbers(&reply["hits"])), (&json!(spans.len()), spans), "{q}");
        }
        let table = json!({"q": "@name:chat", "aggregate": {"by": ["TRACE(@call.model)", "TRACE(@user)"]}});
        assert_eq!(team.search(table)["aggregate"]["rows"], json!([{"by": ["small", "ann"], "values": [1]}]));
    });
}

#[test]
fn many_conditions_leave_room_for_as_many_repeats() {
    let (team, run) = (SHARED.team(), reply("outer", "a", vec![reply("inner", "a", vec![])]));
    team.save((1..=2_000).flat_map(|trace| run.spans(trace)));
    let parts = Vec::from_iter((90..110).map(|tokens| format!("(@call.model:=small @call.input_tokens:={tokens})")));
    assert_eq!(team.count(&parts.join(" OR ")), 2_000);
}

#[test]
fn a_model_is_the_same_with_a_provider_or_a_date_but_not_with_a_size() {
    let asked = |model| json!({"gen_ai.operation.name": "chat", "gen_ai.request.model": model});
    let answered = |model| chat(json!({"gen_ai.response.model": model, "gen_ai.response.id": "a"}));
    let around = |outer, inner| Tree("outer", outer, vec![leaf("inner", inner)]);
    let (one, two) = ([1, 100, 10, 0], [2, 100, 10, 0]);
    check(vec![
        ("a date", around(asked("gpt-4o"), answered("gpt-4o-2024-08-06")), one),
        ("a provider", around(asked("openai/gpt-4o"), answered("gpt-4o")), one),
        ("both", around(asked("claude-3-haiku"), answered("us.anthropic.claude-3-haiku-20240307-v1:0")), one),
        ("the latest", around(answered("mistral-large"), asked("mistral-large-latest")), one),
        ("a smaller child", around(answered("gpt-4o"), asked("gpt-4o-mini")), two),
        ("a fallback", around(asked("gpt-5"), answered("gpt-5-nano")), two),
        ("a later model", around(asked("claude-sonnet-4"), answered("claude-sonnet-4-5-20250929")), two),
        ("a point", around(asked("gpt-4"), answered("gpt-4.1")), two),
    ]);
    let team = SHARED.team();
    team.save(around(asked("gemini-pro"), answered("gemini-pro-preview")).spans(1));
    let both = team.search(json!({"q": "@call.model:*", "count": true}));
    assert!(both["total"] == 2 && both["hint"]["message"].as_str().unwrap().contains("may count twice"));
}

/// A span that starts at a millisecond, and lasts for one.
fn timed(trace: u64, [number, parent]: [u64; 2], name: &str, start: u64, own: Value) -> Value {
    json!({
        "traceId": trace_id(trace), "spanId": span_id(number), "parentSpanId": span_id(parent), "name": name,
        "startTimeUnixNano": start * 1_000_000, "endTimeUnixNano": (start + 1) * 1_000_000, "attributes": attributes(&own),
    })
}

/// How many hits a query has on one page and in a count, and the hints of both.
fn listed_and_counted(team: &Client, q: &str) -> Value {
    let [page, count] =
        [json!({"q": q, "limit": 10_000}), json!({"q": q, "limit": 0, "count": true})].map(|it| team.search(it));
    json!([page["hits"].as_array().unwrap().len(), count["total"], page["hint"], count["hint"]])
}

/// A team with one run, which starts with a tool that MCP records again, and goes on with 60,000 of `ls`.
fn with_long_run(first: &str) -> Client {
    let (team, ran) = (SHARED.team(), |name| json!({"gen_ai.tool.name": name}));
    let served = with(ran(first), json!({"mcp.method.name": "tools/call"}));
    team.save([timed(1, [1, 0], "agent", 1, ran(first)), timed(1, [2, 1], "server", 1, served)]);
    team.save((3..60_000).map(|number| timed(1, [number, 0], "agent", number, ran("ls"))));
    team
}

#[test]
fn a_tool_counts_once_however_many_others_its_run_has() {
    let team = with_long_run("pay");
    assert_eq!(listed_and_counted(&team, "@call.tool:=pay"), json!([1, 1, null, null]));
    let last = team.search(json!({"q": "@call.tool:=ls", "limit": 1}));
    assert_eq!((numbers(&last["hits"]), &last["hint"]), (vec![59_999], &Value::Null));
}

#[test]
fn a_tool_counts_once_however_many_of_its_name_its_run_has() {
    let first = with_long_run("ls").search(json!({"q": "@call.tool:=ls", "limit": 2, "order": "oldest"}));
    assert_eq!((numbers(&first["hits"]), &first["hint"]), (vec![1, 3], &Value::Null));
}

#[test]
fn calls_without_pairs_are_judged_without_the_rest_of_their_run() {
    let team = SHARED.team();
    let call = |id: u64, is_picked: bool| json!({"gen_ai.response.model": "small", "gen_ai.response.id": id.to_string(), "picked": is_picked});
    team.save((1..=60_000).map(|at| timed(1, [at, 0], "chat", 600_000 + 9 * at, call(at, at % 5_000 == 0))));
    assert_eq!(listed_and_counted(&team, "@call.model:* @picked:=true"), json!([12, 12, null, null]));

    // Only the newest have a pair.
    let pair = |number, name| timed(9, [number, 0], name, 2_000_000, call(0, false));
    team.save([pair(1, "tracer"), pair(2, "sdk")]);
    let all = team.search(json!({"q": "@call.model:*", "limit": 0, "count": true}));
    assert_eq!((&all["total"], &all["hint"]), (&json!(60_001), &Value::Null));

    // Each repeat's original started so long before it. The last is still running.
    for (trace, lead) in (2..).zip([500, 5_000, 30_000, 300_000, 400_000]) {
        let (start, end) = (800_000 - lead, if trace == 6 { 0 } else { 800_001_000_000_u64 });
        let original = with(timed(trace, [1, 0], "tracer", start, call(0, false)), json!({"endTimeUnixNano": end}));
        team.save([original, timed(trace, [2, 0], "sdk", 800_000, call(0, true))]);
    }
    let served = json!({"gen_ai.tool.name": "pay", "mcp.method.name": "tools/call", "picked": true});
    team.save([
        timed(7, [1, 0], "agent", 1, json!({"gen_ai.tool.name": "pay"})),
        timed(7, [2, 1], "client", 2, json!({"mcp.method.name": "tools/call"})),
        timed(7, [3, 2], "server", 3, served.clone()),
        timed(7, [4, 0], "plain client", 4, served),
    ]);
    assert_eq!(listed_and_counted(&team, "@call.model:* @picked:=true"), json!([12, 12, null, null]));
    assert_eq!(listed_and_counted(&team, "(@call.model:* OR @call.tool:*) @picked:=true"), json!([13, 13, null, null]));
}

#[test]
fn calls_inside_a_trace_count_once_however_many_other_traces_follow() {
    let (team, ran) = (SHARED.team(), json!({"gen_ai.tool.name": "pay"}));
    let served = with(ran.clone(), json!({"mcp.method.name": "tools/call"}));
    team.save([
        timed(1, [1, 0], "run", 1, json!({})),
        timed(1, [2, 1], "agent", 10, ran),
        timed(1, [3, 2], "server", 11, served.clone()),
    ]);
    team.save((1..=51_000).map(|at| timed(2 + at / 10, [at, 0], "server", 3_600_000 + at, served.clone())));
    let twice = "TRACE(@call.tool:=pay THEN @call.tool:=pay)";
    for search in [json!({"q": twice, "end": "1970-01-01T00:00:00.005Z"}), json!({"q": format!("@name:run {twice}")})] {
        let reply = team.search(with(search, json!({"count": true, "hint": false})));
        assert_eq!((&reply["total"], &reply["hint"]), (&json!(0), &Value::Null));
    }
}

#[test]
fn calls_count_once_however_many_others_their_runs_have() {
    let team = SHARED.team();
    for step in 1..=10 {
        team.save((1..=3_200).flat_map(|trace| {
            let model = if (trace, step) == (1, 2) { "rare" } else { "small" };
            let own = json!({"gen_ai.response.model": model, "gen_ai.response.id": format!("r{step}"), "step": step});
            [("tracer", [2 * step, 0]), ("sdk", [2 * step + 1, 2 * step])]
                .map(|(name, ids)| timed(trace, ids, name, 100 * trace + 2 * step, own.clone()))
        }));
    }
    assert_eq!(listed_and_counted(&team, "@call.model:* @step:=1"), json!([3_200, 3_200, null, null]));
    assert_eq!(listed_and_counted(&team, "@call.model:=rare"), json!([1, 1, null, null]));
}

#[test]
fn a_count_of_many_paired_tools_is_not_refused_for_their_memory() {
    let cluster = Cluster::start(&[]);
    let team = cluster.team();
    let pair = |trace, step: u64| {
        let ran = json!({"gen_ai.tool.name": (["ls", "cat", "sh"][step as usize % 3])});
        let (served, start) = (with(ran.clone(), json!({"mcp.method.name": "tools/call"})), 300 * step + trace);
        [timed(trace, [2 * step, 0], "tool", start, ran), timed(trace, [2 * step + 1, 2 * step], "mcp", start, served)]
    };
    for first in (1..=500).step_by(25) {
        team.save((first..first + 25).flat_map(|step| (1..=200).flat_map(move |trace| pair(trace, step))));
    }
    let count = team.search(json!({"q": "@call.tool:=sh", "limit": 0, "count": true}));
    assert_eq!((&count["total"], &count["hint"]), (&json!(200 * 167), &Value::Null));
}

#[test]
#[should_panic(expected = "bug 356")]
fn a_call_of_adk_counts_though_its_model_reports_no_version() {
    let own = json!({"gen_ai.system": "gemini", "gcp.vertex.agent.event_id": "e", "gen_ai.request.model": "small"});
    let (team, used) = (SHARED.team(), json!({"gen_ai.usage.input_tokens": 100, "gen_ai.usage.output_tokens": 10}));
    team.save(agent(vec![leaf("generate_content small", with(own, used))]).spans(1));
    assert_eq!(team.count("@call.model:small"), 1, "bug 356");
}

#[test]
#[should_panic(expected = "bug 519")]
fn a_tracer_without_ids_beside_the_client_records_the_same_call() {
    let (team, own) = (SHARED.team(), reply("anthropic.messages.create", "a", vec![]));
    team.save(agent(vec![leaf("ChatAnthropic", chat(json!({}))), own]).spans(1));
    assert_eq!(team.count("@call.model:*"), 1, "bug 519");
}

#[test]
fn a_call_counts_once_if_openinference_records_its_client_too() {
    let llm = |model, tokens: &[u64]| {
        let used = ["llm.token_count.prompt", "llm.token_count.completion"].into_iter().zip(tokens.iter().copied());
        with(Value::from_iter(used), json!({"openinference.span.kind": "LLM", "llm.model_name": model}))
    };
    let request = |name| leaf(name, llm("gpt-4o-2024-08-06", &[100, 10]));
    let around = |tokens, inside| Tree("generation", llm("gpt-4o", tokens), inside);
    let (one, two) = ([1, 100, 10, 0], [2, 200, 20, 0]);
    check(vec![
        ("a chat", around(&[100, 10], vec![request("ChatCompletion")]), one),
        ("a response", around(&[100, 10], vec![request("Response")]), one),
        ("no tokens above", around(&[], vec![request("ChatCompletion")]), one),
        ("other tokens", around(&[70, 10], vec![request("ChatCompletion")]), [2, 170, 20, 0]),
        ("two requests", around(&[100, 10], vec![request("ChatCompletion"); 2]), two),
        ("side by side", agent(vec![request("ChatCompletion"); 2]), two),
    ]);
}

/// Logfire's span of a request to OpenAI's or Anthropic's client.
fn logfire_request(more: Value, inside: Vec<Tree>) -> Tree {
    let own = json!({"logfire.span_type": "span", "async": false, "gen_ai.operation.name": "chat", "gen_ai.response.model": "small"});
    Tree("Chat Completion with {request_data[model]!r}", with(own, more), inside)
}

/// Its record of a stream, which has the tokens.
fn logfire_record() -> Tree {
    let own = json!({"logfire.span_type": "log", "async": false, "gen_ai.response.id": "a"});
    leaf("streaming response from {request_data[model]!r}", chat(own))
}

/// A team with a call that Logfire streams, and one that it does not.
fn with_logfires_stream() -> Client {
    let (team, plain) = (SHARED.team(), logfire_request(chat(json!({"gen_ai.response.id": "b"})), vec![]));
    team.save(agent(vec![logfire_request(json!({}), vec![]), logfire_record(), plain]).spans(1));
    team
}

#[test]
#[should_panic(expected = "bug 694")]
fn a_call_that_logfire_streams_has_its_model_and_its_tokens_on_one_span() {
    let table = json!({"by": ["@call.model"], "measures": ["spans", "sum(@call.input_tokens)"]});
    let reply = with_logfires_stream().search(json!({"q": "@call.model:*", "aggregate": table}));
    assert_eq!(reply["aggregate"]["rows"], json!([{"by": ["small"], "values": [2, 200]}]), "bug 694");
}

#[test]
#[should_panic(expected = "bug 694")]
fn a_call_that_logfire_streams_counts_once_inside_a_clients_span() {
    let (team, client) =
        (SHARED.team(), Tree("ChatCompletion", chat(json!({})), vec![logfire_request(json!({}), vec![])]));
    team.save(agent(vec![client, logfire_record()]).spans(1));
    assert_eq!(team.count("@call.model:*"), 1, "bug 694");
}

#[test]
fn a_sum_says_that_it_lacks_the_tokens_without_a_model() {
    let team = with_logfires_stream();
    team.save(logfire_request(chat(json!({"gen_ai.response.id": "c"})), vec![]).spans(2));
    let is_hinted = |search: Value| {
        let reply = team.search(with(json!({"sum": ["@call.input_tokens"], "hint": true}), search));
        reply["hint"]["message"].as_str().is_some_and(|it| it.contains("without @call.model"))
    };
    assert!(is_hinted(json!({"q": "@call.model:*"})));
    assert!(is_hinted(json!({"q": "@call.model:=small"})));
    assert!(!is_hinted(json!({"q": ""})));
    assert!(!is_hinted(json!({"q": "@call.model:* OR @call.input_tokens:*"})));
    assert!(!is_hinted(json!({"q": "@call.model:* @gen_ai.response.id:b"})));
    assert!(!is_hinted(json!({"q": "@call.model:*", "trace_id": trace_id(2)})));
    assert!(!is_hinted(json!({"q": "@call.model:*", "hint": false})));
}

#[test]
fn a_request_of_logfire_counts_once_whatever_is_recorded_of_its_answer() {
    let (team, request) = (SHARED.team(), |inside| logfire_request(json!({}), inside));
    team.save(request(vec![]).spans(1));
    team.save(agent(vec![request(vec![leaf("ChatCompletion", chat(json!({})))]), logfire_record()]).spans(2));
    for trace in [1, 2] {
        let reply = team.search(json!({"q": "@call.model:*", "trace_id": trace_id(trace), "count": true}));
        assert_eq!(reply["total"], 1, "{trace}");
    }
}

#[test]
fn a_call_counts_once_if_any_known_client_records_it_too() {
    let request = |name| leaf(name, chat(json!({})));
    let around = |name, inside| Tree(name, chat(json!({})), inside);
    let botocore = leaf("chat small", chat(json!({"rpc.service": "Bedrock Runtime"})));
    let embed = |name, tokens: u64, inside| {
        let own = json!({"openinference.span.kind": "EMBEDDING", "embedding.model_name": "small"});
        Tree(name, with(own, json!({"llm.token_count.prompt": tokens})), inside)
    };
    let asked = json!({"openinference.span.kind": "LLM", "llm.model_name": "small"});
    let embeddings = |tokens| embed("CreateEmbeddings", tokens, vec![embed("CreateEmbeddings", 50, vec![])]);
    let own = reply("anthropic.messages.create", "a", vec![]);
    let (one, two) = ([1, 100, 10, 0], [2, 200, 20, 0]);
    check(vec![
        ("Anthropic", around("ChatAnthropic", vec![request("messages.create")]), one),
        ("and its own span", around("ChatAnthropic", vec![around("messages.create", vec![own])]), one),
        ("a stream", around("ChatAnthropic", vec![leaf("messages.create", asked)]), one),
        ("Gemini", around("ChatGoogleGenerativeAI", vec![request("GenerateContent")]), one),
        ("Bedrock", around("ChatBedrockConverse", vec![request("bedrock.converse")]), one),
        ("botocore", around("chat", vec![botocore.clone()]), one),
        ("two requests", around("chat", vec![botocore.clone(); 2]), two),
        ("side by side", agent(vec![request("GenerateContent"), botocore]), two),
        ("no client", around("chat", vec![request("chat small")]), two),
        ("embeddings", embeddings(50), [1, 50, 0, 0]),
        ("other tokens", embeddings(70), [2, 120, 0, 0]),
    ]);
}

#[test]
fn two_spans_of_clients_count_once_with_or_without_other_calls() {
    let team = SHARED.team();
    team.save(Tree("ChatCompletion", chat(json!({})), vec![leaf("ChatCompletion", chat(json!({})))]).spans(1));
    assert_eq!(listed_and_counted(&team, "@call.model:=small"), json!([1, 1, null, null]));
    team.save([timed(1, [9, 0], "generation", 1_001, chat(json!({"gen_ai.response.model": "large"})))]);
    assert_eq!(listed_and_counted(&team, "@call.model:=small"), json!([1, 1, null, null]));
}

#[test]
#[should_panic(expected = "bug 697")]
fn a_call_counts_once_if_an_unknown_client_without_ids_records_it_too() {
    let team = SHARED.team();
    team.save(Tree("ChatGroq", chat(json!({})), vec![leaf("Completions", chat(json!({})))]).spans(1));
    assert_eq!(team.count("@call.model:*"), 1, "bug 697");
}

#[test]
fn an_old_pair_of_clients_counts_once_behind_many_single_ones() {
    let (team, request) = (SHARED.team(), |inside| Tree("ChatCompletion", chat(json!({})), inside));
    team.save(request(vec![request(vec![])]).spans(1));
    team.save((2..=100).flat_map(|trace| request(vec![]).spans(trace)));
    assert_eq!(team.count("@call.model:*"), 100);
}
