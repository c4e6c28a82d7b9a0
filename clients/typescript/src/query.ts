/** A value of an indexed field. */
export type IndexValue = string | number | bigint | boolean | null;

/** Some entries of an index, in the order that was asked for. */
export interface Page {
  /** Each has its entity's key, and the values of the index's fields. A time is a string. */
  entries: { key: string; values: IndexValue[] }[];
  /** Where the next page begins, if there are more entries. */
  next: string | null;
}

type Bound = "start" | "stop" | "starts_with";

/** A part of an index. An entry's parts are its fields' values, and then its entity's key. */
export class Query {
  readonly #read: (query: object) => Promise<Page>;
  readonly #parts: { prefix?: unknown[] } & { [part in Bound]?: unknown };

  constructor(read: (query: object) => Promise<Page>, parts: object = {}) {
    this.#read = read;
    this.#parts = parts;
  }

  /** Keeps the entries whose first fields have these values. */
  prefix(...values: (IndexValue | Date)[]): Query {
    if (values.some((it) => it === undefined)) throw new TypeError("a prefix cannot be undefined");
    return this.#with({ prefix: [...(this.#parts.prefix ?? []), ...values] });
  }

  /** Keeps those whose part after the prefix is at least `start` and below `stop`. */
  range(start?: IndexValue | Date, stop?: IndexValue | Date): Query {
    return this.#bounded("start", start).#bounded("stop", stop);
  }

  /** Keeps those whose part after the prefix begins with this text. */
  startsWith(text: string): Query {
    return this.#bounded("starts_with", text);
  }

  /** Goes on from the `next` of an earlier page. With `null` it begins at the start. */
  after(next: string | null): Query {
    return this.#with({ after: next });
  }

  /** The key of the one entity that has these values. It aborts with `not_unique` if several do. */
  async get(...values: (IndexValue | Date)[]): Promise<string | undefined> {
    const page = await this.#read({ ...this.prefix(...values).#parts, single: true });
    return page.entries[0]?.key;
  }

  /** Its lowest entries, the lowest first. The limit is 1 to 1,000. */
  ascending(limit: number): Promise<Page> {
    return this.#read({ ...this.#parts, limit });
  }

  /** Its highest entries, the highest first. */
  descending(limit: number): Promise<Page> {
    return this.#read({ ...this.#parts, limit, descending: true });
  }

  /** Only the index knows which of two bounds is the tighter, so a second one is refused. */
  #bounded(part: Bound, bound: IndexValue | Date | undefined): Query {
    if (bound === undefined || bound === null) return this;
    if ((this.#parts[part] ?? bound) !== bound) {
      throw new TypeError(`this query has a ${part} already; give only one`);
    }
    return this.#with({ [part]: bound });
  }

  #with(parts: object): Query {
    return new Query(this.#read, { ...this.#parts, ...parts });
  }
}
