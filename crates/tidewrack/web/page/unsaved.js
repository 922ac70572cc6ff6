/** Annotations that are typed or on their way. They outlast the view of their trace, but not their key. */

import { ANNOTATE, call } from "./api.js";
import { button, count, div, find, make } from "./dom.js";
import { keySignal } from "./key.js";

/** @type {Map<string, string[]>} what is in each trace's form */
export const drafts = new Map();
/** Fires `saved` with the trace, and whether its form is done with. */
export const saves = new EventTarget();

const banner = find("unsaved", HTMLElement);
const progress = div("");
/** Changes are sent one at a time, so that the last one stands. */
let queue = Promise.resolve();
let waiting = 0;

/** @param {string} text */
function tell(text) {
  const line = make("p", { className: "error", role: "alert" }, text, " ");
  line.append(button("Dismiss", () => line.remove()));
  banner.append(line);
}

function showProgress() {
  progress.textContent = `${count(waiting, "change")} of annotations waiting to be saved. Keep this tab open.`;
  if (!waiting) progress.remove();
}

/**
 * A failure is thrown while `shown` lasts and the form has its draft. Otherwise the banner tells it, with all that was typed.
 * @param {string} trace_id
 * @param {import("./notes.js").Annotation} annotation
 * @param {{team: string, shown: AbortSignal, draft?: string[]}} origin
 */
export function save(trace_id, annotation, { team, shown, draft }) {
  const signal = keySignal();
  const send = async () => {
    try {
      const reply = await call(ANNOTATE, signal, { annotations: [{ trace_id, ...annotation }] }, team);
      if (/** @type {{dropped: number}} */ (reply).dropped) throw new Error("This trace has been deleted.");
      const isDone = draft !== undefined && drafts.get(trace_id) === draft && drafts.delete(trace_id);
      saves.dispatchEvent(new CustomEvent("saved", { detail: { trace_id, isDone } }));
    } catch (error) {
      if (!shown.aborted && (!draft || drafts.get(trace_id) === draft)) throw error;
      const [{ message }, { name, value, comment }] = [/** @type {Error} */ (error), annotation];
      const typed = value === null ? name : `${name} = ${JSON.stringify(value)}${comment ? ` (${comment})` : ""}`;
      if (!signal.aborted) tell(`The annotation ${typed} of trace ${trace_id} was not changed: ${message}`);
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

/** For when the key goes. */
export function dropUnsaved() {
  banner.replaceChildren();
  if (waiting || drafts.size) tell("Annotations that were typed or waiting to be saved were dropped with the key.");
  drafts.clear();
}

addEventListener("beforeunload", (event) => (waiting || drafts.size) && event.preventDefault());
