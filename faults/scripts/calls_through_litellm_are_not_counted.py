"""Promised (docs/query-language.md, "A call counts once"): counts and sums of the `@call` fields are true.

Saves calls in the shape that LiteLLM 1.117 sends. Each span has the model that answered and both counts of tokens,
and the name of LiteLLM's function as its operation. Tidewrack takes any operation that is not on its list for no
call. So every call by the Anthropic Messages route, and every asynchronous text completion, has no model and no
tokens.

CONTROL=1: the same spans with the operation `acompletion`.
"""

from rigs.specs import CONTROL, S, judge


def run(operation):
    operation = "acompletion" if CONTROL else operation
    call = {
        "llm.request.type": operation,
        "gen_ai.operation.name": operation,
        "litellm.call_id": "1",
        "gen_ai.request.model": "small",
        "gen_ai.response.model": "small-2027",
        "gen_ai.usage.input_tokens": 1000,
        "gen_ai.usage.output_tokens": 100,
    }
    return S("litellm_request", call, S("raw_gen_ai_request", {})), {"calls": 1, "input": 1000, "output": 100}


judge({"messages": run("anthropic_messages"), "text": run("atext_completion")})
