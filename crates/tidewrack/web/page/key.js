/** The team's API key, which is kept in the tab or in the browser. */

const KEY = "tidewrack-key";
/**
 * When "Forget key" was last pressed in any tab. A tab's own key counts only while its copy of this is current, which
 * also reaches tabs that are asleep or showing another site just then.
 */
const FORGOTTEN = "tidewrack-forgotten";
/** When this tab last lost a key that had worked. */
const REVOKED = "tidewrack-revoked";

let lifetime = new AbortController();

/** Lasts for as long as the page has its present key. */
export const keySignal = () => lifetime.signal;

export function endKeySignal() {
  lifetime.abort();
  lifetime = new AbortController();
}

/** Changes when a key is forgotten or has been revoked. Addresses from an earlier era may hold its team's values. */
export const era = () => `${localStorage.getItem(FORGOTTEN)} ${sessionStorage.getItem(REVOKED)}`;

export const endEra = () => sessionStorage.setItem(REVOKED, String(Date.now()));

export function savedKey() {
  if (sessionStorage.getItem(FORGOTTEN) !== localStorage.getItem(FORGOTTEN)) sessionStorage.removeItem(KEY);
  return (sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY)) || null;
}

/** @type {(key: string, remember: boolean) => void} */
export function saveKey(key, remember) {
  sessionStorage.removeItem(KEY);
  const forgotten = localStorage.getItem(FORGOTTEN);
  if (forgotten === null) sessionStorage.removeItem(FORGOTTEN);
  else sessionStorage.setItem(FORGOTTEN, forgotten);
  (remember ? localStorage : sessionStorage).setItem(KEY, key);
}

/** Drops the key that this tab uses. An empty one keeps the browser's, which may be another team's, from taking its place. */
export function dropKey() {
  if (localStorage.getItem(KEY) === savedKey()) localStorage.removeItem(KEY);
  sessionStorage.removeItem(KEY);
  if (savedKey() !== null) saveKey("", false);
}

/** Drops the keys of all tabs. */
export function forgetKeys() {
  for (const storage of [sessionStorage, localStorage]) storage.removeItem(KEY);
  localStorage.setItem(FORGOTTEN, String(Date.now()));
}
