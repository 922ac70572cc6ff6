/** A trace as one conversation. */

import { call, tracePath } from "./api.js";
import { attempt, button, clip, div, make, span } from "./dom.js";
import { readable } from "./json.js";

/** How many entries are added at once. */
const SHOWN = 500;

/** @typedef {{span_id: string, kind: string, name?: string, text: string, size_bytes?: number}} Entry */

/**
 * @param {HTMLElement} place
 * @param {string} trace
 * @param {(span: string) => void} go opens a span
 * @param {AbortSignal} signal
 */
export function showTranscript(place, trace, go, signal) {
  /** @param {Entry} entry */
  const bubble = ({ span_id, kind, name = "", text, size_bytes }) => {
    // Such an entry has a name only if its role is none of the usual ones.
    const isOtherRole = name && ["user", "assistant"].includes(kind);
    return div(
      `message ${isOtherRole ? "" : kind.split("_")[0]}`,
      div(
        "head",
        span("role", isOtherRole ? "other role" : kind.replace("_", " ")),
        span("field", clip(name)),
        make("button", { className: "link when", onclick: () => go(span_id) }, "Open its span"),
      ),
      div(
        kind.startsWith("tool") ? "part" : "",
        div("text", readable(text), !!size_bytes && span("faint", `… [${size_bytes} bytes]`)),
      ),
    );
  };
  place.replaceChildren(div("tools", "The transcript leaves out the history that each call repeats."));
  attempt(place, signal, async () => {
    for (let cursor = ""; ; ) {
      const path = `${tracePath(trace)}/transcript?text_bytes=4000${cursor && `&cursor=${cursor}`}`;
      const page = /** @type {{entries: Entry[], next_cursor: string | null}} */ (await call(path, signal));
      if (!page.entries.length && !cursor) place.append("This trace has no messages, tool calls or errors.");
      for (const left = page.entries; left.length; ) {
        place.append(div("list", ...left.splice(0, SHOWN).map(bubble)));
        if (left.length || page.next_cursor)
          await new Promise((next) => place.append(button("Show more", () => next(place.lastChild?.remove()))));
      }
      if (!page.next_cursor) return;
      cursor = page.next_cursor;
    }
  });
}
