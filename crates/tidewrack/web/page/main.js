/** Shows what the address names, once there is a key. */

import { apiEvents, checkKey, Work, watchKey } from "./api.js";
import { clip, find, moveFocus } from "./dom.js";
import { addEntry, claimEntry, clearHistory, isNewEntry, isOfOtherKey, noteEntry } from "./history.js";
import { dropKey, forgetKeys, keyInUse, savedKey, saveKey, useSavedKey } from "./key.js";
import { currentRoute, isQueryTyped, linkTo, routeOf, withClause } from "./route.js";
import { searchResults } from "./search.js";
import { dropUnsaved } from "./unsaved.js";
import { showTrace } from "./waterfall.js";

const CONTROLS = /** @type {const} */ (["q", "since", "status", "group", "order"]);
/** The first of the signs for control characters, such as ␊. */
const CONTROL_PICTURES = 0x2400;
const KEPT_SEARCHES = 10;

const form = find("search", HTMLFormElement);
const signIn = find("sign-in", HTMLFormElement);
const forget = find("forget", HTMLButtonElement);
const refusal = find("refusal", HTMLElement);
const view = find("view", HTMLElement);
const trouble = find("trouble", HTMLElement);
/** @type {AbortController | undefined} ends the work of the trace on screen */
let tracing;
/**
 * The latest searches by their links, oldest first. Each is kept for the way back, with the pages loaded and the place in them.
 * @typedef {{link: string, element: HTMLElement, scrollTop: number, focused?: HTMLElement, work: Work}} Results
 * @type {Map<string, Results>}
 */
const searches = new Map();
/** @type {Results | undefined} the one that is on screen, or whose trace is */
let results;
let isClearing = false;
/** @type {[string, string][]} each kind of line break in the query, and the sign for it in the box, which would drop it */
let standIns = [];

/** @param {import("./route.js").Route} route */
function fillForm(route) {
  let q = route.q;
  standIns = [];
  for (const lineBreak of ["\n", "\r"].filter((one) => q.includes(one))) {
    let code = CONTROL_PICTURES + lineBreak.charCodeAt(0);
    while (q.includes(String.fromCodePoint(code))) code++;
    standIns.push([lineBreak, String.fromCodePoint(code)]);
    q = q.replaceAll(lineBreak, String.fromCodePoint(code));
  }
  for (const name of CONTROLS) form[name].value = name === "q" ? q : route[name];
  form.q.defaultValue = q;
}

/** What the form and the boxes beside the counts say. A menu says nothing while the address has a value that is not among its choices. */
function formValues() {
  const told = CONTROLS.filter((name) => form[name].selectedIndex !== -1).map((name) => [name, form[name].value]);
  const q = standIns.reduce((text, [lineBreak, sign]) => text.replaceAll(sign, lineBreak), String(form.q.value));
  const boxes = [...view.querySelectorAll("input")].filter(({ name }) => name);
  const typed = boxes.map(({ name, value }) => [
    name,
    name === "field" ? value.trim().replace(/^@/, "") : value.trim(),
  ]);
  return { ...Object.fromEntries([...told, ...typed]), q };
}

/** @param {string} link */
function dropSearch(link) {
  searches.get(link)?.work.abort();
  searches.delete(link);
}

/**
 * @param {import("./route.js").Route} route
 * @param {string} link
 */
function showSearch(route, link) {
  const work = new Work();
  if (searches.has(link)) checkKey();
  results = searches.get(link) ?? { link, element: searchResults(route, work.signal), scrollTop: 0, work };
  searches.delete(link);
  searches.set(link, results);
  for (const old of [...searches.keys()].slice(0, -KEPT_SEARCHES)) dropSearch(old);
  results.work.resume();
  view.append(results.element);
  view.scrollTop = results.scrollTop;
  results.focused?.focus({ preventScroll: true });
}

/** Leaves nothing of the last key's team, and then shows the page afresh. */
async function clear() {
  isClearing = true;
  [...searches.keys()].forEach(dropSearch);
  results = undefined;
  view.replaceChildren();
  fillForm(routeOf("#"));
  document.title = "Tidewrack";
  // If the reader goes elsewhere meanwhile, the entries are cleared when they are shown.
  await clearHistory().catch(() => {});
  isClearing = false;
  show();
}

