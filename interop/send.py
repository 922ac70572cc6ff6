"""Sends a small span and one of 20 MB with the Python SDK. The standard OTEL_* variables say where to.

Usage: python send.py MARKER http|grpc
"""

import json
import sys

from opentelemetry.exporter.otlp.proto.grpc.trace_exporter import OTLPSpanExporter as GrpcExporter
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter as HttpExporter
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor


def main(marker: str, transport: str) -> None:
    provider = TracerProvider()
    provider.add_span_processor(BatchSpanProcessor(GrpcExporter() if transport == "grpc" else HttpExporter()))
    tracer = provider.get_tracer("interop")
    with tracer.start_as_current_span("small") as small:
        small.set_attribute("input.value", json.dumps({"text": f"请求超时了\n{marker}"}))
        small.set_attribute("tokens", 1234)
        small.set_attribute("scores", [0.5, 1.5])
        small.record_exception(ConnectionError("connection reset by peer"))
        with tracer.start_as_current_span("large") as large:
            large.set_attribute("output.value", "a line of tool output\n" * 1_000_000 + marker)
    provider.shutdown()


if __name__ == "__main__":
    main(*sys.argv[1:])
