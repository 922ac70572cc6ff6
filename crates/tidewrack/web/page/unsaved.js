/**
 * Annotations that are typed, on their way, or in conflict with what is stored. They outlast the view of their trace, but not
 * their key. A change replaces only what its author knew of.
 */

import { annotate, annotationsOf, Stale } from "./api.js";
import { button, clip, count, div, find, instant, make } from "./dom.js";
import { keySignal } from "./key.js";

/** @import { Annotation } from "./api.js" */
/**
 * @typedef {object} Draft
 * @property {string[]} typed what is in the form's boxes
 * @property {Annotation[]} known the one that is edited, and those that were saved from this form
 *
 * @typedef {object} Change
 * @property {string} trace_id
 * @property {string} team
 * @property {Annotation} annotation
 * @property {Annotation[]} replaces what may be stored in its place, with a null value for nothing
 */

/** @type {Map<string, Draft>} by trace */
export const drafts = new Map();
/** Fires `settled` with the trace, and whether its form is done with, once a change is saved or in conflict. */
export const saves = new EventTarget();

const banner = find("unsaved", HTMLElement);
const progress = div("");
/** Changes are sent one at a time, so that the last one stands. */
let queue = Promise.resolve();
let waiting = 0;

/** @type {(a: Annotation, b: Annotation) => boolean} whether one would replace the other */
export const isRival = (a, b) => a.span_id === b.span_id && a.name === b.name;

/** @type {(annotation: Annotation) => Annotation} */
export const removalOf = ({ span_id, name }) => ({ span_id, name, value: null });

/**
 * What an annotation says. The node may spell a double in another way than it was typed.
 * @param {Annotation} annotation
 */
function contentOf({ span_id, name, value, comment }) {
  const json = JSON.stringify(value);
  return JSON.stringify([span_id, name, /^-?\d+[.e]/i.test(json) ? Number(json) : json, comment || ""]);
}

/** @type {(annotation: Annotation, length?: number) => string} */
const described = ({ name, value, comment }, length = Number.POSITIVE_INFINITY) =>
  value === null
    ? name
    : `${name} = ${clip(JSON.stringify(value), length)}${comment ? ` (${clip(comment, length)})` : ""}`;

/**
 * Saves a change, or else returns what is stored in its way. The revision of a refusal is older than the list that is read
 * after it, so the node refuses the next try if that list is out of date. For the same reason a late try undoes nothing.
 * @param {Change} change
 * @param {AbortSignal} signal
 * @returns {Promise<Annotation | undefined>}
 */
async function exchange({ trace_id, team, annotation, replaces }, signal) {
  for (let revision = "0"; ; ) {
    try {
      if ((await annotate({ trace_id, ...annotation }, revision, team, signal)).dropped)
        throw new Error("This trace has been deleted.");
      return undefined;
    } catch (error) {
      if (!(error instanceof Stale)) throw error;
      revision = error.revision;
    }
    const listed = await annotationsOf(trace_id, team, signal);
    const stored = listed.find((one) => isRival(one, annotation)) ?? removalOf(annotation);
    if (contentOf(stored) === contentOf(annotation)) return undefined;
    if (!replaces.map(contentOf).includes(contentOf(stored))) return stored;
  }
}

/**
 * A line in the banner, which stays until one of its buttons is pressed.
 * @param {string} className
 * @param {string} text
 * @param {Record<string, (() => unknown) | undefined>} choices by their labels
 */
function tell(className, text, choices = { Dismiss: undefined }) {
  const line = make("p", { className, role: "alert" }, text);
  for (const [label, choice] of Object.entries(choices)) {
    const choose = () => {
      line.remove();
      choice?.();
    };
    line.append(" ", button(label, choose));
  }
  banner.append(line);
}

/** @type {(change: Change, stored: Annotation) => void} */
function askAbout(change, stored) {
  const { trace_id, annotation } = change;
  const { span_id, value, comment } = annotation;
  const insist = (more = {}) => save({ ...change, annotation: { ...annotation, ...more }, replaces: [stored] });
  const hasOwnComment = value !== null && stored.comment && stored.comment !== comment;
  const subject = `${span_id ? `span ${span_id} of ` : ""}trace ${trace_id}`;
  const state =
    stored.value === null
      ? "It has been removed meanwhile."
      : `What is stored is ${described(stored, 300)}, from ${instant(stored.time_unix_nano ?? "0")} UTC, key ${stored.key_id}.`;
  tell(
    "conflict",
    `${described(annotation)} was not ${value === null ? "removed from" : "saved on"} ${subject}. ${state}`,
    {
      "Leave it as it is": undefined,
      ...(hasOwnComment && { "Replace only the value": () => insist({ comment: stored.comment }) }),
      [value === null ? "Remove it anyway" : stored.value === null ? "Save it anyway" : "Replace it"]: insist,
    },
  );
}

function showProgress() {
  progress.textContent = `${count(waiting, "change")} of annotations waiting to be saved. Keep this tab open.`;
  if (!waiting) progress.remove();
}

/**
 * A failure is thrown while `shown` lasts and the form has its draft. Otherwise the banner tells it, with all that was typed.
 * @param {Change} change
 * @param {AbortSignal} [shown]
 * @param {Draft} [draft]
 */
export function save(change, shown, draft) {
  const [{ trace_id, annotation }, signal] = [change, keySignal()];
  const send = async () => {
    try {
      const inTheWay = await exchange(change, signal);
      if (inTheWay) askAbout(change, inTheWay);
      const isDone = draft !== undefined && drafts.get(trace_id) === draft && drafts.delete(trace_id);
      saves.dispatchEvent(new CustomEvent("settled", { detail: { trace_id, isDone } }));
    } catch (error) {
      if (shown?.aborted === false && (!draft || drafts.get(trace_id) === draft)) throw error;
      const { message } = /** @type {Error} */ (error);
      if (!signal.aborted)
        tell("error", `The annotation ${described(annotation)} of trace ${trace_id} was not changed: ${message}`);
    } finally {
      waiting--;
      showProgress();
    }
  };
  waiting++;
  showProgress();
  setTimeout(() => waiting && banner.prepend(progress), 500);
  const sent = queue.then(send);
  queue = sent.catch(() => {});
  return sent;
}

const hasUnsaved = () => waiting > 0 || drafts.size > 0 || banner.querySelector(".conflict") !== null;

/** For when the key goes. */
export function dropUnsaved() {
  const hadSome = hasUnsaved();
  banner.replaceChildren();
  drafts.clear();
  if (hadSome) tell("error", "Annotations that were typed or waiting to be saved were dropped with the key.");
}

addEventListener("beforeunload", (event) => hasUnsaved() && event.preventDefault());
