/** A trace as a waterfall, beside the chosen span. Only the rows in sight exist as elements. */

import { call, tracePath } from "./api.js";
import { attempt, button, clip, count, div, duration, instant, make, span, throttled } from "./dom.js";
import { matchingSpans } from "./evidence.js";
import { replaceEntry } from "./history.js";
import { annotations } from "./notes.js";
import { linkTo } from "./route.js";
import { filterChips } from "./search.js";
import { showSpan } from "./span.js";
import { showTranscript } from "./transcript.js";
import { treeOrder } from "./tree.js";

/** @import { Hit } from "./api.js" */
/** @import { Row } from "./tree.js" */

/** In pixels, as in the style sheet. */
const ROW_HEIGHT = 24;
const SPARE_ROWS = 10;
const MAX_INDENT = 12;
const PAGE = 10000;
/** Browsers limit an element's height, to 17 million pixels at the least. */
const MAX_SPANS = 500000;
/** Milliseconds between changes of the address. Browsers ignore them past about ten a second. */
const OPEN_EVERY = 200;

/**
 * @param {HTMLElement} view
 * @param {import("./route.js").Route} route
 * @param {AbortSignal} signal
 */
export function showTrace(view, route, signal) {
  const [about, matches, detail] = [div("faint about", "Loading…"), div(""), div("detail")];
  /** @type {Parameters<typeof showSpan>[3] | undefined} A span is opened once this is known, so that it opens at its match. */
  let queriesOf;
  let reading = new AbortController();
  signal.addEventListener("abort", () => reading.abort());
  const afresh = () => {
    reading.abort();
    reading = new AbortController();
    return reading.signal;
  };
  let isTranscript = false;
  const open = throttled(OPEN_EVERY, signal, () => {
    replaceEntry(linkTo({ span: waterfall.chosen }, route));
    if (queriesOf && !isTranscript) showSpan(detail, route.trace, waterfall.chosen, queriesOf, afresh());
  });
  /** @type {Waterfall} */
  const waterfall = new Waterfall(route.span, (isAsked) => {
    isTranscript &&= !isAsked;
    open();
  });
  document.addEventListener(
    "keydown",
    (event) => (!isTranscript || event.target === waterfall.element) && waterfall.press(event),
    { signal },
  );
  const back = make("a", { href: linkTo({ trace: "", span: "" }) }, "← Results");
  const nextError = button("Next error", () => waterfall.next((row) => row.hit.status === "error"));
  nextError.hidden = true;
  const transcript = button("Transcript", () => {
    isTranscript = true;
    showTranscript(detail, route.trace, (id) => waterfall.go(id), afresh());
  });
  const onAnnotated = () => route.q.includes("@note.") && attempt(matches, signal, mark);
  const notes = annotations(route, waterfall, onAnnotated, signal);
  const bar = div(
    "summary",
    back,
    make("code", {}, clip(route.trace, 40)),
    about,
    nextError,
    matches,
    ...filterChips(route),
    span("when", transcript, " ", notes.open),
    notes.list,
  );
  view.replaceChildren(div("trace", bar, waterfall.element, detail));

  let markings = 0;
  const mark = async () => {
    const own = ++markings;
    try {
      const found = await matchingSpans(route, MAX_SPANS, signal);
      if (!found || own !== markings) return;
      const { ids, isCut } = found;
      queriesOf = found.queriesOf;
      waterfall.mark(ids);
      const next = button("Next match", () => waterfall.next((row) => ids.has(row.hit.span_id)));
      matches.replaceChildren(next, ` ${count(ids.size, "matching span")}${isCut ? " or more" : ""}`);
    } finally {
      queriesOf ??= () => [];
      if (waterfall.chosen) open();
    }
  };
  attempt(matches, signal, mark);
  attempt(about, signal, async () => {
    for await (const { hits, state } of outline(route.trace, signal)) {
      waterfall.show(treeOrder(hits));
      nextError.hidden = !hits.some((hit) => hit.status === "error");
      const start = instant(hits[0]?.start_time_unix_nano ?? 0n);
      about.textContent = `${count(hits.length, "span")}${state}, ${duration(waterfall.length)}, from ${start} UTC`;
    }
  });
}

