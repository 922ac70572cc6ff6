/** The team's API key, which is kept in the tab or in the browser. */

const KEY = "tidewrack-key";
/**
 * When "Forget key" was last pressed in any tab. A tab's own key counts only while its copy of this is current, which
 * also reaches tabs that are asleep or showing another site just then.
 */
const FORGOTTEN = "tidewrack-forgotten";

export function savedKey() {
  if (sessionStorage.getItem(FORGOTTEN) !== localStorage.getItem(FORGOTTEN)) sessionStorage.removeItem(KEY);
  return sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY);
}

/** @type {(key: string, remember: boolean) => void} */
export function saveKey(key, remember) {
  const forgotten = localStorage.getItem(FORGOTTEN);
  if (forgotten === null) sessionStorage.removeItem(FORGOTTEN);
  else sessionStorage.setItem(FORGOTTEN, forgotten);
  (remember ? localStorage : sessionStorage).setItem(KEY, key);
}

/** Drops the key that this tab uses. */
export function dropKey() {
  sessionStorage.removeItem(KEY);
  localStorage.removeItem(KEY);
}

/** Drops the keys of all tabs. */
export function forgetKeys() {
  dropKey();
  localStorage.setItem(FORGOTTEN, String(Date.now()));
}
