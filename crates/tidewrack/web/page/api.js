/** Calls to the node that served the page. */

import { asJob } from "./job.js";
import { keyInUse, keySignal } from "./key.js";
import { currentRoute } from "./route.js";

/**
 * @typedef {object} Hit
 * @property {string} [team]
 * @property {string} trace_id
 * @property {string} span_id
 * @property {string | null} parent_span_id
 * @property {string} name
 * @property {string} service
 * @property {string} start_time_unix_nano
 * @property {string} end_time_unix_nano
 * @property {string} status
 * @property {{field: string, text: string}[]} [snippets]
 * @property {Record<string, unknown[]>} [fields]
 *
 * @typedef {{part: string, index: number}} Place which of a span's values
 * @typedef {Place & {field: string, before: string, text: string, end?: string, after: string, in_call: boolean}} Excerpt
 * @typedef {Excerpt & {letters?: [number, number]}} Match
 * @typedef {{start_time_unix_nano: string, count: number}} Bucket
 * @typedef {{values: {value: string, count: number, traces?: number}[], other: number}} Counts
 * @typedef {number | string | null | Pick<Hit, "start_time_unix_nano" | "trace_id" | "span_id">} Measured
 * @typedef {{by: (string | null)[], start_time_unix_nano?: string, values: Measured[]}} TableRow
 * @typedef {{groups: number, rows: TableRow[]}} Table
 *
 * @typedef {object} Annotation
 * @property {string | null} span_id
 * @property {string} name
 * @property {string | number | boolean | null} value A number is raw JSON, where the browser has that.
 * @property {string | null} [comment]
 * @property {string} [key_id]
 * @property {string} [time_unix_nano]
 *
 * @typedef {object} Results
 * @property {Hit[]} hits
 * @property {number} [total]
 * @property {string | null} next_cursor
 * @property {string} snapshot
 * @property {string} query
 * @property {string[]} unknown_fields
 * @property {{message: string, q: string, trace_id: string | null, team?: string}} [hint]
 * @property {Bucket[]} [histogram]
 * @property {Record<string, Counts>} [counts]
 * @property {Record<string, unknown>} [sums]
 * @property {Table} [aggregate]
 * @property {{took_ms: number, cpu_ms: number, store_requests: number}} stats
 */

/** @type {WeakMap<object, Set<string>>} */
const keptDigits = new WeakMap();

/** @type {(holder: object, key: string) => boolean} whether a string in a reply stands for a number */
export const wasNumber = (holder, key) => keptDigits.get(holder)?.has(key) ?? false;

/**
 * An integer that a double would round keeps its digits, as a string.
 * @param {string} text
 */
