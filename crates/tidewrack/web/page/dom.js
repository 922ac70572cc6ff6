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
 * `step` items, and buttons for more. A span can hold any number of anything.
 * @template T
 * @param {T[]} items
 * @param {number} step
 * @param {(item: T) => Node} render
 * @param {(item: T) => boolean} [isWanted] The first such item is among those shown, and the buttons count the others.
 */
export function paged(items, step, render, isWanted) {
  const all =
    isWanted && items.length > step ? [...items.keys()].filter((i) => isWanted(/** @type {T} */ (items[i]))) : [];
  const wanted = all[0] ?? 0;
  let from = wanted < step ? 0 : Math.min(wanted - Math.floor(step / 2), items.length - step);
  let to = from;
  /** @type {(control: HTMLElement, label: string, left: number, matching?: number) => void} */
  const update = (control, label, left, matching) => {
    const cue = matching ? `, ${matching.toLocaleString("en")} with a match` : "";
    control.textContent = `${label} (${left.toLocaleString("en")} left${cue})`;
    if (left <= 0) control.remove();
  };
  const earlier = button("", () => {
    earlier.after(...items.slice(Math.max(0, from - step), from).map(render));
    from -= step;
    update(earlier, "Show earlier", from);
  });
  const more = button("", () => {
    more.before(...items.slice(to, to + step).map(render));
    to += step;
    update(more, "Show more", items.length - to, all.filter((i) => i >= to).length);
  });
  const list = div("list", earlier, more);
  update(earlier, "Show earlier", from);
  more.click();
  return list;
}

/**
 * Lets two keys move the focus among some elements, and returns the one that it moved to.
 * @param {KeyboardEvent} event
 * @param {HTMLElement[]} elements
 * @param {string} back
 * @param {string} forth
 */
export function moveFocus(event, elements, back, forth) {
  const at = elements.indexOf(/** @type {HTMLElement} */ (event.target));
  const isPlain = !(event.altKey || event.ctrlKey || event.metaKey || event.shiftKey);
  const next = at >= 0 && isPlain && [back, forth].includes(event.key) && elements[at + (event.key === back ? -1 : 1)];
  if (!next) return undefined;
  event.preventDefault();
  next.focus();
  return next;
}

/** @param {Error} error */
export const failure = (error) => make("p", { className: "error", role: "alert" }, String(error.message));

/**
 * Runs `work`, and shows its failure in `place`, unless the reader has moved on.
 * @param {Element} place
 * @param {AbortSignal} signal
 * @param {() => Promise<void>} work
 * @param {Node[]} remedies shown after the failure
 */
export function attempt(place, signal, work, ...remedies) {
  work().catch((error) => {
    if (!signal.aborted) place.replaceChildren(failure(error), ...remedies);
  });
}

/**
 * Calls `work` at once if it can, but at most once in `millis`, and always after the last request.
 * @param {number} millis
 * @param {AbortSignal} signal
 * @param {() => void} work
 */
export function throttled(millis, signal, work) {
  let [resting, due] = [false, false];
  const request = () => {
    due = resting;
    if (resting || signal.aborted) return;
    resting = true;
    setTimeout(() => {
      resting = false;
      if (due) request();
    }, millis);
    work();
  };
  return request;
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
