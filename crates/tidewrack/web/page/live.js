/** The live mode: spans that are saved after a search appear above its hits. */

import { pause, search } from "./api.js";
import { attempt, button, count, div, make, span } from "./dom.js";
import { linkTo, searchWith } from "./route.js";

/** @import { Hit } from "./api.js" */

/** The most new spans that stay on the page, and that get their cards at once. */
const KEPT = 300;
const AT_ONCE = 30;
/** In milliseconds. A search that waited at the node would hold one of the six connections that all tabs share. */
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
 * @param {{group_by?: string}} request
 * @param {string} after the snapshot of the hits below
 * @param {(hit: Hit) => Promise<HTMLElement>} cardOf
 * @param {AbortSignal} signal
 */
export function liveView(request, after, cardOf, signal) {
  const [state, cards] = [make("p", { className: "news", role: "status" }, "Waiting for new spans…"), div("")];
  const again = button("Search again", () => searchWith({}));
  /** @type {Map<string, {shows: string, card: HTMLElement}>} all cards, by their span or trace */
  const shown = new Map();
  /** @type {(hit: Hit) => string} */
  const subjectOf = (hit) => (request.group_by ? `${hit.team} ${hit.trace_id}` : spanOf(hit));
  /** @type {(hit: Hit, card: HTMLElement) => boolean} Notes a card, unless its span or trace has one. */
  const admit = (hit, card) => !shown.has(subjectOf(hit)) && !!shown.set(subjectOf(hit), { shows: spanOf(hit), card });
  /** @type {(hit: Hit, card: HTMLElement) => void} A span that was sent again keeps its place. */
  const renew = (hit, card) => {
    const old = shown.get(subjectOf(hit));
    if (old?.shows !== spanOf(hit)) return;
    old.card.replaceWith(card);
    old.card = card;
  };
  const follow = async () => {
    for (let total = 0; ; await pause(REST, signal)) {
      const page = await search({ ...request, after, limit: KEPT, count: true, order: "newest" }, signal);
      after = page.snapshot;
      if (!page.total) continue;
      total += page.total;
      for (const hits = page.hits.reverse(); hits.length; ) {
        const made = hits.splice(0, AT_ONCE).map(async (hit) => ({ hit, card: await cardOf(hit) }));
        for (const { hit, card } of await Promise.all(made)) {
          if (admit(hit, card)) {
            cards.prepend(card);
          } else {
            renew(hit, card);
            total--;
          }
        }
      }
      for (const old of [...cards.children].slice(KEPT)) old.remove();
      for (const [subject, { card }] of shown) if (!card.parentNode) shown.delete(subject);
      if (!total) continue;
      const cut = total > cards.children.length ? `, ${cards.children.length} of them shown` : "";
      const rest = "The counts and charts don't include them. One that changed out of sight counts as new.";
      state.replaceChildren(
        make("strong", {}, count(total, request.group_by ? "new trace" : "new span")),
        span("faint", `${cut}. ${rest} `),
        cut && again,
      );
    }
  };
  return { element: div("live", state, cards), admit, follow: () => attempt(state, signal, follow) };
}
