// JSON that never rounds an integer. A balance or a position can have 64 bits, and a JavaScript
// number has 53, so larger integers are exchanged as `bigint`.

const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

type Container = Record<string, unknown>;

/** Accepts all that `JSON.parse` does, however deep, and gives the same but for large integers. */
export function parse(text: string): unknown {
  const root: Container = { value: JSON.parse(text) };
  // The built-in parser is exact up to 15 digits.
  if (!/\d{16}/.test(text)) return root.value;
  // With quotes around the large integers, a second parse has their digits in the same places.
  const quoted = { value: JSON.parse(text.replace(STRING_OR_NUMBER, quoteIfLarge)) };
  const pairs: [Container, Container][] = [[root, quoted]];
  for (const [rounded, exact] of pairs) {
    for (const [name, part] of Object.entries(rounded)) {
      const digits = exact[name];
      if (typeof part === "number" && typeof digits === "string") rounded[name] = BigInt(digits);
      else if (part && typeof part === "object")
        pairs.push([part as Container, digits as Container]);
    }
  }
  return root.value;
}

function quoteIfLarge(token: string): string {
  return /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${token}"` : token;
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
  const hidden = hiddenMember(plain);
  if (hidden) throw new TypeError(`JSON would leave out "${hidden}"; give its object a toJSON`);
  const members = Object.entries(plain)
    .filter(([, member]) => member !== undefined)
    .map(([name, member]) => `${JSON.stringify(name)}:${stringify(member)}`);
  return `{${members.join(",")}}`;
}

/** A getter or an inherited value that `Object.entries` would miss. */
function hiddenMember(value: object): string | undefined {
  for (let owner = value; owner; owner = Object.getPrototypeOf(owner)) {
    if (owner === Object.prototype) break;
    for (const name of Object.getOwnPropertyNames(owner)) {
      if (name === "__proto__" || Object.prototype.propertyIsEnumerable.call(value, name)) continue;
      const member = Object.getOwnPropertyDescriptor(owner, name);
      if (member?.get || (member?.enumerable && typeof member.value !== "function")) return name;
    }
  }
  return undefined;
}

function hasToJson(value: unknown): value is { toJSON(): unknown } {
  return typeof value === "object" && typeof Object(value).toJSON === "function";
}

function stringifyNumber(number: number): string {
  if (!Number.isFinite(number)) throw new TypeError(`${number} cannot be sent as JSON`);
  // A large number prints only as many digits as tell it from its neighbours, and then zeros.
  return String(Number.isInteger(number) ? BigInt(number) : number);
}
