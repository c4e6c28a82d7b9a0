// Polls the cluster and shows it. Workers report totals, so rates are differences between polls.

import { showBreakdown } from "./breakdown.js";
import { SPAN_MS, draw } from "./chart.js";
import { showFunctions } from "./functions.js";
import { byId, count, duration, element, request, sum } from "./page.js";

const POLL_MS = 500;
/** Idle workers still finish an epoch every half second. */
const STALLED_MS = 2000;
const DEPARTED_SHOWN_SECONDS = 300;
const LATENCY_BUCKET = /^epochwright_gateway_request_duration_seconds_bucket\{le="(.+)"\} (\d+)/gm;

let points = [];
let events = [];
let last = { members: [], buckets: [], status: {}, trouble: new Set() };

/** Gives each member a `rate` function, if it answered both this poll and the one before. */
function withRates(members) {
  return members.map((member) => {
    const [now, before] = [member.worker_stats, last.members.find(({ name }) => name === member.name)?.worker_stats];
    const seconds = now && before ? now.uptime_seconds - before.uptime_seconds : 0;
    return { ...member, rate: seconds > 0 ? (total) => (now[total] - before[total]) / seconds : undefined };
  });
}

/** Of the requests since the last poll, interpolating within a bucket. */
function quantile(buckets, share) {
  const counts = buckets.map(({ below }, index) => below - (last.buckets[index]?.below ?? below));
  const wanted = counts.at(-1) * share;
  if (!(wanted > 0)) return undefined;
  const index = counts.findIndex((below) => below >= wanted);
  const [low, lower] = [buckets[index - 1]?.bound ?? 0, counts[index - 1] ?? 0];
  return low + ((buckets[index].bound || low) - low) * ((wanted - lower) / (counts[index] - lower));
}

/** One for each view, newest first, merged from all the workers that went through it. */
function recoveries(members) {
  const byView = new Map();
  for (const { worker_stats } of members) {
    for (const own of worker_stats?.recoveries ?? []) {
      const ago = worker_stats.uptime_seconds - own.at_seconds;
      const merged = byView.get(own.view) ?? { view: own.view, ago, left: [], joined: [] };
      for (const who of ["left", "joined"]) merged[who] = [...new Set([...merged[who], ...own[who]])];
      for (const phase of ["rollback", "load", "replay"]) {
        merged[phase] = Math.max(merged[phase] ?? 0, own[phase].secs + own[phase].nanos / 1e9);
      }
      byView.set(own.view, merged);
    }
  }
  return [...byView.values()].sort((a, b) => b.view - a.view);
}

function showHealth(text, bad) {
  Object.assign(byId("health"), { textContent: text, className: bad ? "bad" : "" });
  document.title = bad ? `⚠ ${text}` : "Epochwright";
}

function showWorkers(members, departed, { partitions, view, workers, handover }) {
  const card = (name, title, down, load, ...lines) => {
    const bar = element("progress", { value: load });
    const details = lines.map((line) => element("span", { className: "detail" }, line));
    const className = down ? "worker down" : "worker";
    return element("li", { className, title }, element("strong", {}, name), bar, ...details);
  };
  const partitionsOf = (name) => workers.find((worker) => worker.name === name)?.partitions;
  const cards = members.map(({ name, address, worker_stats, rate }) => {
    const owned = partitionsOf(name) ? `${partitionsOf(name)} partitions` : "Standing by";
    const load = rate?.("busy_seconds") ?? 0;
    return card(name, address, !worker_stats, load, worker_stats ? `${Math.round(load * 100)}% busy` : "Not answering", owned);
  });
  cards.push(...departed.map((name) => card(name, "", true, 0, "Gone", "partitions moved")));
  cards.sort((a, b) => a.firstChild.textContent.localeCompare(b.firstChild.textContent, "en", { numeric: true }));
  byId("workers").replaceChildren(...cards);
  byId("placement").textContent = `${count(partitions)} partitions, view ${view}${handover ? `, handed over since ${handover}` : ""}`;
}

function fill(table, rows, otherwise) {
  const cell = (content) => (content instanceof HTMLTableCellElement ? content : element("td", {}, content));
  if (rows.length === 0) rows = [[element("td", { className: "detail" }, otherwise)]];
  table.replaceChildren(...rows.map((row) => element("tr", {}, ...row.map(cell))));
}

function showHottest(members) {
  const all = members.flatMap(({ name, worker_stats }) => worker_stats?.hottest.map((hot) => ({ ...hot, name })) ?? []);
  all.sort((a, b) => b.visits_per_second - a.visits_per_second);
  const rows = all.slice(0, 6).map(({ entity, key, name, visits_per_second: value }) => [
    `${entity}/${key}`,
    element("progress", { max: all[0].visits_per_second, value }),
    element("td", { className: "detail" }, name),
    count(value),
  ]);
  fill(byId("hottest"), rows, "No entity stands out.");
}

