// JSON that never rounds an integer. A balance or a position can have 64 bits, and a JavaScript
// number has 53, so larger integers are exchanged as `bigint`.

import { isInteger, parse as parseExactly } from "lossless-json";

export function parse(text: string): unknown {
  // The built-in parser is several times faster, and is exact up to 15 digits.
  return /\d{16}/.test(text) ? parseExactly(text, null, parseNumber) : JSON.parse(text);
}

function parseNumber(text: string): number | bigint {
  const number = Number(text);
  return isInteger(text) && !Number.isSafeInteger(number) ? BigInt(text) : number;
}

/** Throws a `TypeError` for a value that JSON would turn into another, such as `null` or `{}`. */
export function stringify(value: unknown): string {
  const isValid = !(value instanceof Date && Number.isNaN(value.getTime()));
  const plain = isValid && hasToJson(value) ? value.toJSON() : value;
  if (plain === null || plain === undefined) return "null";
  if (typeof plain === "bigint") return plain.toString();
  if (typeof plain === "string" || typeof plain === "boolean") return JSON.stringify(plain);
  if (typeof plain === "number") return stringifyNumber(plain);
  if (Array.isArray(plain)) return `[${Array.from(plain, stringify).join(",")}]`;
  const kind = Object.prototype.toString.call(plain);
  if (kind !== "[object Object]") throw new TypeError(`${kind} cannot be sent as JSON`);
  const members = Object.entries(plain)
    .filter(([, member]) => member !== undefined)
    .map(([name, member]) => `${JSON.stringify(name)}:${stringify(member)}`);
  return `{${members.join(",")}}`;
}

function hasToJson(value: unknown): value is { toJSON(): unknown } {
  return typeof value === "object" && typeof Object(value).toJSON === "function";
}

function stringifyNumber(number: number): string {
  if (!Number.isFinite(number)) throw new TypeError(`${number} cannot be sent as JSON`);
  // A large number prints only as many digits as tell it from its neighbours, and then zeros.
  return String(Number.isInteger(number) ? BigInt(number) : number);
}
