// The calls that are slow, or that hang or crash workers, with a button to cancel each.

import { byId, element, request } from "./page.js";

const POLL_MS = 2000;
const MOST = 20;
/** The calls that are shown. Their rows are left alone while that stays the same. */
let shown;

const row = (tag, ...cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));

async function cancel(id) {
  const response = await request(`/v1/suspects/${encodeURIComponent(id)}/cancel`, { method: "POST" }).catch(() => undefined);
  const reply = await response?.json().catch(() => undefined);
  byId("suspects-note").textContent = response?.ok ? "" : (reply?.error?.message ?? "No answer.");
  await show();
}

function suspectRow({ id, state, entity, key, function: name }) {
  const call = entity ? `${entity}/${key ?? "?"}/${name}` : "unknown";
  const warning = `Abort ${call} for good, unless it has finished?`;
  const button = state === "set_aside" ? "" : element("button", { onclick: () => confirm(warning) && cancel(id) }, "Cancel");
  return row("td", call, state.replace("_", " "), id, button);
}

async function show() {
  const response = await request("/v1/suspects").catch(() => undefined);
  if (!response?.ok) return;
  const suspects = (await response.json()).suspects.slice(0, MOST);
  byId("suspects").hidden = suspects.length === 0;
  if (shown === (shown = JSON.stringify(suspects))) return;
  byId("suspect-list").replaceChildren(row("th", "Call", "State", "ID", ""), ...suspects.map(suspectRow));
}

async function watch() {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
    await show();
  }
}

watch();
