/** Building and formatting. Strings only ever become text nodes. */

/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<Omit<HTMLElementTagNameMap[Tag], "style">>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => typeof child === "string" || child instanceof Node));
  return element;
}

/** @type {(className: string, ...children: Child[]) => HTMLDivElement} */
export const div = (className, ...children) => make("div", { className }, ...children);

/** @type {(className: string, ...children: Child[]) => HTMLSpanElement} */
export const span = (className, ...children) => make("span", { className }, ...children);

/** @type {(label: string, onclick: () => unknown) => HTMLButtonElement} */
export const button = (label, onclick) => make("button", { type: "button", onclick }, label);

/**
 * The page's element with this id.
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 */
export function find(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no #${id}`);
  return element;
}

/**
 * The first `step` items, and a button for more. A span can hold any number of anything.
 * @template T
 * @param {T[]} items
 * @param {number} step
 * @param {(item: T) => Node} render
 */
export function paged(items, step, render) {
  const list = div("list");
  let shown = 0;
  const more = button("", () => {
    more.before(...items.slice(shown, shown + step).map(render));
    shown += step;
    more.textContent = `Show more (${(items.length - shown).toLocaleString("en")} left)`;
    if (shown >= items.length) more.remove();
  });
  list.append(more);
  more.click();
  return list;
}

/**
 * Runs `work`, and shows its failure in `place`, unless the reader has moved on.
 * @param {Element} place
 * @param {AbortSignal} signal
 * @param {() => Promise<void>} work
 */
export function attempt(place, signal, work) {
  work().catch((error) => {
    if (!signal.aborted) place.replaceChildren(make("p", { className: "error", role: "alert" }, String(error.message)));
  });
}

/** @type {(text: string, length?: number) => string} */
export const clip = (text, length = 200) => (text.length > length ? `${text.slice(0, length)}…` : text);

/** @type {(n: number, noun: string) => string} */
export const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;

/** @type {(nanos: string | bigint) => string} */
export const instant = (nanos) =>
  new Date(Number(BigInt(nanos) / 1000000n)).toISOString().replace("T", " ").slice(0, -1);

/** @param {number} nanos */
export function duration(nanos) {
  const ms = Math.max(0, nanos) / 1e6;
  if (ms < 1) return `${Math.round(ms * 1000)} µs`;
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120e3) return `${(ms / 1000).toFixed(1)} s`;
  if (ms < 7200e3) return `${(ms / 60e3).toFixed(1)} min`;
  return ms < 172800e3 ? `${(ms / 3600e3).toFixed(1)} h` : `${(ms / 86400e3).toFixed(1)} days`;
}