/**
 * The spans loaded so far, whenever their number has doubled and at the end.
 * @param {string} trace
 * @param {AbortSignal} signal
 * @returns {AsyncGenerator<{hits: Hit[], state: string}, void, void>}
 */
async function* outline(trace, signal) {
  /** @type {Hit[]} */
  const hits = [];
  for (let cursor = "", shown = 0; ; ) {
    const path = `${tracePath(trace)}?view=outline&limit=${PAGE}${cursor && `&cursor=${encodeURIComponent(cursor)}`}`;
    const page = /** @type {{spans: Hit[], next_cursor: string | null}} */ (await call(path, signal));
    hits.push(...page.spans);
    cursor = page.next_cursor ?? "";
    if (!cursor || hits.length >= MAX_SPANS) return yield { hits, state: cursor && " (later ones are left out)" };
    if (hits.length < 2 * shown) continue;
    shown = hits.length;
    yield { hits, state: " so far" };
  }
}

class Waterfall {
  /** @type {Row[]} */
  #all = [];
  /** @type {Row[]} those not under a folded span */
  #listed = [];
  /** @type {Set<Hit>} */
  #folded = new Set();
  /** @type {Hit | undefined} which of the spans with the chosen id the reader is at */
  #current;
  #revealed = false;
  #rows = div("rows");
  #sheet = div("sheet", this.#rows);
  #onChoose;
  /** @type {Set<string>} the ids of matching spans */
  marked = new Set();
  /** The trace's duration, in nanoseconds. */
  length = 0;
  element = make("div", { className: "waterfall", tabIndex: 0, role: "tree", ariaLabel: "Spans" }, this.#sheet);

  /**
   * @param {string} chosen a span's id, or "" for the first span
   * @param {(isAsked: boolean) => void} onChoose told whether it was the reader's choice
   */
  constructor(chosen, onChoose) {
    this.chosen = chosen;
    this.#onChoose = onChoose;
    this.element.onscroll = () => this.#draw();
    new ResizeObserver(() => this.#draw()).observe(this.element);
  }

  /** @param {Row[]} rows */
  show(rows) {
    // Spans that load later may be listed above the chosen one, which then moves.
    const follows = !this.#revealed || this.#isInSight(this.#listed.find((row) => row.hit.span_id === this.chosen));
    this.#all = rows;
    this.length = rows.reduce((latest, row) => Math.max(latest, row.end), 0);
    this.#list();
    if (!this.chosen) this.#choose(rows[0], false);
    else if (follows) this.#reveal(rows.find((row) => row.hit.span_id === this.chosen));
  }

  /** @param {Set<string>} ids */
  mark(ids) {
    this.marked = ids;
    this.#draw();
  }

  /**
   * Chooses the next span that passes `test`, starting over at the end.
   * @param {(row: Row) => boolean} test
   */
  next(test) {
    const from = this.#placeIn(this.#all);
    this.#choose(this.#all.find((row, i) => i > from && test(row)) ?? this.#all.find(test));
  }

  /** @param {string} id a span to choose */
  go(id) {
    this.next((row) => row.hit.span_id === id);
  }

  /** @param {KeyboardEvent} event */
  press(event) {
    const isForControl = event.target instanceof Element && event.target.matches("input, select, textarea");
    if (isForControl || event.altKey || event.ctrlKey || event.metaKey || event.shiftKey) return;
    const at = this.#placeIn(this.#listed);
    const row = this.#listed[at];
    if (event.key === "ArrowUp") this.#choose(this.#listed[at - 1]);
    else if (event.key === "ArrowDown") this.#choose(this.#listed[at + 1]);
    else if (row && event.key === "ArrowLeft" && (!row.children.length || this.#folded.has(row.hit)))
      this.#choose(row.parent);
    else if (row && (event.key === "ArrowLeft" || event.key === "ArrowRight"))
      this.#fold(row, event.key === "ArrowLeft");
    else return;
    event.preventDefault();
  }

  /** @param {Row[]} rows */
  #placeIn(rows) {
    const at = rows.findIndex(({ hit }) => hit === this.#current);
    return at >= 0 ? at : rows.findIndex(({ hit }) => hit.span_id === this.chosen);
  }

  /** @param {Row | undefined} row */
  #choose(row, isAsked = true) {
    if (!row) return;
    [this.chosen, this.#current] = [row.hit.span_id, row.hit];
    this.#reveal(row);
    this.#onChoose(isAsked);
  }

  /** @param {Row | undefined} row */
  #reveal(row) {
    if (!row) return;
    this.#revealed = true;
    const folded = this.#folded.size;
    for (let above = row.parent; above; above = above.parent) this.#folded.delete(above.hit);
    if (this.#folded.size < folded) this.#list();
    if (!this.#isInSight(row))
      this.element.scrollTop = this.#listed.indexOf(row) * ROW_HEIGHT - this.element.clientHeight / 2;
    this.#draw();
  }

  /** @param {Row | undefined} row */
  #isInSight(row) {
    const top = (row ? this.#listed.indexOf(row) : -1) * ROW_HEIGHT;
    const { scrollTop, clientHeight } = this.element;
    return top >= scrollTop && top + ROW_HEIGHT <= scrollTop + clientHeight;
  }

  /**
   * @param {Row} row
   * @param {boolean} folded
   */
  #fold(row, folded) {
    this.#folded[folded ? "add" : "delete"](row.hit);
    const isListed = () => this.#listed.some(({ hit }) => hit.span_id === this.chosen);
    const wasListed = isListed();
    this.#list();
    if (wasListed && !isListed()) this.#choose(row);
  }

  #list() {
    let hiddenBelow = Number.POSITIVE_INFINITY;
    this.#listed = this.#all.filter((row) => {
      if (row.depth > hiddenBelow) return false;
      hiddenBelow = this.#folded.has(row.hit) ? row.depth : Number.POSITIVE_INFINITY;
      return true;
    });
    this.#sheet.style.height = `${this.#listed.length * ROW_HEIGHT}px`;
    this.#draw();
  }

  #draw() {
    const first = Math.max(0, Math.floor(this.element.scrollTop / ROW_HEIGHT) - SPARE_ROWS);
    const inSight = Math.ceil(this.element.clientHeight / ROW_HEIGHT) + 2 * SPARE_ROWS;
    this.#rows.style.top = `${first * ROW_HEIGHT}px`;
    this.#rows.replaceChildren(...this.#listed.slice(first, first + inSight).map((row) => this.#row(row)));
  }

