// Shows the latency of this gateway's calls by stage, and the steps' stragglers, over the last few seconds.

import { byId, duration, element, sum } from "./page.js";

const WINDOW_MS = 5000;
const SLOWEST = 0.01;
/** By the first word of a stage's name. */
const COLOURS = { append: "input", input: "input", epoch: "wait", deferred: "wait", step: "step", apply: "step", cut: "cut" };

let readings = [];

const growth = (before, after) => after.map((count, index) => count - before[index]);

/** For each bucket, the share of its calls that are among the slowest of all. */
function slowestShares(calls) {
  let quicker = sum(calls) * (1 - SLOWEST);
  return calls.map((count) => Math.min(Math.max(-(quicker -= count) / (count || 1), 0), 1));
}

/** Each stage's mean in seconds, among all calls and among the slowest. */
function stages(before, after) {
  const calls = growth(before.calls, after.calls);
  const shares = slowestShares(calls);
  const all = after.stages.map(({ name, micros_by_total }, index) => {
    const seconds = growth(before.stages[index].micros_by_total, micros_by_total).map((micros) => micros / 1e6);
    return {
      name: name.replace("_", " "),
      colour: COLOURS[name.split("_")[0]] ?? "second",
      mean: sum(seconds) / sum(calls),
      slowest: sum(seconds.map((time, bucket) => time * shares[bucket])) / (sum(calls) * SLOWEST),
    };
  });
  return all.filter(({ mean }) => mean > 0);
}

function bar(title, all, figure, longest) {
  const parts = all.map((stage) => {
    const share = stage[figure] / longest;
    const title = `${stage.name}: ${duration(stage[figure])}`;
    const part = element("span", { className: stage.colour, title }, share > stage.name.length / 150 ? stage.name : "");
    part.style.width = `${share * 100}%`;
    return part;
  });
  const total = duration(sum(all.map((stage) => stage[figure])));
  return [element("span", { className: "detail" }, title), element("div", {}, ...parts), element("strong", {}, total)];
}

/** The workers whose frames came last, by how long the others waited for them alone. */
function stragglers(before, after) {
  const waits = new Map();
  for (const [sign, members] of [[1, after], [-1, before]]) {
    for (const { worker_stats } of members) {
      for (const { peer, count, seconds } of worker_stats.straggler_steps) {
        const wait = waits.get(peer) ?? { peer, count: 0, seconds: 0 };
        waits.set(peer, { peer, count: wait.count + sign * count, seconds: wait.seconds + sign * seconds });
      }
    }
  }
  const all = [...waits.values()].filter(({ count }) => count > 0).sort((a, b) => b.seconds - a.seconds);
  const share = (count) => Math.round((100 * count) / sum(all.map(({ count }) => count)));
  return all.slice(0, 3).map(({ peer, count, seconds }) => `${peer} (${share(count)}%, by ${duration(seconds / count)})`);
}

export function showBreakdown(latency, members) {
  const now = { time: Date.now(), latency, members: members.filter(({ worker_stats }) => worker_stats) };
  // Totals can be subtracted only while the same processes report them.
  const uptime = (reading, name) => reading.members.find((member) => member.name === name)?.worker_stats.uptime_seconds;
  const comparable = (old) =>
    old.latency.process === latency.process &&
    old.members.length === now.members.length &&
    old.members.every(({ name }) => uptime(old, name) <= uptime(now, name));
  readings = [...readings.filter((old) => now.time - old.time < WINDOW_MS && comparable(old)), now];

  const all = stages(readings[0].latency, latency);
  const longest = sum(all.map(({ slowest }) => slowest));
  const bars = all.length ? [...bar("All calls", all, "mean", longest), ...bar("Slowest 1%", all, "slowest", longest)] : [];
  byId("bars").replaceChildren(...bars);
  const keys = all.map(({ name, colour, mean }) => element("span", { className: `key ${colour}` }, `${name} ${duration(mean)}`));
  byId("stages").replaceChildren(...(keys.length ? keys : ["No calls."]));
  const last = stragglers(readings[0].members, now.members);
  byId("stragglers").textContent = last.length ? `Last to finish a step: ${last.join(", ")}` : "";
}
