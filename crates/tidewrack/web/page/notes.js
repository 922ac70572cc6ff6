/** A trace's annotations, and a form for one more. */

import { call, tracePath, wasNumber } from "./api.js";
import { attempt, button, clip, div, instant, make, paged, span } from "./dom.js";
import { quoted } from "./query.js";
import { TYPES, typedValue, usualType } from "./typed.js";
import { drafts, save, saves } from "./unsaved.js";

/**
 * @typedef {object} Annotation
 * @property {string | null} span_id
 * @property {string} name
 * @property {string | number | boolean | null} value
 * @property {string | null} [comment]
 * @property {string} [key_id]
 * @property {string} [time_unix_nano]
 */

/** Stands for the id of the span that is open. */
const CHOSEN = "chosen";

/**
 * The list, and the button that opens its form.
 * @param {import("./route.js").Route} route
 * @param {{chosen: string, go: (span: string) => void}} spans
 * @param {AbortSignal} signal
 */
export function annotations({ trace: trace_id, team }, spans, signal) {
  const [list, failure] = [div(""), div("")];
  let loads = 0;
  const load = async () => {
    const own = ++loads;
    const reply = /** @type {{annotations: Annotation[]}} */ (await call(`${tracePath(trace_id)}/annotations`, signal));
    if (own === loads) list.replaceChildren(paged(reply.annotations, 20, line));
  };
  /** @type {(annotation: Annotation, draft?: string[]) => void} */
  const change = (annotation, draft) =>
    attempt(failure, signal, async () => {
      failure.replaceChildren();
      await save(trace_id, annotation, { team, shown: signal, draft }).catch((error) => {
        failure.scrollIntoView({ block: "nearest" });
        throw error;
      });
    });
  /** @param {Annotation} annotation */
  const line = (annotation) => {
    const { span_id, name, value, comment, key_id, time_unix_nano = "0" } = annotation;
    const isText = typeof value === "string" && !wasNumber(annotation, "value");
    const q = `@note.${name}:=${isText ? quoted(value) : value}`;
    // The second click of two would hit the row that has moved up.
    const onclick = (/** @type {MouseEvent} */ { detail }) => detail < 2 && change({ span_id, name, value: null });
    const link = { className: "chip", href: `#${new URLSearchParams({ q })}`, title: "Search for this" };
    const shown = isText && usualType(value) !== "text" ? `"${value}"` : String(value);
    return div(
      "note",
      make("a", link, `${name} = ${clip(shown)}`),
      span_id && button(`Span ${span_id}`, () => spans.go(span_id)),
      span("", comment),
      span("faint when", `${instant(time_unix_nano)}, key ${key_id}`),
      make("button", { type: "button", onclick }, "Remove"),
    );
  };
  /** @type {(label: string, required: boolean) => HTMLInputElement} */
  const box = (label, required) =>
    make("input", { className: "stretches", placeholder: label, ariaLabel: label, required });
  const [name, value, comment] = [box("Name", true), box("Value", true), box("Comment", false)];
  const choices = [
    make("option", { value: "" }, "The whole trace"),
    make("option", { value: CHOSEN }, "The chosen span"),
  ];
  const subject = make("select", { ariaLabel: "About" }, ...choices);
  const automatic = make("option", { value: "" });
  const type = make("select", { ariaLabel: "Type" }, automatic, ...TYPES.map((name) => make("option", {}, name)));
  const showType = () => {
    const usual = usualType(value.value.trim());
    automatic.textContent = usual ? `Automatic: ${usual}` : "Choose a type";
  };
  const form = make(
    "form",
    { className: "note" },
    name,
    value,
    type,
    comment,
    subject,
    make("button", { className: "primary" }, "Save"),
  );
  const boxes = [subject, name, value, comment, type];
  const keepDraft = () => {
    const draft = boxes.map((box) => box.value);
    if (name.value || value.value || comment.value) drafts.set(trace_id, draft);
    else drafts.delete(trace_id);
    return draft;
  };
  form.oninput = keepDraft;
  value.oninput = showType;
  form.onsubmit = (event) => {
    event.preventDefault();
    const about = { span_id: subject.value === CHOSEN ? spans.chosen : subject.value || null, name: name.value.trim() };
    attempt(failure, signal, async () => {
      const typed = typedValue(value.value.trim(), type.value);
      change({ ...about, value: typed, comment: comment.value || null }, keepDraft());
    });
  };
  const onSaved = (/** @type {Event} */ event) => {
    const { detail } = /** @type {CustomEvent} */ (event);
    if (detail.trace_id !== trace_id) return;
    if (detail.isDone) {
      form.reset();
      showType();
      form.remove();
    }
    if (document.activeElement === document.body || list.contains(document.activeElement)) open.focus();
    attempt(list, signal, load);
  };
  saves.addEventListener("saved", onSaved, { signal });
  const open = button("Annotate", () => {
    list.before(form);
    name.focus();
  });
  // The waterfall says what is wrong with an id.
  if (/^[0-9a-f]{32}$/i.test(trace_id)) attempt(list, signal, load);
  // The reader may come back by another span.
  signal.addEventListener("abort", () => {
    const left = drafts.get(trace_id);
    if (left?.[0] === CHOSEN) left[0] = spans.chosen || CHOSEN;
  });
  const draft = drafts.get(trace_id);
  if (draft?.[0] && draft[0] !== CHOSEN) subject.append(make("option", { value: draft[0] }, `Span ${draft[0]}`));
  for (const [at, box] of boxes.entries()) box.value = draft?.[at] ?? box.value;
  showType();
  return { open, list: div("notes", failure, draft && form, list) };
}
