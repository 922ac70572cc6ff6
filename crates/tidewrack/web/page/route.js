/** What is on screen, kept after the # of the address so that it can be shared. The API key is never part of it. */

import { find } from "./dom.js";

const NAMES = /** @type {const} */ ([
  "q",
  "since",
  "start",
  "end",
  "status",
  "name",
  "service",
  "field",
  "by",
  "measures",
  "skip",
  "group",
  "order",
  "live",
  "team",
  "trace",
  "span",
]);

/**
 * An absent part is the empty string. `since` is in minutes; `start` and `end` are Unix nanoseconds. `field` is
 * the one whose values are shown, counted and added up. `by` and `measures` are a table's, with commas between them.
 * `skip` is how many of its rows are passed over, and a change of anything but the open span ends that.
 * `order` is the API's, or a field with its @, whose largest numbers come first.
 * @typedef {Record<(typeof NAMES)[number], string>} Route
 */

export const currentRoute = () => routeOf(location.hash);

/** @type {(link: string) => Route} */
export function routeOf(link) {
  const parts = new URLSearchParams(link.slice(1));
  const route = /** @type {Route} */ (Object.fromEntries(NAMES.map((name) => [name, parts.get(name) ?? ""])));
  const ids = { trace: fullId(route.trace, 32), span: fullId(route.span, 16) };
  return { ...route, ...ids, start: inNanos(route.start), end: inNanos(route.end) };
}

/**
 * An id as the node writes it. Other tools leave out its first zeros, or add dashes.
 * @type {(id: string, digits: number) => string}
 */
const fullId = (id, digits) =>
  /^[\da-f][\da-f-]*$/i.test(id) ? id.replaceAll("-", "").toLowerCase().padStart(digits, "0") : id;

/**
 * An address that was edited may have a time in RFC 3339. Anything else stays as it is, for the node to judge.
 * @param {string} time
 */
function inNanos(time) {
  // The plus of an offset is read as a space.
  const [, whole, fraction = "", zone = ""] =
    time.match(/^(\d{4}-\d\d-\d\d[T ][\d:]{8})(?:\.(\d+))?(Z|[-+ ]\d\d:\d\d)$/i) ?? [];
  const millis = Date.parse(`${whole}${zone.replace(" ", "+")}`);
  if (Number.isNaN(millis)) return time;
  return nanosText(BigInt(Math.max(0, millis)) * 1000000n + BigInt(fraction.padEnd(9, "0").slice(0, 9)));
}

/**
 * A time for a route. Its zeros tell one in 1970 from a time in seconds that somebody typed, which the node refuses.
 * @param {bigint} nanos
 */
export const nanosText = (nanos) => String(nanos).padStart(19, "0");

/** @type {(time: string) => string | undefined} */
const forNode = (time) => (/^0\d{18}$/.test(time) ? rfc3339(BigInt(time)) : time || undefined);

/**
 * A time as the node takes it even early in 1970, where it would refuse a number.
 * @param {bigint} nanos
 */
export const rfc3339 = (nanos) =>
  new Date(Number(nanos / 1000000n)).toISOString().replace("Z", `${String(nanos % 1000000n).padStart(6, "0")}Z`);

/**
 * A link to a route with some changes.
 * @param {Partial<Route>} changes
 */
export function linkTo(changes, route = currentRoute()) {
  const isSameTable = Object.keys(changes).every((name) => ["team", "trace", "span"].includes(name));
  const next = { ...route, skip: isSameTable ? route.skip : "", ...changes };
  // The team is the trace's, for a key across teams.
  const parts = Object.entries(next).filter(([name, value]) => value && (name !== "team" || next.trace));
  return `#${new URLSearchParams(parts)}`;
}

/**
 * Searches for all that is typed on the page, with some changes.
 * @param {Partial<Route>} detail
 */
export const searchWith = (detail) => dispatchEvent(new CustomEvent("search-with", { detail }));

/** Whether the box has a query that has not been searched for. */
export function isQueryTyped() {
  const { q } = find("search", HTMLFormElement);
  return q.value !== q.defaultValue;
}

/** @type {(q: string, clause: string) => string} */
export const withClause = (q, clause) => `${/\bOR\b/.test(q) ? `(${q})` : q} ${clause}`.trim();

/**
 * The members of a search that decide which spans match.
 * @param {Route} route
 */
export function filtersOf(route) {
  if (!Number.isFinite(Number(route.since))) throw new Error("In the address, since is a number of minutes.");
  const since = route.since ? BigInt(Math.round(Date.now() - Number(route.since) * 60e3)) * 1000000n : 0n;
  return {
    q: route.q,
    start: forNode(
      since > 0n && /^\d*$/.test(route.start) && since > BigInt(route.start) ? nanosText(since) : route.start,
    ),
    end: forNode(route.end),
    status: route.status || undefined,
    name: route.name || undefined,
    service: route.service || undefined,
  };
}
