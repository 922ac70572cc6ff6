/** The team's API key, which is kept in the tab or in the browser. */

const KEY = "tidewrack-key";
/**
 * When "Forget key" was last pressed in any tab. A tab's own key counts only while its copy of this is current, which
 * also reaches tabs that are asleep or showing another site just then.
 */
const FORGOTTEN = "tidewrack-forgotten";

/** @type {string | null} */
let inUse = null;
let lifetime = new AbortController();

/** The key of all that is on screen or under way. Another tab may have saved a different one since. */
export const keyInUse = () => inUse;

/** Lasts for as long as that key is in use. */
export const keySignal = () => lifetime.signal;

/** Goes over to the key that is saved, and ends all work of the last one. */
export function useSavedKey() {
  inUse = savedKey();
  lifetime.abort();
  lifetime = new AbortController();
}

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
  if (localStorage.getItem(KEY) === inUse) localStorage.removeItem(KEY);
  sessionStorage.removeItem(KEY);
  if (savedKey() !== null) saveKey("", false);
}

/** Drops the keys of all tabs. */
export function forgetKeys() {
  for (const storage of [sessionStorage, localStorage]) storage.removeItem(KEY);
  localStorage.setItem(FORGOTTEN, String(Date.now()));
}