  /** @param {Row} row */
  #row(row) {
    const { hit } = row;
    const folded = this.#folded.has(hit);
    const toggle = span("toggle", row.children.length > 0 && (folded ? "▸" : "▾"));
    toggle.style.marginLeft = `${Math.min(row.depth, MAX_INDENT) * 12}px`;
    const bar = div(hit.status === "error" ? "bar failed" : "bar");
    bar.style.left = `${(100 * row.start) / (this.length || 1)}%`;
    bar.style.width = `${(100 * (row.end - row.start)) / (this.length || 1)}%`;
    const orphan =
      hit.parent_span_id &&
      !row.parent &&
      make("span", { className: "faint", title: "Its parent is missing, or is also its descendant" }, "detached");
    const element = div(
      this.marked.has(hit.span_id) ? "row matched" : "row",
      div("label", toggle, span(hit.status === "error" ? "name error" : "name", clip(hit.name) || "(no name)"), orphan),
      div("track", bar),
      span("faint took", duration(row.end - row.start)),
    );
    Object.assign(element, { role: "treeitem", ariaLevel: row.depth + 1, ariaSelected: hit.span_id === this.chosen });
    if (row.children.length) element.ariaExpanded = String(!folded);
    element.onclick = (event) =>
      event.target === toggle && row.children.length ? this.#fold(row, !folded) : this.#choose(row);
    return element;
  }
}
