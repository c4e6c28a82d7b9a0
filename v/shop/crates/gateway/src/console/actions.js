// How many actions are unfinished, and the stuck ones, with buttons to retry or give up each.

import { byId, count, duration, element, request } from "./page.js";

const POLL_MS = 2000;
/** The stuck actions that are shown. Their rows are left alone while that stays the same. */
let shown;

const row = (tag, ...cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
const problem = ({ code, message }) => (message ? `${code}: ${message}` : code);

async function change(id, verb) {
  const path = `/v1/actions/${encodeURIComponent(id)}/${verb}`;
  const reply = await request(path, { method: "POST" }).then((response) => response.json(), () => undefined);
  byId("actions-note").textContent = reply?.outcome === "committed" ? "" : (reply?.error.message ?? "No answer.");
  await show();
}

function stuckRow({ id, action, entity, key, result, failure, aborted }) {
  const outcome = failure ? `${failure.refused ? "refused" : "unknown"}, ${problem(failure)}` : JSON.stringify(result);
  const warning = `Remove ${action} ${id} for good? Nothing will run for it, and its outcome is forgotten.`;
  const buttons = element(
    "span",
    {},
    element("button", { onclick: () => change(id, "retry") }, "Retry"),
    " ",
    element("button", { onclick: () => confirm(warning) && change(id, "give-up") }, "Give up"),
  );
  const cause = aborted ? problem(aborted) : "It has no `failed` continuation.";
  return row("td", `${action} ${id}`, `${entity}/${key}`, outcome, cause, buttons);
}

async function show() {
  const response = await request("/v1/actions?stuck=true&limit=20").catch(() => undefined);
  if (!response?.ok) return;
  const { counts, actions } = (await response.json()).result;
  byId("actions").hidden = false;
  byId("action-counts").replaceChildren(
    row("th", "Action", "Waiting", "Running", "Stuck", "Overdue"),
    ...Object.entries(counts).map(([name, { waiting, running, stuck, overdue_millis }]) =>
      row("td", name, ...[waiting, running, stuck].map(count), duration(overdue_millis / 1000)),
    ),
  );
  if (shown === (shown = JSON.stringify(actions))) return;
  const heading = actions.length > 0 ? [row("th", "Stuck", "Entity", "Outcome", "Cause", "")] : [];
  byId("stuck-actions").replaceChildren(...heading, ...actions.map(stuckRow));
}

async function watch() {
  for (;;) {
    const response = await request("/v1/entities").catch(() => undefined);
    if (response?.ok && !(await response.json()).has_actions) return;
    if (response?.ok) break;
    await new Promise((resolve) => byId("sign-in").addEventListener("submit", resolve, { once: true }));
  }
  for (;;) {
    await show();
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
}

watch();
