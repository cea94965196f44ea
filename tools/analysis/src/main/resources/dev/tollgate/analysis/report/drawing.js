// Tables, plots and heat maps. Text only ever becomes text nodes.
// biome-ignore-all lint/correctness/noUnusedVariables: page.js follows in the same script, and uses these.

/** @typedef {{start_s: number, length_s: number, count: number}} Periods */
/** @typedef {{name: string, color: string, values: (number | null)[]}} Series */
/** @typedef {(value: number) => string} Format */
/** @typedef {string | Node} Content */

/** @type {(node: Element, attributes: object, children: Content[]) => any} */
function build(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

/** @type {(tag: string, attributes?: object, ...children: Content[]) => any} */
const html = (tag, attributes = {}, ...children) => build(document.createElement(tag), attributes, children);

/** @type {typeof html} */
const svg = (tag, attributes = {}, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(values: number[]) => number} */
const sum = (values) => values.reduce((a, b) => a + b, 0);

/** @type {(values: (number | null)[]) => number} */
const most = (values) => values.reduce((a, b) => Math.max(a, b ?? 0), 0);

/** @type {Format} */
const number = (value) =>
  value.toLocaleString("en-US", value >= 100 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 3 });

/** @type {Format} */
const percent = (value) => `${value > 99.9 && value < 100 ? ">99.9" : number(value)}%`;

/** @type {Format} */
const dollars = (value) => `$${value > 0 && value < 100 ? value.toFixed(2) : number(value)}`;

/** The unit that suits a span of time, with its seconds. @type {(spanS: number) => [string, number]} */
const timeUnit = (spanS) =>
  spanS > 4 * 86400 ? ["d", 86400] : spanS > 4 * 3600 ? ["h", 3600] : spanS > 240 ? ["min", 60] : ["s", 1];

/** @type {(periods: Periods, seconds: number) => string} */
function clock(periods, seconds) {
  const [unit, length] = timeUnit(periods.count * periods.length_s);
  return `${number(seconds / length)} ${unit}`;
}

/** Round values from 0 to the first at or past the top. @type {(top: number) => number[]} */
function ticks(top) {
  const power = 10 ** Math.floor(Math.log10(top / 6));
  const step = power * [1, 2, 5, 10, 20].find((factor) => (factor * power * 6) / top > 0.999);
  return Array.from({ length: Math.ceil(top / step - 1e-9) + 1 }, (_, index) => index * step);
}

/** Each label with its place from 0 to 1. @type {(periods: Periods) => [string, number][]} */
function timeTicks(periods) {
  const spanS = periods.count * periods.length_s;
  const length = timeUnit(spanS)[1];
  return ticks(spanS / length)
    .filter((tick) => tick * length <= spanS)
    .map((tick) => [clock(periods, tick * length), (tick * length) / spanS]);
}

/** @type {(node: Element, text: (x: number, y: number) => string) => void} x and y run from 0 to 1. */
function onPointing(node, text) {
  const tip = document.getElementById("tip");
  const inside = (share) => Math.min(0.9999, Math.max(0, share));
  node.addEventListener("pointermove", (event) => {
    const box = node.getBoundingClientRect();
    tip.textContent = text(
      inside((event.clientX - box.left) / box.width),
      inside((event.clientY - box.top) / box.height),
    );
    tip.hidden = false;
    tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20)}px`;
    tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 4)}px`;
  });
  node.addEventListener("pointerleave", () => (tip.hidden = true));
}

/** @type {(heads: string[], rows: Content[][]) => Element} */
const table = (heads, rows) =>
  html(
    "table",
    {},
    html("tr", {}, ...heads.map((head) => html("th", {}, head))),
    ...rows.map((cells) => html("tr", {}, ...cells.map((cell) => html("td", {}, cell)))),
  );

/** @type {(name: string, color: string) => Element} */
const key = (name, color) => html("span", { class: "key" }, html("i", { style: `background:${color}` }), name);

