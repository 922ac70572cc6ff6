/** Finds many strings in one pass over a text, by the method of Aho and Corasick. */

/** What has been read of some needles. */
class State {
  /** The first way on from here. Most states have no other. */
  code = -1;
  /** @type {State | undefined} */
  next;
  /** @type {Map<number, State> | undefined} */
  others;
  /** @type {State | undefined} its longest end that is also a state */
  shorter;
  /** @type {State | undefined} its longest end that is a needle and is still looked for, if not this one */
  shorterNeedle;
  /** @type {number[] | undefined} where it ends in the text, if it is a needle */
  ends;

  /** @param {number} code */
  after(code) {
    return code === this.code ? this.next : this.others?.get(code);
  }

  /** @param {number} code */
  grow(code) {
    const state = new State();
    if (this.next) this.others = (this.others ?? new Map()).set(code, state);
    else [this.code, this.next] = [code, state];
    return state;
  }
}

/**
 * The first `most` places at which each needle starts. An empty one has none.
 * @param {string} text
 * @param {string[]} needles
 * @param {number} most
 * @returns {number[][]}
 */
export function startsOf(text, needles, most) {
  const root = new State();
  const ends = needles.map((needle) => {
    if (!needle || needle.length > text.length) return [];
    let state = root;
    for (let i = 0; i < needle.length; i++)
      state = state.after(needle.charCodeAt(i)) ?? state.grow(needle.charCodeAt(i));
    state.ends ??= [];
    return state.ends;
  });
  /** @type {(from: State | undefined, code: number) => State} */
  const step = (from, code) => {
    for (let state = from; state; state = state.shorter) {
      const next = state.after(code);
      if (next) return next;
    }
    return root;
  };
  const queue = [root];
  /** @type {(parent: State, code: number, state: State) => void} */
  const link = (parent, code, state) => {
    state.shorter = step(parent.shorter, code);
    state.shorterNeedle = state.shorter.ends ? state.shorter : state.shorter.shorterNeedle;
    queue.push(state);
  };
  for (const parent of queue) {
    if (parent.next) link(parent, parent.code, parent.next);
    for (const [code, state] of parent.others ?? []) link(parent, code, state);
  }
  for (let [at, state] = [0, root]; at < text.length; ) {
    state = step(state, text.charCodeAt(at++));
    for (let found = /** @type {State | undefined} */ (state); found; found = found.shorterNeedle) {
      if (found.ends && found.ends.length < most) found.ends.push(at);
      while (found.shorterNeedle?.ends?.length === most) found.shorterNeedle = found.shorterNeedle.shorterNeedle;
    }
  }
  return needles.map((needle, i) => (ends[i] ?? []).map((end) => end - needle.length));
}