function showOverload(overload) {
  byId("overload").hidden = !overload;
  if (!overload) return;
  byId("overload-message").textContent = overload.message;
  const titles = ["Function", "Token", "Priority", "Refused a second"].map((title) => element("th", {}, title));
  const rows = overload.refused.map((it) => [it.function || "any", it.token, it.priority, count(Math.ceil(it.per_second))]);
  fill(byId("refused"), rows.length ? [titles, ...rows] : [], "None is refused.");
}

function showRecoveries(recent) {
  const rows = recent.slice(0, 5).map(({ view, ago, left, joined, rollback, load, replay }) => {
    const changes = [...left.map((name) => `${name} left`), ...joined.map((name) => `${name} joined`)];
    const what = changes.join(", ") || (view === recent.at(-1).view ? "start" : "same workers");
    const change = element("td", { className: left.length ? "bad" : "" }, what);
    return [String(view), `${duration(Math.max(ago, 1))} ago`, change, ...[rollback, load, replay].map(duration)];
  });
  const titles = ["View", "When", "Change", "Rollback", "Load", "Replay"].map((title) => element("th", {}, title));
  fill(byId("recoveries"), rows.length ? [titles, ...rows] : [], "None yet.");
}

function show(status, members, buckets) {
  const time = Date.now();
  const rated = members.filter(({ rate }) => rate);
  const total = (name) => (rated.length ? sum(rated.map(({ rate }) => rate(name))) : undefined);
  const [p50, p99] = [0.5, 0.99].map((share) => quantile(buckets, share));
  const point = { time, committed: total("committed"), aborted: total("aborted"), p50, p99 };

  const recent = recoveries(members);
  const left = recent.filter(({ ago }) => ago < DEPARTED_SHOWN_SECONDS).flatMap(({ left }) => left);
  const departed = [...new Set(left)].filter((name) => !members.some((member) => member.name === name));
  const silent = members.filter(({ worker_stats }) => !worker_stats).map(({ name }) => name);
  const trouble = new Set([...silent, ...departed]);
  const lost = [...trouble].filter((name) => last.members.length && !last.trouble.has(name));
  if (lost.length) events.push({ time, text: `${lost.join(", ")} lost` });

  const advanced = status.epoch === last.status.epoch ? last.advanced : time;
  if (silent.length) showHealth(`No answer from ${silent.join(", ")}`, true);
  else if (!members.length || time - advanced > STALLED_MS) showHealth("Nothing is committing", true);
  else if (status.time_standstill) showHealth("The cluster's time stands still", true);
  else if (departed.length) showHealth(`Running on ${members.length} workers, without ${departed.join(", ")}`, true);
  else if (status.overload) showHealth(status.overload.refused.length ? "Overloaded" : "Calls are waiting", true);
  else showHealth(`Running on ${members.length} workers`, false);
  showOverload(status.overload);
  Object.assign(byId("standstill"), { hidden: !status.time_standstill, textContent: status.time_standstill?.message });

  const figure = (id, value, format) => (byId(id).textContent = Number.isFinite(value) ? format(value) : "–");
  figure("committed", point.committed, count);
  figure("aborted", point.aborted, count);
  figure("p99", p99, duration);
  figure("epoch", status.epoch, count);
  const steps = total("steps") / total("epochs");
  figure("pace", steps, () => `${count(total("epochs") / rated.length)} a second, ${steps.toFixed(1)} steps each`);
  figure("checkpoint", Math.min(...members.map(({ worker_stats }) => worker_stats?.checkpoint_age_seconds ?? Infinity)), duration);
  figure("checkpoint-epoch", status.checkpoint_epoch, (epoch) => `as of epoch ${count(epoch)}`);

  [points, events] = [[...points, point], events].map((all) => all.filter((old) => time - old.time < SPAN_MS));
  draw(byId("rate"), { points, events, fields: ["committed", "aborted"], least: 10, label: count });
  draw(byId("latency"), { points, events, fields: ["p99", "p50"], least: 0.01, label: duration });
  showWorkers(members, departed, status);
  showHottest(members);
  showRecoveries(recent);
  last = { status, members, buckets, trouble, advanced };
}

async function poll() {
  const [overview, metrics, latency] = await Promise.all(["/v1/overview", "/metrics", "/v1/latency"].map((path) => request(path)));
  byId("sign-in").hidden = overview.ok;
  if (!overview.ok) return showHealth("Sign in to see this cluster", true);
  const { status, members, functions } = await overview.json();
  const lines = [...(await metrics.text()).matchAll(LATENCY_BUCKET)];
  show(status, withRates(members), lines.map(([, bound, below]) => ({ bound: +bound, below: +below })));
  showFunctions(functions);
  showBreakdown(await latency.json(), members);
}

for (;;) {
  await poll().catch((error) => {
    console.warn(error);
    showHealth("This gateway is not answering", true);
  });
  await new Promise((resolve) => setTimeout(resolve, POLL_MS));
}
