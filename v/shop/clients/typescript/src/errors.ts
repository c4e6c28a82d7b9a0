import type { Position, Problem } from "./reply.js";

/** The base class of the client's errors. Branch on `code`, since messages may change. */
export class EpochwrightError extends Error {
  readonly code: string;

  constructor({ code, message }: Problem) {
    super(message ? `${code}: ${message}` : code);
    this.code = code;
  }
}

/** The application refused the call. That is final, and the call had no effect. */
export class Aborted extends EpochwrightError {
  override name = "Aborted";

  constructor(
    problem: Problem,
    readonly id: string,
    readonly position: Position,
  ) {
    super(problem);
  }
}

/** The request was malformed or not allowed. It had no effect. */
export class Rejected extends EpochwrightError {
  override name = "Rejected";
}

/** The call may have taken effect, or may still do so. Look up `id`, or call again with it. */
export class OutcomeUnknown extends EpochwrightError {
  override name = "OutcomeUnknown";

  constructor(
    problem: Problem,
    readonly id: string,
  ) {
    super(problem);
  }
}

/** A read, a lookup or an event stream got no answer in time. Nothing was changed. */
export class Unavailable extends EpochwrightError {
  override name = "Unavailable";
}
