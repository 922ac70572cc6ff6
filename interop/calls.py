"""Has an agent of each SDK talk to a fake model, and checks the `@call` fields against that model's own counts.

It checks their transcripts too. Nearly every agent runs one tool. `run` calls this.
Usage: python calls.py BINARY FIRST_PORT usual|all|record FOLDER_TO_RECORD_IN
"""

import json
import subprocess
import sys
import tempfile
from http.server import HTTPServer
from pathlib import Path
from threading import Thread
from typing import Any

import transcripts
from check import CAPTURE, PATH, request, running
from model import ANSWERED, SERVED, Model

# SDKs that record only the model that was asked for.
ASKED = {
    "adk-1.18": {"small": 2},
    "adk-1.26": {"small": 2},
    "llamaindex": {"gpt-4o": 3, "text-embedding-ada-002": 2},
    "logfire_stream": {"small": 1},
    "strands_mcp": {"small": 2},
    "vercel-7": {ANSWERED: 2, "embed": 1},
}
WITHOUT_TOKENS_OF_EMBEDDINGS = {"llamaindex"}
WITHOUT_TOOL = {"litellm", "langfuse_chain", "openinference_chain"}
OPENTELEMETRY = {CAPTURE: "span_and_event", "OTEL_SEMCONV_STABILITY_OPT_IN": "gen_ai_latest_experimental"}

# A name, a command and its variables.
Agent = tuple[str, list[str], dict[str, str]]
USUAL: list[Agent] = [
    ("opentelemetry-old", [sys.executable, "traced.py", "opentelemetry"], {CAPTURE: "true"}),
    ("opentelemetry", [sys.executable, "traced.py", "opentelemetry"], OPENTELEMETRY),
    *[(f"vercel-{version}", ["node", "calls.js", version], {}) for version in "4567"],
]
CLIENTS = ["anthropic==2.25.0", "openai==3.80.0", "openai-agents==0.32.0"]
# These need packages that don't go together, and so have environments of their own.
ENVIRONMENTS = {
    "wrappers": [
        "langfuse==5.4.0",
        "langsmith[otel]==0.19.0",
        "mlflow-tracing==3.19.0",
        "openai==3.80.0",
        "openinference-instrumentation-openai==0.1.82",
        "pyyaml",
        "sqlparse",
    ],
    "openllmetry": [*CLIENTS, "httpx", "opentelemetry-sdk==1.45.2", "traceloop-sdk==0.62.4"],
    "frameworks": [*CLIENTS, "google-adk==2.17.1", "logfire==6.3.0", "pydantic-ai-slim[openai]==2.85.0"],
    "langchain": [
        "langchain==1.7.2",
        "langchain-openai==1.8.11",
        "langfuse==5.4.0",
        "openinference-instrumentation-langchain==0.1.95",
        "strands-agents==1.73.0",
    ],
    "litellm": ["litellm==1.117.1"],
    "llamaindex": [
        "llama-index-core==0.14.26",
        "llama-index-embeddings-openai==0.8.0",
        "llama-index-llms-openai==0.9.1",
        "openinference-instrumentation-llama-index==4.7.15",
    ],
    "adk-1.18": ["google-adk==1.18.0", "openai==3.80.0"],
    "adk-1.26": ["google-adk==1.26.0", "openai==3.80.0"],
}
WRAPPERS = ["openinference", "langfuse", "langsmith", "mlflow"]
LANGCHAIN = [f"{sdk}_{run}" for sdk in WRAPPERS[:2] for run in ["langchain", "langchain_payment", "chain"]]
FURTHER: list[tuple[str, str, str, dict[str, str]]] = [
    *[(name, "wrappers", name, {}) for sdk in WRAPPERS for name in [sdk, f"{sdk}_payment"]],
    ("openllmetry_payment", "openllmetry", "openllmetry_payment", {}),
    *[(name, "openllmetry", name, {}) for name in ["openllmetry", "openllmetry_anthropic", "openllmetry_agents"]],
    *[(name, "frameworks", name, {}) for name in ["logfire", "logfire_anthropic", "logfire_stream", "logfire_agents"]],
    *[(name, "frameworks", name, {}) for name in ["pydantic_ai", "pydantic_ai_approval", "logfire_and_pydantic_ai"]],
    *[(name, "langchain", name, {}) for name in [*LANGCHAIN, "strands_mcp"]],
    *[(name, name, name, {}) for name in ["litellm", "llamaindex"]],
    ("adk", "frameworks", "adk", {}),
    ("adk-stable", "frameworks", "adk_stable", {}),
    ("adk-schema-1", "frameworks", "adk", {"ADK_TELEMETRY_SCHEMA_VERSION_OPT_IN": "1"}),
    *[(name, name, "adk", {}) for name in ["adk-1.18", "adk-1.26"]],
]


