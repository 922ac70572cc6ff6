/**
 * The live mode. Above are the matches that were saved since the search began, and below the first of the others. Each list
 * is the answer to one search, which is asked again and again, so nothing is added up here and nothing can be missed.
 */

import { Expired, search } from "./api.js";
import { attempt, button, count, div, make, span } from "./dom.js";
import { changes, repeat } from "./repeat.js";
import { linkTo, rfc3339, searchWith } from "./route.js";

/** @import { Hit, Results } from "./api.js" */
/**
 * @typedef {{group_by?: string, fields: string[], [member: string]: unknown}} Request
 * @typedef {(hits: Hit[], signal: AbortSignal) => Promise<Map<Hit, HTMLElement>>} Carder
 */

/** The most cards in each list, and how many get made or added at once. */
const KEPT = 300;
const STEP = 30;
/** In milliseconds. */
const REST = 1000;

/** @param {import("./route.js").Route} route */
export function liveSwitch(route) {
  const changes = { live: route.live ? "" : "on" };
  const onclick = (/** @type {MouseEvent} */ event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    searchWith(changes);
  };
  return make(
    "a",
    { className: route.live && "chip", href: linkTo(changes, route), onclick },
    route.live ? "Live ×" : "Go live",
  );
}

/** @type {(hit: Hit) => string} */
const spanOf = (hit) => `${hit.team} ${hit.trace_id} ${hit.span_id} ${hit.start_time_unix_nano}`;

/**
 * The search that tells which spans match, without reading them. It keeps annotations, which change without their span.
 * @param {Request} request
 */
const bare = (request) => ({ ...request, snippets: false, fields: request.fields.filter(isNote) });

/** @type {(field: string) => boolean} */
const isNote = (field) => field.startsWith("note.");

/** @type {(hit: Hit | undefined) => string} */
const notesOf = (hit) => JSON.stringify(Object.entries(hit?.fields ?? {}).filter(([field]) => isNote(field)));

/** Cards for the hits of a search that is repeated. A card is made once for each copy of a span. */
class Cards {
  element = div("");
  /** @type {Map<string, {hit: Hit, card: HTMLElement}>} by span, in order */
  #shown = new Map();
  /** The snapshot that they are of. */
  #snapshot = "";
  #cardsOf;

  /** @param {Carder} cardsOf */
  constructor(cardsOf) {
    this.#cardsOf = cardsOf;
  }

