"""Promised (docs/query-language.md, "A call counts once"): counts and sums of the `@call` fields are true.

Saves calls of 1,000 tokens in (900 of them cached) and 100 out (80 of them reasoning), in the shape that Langfuse
5.4's handler for LangChain sends. Its `usage_details` are parts that add up: `input` and `output` are only what is
left after the cached and reasoning tokens. Tidewrack takes those two members for the whole, so the sums are 10% and
20% of the truth. The same call by any other SDK gives 1,000 and 100.

CONTROL=1: nothing is cached and there is no reasoning. The third shape is Langfuse's wrapper for OpenAI, whose
details are not parts; it must stay right.
"""

import json

from rigs.specs import CONTROL, S, judge

cached, reasoning = (0, 0) if CONTROL else (900, 80)


def run(name, usage):
    call = {
        "langfuse.observation.type": "generation",
        "langfuse.observation.model.name": "small",
        "langfuse.observation.usage_details": json.dumps(usage),
    }
    return S("LangGraph", {"langfuse.observation.type": "chain"}, S(name, call)), {
        "calls": 1,
        "input": 1000,
        "output": 100,
    }


judge(
    {
        "openai": run(
            "ChatOpenAI",
            {
                "input": 1000 - cached,
                "output": 100 - reasoning,
                "total": 1100,
                "input_cache_read": cached,
                "output_reasoning": reasoning,
            },
        ),
        "anthropic": run(
            "ChatAnthropic",
            {
                "cache_creation_input_tokens": 0,
                "cache_read_input_tokens": cached,
                "input": 1000 - cached,
                "output": 100,
            },
        ),
        "wrapper": run(
            "OpenAI-generation",
            {
                "prompt_tokens": 1000,
                "completion_tokens": 100,
                "total_tokens": 1100,
                "prompt_tokens_details": {"cached_tokens": 900},
                "completion_tokens_details": {"reasoning_tokens": 80},
            },
        ),
    }
)
