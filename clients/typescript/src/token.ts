// A client's token. An end user's is renewed when a gateway refuses it.

/**
 * Gives tokens of one end user. It is called before the first request, and whenever a gateway has
 * refused the last token. A retry with another user's token would be another call.
 */
export type TokenSource = () => string | Promise<string>;

export class Token {
  /** What request IDs must start with. A token that is confined to a prefix names it. */
  readonly idPrefix: string;
  readonly isOfUser: boolean;
  readonly #source: TokenSource | undefined;
  #current: string | undefined;
  /** Requests that were refused together share one. */
  #renewal: Promise<string> | undefined;

  constructor(token: string | TokenSource | undefined) {
    if (typeof token === "function") this.#source = token;
    else this.#current = token?.trim();
    this.idPrefix = this.#current?.match(/^ids~(.*?)~/)?.[1] ?? "";
    // A JWT has three parts, and the first is a JSON object in Base64.
    this.isOfUser =
      this.#source !== undefined || /^ey[^.]*\.[^.]*\.[^.]*$/.test(this.#current ?? "");
  }

  /** Makes a request, and makes it again if a renewed token may help. A 401 has had no effect. */
  async send(request: (headers: Record<string, string>) => Promise<Response>): Promise<Response> {
    if (this.#source && this.#current === undefined) await this.#renew(this.#source);
    const sent = this.#current;
    const response = await request(headersWith(sent));
    if (response.status !== 401 || !this.#source) return response;
    if (this.#current === sent) await this.#renew(this.#source);
    if (this.#current === sent) return response;
    void response.body?.cancel().catch(() => {});
    return request(headersWith(this.#current));
  }

  async #renew(source: TokenSource): Promise<void> {
    this.#renewal ??= (async () => source())().finally(() => {
      this.#renewal = undefined;
    });
    this.#current = (await this.#renewal).trim();
  }
}

function headersWith(token: string | undefined): Record<string, string> {
  return token === undefined ? {} : { Authorization: `Bearer ${token}` };
}