function parse(text) {
  /** @type {(this: object, key: string, item: unknown, context?: {source?: string}) => unknown} */
  const keepDigits = function (key, item, context) {
    if (typeof item !== "number" || Math.abs(item) <= Number.MAX_SAFE_INTEGER || !context?.source) return item;
    keptDigits.set(this, (keptDigits.get(this) ?? new Set()).add(key));
    return context.source;
  };
  return JSON.parse(text, /[:,[]-?\d{16}/.test(text) ? keepDigits : undefined);
}

/**
 * Every number keeps its spelling, so that 1.0 is saved again as a double.
 * @param {string} text
 */
function parseExactly(text) {
  const { rawJSON } = /** @type {JSON & {rawJSON: (text: string) => unknown}} */ (JSON);
  /** @type {(key: string, item: unknown, context?: {source?: string}) => unknown} */
  const spelt = (_, item, context) => (typeof item === "number" && context?.source ? rawJSON(context.source) : item);
  return JSON.parse(text, spelt);
}

/** In milliseconds: when a node that has not answered is asked how it is, and the waits between tries. */
const SLOW = 1000;
/** A node that does not say how it is within this time is taken to be frozen. */
const SILENT = 2000;
const FIRST_WAIT = 250;
const LONGEST_WAIT = 5000;
/** Between two checks of the key. */
const KEY_REST = 5000;
const UNREACHABLE = "The node that served this page can't be reached.";
const FROZEN = "The node that served this page does not answer.";
const UNAVAILABLE = "The cluster is unavailable just now";
const OVERLOADED = "The cluster is busy just now.";

const ANNOTATE = "v1/annotations";
const REVISION = "tidewrack-revision";

/** The snapshot that a cursor leads to is gone. */
export class Expired extends Error {}

/** A change was refused, since what it would replace may have been saved after the revision that it named. */
export class Stale extends Error {
  /** @param {string} revision the present one */
  constructor(revision) {
    super("stale");
    this.revision = revision;
  }
}

/**
 * Fires `accepted` or `refused` as the node judges the key, and `trouble` with the reason why calls are waiting, which is
 * empty once none is.
 */
export const apiEvents = new EventTarget();

/** @type {Map<object, string>} why each call that is in trouble waits */
const troubles = new Map();

/** @type {(call: object, reason: string) => void} */
function report(call, reason) {
  if (reason) troubles.set(call, reason);
  else troubles.delete(call);
  apiEvents.dispatchEvent(new CustomEvent("trouble", { detail: [...troubles.values()][0] ?? "" }));
}

/** @type {WeakMap<AbortSignal, Work>} */
const works = new WeakMap();

/** The calls that are made with one signal. While they are suspended, those under way are ended, to be sent again later. */
export class Work extends AbortController {
  #turn = new AbortController();
  /** @type {((value?: unknown) => void)[]} */
  #waiting = [];

  constructor() {
    super();
    works.set(this.signal, this);
  }

  suspend() {
    this.#turn.abort();
  }

  resume() {
    if (this.#turn.signal.aborted) this.#turn = new AbortController();
    for (const wake of this.#waiting.splice(0)) wake();
  }

  /** Waits while it is suspended, and gives a signal that lasts until the next time. */
  async turn() {
    if (this.#turn.signal.aborted) await new Promise((wake) => this.#waiting.push(wake));
    return AbortSignal.any([this.signal, this.#turn.signal]);
  }
}

/** @type {WeakMap<AbortSignal, {spent: number}>} */
const meters = new WeakMap();

/**
 * A signal that stands for another, and adds up what its calls have cost the cluster, in milliseconds of CPU. Each read
 * from the bucket counts as one more, and so does a reply that doesn't say.
 * @param {AbortSignal} whole
 */
export function metered(whole) {
  const [meter, work] = [{ signal: AbortSignal.any([whole]), spent: 0 }, works.get(whole)];
  if (work) works.set(meter.signal, work);
  meters.set(meter.signal, meter);
  return meter;
}

/**
 * @typedef {object} Options
 * @property {object} [body]
 * @property {string} [team] which a key across teams must name for anything about a trace
 * @property {Record<string, string>} [headers]
 * @property {(text: string) => ReturnType<typeof JSON.parse>} [read]
 */

/**
 * Sends a request and returns the reply's JSON. After a failure that may pass it tries again, until `signal` aborts.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {Options} options
 * @returns {Promise<unknown>}
 */
export async function call(path, signal, options = {}) {
  const { team = currentRoute().team } = options;
  if (team && (path.startsWith("v1/traces/") || path === ANNOTATE))
    path += `${path.includes("?") ? "&" : "?"}${new URLSearchParams({ team })}`;
  for (;;) {
    const turn = (await works.get(signal)?.turn()) ?? signal;
    try {
      const [reply, meter] = [await persist(path, turn, options), meters.get(signal)];
      if (meter) meter.spent += reply.stats ? reply.stats.cpu_ms + reply.stats.store_requests : 1;
      return reply;
    } catch (error) {
      if (signal.aborted || !turn.aborted) throw error;
    }
  }
}

const authorization = () => ({ authorization: `Bearer ${keyInUse()}` });

/**
 * Tells what a reply says of the key. The node judges that before the rest of a request.
 * @type {(status: number, message?: string) => void}
 */
function judgeKey(status, message) {
  if (status === 401) apiEvents.dispatchEvent(new CustomEvent("refused", { detail: message }));
  else if (status <= 400) apiEvents.dispatchEvent(new Event("accepted"));
}

/** @type {(path: string, signal: AbortSignal, options: Options) => Promise<Partial<Results>>} */
async function persist(path, signal, { body, headers: own, read = parse }) {
  const headers = { ...authorization(), "content-type": "application/json", ...own };
  const request = { signal, headers, ...(body && { method: "POST", body: JSON.stringify(body) }) };
  const ended = new AbortController();
  const watched = {};
  watch(watched, ended.signal);
  try {
    for (let wait = FIRST_WAIT; ; wait = Math.min(2 * wait, LONGEST_WAIT)) {
      const response = await fetch(path, request).catch(() => null);
      const reply = await response
        ?.text()
        .then((text) => (response.ok ? read : parse)(text))
        .catch(() => null);
      signal.throwIfAborted();
      const { message = `The request failed (HTTP ${response?.status}).`, retry_after_ms = 0 } = reply?.error ?? {};
      // A key that may not annotate is good for all the rest.
      if (response && !path.startsWith(ANNOTATE)) judgeKey(response.status, message);
      if (response?.ok && reply) return reply;
      const revision = response?.status === 412 && response.headers.get(REVISION);
      if (revision) throw new Stale(revision);
      const reason = passingTrouble(response, reply?.error);
      if (response?.status === 410) throw new Expired(message);
      if (!reason) throw new Error(message);
      report(request, reason);
      await pause(Math.max(wait, retry_after_ms), signal);
    }
  } finally {
    ended.abort();
    report(request, "");
    report(watched, "");
  }
}

/**
 * Asks the node how it is while a call waits. One without a majority takes seconds to refuse, but knows sooner that it is
 * not ready, and a frozen one never answers.
 * @param {object} call
 * @param {AbortSignal} ended
 */
async function watch(call, ended) {
  for (await pause(SLOW, ended); !ended.aborted; await pause(SLOW, ended)) {
    const silence = AbortSignal.timeout(SILENT);
    const ready = await fetch("readyz", { signal: AbortSignal.any([ended, silence]) }).catch(() => null);
    const refusal = ready?.status === 503 && passingTrouble(ready, (await ready.json().catch(() => null))?.error);
    if (ended.aborted) return;
    report(call, refusal || (!ready && silence.aborted ? FROZEN : ""));
  }
}

/**
 * What to tell the reader about a failure, if it may pass. A node says so with a retry hint. A success that is
 * unreadable has broken off, and a failure without the node's error comes from a load balancer.
 * @param {Response | null} response
 * @param {{message: string, retry_after_ms?: number}} [error]
 */
function passingTrouble(response, error) {
  if (!response) return UNREACHABLE;
  if (response.status === 429) return OVERLOADED;
  if (error?.message) return error.retry_after_ms ? `${UNAVAILABLE}: ${error.message}.` : "";
  if (response.ok) return `${UNAVAILABLE}: a reply broke off.`;
  return [502, 503, 504].includes(response.status) ? `${UNAVAILABLE} (HTTP ${response.status}).` : "";
}

/** @type {(millis: number, signal: AbortSignal) => Promise<unknown>} */
export const pause = (millis, signal) =>
  new Promise((resume) => {
    const end = () => resume(signal.removeEventListener("abort", end));
    signal.addEventListener("abort", end);
    setTimeout(end, millis);
  });

/**
 * One that is refused for its length goes on as a job, unless it is a later page, or is repeated for a live view.
 * @type {(request: Record<string, unknown>, signal: AbortSignal) => Promise<Results>}
 */
export async function search(request, signal) {
  try {
    return /** @type {Results} */ (await call("v1/search", signal, { body: request }));
  } catch (error) {
    const mayBeJob = !request.cursor && !request.after && !currentRoute().live;
    if (mayBeJob && error instanceof Error && error.message.includes("/v1/jobs")) return asJob(request, signal, error);
    throw error;
  }
}

/** @type {(path: string) => Promise<unknown>} deletes something, in one try that outlasts the page */
export const forget = (path) =>
  fetch(path, { method: "DELETE", headers: authorization(), keepalive: true }).catch(() => null);

/** Has the node judge the key, by a read that finds nothing. It is tried once, and troubles nobody if it fails. */
export async function checkKey() {
  const key = keySignal();
  const request = { headers: authorization(), signal: AbortSignal.any([key, AbortSignal.timeout(6 * KEY_REST)]) };
  const response = await fetch(`${tracePath("f".repeat(32))}/annotations`, request).catch(() => null);
  const reply = await response?.json().catch(() => null);
  if (response && !key.aborted) judgeKey(response.status, reply?.error?.message);
}

/** Checks the key for as long as it is in use, so that an idle tab learns of its end too. */
export async function watchKey() {
  const key = keySignal();
  for (await pause(KEY_REST, key); !key.aborted; await pause(KEY_REST, key)) await checkKey();
}

/** @type {(trace: string, team: string, signal: AbortSignal) => Promise<Annotation[]>} */
export async function annotationsOf(trace, team, signal) {
  const reply = await call(`${tracePath(trace)}/annotations`, signal, { team, read: parseExactly });
  return /** @type {{annotations: Annotation[]}} */ (reply).annotations;
}

/**
 * Saves an annotation, or throws `Stale`. The revision 0 lets it replace nothing.
 * @type {(annotation: Annotation & {trace_id: string}, revision: string, team: string, signal: AbortSignal) => Promise<{dropped: number}>}
 */
export async function annotate(annotation, revision, team, signal) {
  const options = { body: { annotations: [annotation] }, team, headers: { [REVISION]: revision } };
  return /** @type {{dropped: number}} */ (await call(ANNOTATE, signal, options));
}

/**
 * Where a span matches each condition of a query.
 * @param {Pick<Hit, "team" | "trace_id" | "span_id" | "start_time_unix_nano">} span
 * @param {{q: string, limit?: number}} request
 * @param {AbortSignal} signal
 */
export async function matchesIn({ team, trace_id, span_id, start_time_unix_nano }, request, signal) {
  const body = { ...request, start_time_unix_nano };
  const reply = await call(`${tracePath(trace_id, span_id)}/matches`, signal, { body, team });
  return /** @type {{matches: Match[], is_cut: boolean}} */ (reply);
}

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
