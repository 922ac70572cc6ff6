// Sends a small span and one of 20 MB with the JavaScript SDK, which writes OTLP/JSON.
// A third in the same batch has a time that OTLP can't hold.
// The standard OTEL_* variables say where to. Usage: node send.js MARKER

import { OTLPTraceExporter } from "@opentelemetry/exporter-trace-otlp-http";
import { BatchSpanProcessor, TracerProvider } from "@opentelemetry/sdk-trace";

const marker = process.argv[2];
const provider = new TracerProvider({
	spanProcessors: [
		new BatchSpanProcessor({ exporter: new OTLPTraceExporter() }),
	],
});
const tracer = provider.getTracer("interop");

const small = tracer.startSpan("small");
small.setAttributes({
	"input.value": JSON.stringify({ text: `请求超时了\n${marker}` }),
	tokens: 1234,
	scores: [0.5, 1.5],
	// Half an emoji, as cutting a string by its length leaves.
	cut: "🤔".slice(0, 1),
});
small.recordException(new Error("connection reset by peer"));
small.end();

// The SDK takes these nanoseconds for milliseconds.
const odd = tracer.startSpan("odd");
odd.addEvent("chunk", Date.now() * 1e6);
odd.end();

const large = tracer.startSpan("large");
const output = "a line of tool output\n".repeat(1_000_000);
large.setAttribute("output.value", `${output}${marker}`);
large.end();

await provider.forceFlush();
await provider.shutdown();
