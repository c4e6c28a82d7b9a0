// Estimates how long uploads may take, so that this time is not taken for a gateway's silence.
//
// `fetch` does not show an upload's progress. But each answered upload shows a speed that the link
// has at least, and all open uploads share the link.

import { TUNING } from "./tuning.js";

export class Uplink {
  /** Of the requests whose responses have not begun. */
  #openBytes = 0;
  /** The highest speed since an upload last failed, in bytes a millisecond. */
  #speed = 0;

  /** `send` gets a function that says how long the link may be busy with this upload and others. */
  async carry<T>(bytes: number, send: (allowance: () => number) => Promise<T>): Promise<T> {
    const began = performance.now();
    this.#openBytes += bytes;
    let shared = this.#openBytes;
    const allowance = () => {
      shared = Math.max(shared, this.#openBytes);
      // Connections share a link about evenly, so a small upload does not wait for all large ones.
      const ahead = Math.min(shared, bytes * TUNING.batchesInFlight);
      return Math.max(0, ahead - TUNING.promptBytes) / Math.max(this.#speed, TUNING.slowestLink);
    };
    try {
      const response = await send(allowance);
      this.#speed = Math.max(this.#speed, bytes / Math.max(1, performance.now() - began));
      return response;
    } catch (error) {
      this.#speed = 0;
      throw error;
    } finally {
      this.#openBytes -= bytes;
    }
  }
}
