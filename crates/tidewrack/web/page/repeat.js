/** Keeps a part of the page current, at a bounded cost to the cluster. */

import { Expired, metered, pause } from "./api.js";

/** A rest is at least so many times as long as the round before it cost, so one part takes at most 5% of a core. */
const THRIFT = 20;
/** In milliseconds. The reader is told of longer rests. */
const NOTICEABLE = 5000;

/**
 * Runs `round` again and again, but not while nobody can see `place`. The signal that a round gets counts the cost of its calls.
 * A search that waited at the node in place of the rest would hold one of the six connections that all tabs share.
 * @param {HTMLElement} place
 * @param {number} least the shortest rest, in milliseconds
 * @param {AbortSignal} signal
 * @param {(signal: AbortSignal) => Promise<unknown>} round
 */
export async function repeat(place, least, signal, round) {
  for (const meter = metered(signal); !signal.aborted; ) {
    await round(meter.signal).catch((error) => {
      // The next round has a snapshot of its own.
      if (!(error instanceof Expired)) throw error;
    });
    const rest = Math.max(least, THRIFT * meter.spent);
    meter.spent = 0;
    if (rest > NOTICEABLE) place.dataset.rest = String(Math.round(rest / 1000));
    else delete place.dataset.rest;
    await pause(rest, signal);
    while (!signal.aborted && (document.hidden || !place.isConnected)) await pause(250, signal);
  }
}

/**
 * Gives a test of whether some data differ from the last. Drawing the same again would lose the focus and what was unfolded.
 * @returns {(data: unknown) => boolean}
 */
export function changes() {
  let last = "";
  return (data) => {
    const before = last;
    last = JSON.stringify([data]);
    return last !== before;
  };
}
