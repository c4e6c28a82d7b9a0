// JSON that never rounds an integer. A balance or a position can have 64 bits, and a JavaScript
// number has 53, so larger integers are exchanged as `bigint`.

import { isInteger, parse as parseExactly, stringify as stringifyExactly } from "lossless-json";

export function parse(text: string): unknown {
  // The built-in parser is several times faster, and is exact up to 15 digits.
  return /\d{16}/.test(text) ? parseExactly(text, null, parseNumber) : JSON.parse(text);
}

function parseNumber(text: string): number | bigint {
  const number = Number(text);
  return isInteger(text) && !Number.isSafeInteger(number) ? BigInt(text) : number;
}

export function stringify(value: object): string {
  return stringifyExactly(value, refuseNonFinite) as string;
}

/** JSON would turn these into `null`, which an optional argument would accept. */
function refuseNonFinite(_name: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value)) {
    throw new TypeError(`${value} cannot be sent as JSON`);
  }
  return value;
}