/** @type {(text: string, share: number, color: string) => Element} */
const bar = (text, share, color) =>
  html(
    "div",
    { class: "bar" },
    text,
    html("span", {}, html("i", { style: `width:${100 * (share || 0)}%;background:${color}` })),
  );

/** @type {(title: string, periods: Periods, series: Series[], format: Format) => Element} */
function plot(title, periods, series, format) {
  const [left, top, width, height] = [58, 8, 496, 180];
  const levels = ticks(most(series.flatMap((one) => one.values)) || 1);
  const y = (value) => top + height * (1 - value / levels.at(-1));
  const place = (value, period) => `${left + (width * (period + 0.5)) / periods.count},${y(value)}`;
  // A period with no figure breaks the line, and a figure that stands alone is a dot.
  const path = (values) =>
    values
      .map((value, period) =>
        value === null ? "" : `${(values[period - 1] ?? null) === null ? "M" : "L"}${place(value, period)}h0`,
      )
      .join("");
  const area = svg("rect", { x: left, y: top, width, height, fill: "transparent" });
  onPointing(area, (x) => {
    const period = Math.floor(x * periods.count);
    const lines = series.map((one) => `${one.name}: ${format(one.values[period] ?? 0)}`);
    return [clock(periods, period * periods.length_s), ...lines].join("\n");
  });
  return html(
    "div",
    {},
    html("h3", {}, title),
    svg(
      "svg",
      { viewBox: "0 0 578 210", role: "img", "aria-label": title },
      ...levels.flatMap((level) => [
        svg("line", { x1: left, x2: left + width, y1: y(level), y2: y(level), stroke: "#e6eaee" }),
        svg("text", { x: left - 6, y: y(level) + 4, "text-anchor": "end" }, format(level)),
      ]),
      ...timeTicks(periods).map(([text, at]) =>
        svg("text", { x: left + at * width, y: 205, "text-anchor": "middle" }, text),
      ),
      ...[...series].reverse().map((one) =>
        svg("path", {
          d: path(one.values),
          "stroke-linecap": "round",
          fill: "none",
          stroke: one.color,
          "stroke-width": 1.6,
          "stroke-linejoin": "round",
        }),
      ),
      area,
    ),
  );
}

/** @typedef {{color: (share: number) => string, share: (value: number) => number, low: string, high: string, format: Format}} Scale */

/** @type {(title: string, periods: Periods, rows: {name: string, values: (number | null)[]}[], scale: Scale) => Element} */
function heatMap(title, periods, rows, scale) {
  const canvas = html("canvas", {
    width: periods.count,
    height: 14 * rows.length,
    style: `height:${14 * rows.length}px`,
    role: "img",
    "aria-label": title,
  });
  const pen = canvas.getContext("2d");
  for (const [index, row] of rows.entries()) {
    for (const [period, value] of row.values.entries()) {
      pen.fillStyle = value === null ? "#fff" : scale.color(Math.min(1, Math.max(0, scale.share(value))));
      pen.fillRect(period, 14 * index, 1, 13);
    }
  }
  onPointing(canvas, (x, y) => {
    const [row, period] = [rows[Math.floor(y * rows.length)], Math.floor(x * periods.count)];
    return `${row.name} at ${clock(periods, period * periods.length_s)}: ${scale.format(row.values[period] ?? 0)}`;
  });
  const ramp = html("i", {
    style: `background:linear-gradient(90deg,${[0, 0.25, 0.5, 0.75, 0.9, 1].map((at) => `${scale.color(at)} ${100 * at}%`)})`,
  });
  return html(
    "div",
    {},
    html("h3", {}, title, html("span", { class: "ramp" }, scale.low, ramp, scale.high)),
    html(
      "div",
      { class: "map" },
      html("div", { class: "names" }, ...rows.map((row) => html("div", { title: row.name }, row.name))),
      html(
        "div",
        {},
        canvas,
        svg(
          "svg",
          {},
          ...timeTicks(periods).map(([text, at]) =>
            svg("text", { x: `${100 * at}%`, y: 14, "text-anchor": at > 0.97 ? "end" : "middle" }, text),
          ),
        ),
      ),
    ),
  );
}
