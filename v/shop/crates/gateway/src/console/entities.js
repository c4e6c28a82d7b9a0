// Browsing entities and their timers.

import { byId, element, request } from "./page.js";

const form = byId("browse").elements;
/** The search that is shown, and where its next page begins. */
let shown;

/** Keeps the digits of integers that are too large for a JavaScript number. */
const parse = (text) =>
  JSON.parse(text, (_, value, { source } = {}) =>
    Number.isInteger(value) && !Number.isSafeInteger(value) && source ? JSON.rawJSON(source) : value,
  );

const cell = (text, className = "") => element("td", { className }, element("div", {}, text));

function describeTimer({ name, due, entity, key, function: called, args }) {
  const time = new Date(due / 1000).toISOString().replace(/\.\d+Z$/, "Z");
  return `${time} ${name === null ? "" : `${name}: `}${entity}/${key}.${called} ${JSON.stringify(args)}`;
}

function row({ key, fields, timers = [], truncated, error }) {
  const lines = Object.entries(fields ?? {}).map(([name, value]) => `${name}: ${JSON.stringify(value)}`);
  if (truncated) lines.push("Only the first entries and timers are shown. The export command has all.");
  const state = error ? cell(error, "bad") : cell(fields === null ? "It has only timers." : lines.join("\n"));
  return element("tr", {}, cell(key), state, cell(timers.map(describeTimer).join("\n")));
}

async function show(search, after) {
  const query = new URLSearchParams({ [search.match]: search.text, ...(after && { after }) });
  const response = await request(`/v1/entities/${encodeURIComponent(search.type)}?${query}`).catch(() => undefined);
  const page = response ? parse(await response.text()) : { error: { message: "No answer." } };
  const note = byId("entities-as-of");
  if (page.error) return note.replaceChildren(page.error.message);

  shown = { search, next: page.next };
  form.more.hidden = page.next === null;
  const empty = page.entities.length > 0 ? "" : page.next === null ? "none found, " : "none found yet, ";
  note.replaceChildren(`${empty}as of the checkpoint of epoch ${page.position[0]}`);
  const heading = element("tr", {}, ...["Key", "Fields", "Timers"].map((name) => element("th", {}, name)));
  byId("entities").replaceChildren(heading, ...page.entities.map(row));
}

async function listTypes() {
  const response = await request("/v1/entities");
  if (response.ok) form.type.replaceChildren(...(await response.json()).types.map((name) => element("option", {}, name)));
}

byId("browse").addEventListener("submit", (event) => {
  event.preventDefault();
  show({ type: form.type.value, match: form.match.value, text: form.text.value });
});
form.more.addEventListener("click", () => show(shown.search, shown.next));
// The token is stored by an earlier listener.
byId("sign-in").addEventListener("submit", listTypes);

listTypes();
