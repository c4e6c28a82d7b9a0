// Random request IDs.
//
// Asking the system for each ID's bytes would take a third of a call's time, so a burst of calls
// draws many at once. The rest are thrown away before the event loop goes on. Otherwise every copy of
// a process that was restored from a snapshot would make the same IDs.

const ID_BYTES = 16;
const MOST_IDS_A_DRAW = 256;
const DIGITS = new TextEncoder().encode("0123456789abcdef");
const decoder = new TextDecoder();

let digits = "";
let used = 0;

/** `crypto.randomUUID` keeps its spare bytes, and browsers offer it only over https. */
export function randomId(): string {
  if (used === digits.length) draw();
  used += 2 * ID_BYTES;
  return digits.slice(used - 2 * ID_BYTES, used);
}

/** Each draw of a burst is twice as large as the last, so a lone call wastes nothing. */
function draw(): void {
  if (used === 0) queueMicrotask(discard);
  const bytes = Math.min(Math.max(digits.length, ID_BYTES), MOST_IDS_A_DRAW * ID_BYTES);
  const random = crypto.getRandomValues(new Uint8Array(2 * bytes));
  digits = decoder.decode(random.map((byte) => DIGITS[byte & 15] as number));
  used = 0;
}

function discard(): void {
  digits = "";
  used = 0;
}
