"""Promised (docs/query-language.md, "A call counts once"): counts and sums of the `@call` fields are true. The page
excepts two instrumentations on one call, and says to turn one off. But these users turned on only one.

Saves runs in three shapes that were seen with one tracer and its default settings. Anthropic's Python client (2.25)
records each request by itself as soon as the process has a tracer, so OpenLLMetry's or Logfire's span gets a
second. `Traceloop.init()` instruments both the OpenAI Agents SDK and the client under it. Calls and tokens are
doubled, though both spans carry the same `gen_ai.response.id`.

CONTROL=1 leaves out the second span.
"""

from rigs.specs import CONTROL, S, judge

CALL = {
    "gen_ai.operation.name": "chat",
    "gen_ai.response.model": "small-2027",
    "gen_ai.response.id": "reply-{run}",
    "gen_ai.usage.input_tokens": 1000,
    "gen_ai.usage.output_tokens": 100,
}
ANTHROPIC, OPENAI = (
    CALL | {"gen_ai.provider.name": "anthropic", "gen_ai.request.model": "small"},
    CALL | {"gen_ai.provider.name": "openai", "gen_ai.agent.name": "payer"},
)
ONE, LOGFIRE = {"calls": 1, "input": 1000, "output": 100}, {"logfire.span_type": "span"}


def second(name, attrs):
    return () if CONTROL else (S(name, attrs),)


def own(more=None):
    if more is None:
        more = {}
    return second(
        "anthropic.messages.create",
        ANTHROPIC | {"http.route": "/v1/messages", "anthropic.message.stop_reason": "end_turn"} | more,
    )


judge(
    {
        "openllmetry-anthropic": (
            S("run.workflow", {"traceloop.span.kind": "workflow"}, S("anthropic.chat", ANTHROPIC), *own()),
            ONE,
        ),
        "logfire-anthropic": (S("Message with {request_data[model]!r}", ANTHROPIC | LOGFIRE, *own(LOGFIRE)), ONE),
        "openllmetry-agents": (
            S("openai.response", OPENAI, *second("openai.response", OPENAI | {"gen_ai.request.model": "small"})),
            ONE,
        ),
    }
)
