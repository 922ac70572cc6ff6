/** Runs the real binary's demo for the browser tests. */

import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const BINARY =
  process.env.TIDEWRACK_BIN ?? fileURLToPath(new URL("../../../../target/debug/tidewrack", import.meta.url));
const BASE_PORT = process.env.TIDEWRACK_TEST_PORT ?? "21900";

/** The browser that CHROMIUM names, or else one on the PATH. */
export function chromiumPath() {
  const folders = (process.env.PATH ?? "").split(delimiter);
  const usual = ["chromium", "chromium-browser", "google-chrome"].flatMap((name) =>
    folders.map((dir) => join(dir, name)),
  );
  const path = process.env.CHROMIUM ?? usual.find(existsSync);
  if (!path) throw new Error("install Chromium, or set CHROMIUM to its path");
  return path;
}

export async function startDemo() {
  const dir = mkdtempSync(join(tmpdir(), "tidewrack-web-"));
  const demo = spawn(BINARY, ["demo", "--dir", dir, "--base-port", BASE_PORT], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exit = once(demo, "exit");
  let output = "";
  for await (const chunk of demo.stdout.iterator({ destroyOnReturn: false })) {
    output += chunk;
    if (output.includes("Ctrl-C")) break;
  }
  const [, url, key] = output.match(/Web page: +(\S+)\nAPI key: +(\S+)/) ?? [];
  if (!url || !key) throw new Error(`the demo did not start: ${output}`);
  return {
    url,
    key,
    /**
     * @param {object[]} spans
     * @param {string} service
     * @param {object} [scope]
     * @param {string} as a key
     */
    async send(spans, service = "test", scope, as = key) {
      const resource = { attributes: [{ key: "service.name", value: { stringValue: service } }] };
      const body = JSON.stringify({ resourceSpans: [{ resource, scopeSpans: [{ scope, spans }] }] });
      const headers = { authorization: `Bearer ${as}`, "content-type": "application/json" };
      for (let tries = 0; ; tries++) {
        const reply = await fetch(`${url}v1/traces`, { method: "POST", headers, body });
        const text = await reply.text();
        // Spans of 1970 are saved with a warning.
        if (reply.ok && (text === "{}" || /dated in 1970.*"rejectedSpans":"0"/.test(text))) return;
        if (reply.status !== 503 || tries === 30) throw new Error(text);
        await setTimeout(1000 * Number(reply.headers.get("retry-after")));
      }
    },
    /** @param {(object | string)[]} annotations A string is JSON. */
    async annotate(...annotations) {
      const body = `{"annotations":[${annotations.map((one) => (typeof one === "string" ? one : JSON.stringify(one)))}]}`;
      for (const headers = { authorization: `Bearer ${key}` }; ; await setTimeout(500)) {
        const reply = await fetch(`${url}v1/annotations`, { method: "POST", headers, body });
        if (reply.ok) return;
        if (reply.status !== 503) throw new Error(await reply.text());
      }
    },
    /**
     * @param {(number | "store")[]} processes nodes by their number
     * @param {NodeJS.Signals} signal
     */
    signal(processes, signal) {
      const described = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8"));
      for (const one of processes) process.kill((one === "store" ? described.store : described.nodes[one]).pid, signal);
    },
    /** @type {(path: string, body: object, method?: string) => Promise<{api_key: string}>} */
    async admin(path, body, method = "POST") {
      const { admin_token } = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8"));
      const headers = { authorization: `Bearer ${admin_token}`, "idempotency-key": randomUUID() };
      for (;;) {
        const reply = await fetch(`${url}v1/admin/${path}`, { method, headers, body: JSON.stringify(body) });
        if (reply.status !== 503 || path === "flush") return /** @type {Promise<{api_key: string}>} */ (reply.json());
        await setTimeout(500);
      }
    },
    /** @param {string} path */
    async remove(path) {
      await this.admin(path, {}, "DELETE");
    },
    /** Moves all spans to the object store. */
    async flush() {
      await this.admin("flush", {});
    },
    async stop() {
      demo.kill();
      await exit;
      rmSync(dir, { recursive: true });
    },
  };
}
