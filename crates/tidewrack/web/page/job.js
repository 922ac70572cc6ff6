/** A search that takes too long goes on as a job. One line shows how far the page's jobs are, and can cancel them. */

import { call, forget } from "./api.js";
import { button, find, make } from "./dom.js";

/** @typedef {{state: string, progress: number, result?: import("./api.js").Results, error?: {message: string}}} Job */

/** In milliseconds: how long each call waits for the job's end. */
const LOOK = 800;

/** @type {Map<AbortController, number>} the progress of each job that is running */
const running = new Map();

const meter = make("progress", { ariaLabel: "Progress" });
const share = make("span", {});
const cancel = button("Cancel", () => {
  for (const job of running.keys()) job.abort(new Error("The search was cancelled."));
});

function show() {
  const line = find("jobs", HTMLElement);
  if (!running.size) return line.replaceChildren();
  meter.value = Math.min(...running.values());
  share.textContent = ` ${Math.floor(100 * meter.value)}% `;
  if (!line.firstChild) line.append("This search takes long, so it runs as a job. ", meter, share, cancel);
}

/**
 * The result of a search. Its job ends with `whole`, or with the page.
 * @param {object} search
 * @param {AbortSignal} whole
 * @param {Error} refusal what to throw if it can't be a job
 */
export async function asJob(search, whole, refusal) {
  const own = new AbortController();
  const signal = AbortSignal.any([whole, own.signal]);
  let path = "";
  const end = () => path && forget(path);
  addEventListener("pagehide", end);
  try {
    running.set(own, 0);
    show();
    const headers = { "idempotency-key": crypto.getRandomValues(new Uint32Array(4)).join("-") };
    const started = await call("v1/jobs", signal, { body: { search }, headers }).catch(() => null);
    signal.throwIfAborted();
    if (!started) throw refusal;
    path = `v1/jobs/${/** @type {{id: string}} */ (started).id}`;
    for (;;) {
      const { progress, result, error } = /** @type {Job} */ (await call(`${path}?wait_ms=${LOOK}`, signal));
      if (error) throw new Error(error.message);
      if (result) return result;
      running.set(own, progress);
      show();
    }
  } catch (error) {
    end();
    throw error;
  } finally {
    removeEventListener("pagehide", end);
    running.delete(own);
    show();
  }
}
