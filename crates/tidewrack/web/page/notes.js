/** A trace's annotations. */

import { annotationsOf } from "./api.js";
import { attempt, button, clip, div, failure, instant, make, paged, span } from "./dom.js";
import { noteForm } from "./note-form.js";
import { quoted } from "./query.js";
import { changes, repeat } from "./repeat.js";
import { usualType } from "./typed.js";
import { drafts, removalOf, save, saves } from "./unsaved.js";

/** @import { Annotation } from "./api.js" */

/** Milliseconds between two looks for what others have changed. */
const REST = 3000;

/**
 * The list, and the button that opens its form.
 * @param {import("./route.js").Route} route
 * @param {{chosen: string, go: (span: string) => void}} spans
 * @param {() => void} onChange
 * @param {AbortSignal} signal
 */
export function annotations({ trace: trace_id, team }, spans, onChange, signal) {
  const [list, refusal, isNew] = [div(""), div(""), changes()];
  let [asked, drawn] = [0, 0];
  /** @param {AbortSignal} signal */
  const load = async (signal) => {
    const own = ++asked;
    const all = await annotationsOf(trace_id, team, signal).catch((/** @type {Error} */ error) => error);
    if (own < drawn || signal.aborted) return;
    if (isNew(all instanceof Error ? all.message : all)) {
      list.replaceChildren(all instanceof Error ? failure(all) : paged(all, 20, line));
      if (drawn) onChange();
    }
    drawn = own;
  };
  /** @param {() => {annotation: Annotation, replaces: Annotation[], draft?: import("./unsaved.js").Draft}} read */
  const change = (read) =>
    attempt(refusal, signal, async () => {
      refusal.replaceChildren();
      const { draft, ...own } = read();
      await save({ trace_id, team, ...own }, signal, draft).catch((error) => {
        refusal.scrollIntoView({ block: "nearest" });
        throw error;
      });
    });
  const form = noteForm(trace_id, spans, change, signal);
  /** @param {Annotation} annotation */
  const line = (annotation) => {
    const { span_id, name, value, comment, key_id, time_unix_nano = "0" } = annotation;
    const isText = typeof value === "string";
    const json = JSON.stringify(value);
    const q = `@note.${name}:=${isText ? quoted(value) : json}`;
    const link = { className: "chip", href: `#${new URLSearchParams({ q })}`, title: "Search for this" };
    // The second click of two would hit the row that has moved up.
    const remove = (/** @type {MouseEvent} */ { detail }) =>
      detail < 2 && change(() => ({ annotation: removalOf(annotation), replaces: [annotation] }));
    return div(
      "note",
      make("a", link, `${name} = ${clip(isText && usualType(value) === "text" ? value : json)}`),
      span_id && button(`Span ${span_id}`, () => spans.go(span_id)),
      span("text", comment),
      span("faint when", `${instant(time_unix_nano)}, key ${key_id}`),
      make("button", { type: "button", className: "edit", onclick: () => form.open(list, annotation) }, "Edit"),
      make("button", { type: "button", onclick: remove }, "Remove"),
    );
  };
  const onSettled = (/** @type {Event} */ event) => {
    const { detail } = /** @type {CustomEvent} */ (event);
    if (detail.trace_id !== trace_id) return;
    if (detail.isDone) form.close();
    if (document.activeElement === document.body || list.contains(document.activeElement)) open.focus();
    load(signal);
  };
  saves.addEventListener("settled", onSettled, { signal });
  const open = button("Annotate", () => form.open(list));
  // The waterfall says what is wrong with an id.
  if (/^[0-9a-f]{32}$/i.test(trace_id)) repeat(list, REST, signal, load);
  return { open, list: div("notes", refusal, drafts.has(trace_id) && form.element, list) };
}
