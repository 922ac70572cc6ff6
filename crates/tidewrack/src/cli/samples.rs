//! Made-up agent traces for the demo: a day of three agents at work, with a database outage in it.

use serde_json::{Value, json};

const TRACES: u64 = 90;
const MILLISECOND: u64 = 1_000_000;
const MINUTE: u64 = 60_000 * MILLISECOND;
/// The traces whose last tool call fails.
const OUTAGE: std::ops::Range<u64> = 58..72;
const OUTAGE_ERROR: &str = "psycopg.OperationalError: could not receive data from server: Connection reset by peer\n  \
                            host=db-primary.internal port=5432, after 3 attempts";
const APOLOGY: &str = "I could not finish this. The database keeps dropping the connection, so I stopped retrying.";

/// A task and how the agent goes about it. `#` stands for a number that differs from trace to trace.
struct Script {
    service: &'static str,
    system: &'static str,
    task: &'static str,
    /// What the model says, the tool that it calls, the arguments and the result.
    steps: [[&'static str; 4]; 2],
    answer: &'static str,
}

const SCRIPTS: [Script; 3] = [
    Script {
        service: "support-agent",
        system: "You answer questions about orders. Look an order up before you promise anything.",
        task: "My kettle (order #) arrived with a cracked lid. Can I get a refund?",
        steps: [
            [
                "Let me find that order.",
                "get_order",
                r#"{"order":#}"#,
                r#"{"item":"kettle","paid":"39.90 EUR","state":"delivered"}"#,
            ],
            [
                "It is within the return period.",
                "issue_refund",
                r#"{"order":#,"reason":"damaged"}"#,
                r#"{"refund":"rf_#"}"#,
            ],
        ],
        answer: "I have refunded 39.90 EUR, with the reference rf_#. You need not send the kettle back.",
    },
    Script {
        service: "coding-agent",
        system: "You fix bugs in a Python repository. Run the tests before you say that you are done.",
        task: "Ticket #: invoices are a cent off when they have three lines. Please fix it.",
        steps: [
            [
                "I will look at how totals are rounded.",
                "bash",
                r#"{"command":"grep -n round billing/*.py"}"#,
                "billing/total.py:14:    return sum(round(line.net * rate, 2) for line in lines)",
            ],
            [
                "Each line is rounded by itself. I have moved the rounding to the sum, and will run the tests.",
                "bash",
                r#"{"command":"pytest tests/test_total.py"}"#,
                "collected 12 items\n\ntests/test_total.py ............\n\n\u{1b}[32m12 passed\u{1b}[0m in 0.84s",
            ],
        ],
        answer: "Fixed: `billing/total.py` now rounds once, after adding the lines up. All 12 tests pass.",
    },
    Script {
        service: "analytics-agent",
        system: "You answer questions about sales with SQL. Reply in the language of the question.",
        task: "上个月门店 # 的销售额是多少？",
        steps: [
            [
                "我先查看表结构。",
                "describe_table",
                r#"{"table":"sales"}"#,
                "store_id integer\nsold_on date\namount numeric",
            ],
            [
                "现在按门店汇总。",
                "run_sql",
                r#"{"sql":"SELECT sum(amount) FROM sales WHERE store_id = # AND sold_on >= now() - interval '1 month'"}"#,
                r#"[{"sum":184220.5}]"#,
            ],
        ],
        answer: "门店 # 上个月的销售额是 184,220.50 元。",
    },
];

/// An OTLP JSON request with traces from the 24 hours before `now`, in Unix nanoseconds.
pub fn traces(now: u64) -> Value {
    json!({"resourceSpans": Vec::from_iter((0..TRACES).map(|number| trace(number, now)))})
}

fn trace(number: u64, now: u64) -> Value {
    let script = &SCRIPTS[number as usize % SCRIPTS.len()];
    let fill = |text: &str| text.replace('#', &(4100 + 37 * number).to_string());
    let start = now - (TRACES - number) * 16 * MINUTE;
    let mut trace = Trace { number, now: start, spans: Vec::new(), history: Vec::new() };
    trace.history.push(json!({"role": "system", "parts": [{"type": "text", "content": script.system}]}));
    trace.history.push(json!({"role": "user", "parts": [{"type": "text", "content": fill(script.task)}]}));
    let mut error = None;
    for (step, [thought, tool, arguments, result]) in script.steps.iter().enumerate() {
        let call = json!({"type": "tool_call", "name": tool, "arguments": fill(arguments)});
        trace.chat(json!([{"type": "text", "content": thought}, call]));
        error = (OUTAGE.contains(&number) && step + 1 == script.steps.len()).then_some(OUTAGE_ERROR);
        trace.tool(tool, &fill(arguments), &fill(error.unwrap_or(result)), error.is_some());
    }
    let answer = fill(error.map_or(script.answer, |_| APOLOGY));
    trace.chat(json!([{"type": "text", "content": answer}]));
    let (task, session) = (fill(script.task), fill("session-#"));
    let values = [("input.value", &*task), ("output.value", &answer), ("gen_ai.conversation.id", &session)];
    let root = trace.span(0, &format!("invoke_agent {}", script.service), start, &values, error.is_some());
    trace.spans.push(root);
    json!({
        "resource": {"attributes": attributes(&[("service.name", script.service)])},
        "scopeSpans": [{"scope": {"name": "tidewrack-demo"}, "spans": trace.spans}],
    })
}

struct Trace {
    number: u64,
    now: u64,
    spans: Vec<Value>,
    history: Vec<Value>,
}

impl Trace {
    fn chat(&mut self, parts: Value) {
        let reply = json!({"role": "assistant", "parts": parts});
        let (input, output) = (json!(self.history).to_string(), json!([reply]).to_string());
        let values = [
            ("gen_ai.request.model", "demo-model"),
            ("gen_ai.input.messages", &input),
            ("gen_ai.output.messages", &output),
        ];
        self.child("chat demo-model", 900, &values, false);
        self.history.push(reply);
    }

    fn tool(&mut self, name: &str, arguments: &str, result: &str, failed: bool) {
        let values = [
            ("gen_ai.tool.name", name),
            ("gen_ai.tool.call.arguments", arguments),
            ("gen_ai.tool.call.result", result),
        ];
        self.child(&format!("execute_tool {name}"), if failed { 6000 } else { 120 }, &values, failed);
        self.history.push(json!({"role": "tool", "parts": [{"type": "tool_call_response", "response": result}]}));
    }

    /// Adds a span under the root, lasting one to two times `millis`.
    fn child(&mut self, name: &str, millis: u64, values: &[(&str, &str)], failed: bool) {
        let (index, start) = (self.spans.len() as u64 + 1, self.now);
        self.now += (millis + (self.number * 7919 + index * 104_729) % millis) * MILLISECOND;
        self.spans.push(self.span(index, name, start, values, failed));
    }

    /// A span that ends now. The one with index 0 is the root.
    fn span(&self, index: u64, name: &str, start: u64, values: &[(&str, &str)], failed: bool) -> Value {
        let id = |index: u64, digits: usize| {
            blake3::hash(&(self.number << 8 | index).to_le_bytes()).to_hex()[..digits].to_owned()
        };
        json!({
            "traceId": id(255, 32),
            "spanId": id(index, 16),
            "parentSpanId": if index == 0 { String::new() } else { id(0, 16) },
            "name": name,
            "startTimeUnixNano": start.to_string(),
            "endTimeUnixNano": self.now.to_string(),
            "attributes": attributes(values),
            "status": {"code": if failed { 2 } else { 1 }},
        })
    }
}

fn attributes(values: &[(&str, &str)]) -> Value {
    values.iter().map(|(key, text)| json!({"key": key, "value": {"stringValue": text}})).collect()
}
