"""Sends a span with a vendor's own SDK, which is told nothing but a host and a key.

Usage: python vendors.py langfuse|braintrust URL KEY
"""

import sys

from braintrust.otel import BraintrustSpanProcessor
from langfuse import Langfuse
from opentelemetry.sdk.trace import TracerProvider


def langfuse(url: str, key: str) -> None:
    client = Langfuse(public_key="any", secret_key=key, base_url=url)
    client.start_observation(name="ask", as_type="generation", model="m", input="sent by langfuse").end()
    client.shutdown()


def braintrust(url: str, key: str) -> None:
    provider = TracerProvider()
    processor = BraintrustSpanProcessor(api_key=key, api_url=url, parent="project_name:any")
    provider.add_span_processor(processor)  # type: ignore[arg-type]
    provider.get_tracer("interop").start_span("ask", attributes={"input.value": "sent by braintrust"}).end()
    provider.shutdown()


if __name__ == "__main__":
    {"langfuse": langfuse, "braintrust": braintrust}[sys.argv[1]](*sys.argv[2:])
