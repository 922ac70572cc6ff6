/** Puts a trace's spans in tree order, without recursion: a chain of parents may be 100,000 deep. */

/**
 * @typedef {object} Row
 * @property {import("./api.js").Hit} hit
 * @property {number} start nanoseconds after the trace's first span
 * @property {number} end
 * @property {number} depth
 * @property {Row | undefined} parent
 * @property {Row[]} children
 */

/**
 * Every span once, after its parent. A span whose parent is missing is a root, and so is one span of each cycle.
 * @param {import("./api.js").Hit[]} hits oldest first
 */
export function treeOrder(hits) {
  const zero = BigInt(hits[0]?.start_time_unix_nano ?? 0);
  /** @type {Row[]} */
  const rows = hits.map((hit) => {
    const [start, end] = [
      Number(BigInt(hit.start_time_unix_nano) - zero),
      Number(BigInt(hit.end_time_unix_nano) - zero),
    ];
    return { hit, start, end: Math.max(start, end), depth: -1, parent: undefined, children: [] };
  });
  const byId = new Map(rows.map((row) => [row.hit.span_id, row]));
  for (const row of rows) {
    row.parent = byId.get(row.hit.parent_span_id ?? "");
    row.parent?.children.push(row);
  }
  const order = [];
  for (const unplaced of rows) {
    if (unplaced.depth >= 0) continue;
    for (const stack = [detachRoot(unplaced)]; ; ) {
      const row = stack.pop();
      if (!row) break;
      row.depth = row.parent ? row.parent.depth + 1 : 0;
      order.push(row);
      for (const child of row.children.toReversed()) stack.push(child);
    }
  }
  return order;
}

/**
 * The topmost span above `row`. If the way up runs in a circle, the circle is opened there.
 * @param {Row} row
 */
function detachRoot(row) {
  let root = row;
  for (const seen = new Set(); root.parent && !seen.has(root); root = root.parent) seen.add(root);
  root.parent?.children.splice(root.parent.children.indexOf(root), 1);
  root.parent = undefined;
  return root;
}
