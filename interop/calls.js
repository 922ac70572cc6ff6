// One run of an agent in Vercel's AI SDK, whose outer span repeats tokens of the calls inside it.
// The standard OTEL_* variables say where to send spans, and OPENAI_BASE_URL where the model is.
// Usage: node calls.js 4|5|6|7

import { context } from "@opentelemetry/api";
import { AsyncLocalStorageContextManager } from "@opentelemetry/context-async-hooks";
import { OTLPTraceExporter } from "@opentelemetry/exporter-trace-otlp-http";
import { BatchSpanProcessor, TracerProvider } from "@opentelemetry/sdk-trace";

const version = process.argv[2];
const ai = await import(`ai${version}`);
const { createOpenAI } = await import(`openai-for-ai${version}`);

// Without it, each span would be a trace of its own.
context.setGlobalContextManager(new AsyncLocalStorageContextManager().enable());
const provider = new TracerProvider({
	spanProcessors: [
		new BatchSpanProcessor({ exporter: new OTLPTraceExporter() }),
	],
});
const schema = ai.jsonSchema({
	type: "object",
	properties: { port: { type: "string" } },
});
const openai = createOpenAI({ baseURL: process.env.OPENAI_BASE_URL });
const tracer = provider.getTracer("ai");
if (version === "7") {
	const { OpenTelemetry } = await import(`otel-for-ai${version}`);
	ai.registerTelemetry(new OpenTelemetry({ tracer }));
	await ai.embed({ model: openai.embedding("embed"), value: "tide" });
}
await ai.generateText({
	model: openai.chat("small"),
	prompt: "How is the tide?",
	tools: {
		get_tide: {
			[version === "4" ? "parameters" : "inputSchema"]: schema,
			execute: async () => "low in Leith",
		},
	},
	...(version === "4" ? { maxSteps: 2 } : { stopWhen: ai.stepCountIs(2) }),
	experimental_telemetry: { isEnabled: true, tracer },
});
await provider.shutdown();
