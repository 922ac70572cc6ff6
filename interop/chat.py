"""Asks a mock model a question through OpenAI's client. Its official instrumentation sends the messages as log records.

The standard OTEL_* variables say where to. Usage: python chat.py MARKER http|grpc
"""

import json
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

from openai import OpenAI
from opentelemetry.exporter.otlp.proto.grpc.log_exporter import OTLPLogExporter as GrpcLogs
from opentelemetry.exporter.otlp.proto.grpc.trace_exporter import OTLPSpanExporter as GrpcSpans
from opentelemetry.exporter.otlp.proto.http.log_exporter import OTLPLogExporter as HttpLogs
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter as HttpSpans
from opentelemetry.instrumentation.openai_v2 import OpenAIInstrumentor
from opentelemetry.sdk.logs import LoggerProvider
from opentelemetry.sdk.logs.export import BatchLogRecordProcessor
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor


class Model(BaseHTTPRequestHandler):
    """Answers with the question's last word."""

    def do_POST(self) -> None:
        asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        answer = f"It is low tide at {asked['messages'][-1]['content'].split()[-1]}"
        choice = {"index": 0, "finish_reason": "stop", "message": {"role": "assistant", "content": answer}}
        self.send_response_only(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps({"id": "1", "model": "mock", "choices": [choice]}).encode())


def main(marker: str, transport: str) -> None:
    spans, logs = TracerProvider(), LoggerProvider()
    spans.add_span_processor(BatchSpanProcessor(GrpcSpans() if transport == "grpc" else HttpSpans()))
    logs.add_log_record_processor(BatchLogRecordProcessor(GrpcLogs() if transport == "grpc" else HttpLogs()))
    OpenAIInstrumentor().instrument(tracer_provider=spans, logger_provider=logs)  # type: ignore[no-untyped-call]

    model = HTTPServer(("127.0.0.1", 0), Model)
    Thread(target=model.serve_forever, daemon=True).start()
    client = OpenAI(base_url=f"http://127.0.0.1:{model.server_port}", api_key="none")
    client.chat.completions.create(model="mock", messages=[{"role": "user", "content": f"Tell the tide at {marker}"}])
    spans.shutdown()
    logs.shutdown()


if __name__ == "__main__":
    main(*sys.argv[1:])
