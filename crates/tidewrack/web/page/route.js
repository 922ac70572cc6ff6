/** What is on screen, kept after the # of the address so that it can be shared. The API key is never part of it. */

const NAMES = /** @type {const} */ ([
  "q",
  "since",
  "start",
  "end",
  "status",
  "name",
  "service",
  "field",
  "group",
  "order",
  "trace",
  "span",
]);

/**
 * An absent part is the empty string. `since` is in minutes; `start` and `end` are Unix nanoseconds. `field` is
 * the one whose values are shown, counted and added up.
 * @typedef {Record<(typeof NAMES)[number], string>} Route
 */

/** @returns {Route} */
export function currentRoute() {
  const parts = new URLSearchParams(location.hash.slice(1));
  return /** @type {Route} */ (Object.fromEntries(NAMES.map((name) => [name, parts.get(name) ?? ""])));
}

/**
 * A link to a route with some changes.
 * @param {Partial<Route>} changes
 */
export function linkTo(changes, route = currentRoute()) {
  const parts = Object.entries({ ...route, ...changes }).filter(([, value]) => value);
  return `#${new URLSearchParams(parts)}`;
}

/**
 * The members of a search that decide which spans match.
 * @param {Route} route
 */
export function filtersOf(route) {
  const since = route.since ? BigInt(Math.round(Date.now() - Number(route.since) * 60e3)) * 1000000n : 0n;
  return {
    q: route.q,
    start: since > 0n && since > BigInt(route.start) ? String(since) : route.start || undefined,
    end: route.end || undefined,
    status: route.status || undefined,
    name: route.name || undefined,
    service: route.service || undefined,
  };
}
