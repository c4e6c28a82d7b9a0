// The unfinished jobs with their progress, and buttons to pause, resume, cancel, retry or give up each.

import { byId, count, element, request } from "./page.js";

const POLL_MS = 2000;
/** By ID and state. A row is kept while those stay the same, so that its buttons can be pressed. */
let rows = new Map();

const row = (tag, ...cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));

async function change(id, verb) {
  const path = `/v1/jobs/${encodeURIComponent(id)}/${verb}`;
  const reply = await request(path, { method: "POST" }).then((response) => response.json(), () => undefined);
  byId("jobs-note").textContent = reply?.outcome === "committed" ? "" : (reply?.error.message ?? "No answer.");
  await show();
}

function newRow({ id, entity, key, state, stuck, function: called }) {
  const button = (label, verb, warning) =>
    element("button", { onclick: () => (!warning || confirm(warning)) && change(id, verb) }, label);
  const cancel = button("Cancel", "cancel", `Cancel ${id}? The calls that have run are not undone.`);
  const buttons = {
    running: [cancel, " ", button("Pause", "pause")],
    paused: [cancel, " ", button("Resume", "resume")],
    cancelled: [],
    stuck: [button("Retry", "retry"), " ", button("Give up", "give-up", `Remove ${id} without its continuation?`)],
  };
  const described = stuck ? `stuck, ${stuck}` : state;
  return row("td", id, `${entity}/${key}`, called, described, "", "", "", element("span", {}, ...buttons[state]));
}

async function show() {
  const response = await request("/v1/jobs").catch(() => undefined);
  if (!response?.ok) return;
  const { jobs, next } = (await response.json()).result;
  const old = rows;
  rows = new Map();
  for (const job of jobs) {
    const shown = old.get(job.id + job.state) ?? newRow(job);
    shown.cells[4].textContent = count(job.found) + (job.found_all ? "" : " so far");
    shown.cells[5].textContent = count(job.committed);
    shown.cells[6].textContent = count(job.aborted) + (job.error ? `, such as ${job.error}` : "");
    rows.set(job.id + job.state, shown);
  }
  byId("jobs").hidden = jobs.length === 0;
  byId("more-jobs").hidden = !next;
  if (String([...rows.keys()]) === String([...old.keys()])) return;
  const heading = row("th", "Job", "Started by", "Calls", "State", "Found", "Committed", "Aborted", "");
  byId("job-list").replaceChildren(heading, ...rows.values());
}

async function watch() {
  for (;;) {
    await show();
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
}

watch();
