"""Promised (docs/query-language.md, "A call counts once"): the `@call` fields are only on the span that made the call.

Saves runs in the shape that OpenInference's instrumentation of LlamaIndex 0.14 sends, with no other
instrumentation. It gives every method of a model's class the kind LLM or EMBEDDING, and the model's name. An
agent's step, a query engine's answer and the embedding of a question each make one request and have two such spans.
Tidewrack counts both.

CONTROL=1 leaves out the spans that made no request.
"""

from rigs.specs import CONTROL, S, judge

CHAIN, LLM = (
    {"openinference.span.kind": "CHAIN"},
    {"openinference.span.kind": "LLM", "llm.model_name": "small", "llm.provider": "openai"},
)
CALL = LLM | {
    "llm.input_messages.0.message.role": "user",
    "llm.token_count.prompt": 1000,
    "llm.token_count.completion": 100,
}
EMBED = {"openinference.span.kind": "EMBEDDING", "embedding.model_name": "embed"}
ONE = {"calls": 1, "input": 1000, "output": 100}


def extra(*spans):
    return () if CONTROL else spans


chat = S("OpenAI.chat", CALL)
judge(
    {
        "agent": (
            S(
                "BaseWorkflowAgent.run_agent_step",
                CHAIN,
                *extra(S("OpenAI._prepare_chat_with_tools", LLM)),
                S("OpenAI.astream_chat", CALL),
            ),
            ONE,
        ),
        "query": (
            chat if CONTROL else S("OpenAI.predict", LLM | {"llm.prompt_template.template": "How is the tide?"}, chat),
            ONE,
        ),
        "embedding": (
            S(
                "OpenAIEmbedding.get_query_embedding",
                EMBED | {"embedding.embeddings.0.embedding.text": "tide"},
                *extra(S("OpenAIEmbedding._get_query_embedding", EMBED)),
            ),
            {"calls": 1},
        ),
    }
)