function show() {
  if (isClearing) return;
  tracing?.abort();
  const hasLostKey = keyInUse() !== null && keyInUse() !== savedKey();
  if (hasLostKey) {
    noteEntry();
    dropUnsaved();
  }
  if (keyInUse() !== savedKey()) {
    useSavedKey();
    if (keyInUse() !== null) watchKey();
  }
  if (hasLostKey || isOfOtherKey()) return void clear();
  const route = currentRoute();
  fillForm(route);
  const subject = route.trace ? `Trace ${route.trace}` : route.q;
  document.title = subject ? `${clip(subject, 60)} · Tidewrack` : "Tidewrack";
  const link = linkTo({ trace: "", span: "" });
  if (results?.element.isConnected) {
    results.scrollTop = view.scrollTop;
    results.focused = /** @type {HTMLElement} */ (results.element.querySelector(":focus"));
  }
  if (results?.link !== link) {
    results?.work.suspend();
    results = undefined;
    if (isNewEntry()) dropSearch(link);
  }
  noteEntry();
  signIn.hidden = keyInUse() !== null;
  forget.hidden = keyInUse() === null;
  view.replaceChildren();
  if (keyInUse() === null) {
    signIn.key.focus();
  } else if (route.trace) {
    tracing = new AbortController();
    showTrace(view, route, tracing.signal);
  } else {
    showSearch(route, link);
  }
}

/** @param {Partial<import("./route.js").Route>} changes */
function submit(changes) {
  const link = linkTo({ ...formValues(), trace: "", span: "", ...changes });
  if (link !== (location.hash || "#")) addEntry(link);
  dropSearch(linkTo({}));
  show();
}

/** @type {(event: Event) => string} */
const detailOf = (event) => (event instanceof CustomEvent ? event.detail : "");

form.onsubmit = (event) => {
  event.preventDefault();
  submit({});
};
form.onchange = ({ target }) => {
  if (target instanceof HTMLSelectElement) submit(target.name === "since" ? { start: "", end: "" } : {});
};
// A link that narrows or widens the results does so for the query that is typed.
view.onclick = (event) => {
  const link = /** @type {Element} */ (event.target).closest(".results a[href]");
  const isPlain = !(event.defaultPrevented || event.ctrlKey || event.metaKey || event.shiftKey);
  if (!(link instanceof HTMLAnchorElement && isPlain && isQueryTyped())) return;
  const [now, next, { clause }] = [currentRoute(), routeOf(link.hash), link.dataset];
  if (next.trace || (next.q !== now.q && !clause)) return;
  event.preventDefault();
  const changes = Object.entries(next).filter(([name, value]) => value !== now[/** @type {keyof typeof now} */ (name)]);
  submit({ ...Object.fromEntries(changes), ...(clause && { q: withClause(formValues().q, clause) }) });
};
document.onkeydown = (event) => {
  moveFocus(event, [form.q, ...view.querySelectorAll(".hit > .head a")], "ArrowUp", "ArrowDown");
};
signIn.onsubmit = (event) => {
  event.preventDefault();
  saveKey(signIn.key.value.trim(), signIn.remember.checked);
  signIn.reset();
  show();
};
forget.onclick = () => {
  forgetKeys();
  refusal.textContent = "";
  show();
};
apiEvents.addEventListener("accepted", claimEntry);
apiEvents.addEventListener("refused", (event) => {
  dropKey();
  refusal.textContent = detailOf(event);
  show();
});
apiEvents.addEventListener("trouble", (event) => {
  trouble.textContent = detailOf(event) && `${detailOf(event)} The page keeps trying.`;
});
for (const change of ["storage", "pageshow"]) addEventListener(change, () => keyInUse() !== savedKey() && show());
document.addEventListener("visibilitychange", () => !document.hidden && keyInUse() !== null && checkKey());
addEventListener("search-with", (event) => submit(/** @type {CustomEvent} */ (event).detail));
addEventListener("hashchange", show);
show();
