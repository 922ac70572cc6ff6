/** Gives each of a span's values its own matches, and marks them wherever that value, or a part of it, is shown. */

import { countUpTo, findAll, finderOf, joined, Words } from "./marks.js";
import { asSent, rawPieces, searchedIn } from "./values.js";

/** @import { Match } from "./api.js" */
/** @import { Finder, Mark } from "./marks.js" */
/** @import { Owner, Span } from "./span.js" */
/** @import { AnyValue } from "./values.js" */
/**
 * @typedef {{text: string, value?: AnyValue, start?: number, end?: number}} Quote A text to show. If it was made from an
 *   attribute's value, it has that, and the range of it as it was sent.
 */

/**
 * What holds each value of a span's parts, in the order in which the node counts them.
 * @type {(span: Span, resource: Owner) => Record<string, () => (object | undefined)[]>}
 */
function holders(span, resource) {
  /** @type {(owners?: Owner[]) => () => AnyValue[]} */
  const valuesOf =
    (owners = []) =>
    () =>
      owners.flatMap(({ attributes = [] }) => attributes.flatMap(({ value = {} }) => searchedIn(value)));
  return {
    name: () => [span],
    status: () => [span.status],
    attributes: valuesOf([span]),
    event_names: () => span.events ?? [],
    events: valuesOf(span.events),
    links: valuesOf(span.links),
    resource: valuesOf([resource]),
  };
}

/**
 * What a map has for a key, which is made the first time.
 * @type {<K, V>(map: Map<K, V>, key: K, make: () => V) => V}
 */
function kept(map, key, make) {
  const value = map.get(key) ?? make();
  map.set(key, value);
  return value;
}

/** @type {(shown: string, finders: Finder[]) => Mark[]} */
const marksOf = (shown, finders) => joined(findAll(shown, finders).map(({ mark }) => mark));

/** The matches in one span. A value is known by its holder: its AnyValue, or the span, event or status whose text it is. */
export class Marker {
  /** @type {Map<object | undefined, {finders: Finder[], marks: Map<string, Mark[]>}>} by holder */
  #matched = new Map();
  /** @type {Map<AnyValue, {places: number[], finders: Finder[]}>} the matches in attributes' values as they were sent, in order */
  #sent = new Map();
  /** @type {Map<Quote, Mark[]>} */
  #quoted = new Map();

  /**
   * @param {Match[]} matches
   * @param {Span} span
   * @param {Owner} resource
   */
  constructor(matches, span = {}, resource = {}) {
    const [parts, listed] = [holders(span, resource), new Map()];
    for (const match of new Map(matches.map((match) => [JSON.stringify(match), match])).values()) {
      const holder = kept(listed, match.part, () => parts[match.part]?.() ?? [])[match.index];
      if (holder) kept(this.#matched, holder, () => ({ finders: [], marks: new Map() })).finders.push(finderOf(match));
    }
  }

  /**
   * Whether there is a match in what a holder holds.
   * @param {object} holder
   */
  has(holder) {
    return this.#matched.has(holder);
  }

  /**
   * Whether there is one anywhere inside a value.
   * @param {AnyValue} value
   */
  hasInside(value = {}) {
    return this.#matched.size > 0 && searchedIn(value).some((holder) => this.has(holder));
  }

  /**
   * @param {string} shown one value, in any view
   * @param {object | undefined} holder
   */
  marks(shown, holder) {
    const own = this.#matched.get(holder);
    return own ? kept(own.marks, shown, () => marksOf(shown, own.finders)) : [];
  }

  /**
   * The marks of a part of an attribute's value. Only the matches that start in what it was made from count.
   * @param {Quote} quote
   */
  marksInQuote(quote) {
    const { text, value, start = 0, end = 0 } = quote;
    if (!value) return [];
    const { places, finders } = kept(this.#sent, value, () => this.#findAsSent(value));
    const [first, last] = [countUpTo(places, start - 1), countUpTo(places, end - 1)];
    if (first === last) return [];
    return kept(this.#quoted, quote, () => {
      /** @type {Words | undefined} */
      let sent;
      const own = finders.slice(first, last).map((finder, i) => {
        if (!finder.movedTo) return finder;
        sent ??= new Words(asSent(value).slice(start, end));
        return finder.movedTo(sent.lettersBefore((places[first + i] ?? 0) - start));
      });
      return marksOf(text, [...new Set(own)]);
    });
  }

  /**
   * Whether each match in a value is marked in one of some quotes of it, which don't overlap.
   * @param {AnyValue} value
   * @param {Quote[]} quotes
   */
  areAllIn(value, quotes) {
    const { places } = kept(this.#sent, value, () => this.#findAsSent(value));
    let left = places.length;
    for (const { start = 0, end = 0 } of quotes.filter((quote) => this.marksInQuote(quote).length > 0))
      left -= countUpTo(places, end - 1) - countUpTo(places, start - 1);
    return places.length > 0 && left <= 0;
  }

  /** @param {AnyValue} value */
  #findAsSent(value) {
    let offset = 0;
    const found = (this.hasInside(value) ? rawPieces(value) : []).flatMap(({ text, holder }) => {
      const start = offset;
      offset += text.length;
      const own = findAll(text, this.#matched.get(holder)?.finders ?? []);
      return own.map(({ at, finder }) => ({ at: start + at, finder }));
    });
    found.sort((a, b) => a.at - b.at);
    return { places: found.map(({ at }) => at), finders: found.map(({ finder }) => finder) };
  }
}
