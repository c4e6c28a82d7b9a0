// A line chart of the last minute.

export const SPAN_MS = 60_000;
const [LEFT, TOP, BOTTOM] = [56, 14, 18];

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

/** The least round number that is not below `value`. */
function ceiling(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 3, 4, 6, 8, 10].map((step) => step * magnitude).find((top) => top >= value);
}

/** `fields` names the two series in `points`. A missing value breaks its line. */
export function draw(svg, { points, fields, events, least, label }) {
  const { width, height } = svg.getBoundingClientRect();
  const top = ceiling(Math.max(least, ...points.flatMap((point) => fields.map((field) => point[field] ?? 0))));
  const x = (time) => width - ((Date.now() - time) / SPAN_MS) * (width - LEFT);
  const y = (value) => height - BOTTOM - (value / top) * (height - BOTTOM - TOP);

  const grid = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
    shape("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, label(value)),
  ]);
  const axis = [
    shape("text", { x: LEFT, y: height }, "a minute ago"),
    shape("text", { x: width, y: height, "text-anchor": "end" }, "now"),
  ];
  const lines = fields.map((field, series) => {
    const steps = points.map((point, index) => {
      if (point[field] === undefined) return "";
      return `${points[index - 1]?.[field] === undefined ? "M" : "L"}${x(point.time)} ${y(point[field])}`;
    });
    return shape("path", { d: steps.join(""), class: series ? "second" : "first" });
  });
  const marks = events.map(({ time, text }) =>
    shape(
      "g",
      { class: "event" },
      shape("line", { x1: x(time), x2: x(time), y1: 0, y2: y(0) }),
      shape("text", { x: x(time) - 5, y: 8, "text-anchor": "end" }, text),
    ),
  );
  svg.replaceChildren(...grid, ...axis, ...marks, ...lines.reverse());
}
