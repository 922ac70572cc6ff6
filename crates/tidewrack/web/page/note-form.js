/** The form in which a trace's annotation is written or edited. */

import { button, make } from "./dom.js";
import { asTyped, TYPES, typedValue, usualType } from "./typed.js";
import { drafts, isRival, removalOf } from "./unsaved.js";

/** @import { Annotation } from "./api.js" */
/** @import { Draft } from "./unsaved.js" */

/** Stands for the id of the span that is open. */
const CHOSEN = "chosen";

/**
 * @param {string} trace_id
 * @param {{chosen: string}} spans
 * @param {(read: () => {annotation: Annotation, replaces: Annotation[], draft: Draft}) => void} onSubmit `read` may throw.
 * @param {AbortSignal} signal
 */
export function noteForm(trace_id, spans, onSubmit, signal) {
  /** @type {(label: string) => {className: string, placeholder: string, ariaLabel: string}} */
  const labelled = (label) => ({ className: "stretches", placeholder: label, ariaLabel: label });
  const name = make("input", { ...labelled("Name"), required: true });
  const value = make("input", { ...labelled("Value"), required: true });
  const comment = make("textarea", { ...labelled("Comment"), rows: 1 });
  const subject = make("select", { ariaLabel: "About" });
  const automatic = make("option", { value: "" });
  const type = make("select", { ariaLabel: "Type" }, automatic, ...TYPES.map((name) => make("option", {}, name)));
  const boxes = [subject, name, value, comment, type];
  const close = () => {
    drafts.delete(trace_id);
    fill();
    element.remove();
  };
  const buttons = [make("button", { className: "primary" }, "Save"), button("Cancel", close)];
  const element = make("form", { className: "note" }, name, value, type, comment, subject, ...buttons);

  const showType = () => {
    const usual = usualType(value.value.trim());
    automatic.textContent = usual ? `Automatic: ${usual}` : "Choose a type";
  };
  const fill = () => {
    const { typed = [] } = drafts.get(trace_id) ?? {};
    const [about = ""] = typed;
    subject.replaceChildren(
      make("option", { value: "" }, "The whole trace"),
      make("option", { value: CHOSEN }, "The chosen span"),
      ...(about && about !== CHOSEN ? [make("option", { value: about }, `Span ${about}`)] : []),
    );
    for (const [at, box] of boxes.entries()) box.value = typed[at] ?? "";
    showType();
  };
  /** @param {Annotation[]} sent */
  const keepDraft = (...sent) => {
    const known = [...(drafts.get(trace_id)?.known ?? []), ...sent];
    const draft = { typed: boxes.map((box) => box.value), known };
    if (name.value || value.value || comment.value) drafts.set(trace_id, draft);
    else drafts.delete(trace_id);
    return draft;
  };
  const read = () => {
    const annotation = {
      span_id: subject.value === CHOSEN ? spans.chosen : subject.value || null,
      name: name.value.trim(),
      value: typedValue(value.value.trim(), type.value),
      comment: comment.value || null,
    };
    const replaces = (drafts.get(trace_id)?.known ?? []).filter((one) => isRival(one, annotation));
    // One that was listed has a time.
    if (!replaces.some((one) => one.time_unix_nano)) replaces.push(removalOf(annotation));
    return { annotation, replaces, draft: keepDraft(annotation) };
  };

  element.oninput = () => keepDraft();
  value.oninput = showType;
  comment.onkeydown = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    element.requestSubmit();
  };
  element.onsubmit = (event) => {
    event.preventDefault();
    onSubmit(read);
  };
  // The reader may come back by another span.
  signal.addEventListener("abort", () => {
    const left = drafts.get(trace_id)?.typed;
    if (left?.[0] === CHOSEN) left[0] = spans.chosen || CHOSEN;
  });
  fill();

  /** @type {(before: Element, edited?: Annotation) => void} */
  const open = (before, edited) => {
    if (edited) {
      const [text, kind] = asTyped(edited.value);
      const typed = [edited.span_id ?? "", edited.name, text, edited.comment ?? "", kind];
      drafts.set(trace_id, { typed, known: [edited] });
      fill();
    }
    before.before(element);
    (edited ? value : name).focus();
  };
  return { element, open, close };
}
