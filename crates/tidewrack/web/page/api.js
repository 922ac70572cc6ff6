/** Calls to the node that served the page. */

/**
 * @typedef {object} Hit
 * @property {string} trace_id
 * @property {string} span_id
 * @property {string | null} parent_span_id
 * @property {string} name
 * @property {string} service
 * @property {string} start_time_unix_nano
 * @property {string} end_time_unix_nano
 * @property {string} status
 * @property {{field: string, text: string}[]} [snippets]
 *
 * @typedef {{start_time_unix_nano: string, count: number}} Bucket
 * @typedef {{values: {value: string, count: number}[], other: number}} Counts
 *
 * @typedef {object} Results
 * @property {Hit[]} hits
 * @property {number} [total]
 * @property {string | null} next_cursor
 * @property {string} query
 * @property {string[]} unknown_fields
 * @property {Bucket[]} [histogram]
 * @property {Record<string, Counts>} [counts]
 * @property {{took_ms: number}} stats
 */

const STORED_AS = "tidewrack-key";
const TRIES = 5;

/** Fires `refused` when the node does not accept the key. */
export const keyEvents = new EventTarget();

export const savedKey = () => sessionStorage.getItem(STORED_AS) ?? localStorage.getItem(STORED_AS);

/** @type {(key: string, remember: boolean) => void} */
export const saveKey = (key, remember) => (remember ? localStorage : sessionStorage).setItem(STORED_AS, key);

export function forgetKey() {
  sessionStorage.removeItem(STORED_AS);
  localStorage.removeItem(STORED_AS);
}

/**
 * Sends a request, again after the wait that a refusal names, and returns the reply's JSON.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {object} [body]
 * @returns {Promise<unknown>}
 */
export async function call(path, signal, body) {
  const headers = { authorization: `Bearer ${savedKey()}`, "content-type": "application/json" };
  for (let tries = 1; ; tries++) {
    const response = await fetch(path, {
      signal,
      headers,
      ...(body && { method: "POST", body: JSON.stringify(body) }),
    });
    const reply = await response.json().catch(() => null);
    signal.throwIfAborted();
    if (response.ok && reply) return reply;
    const error = reply?.error ?? { message: `The reply was cut short or unreadable (HTTP ${response.status}).` };
    if (response.status === 401) keyEvents.dispatchEvent(new CustomEvent("refused", { detail: error.message }));
    if (!error.retry_after_ms || tries === TRIES) throw new Error(error.message);
    await new Promise((resume) => setTimeout(resume, error.retry_after_ms));
  }
}

/** @type {(request: object, signal: AbortSignal) => Promise<Results>} */
export const search = async (request, signal) => /** @type {Results} */ (await call("v1/search", signal, request));

/**
 * The path of a trace, or of one of its spans. The ids come from links, so they are checked first.
 * @param {string} trace
 * @param {string} [span]
 */
export function tracePath(trace, span) {
  if (!/^[0-9a-f]{32}$/i.test(trace)) throw new Error("A trace id is 32 hex digits.");
  if (span && !/^[0-9a-f]{16}$/i.test(span)) throw new Error("A span id is 16 hex digits.");
  return span ? `v1/traces/${trace}/spans/${span}` : `v1/traces/${trace}`;
}
