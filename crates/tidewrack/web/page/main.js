/** Shows what the address names, once there is a key. */

import { forgetKey, keyEvents, savedKey, saveKey } from "./api.js";
import { clip, find } from "./dom.js";
import { currentRoute, linkTo } from "./route.js";
import { showSearch } from "./search.js";
import { showTrace } from "./waterfall.js";

const CONTROLS = /** @type {const} */ (["q", "since", "status", "group", "order"]);

const form = find("search", HTMLFormElement);
const signIn = find("sign-in", HTMLFormElement);
const forget = find("forget", HTMLButtonElement);
const refusal = find("refusal", HTMLElement);
const view = find("view", HTMLElement);
let showing = new AbortController();

function show() {
  showing.abort();
  showing = new AbortController();
  const route = currentRoute();
  for (const name of CONTROLS) form[name].value = route[name];
  const subject = route.trace ? `Trace ${route.trace}` : route.q;
  document.title = subject ? `${clip(subject, 60)} · Tidewrack` : "Tidewrack";
  const hasKey = savedKey() !== null;
  signIn.hidden = hasKey;
  forget.hidden = !hasKey;
  view.replaceChildren();
  if (hasKey) (route.trace ? showTrace : showSearch)(view, route, showing.signal);
  else signIn.key.focus();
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
  show();
}

/** @param {string} reason */
function signOut(reason) {
  forgetKey();
  refusal.textContent = reason;
  show();
}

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
forget.onclick = () => signOut("");
keyEvents.addEventListener("refused", (event) => signOut(event instanceof CustomEvent ? event.detail : ""));
addEventListener("hashchange", show);
show();
