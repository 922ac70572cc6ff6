/** What is on screen, kept after the # of the address so that it can be shared. The API key is never part of it. */

const NAMES = /** @type {const} */ (["q", "since", "start", "end", "status", "group", "order", "trace", "span"]);

/**
 * An absent part is the empty string. `since` is in minutes; `start` and `end` are Unix nanoseconds.
 * @typedef {Record<(typeof NAMES)[number], string>} Route
 */

/** @returns {Route} */
export function currentRoute() {
  const parts = new URLSearchParams(location.hash.slice(1));
  return /** @type {Route} */ (Object.fromEntries(NAMES.map((name) => [name, parts.get(name) ?? ""])));
}

/**
 * A link to the current route with some changes.
 * @param {Partial<Route>} changes
 */
export function linkTo(changes) {
  const parts = Object.entries({ ...currentRoute(), ...changes }).filter(([, value]) => value);
  return `#${new URLSearchParams(parts)}`;
}