  get hits() {
    return [...this.#shown.values()].map(({ hit }) => hit);
  }

  /**
   * @param {Request} request
   * @param {Results} page its bare answer
   * @param {Hit[]} wanted those of the hits to show
   * @param {AbortSignal} signal
   */
  async show(request, page, wanted, signal) {
    /** @type {(hits: Hit[], asked: object) => Promise<Results>} The same search, between the first and the last of some hits. */
    const among = (hits, asked) => {
      const times = [hits[0], hits.at(-1)].map((hit) => BigInt(hit?.start_time_unix_nano ?? 0));
      const [start = 0n, last = 0n] = times.sort((a, b) => Number(a - b));
      const range = { start: rfc3339(start), end: last < 2n ** 63n ? rfc3339(last + 1n) : request.end };
      return search({ ...asked, ...range, at: page.snapshot, limit: page.hits.length }, signal);
    };
    const cards = new Map(this.#shown);
    for (const hit of wanted) if (notesOf(hit) !== notesOf(cards.get(spanOf(hit))?.hit)) cards.delete(spanOf(hit));
    const known = wanted.filter((hit) => cards.has(spanOf(hit)));
    if (known.length && page.snapshot !== this.#snapshot)
      for (const hit of (await among(known, { ...bare(request), after: this.#snapshot })).hits)
        cards.delete(spanOf(hit));
    const missing = wanted.filter((hit) => !cards.has(spanOf(hit)));
    const spans = new Set(missing.map(spanOf));
    const read = missing.length ? (await among(missing, request)).hits.filter((hit) => spans.has(spanOf(hit))) : [];
    while (read.length)
      for (const [hit, card] of await this.#cardsOf(read.splice(0, STEP), signal))
        cards.set(spanOf(hit), { hit, card });
    this.#snapshot = page.snapshot;
    this.#draw(wanted.flatMap((hit) => cards.get(spanOf(hit)) ?? []));
  }

  /** @param {(hit: Hit) => boolean} test */
  keep(test) {
    this.#draw([...this.#shown.values()].filter(({ hit }) => test(hit)));
  }

  /**
   * Cards that stay are not moved, so they keep the focus and the selection.
   * @param {{hit: Hit, card: HTMLElement}[]} all
   */
  #draw(all) {
    this.#shown = new Map(all.map((one) => [spanOf(one.hit), one]));
    /** @type {Set<Element>} */
    const cards = new Set(all.map(({ card }) => card));
    for (const old of [...this.element.children]) if (!cards.has(old)) old.remove();
    for (const [at, { card }] of all.entries())
      if (this.element.children[at] !== card) this.element.insertBefore(card, this.element.children[at] ?? null);
  }
}

/**
 * @param {() => Request} requestNow A time such as "the last hour" moves on.
 * @param {string} after the snapshot in which the search began
 * @param {Carder} cardsOf
 * @param {AbortSignal} signal
 */
export function liveHits(requestNow, after, cardsOf, signal) {
  const [above, below, state] = [
    new Cards(cardsOf),
    new Cards(cardsOf),
    make("p", { className: "news", role: "status" }),
  ];
  const again = () => button("Search again", () => searchWith({}));
  const isByTrace = Boolean(requestNow().group_by);
  /** @type {(hit: Hit) => string} */
  const subjectOf = (hit) => (isByTrace ? `${hit.team} ${hit.trace_id}` : spanOf(hit));
  /** What is shown above, and as of which snapshot. A later one would show new spans below first. */
  let [shownAbove, at] = [new Set(), after];
  const isBelow = (/** @type {Hit} */ hit) => !shownAbove.has(subjectOf(hit));

  const isNews = changes();
  /** @param {AbortSignal} signal */
  const showNew = async (signal) => {
    const request = { ...requestNow(), after, order: "newest" };
    const page = await search({ ...bare(request), limit: KEPT, count: true }, signal).catch((error) => {
      throw error instanceof Expired ? new Error(error.message) : error;
    });
    await above.show(request, page, page.hits, signal);
    [shownAbove, at] = [new Set(above.hits.map(subjectOf)), page.snapshot];
    below.keep(isBelow);
    const { total = 0 } = page;
    if (!isNews(total)) return;
    if (!total) return state.replaceChildren("Waiting for new spans…");
    const cut = total > KEPT ? ` The ${KEPT} that started last are shown here. ` : "";
    state.replaceChildren(
      make("strong", {}, count(total, isByTrace ? "new trace" : "new span")),
      span("faint", `, saved or replaced since the search began.${cut}`),
      cut && again(),
    );
  };

  let [size, turn] = [STEP, Promise.resolve()];
  const more = div("more");
  /** @param {AbortSignal} signal */
  const showOthers = async (signal) => {
    const request = requestNow();
    const page = await search({ ...bare(request), at, limit: size + shownAbove.size + 1 }, signal);
    const others = page.hits.filter(isBelow);
    await below.show(request, page, others.slice(0, size), signal);
    below.keep(isBelow);
    const way = others.length <= size ? "" : size < KEPT ? grow : "Leave the live mode to see more.";
    if (way !== more.firstChild) more.replaceChildren(way);
  };
  /** @param {AbortSignal} signal */
  const inTurn = (signal) => {
    turn = turn.catch(() => {}).then(() => showOthers(signal));
    return turn;
  };
  const grow = button("Show more", () => {
    size = Math.min(size + STEP, KEPT);
    attempt(more, signal, () => inTurn(signal));
  });

  const [fresh, rest] = [div("live", state, above.element), div("", below.element, more)];
  attempt(fresh, signal, () => repeat(fresh, REST, signal, showNew), again());
  attempt(rest, signal, () => repeat(rest, REST, signal, inTurn), again());
  return [fresh, rest];
}
