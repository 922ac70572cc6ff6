/** A trace as one conversation. */

import { call, tracePath } from "./api.js";
import { bubble, shownText } from "./bubble.js";
import { attempt, button, clip, div, make, span } from "./dom.js";
import { readable } from "./json.js";

/** @import { Entry } from "./bubble.js" */

/** How many entries are added at once. */
const SHOWN = 500;

/**
 * @param {HTMLElement} place
 * @param {string} trace
 * @param {(span: string) => void} go opens a span
 * @param {AbortSignal} signal
 */
export function showTranscript(place, trace, go, signal) {
  /** @param {Entry} entry */
  const render = (entry) => {
    const { span_id, name = "", size_bytes, run_with } = entry;
    return bubble(
      entry,
      [
        span("field", clip(name)),
        make("button", { className: "link when", onclick: () => go(span_id) }, "Open its span"),
      ],
      div("text", shownText(entry), !!size_bytes && span("faint", `… [${size_bytes} bytes]`)),
      run_with && div("text faint", `It was run with\n${readable(run_with)}`),
    );
  };
  place.replaceChildren(div("tools", "The transcript leaves out the history that each call repeats."));
  attempt(place, signal, async () => {
    for (let cursor = ""; ; ) {
      const path = `${tracePath(trace)}/transcript?text_bytes=4000${cursor && `&cursor=${cursor}`}`;
      const page = /** @type {{entries: Entry[], next_cursor: string | null}} */ (await call(path, signal));
      if (!page.entries.length && !cursor) place.append("This trace has no messages, tool calls or errors.");
      for (const left = page.entries; left.length; ) {
        place.append(div("list", ...left.splice(0, SHOWN).map(render)));
        if (left.length || page.next_cursor)
          await new Promise((next) => place.append(button("Show more", () => next(place.lastChild?.remove()))));
      }
      if (!page.next_cursor) return;
      cursor = page.next_cursor;
    }
  });
}
