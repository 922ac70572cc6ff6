/**
 * Addresses hold a team's values, so each entry of the tab's history belongs to a key, and goes with it. An entry that the
 * page makes has its owner at once. A link from outside has none until a key has opened it.
 */

import { keyInUse } from "./key.js";

/** The link on the page that was clicked last, until its entry is shown. */
let clicked = "";
/** The entry that is on screen. */
let shown = { address: "", state: {} };

/**
 * Changes the present entry.
 * @param {string} link
 * @param {{owner: unknown}} state
 */
export function replaceEntry(link, state = history.state) {
  history.replaceState(state, "", link);
  shown = { address: location.href, state };
}

/** Tells keys apart, in 32 bits of FNV-1a. Browsers keep the history on disk, so it must not have the key itself. */
function owner() {
  const key = keyInUse();
  return key && [...key].reduce((hash, sign) => Math.imul(hash ^ sign.charCodeAt(0), 0x01000193), 0x811c9dc5);
}

/** Whether the present entry has not been shown before. */
export const isNewEntry = () => !history.state;

export const isOfOtherKey = () => (history.state?.owner ?? owner()) !== owner();

/** Notes that the present entry has been shown. */
export function noteEntry() {
  replaceEntry(location.href, history.state ?? { owner: clicked === location.href ? owner() : null });
  clicked = "";
}

/** Gives the present entry to the key in use, unless it has an owner. */
export function claimEntry() {
  if (history.state?.owner === null) replaceEntry(location.href, { owner: owner() });
}

/** @param {string} link */
export const addEntry = (link) => history.pushState({ owner: owner() }, "", link);

/**
 * Removes the page's entries, but for a link that no key has opened. Only a new entry can remove others, namely those
 * after the present one, so this goes back to the first. Entries that it can't reach are cleared when they are shown.
 */
export async function clearHistory() {
  const kept = isOfOtherKey() ? "#" : location.hash || "#";
  replaceEntry(kept, { owner: null });
  const [first, second] = globalThis.navigation?.entries().filter((entry) => entry.sameDocument) ?? [];
  if (!first || !second) return;
  await navigation.traverseTo(first.key).finished;
  history.replaceState(null, "", "#");
  // An entry keeps its old title until the page's title changes.
  for (const title of ["", document.title]) document.title = title;
  history.pushState(null, "", kept);
}

// Entering the present address again wipes its entry's state, though the page stays as it is.
addEventListener("popstate", () => {
  if (isNewEntry() && shown.address === location.href) history.replaceState(shown.state, "");
});
addEventListener("click", ({ target }) => {
  clicked = (target instanceof Element && target.closest("a")?.href) || "";
});