def further_agents() -> list[Agent]:
    for name, packages in ENVIRONMENTS.items():
        subprocess.run([sys.executable, "-m", "venv", f"venv-{name}"], check=True)
        install = [f"venv-{name}/bin/pip", "install", "--quiet", "--disable-pip-version-check"]
        subprocess.run([*install, *packages, "opentelemetry-exporter-otlp-proto-http"], check=True)
    return [(name, [f"venv-{venv}/bin/python", "-Wignore", "traced.py", sdk], env) for name, venv, sdk, env in FURTHER]


def counted(url: str, key: str) -> dict[str, Any]:
    sums = ["@call.input_tokens", "@call.output_tokens"]
    reply = request(f"{url}/v1/search", key, {"limit": 0, "count_by": ["@call.model", "@call.tool"], "sum": sums})
    models, tools = (
        {row["value"]: row["count"] for row in reply["counts"][field]["values"]}
        for field in ["@call.model", "@call.tool"]
    )
    return {"models": models, "tools": tools, "tokens": [reply["sums"][field] for field in sums]}


def new_team(url: str, admin: str, name: str) -> str:
    return str(request(f"{url}/v1/admin/teams", admin, {"name": name.replace(".", "-").replace("_", "-")})["api_key"])


def main(binary: str, port: str, mode: str, samples: str, scratch: Path) -> None:
    further = [] if mode == "usual" else further_agents()
    model = HTTPServer(("127.0.0.1", 0), Model)
    Thread(target=model.serve_forever, daemon=True).start()
    up = [binary, "up", "--dir", str(scratch / "cluster"), "--base-port", port, "--nodes", "1"]
    with running(up, {}, lambda: json.loads((scratch / "cluster/cluster.json").read_text())) as cluster:
        url, admin, wrong = cluster["nodes"][0]["url"], cluster["admin_token"], []
        for name, argv, env in USUAL + further:
            key = new_team(url, admin, name)
            destination = {
                "HOME": str(scratch),
                "OPENAI_BASE_URL": f"http://127.0.0.1:{model.server_port}",
                "OPENAI_API_KEY": "none",
                "ANTHROPIC_BASE_URL": f"http://127.0.0.1:{model.server_port}",
                "ANTHROPIC_API_KEY": "none",
                "OTEL_EXPORTER_OTLP_ENDPOINT": url,
                "OTEL_EXPORTER_OTLP_HEADERS": f"authorization=Bearer%20{key}",
            }
            SERVED.clear()
            subprocess.run(argv, env=PATH | destination | env, check=True)
            fresh = counted(url, key)
            request(f"{url}/v1/admin/flush", admin, {})
            models = ASKED.get(name, {ANSWERED: len(SERVED)})
            tools = {} if name in WITHOUT_TOOL else {"pay": 2} if name.endswith("_payment") else {"get_tide": 1}
            used = [(given, gave) for given, gave in SERVED if gave or name not in WITHOUT_TOKENS_OF_EMBEDDINGS]
            truth = {"models": models, "tools": tools, "tokens": [sum(side) for side in zip(*used, strict=True)]}
            is_right = fresh == counted(url, key) == truth and sum(models.values()) == len(SERVED)
            print(f"ok: {name}" if is_right else f"WRONG: {name}: {fresh} for {truth} in {len(SERVED)} calls")
            wrong += [] if transcripts.are_right(name, url, key) and is_right else [name]
            if mode == "record" and (name, argv, env) in further:
                transcripts.record(name, url, key, Path(samples))
        for name, *_ in FURTHER if mode == "usual" else []:
            key = new_team(url, admin, name)
            transcripts.send_sample(name, url, key)
            wrong += [] if transcripts.are_right(name, url, key) else [name]
        assert not wrong, wrong


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(sys.argv[1], sys.argv[2], sys.argv[3], sys.argv[4], Path(folder))
