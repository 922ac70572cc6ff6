/** Shows what the address names, once there is a key. */

import { apiEvents } from "./api.js";
import { clip, find } from "./dom.js";
import { dropKey, forgetKeys, savedKey, saveKey } from "./key.js";
import { currentRoute, linkTo } from "./route.js";
import { searchResults } from "./search.js";
import { showTrace } from "./waterfall.js";

const CONTROLS = /** @type {const} */ (["q", "since", "status", "group", "order"]);

const form = find("search", HTMLFormElement);
const signIn = find("sign-in", HTMLFormElement);
const forget = find("forget", HTMLButtonElement);
const refusal = find("refusal", HTMLElement);
const view = find("view", HTMLElement);
const trouble = find("trouble", HTMLElement);
/** @type {AbortController | undefined} ends the work of the trace on screen */
let tracing;
/**
 * The latest search. It is kept while the reader looks at its traces, with the pages loaded and the place in them.
 * @type {{link: string, element: HTMLElement, scrollTop: number, work: AbortController} | undefined}
 */
let results;
/** @type {string | null} */
let keyInUse = null;

function dropResults() {
  results?.work.abort();
  results = undefined;
}

function show() {
  tracing?.abort();
  const route = currentRoute();
  for (const name of CONTROLS) form[name].value = route[name];
  const subject = route.trace ? `Trace ${route.trace}` : route.q;
  document.title = subject ? `${clip(subject, 60)} · Tidewrack` : "Tidewrack";
  const link = linkTo({ trace: "", span: "" });
  if (results?.element.isConnected) results.scrollTop = view.scrollTop;
  if (results?.link !== link || keyInUse !== savedKey()) dropResults();
  keyInUse = savedKey();
  signIn.hidden = keyInUse !== null;
  forget.hidden = keyInUse === null;
  view.replaceChildren();
  if (keyInUse === null) {
    signIn.key.focus();
  } else if (route.trace) {
    tracing = new AbortController();
    showTrace(view, route, tracing.signal);
  } else {
    const work = new AbortController();
    results ??= { link, element: searchResults(route, work.signal), scrollTop: 0, work };
    view.append(results.element);
    view.scrollTop = results.scrollTop;
  }
}

/** @param {Partial<import("./route.js").Route>} changes */
function submit(changes) {
  const link = linkTo({
    ...Object.fromEntries(CONTROLS.map((name) => [name, form[name].value])),
    trace: "",
    span: "",
    ...changes,
  });
  if (link !== (location.hash || "#")) history.pushState(null, "", link);
  dropResults();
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
apiEvents.addEventListener("refused", (event) => {
  dropKey();
  refusal.textContent = detailOf(event);
  show();
});
apiEvents.addEventListener("trouble", (event) => {
  trouble.textContent = detailOf(event) && `${detailOf(event)} The page keeps trying.`;
});
for (const change of ["storage", "pageshow"]) addEventListener(change, () => keyInUse !== savedKey() && show());
addEventListener("hashchange", show);
show();
