// Shows what each function has recently done and cost. The gateway has worked out the figures and the hints.

import { byId, count, duration, element } from "./page.js";

const percent = (share) => `${Math.round(share * 100)}%`;
const short = (seconds) => (seconds < 0.001 ? `${Math.round(seconds * 1e6)} µs` : duration(seconds));

const COLUMNS = [
  ["Function", "name", String],
  ["Calls", "calls", count],
  ["Aborted", "aborted_share", percent],
  ["CPU, of one core", "cpu_share", (share) => `${(share * 100).toFixed(1)}%`],
  ["CPU a call", "cpu_seconds_per_call", short],
  ["Runs a call", "runs_per_call", (runs) => runs.toFixed(1)],
  ["Deferred", "deferred_share", percent],
  ["Serial", "serial_share", percent],
  ["p50", "p50_seconds", short],
  ["p99", "p99_seconds", short],
];

const note = (className, text) => element("tr", {}, element("td", { className, colSpan: COLUMNS.length }, text));

function rows(summary) {
  const cells = COLUMNS.map(([, field, format]) => element("td", {}, summary[field] === null ? "–" : format(summary[field])));
  const aborts = Object.entries(summary.aborts).sort((a, b) => b[1] - a[1]).map(([code, calls]) => `${code} ${count(calls)}`);
  return [
    element("tr", {}, ...cells),
    ...(aborts.length ? [note("detail note", `Aborts: ${aborts.join(", ")}`)] : []),
    ...summary.hints.map((hint) => note("note hint", `Hint: ${hint}`)),
  ];
}

export function showFunctions(functions) {
  const titles = element("tr", {}, ...COLUMNS.map(([title]) => element("th", {}, title)));
  byId("functions").replaceChildren(...(functions.length ? [titles, ...functions.flatMap(rows)] : [note("detail", "None has run recently.")]));
}
