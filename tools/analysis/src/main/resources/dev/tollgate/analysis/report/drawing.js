// Tables, plots and heat maps. Text only ever becomes text nodes.
// biome-ignore-all lint/correctness/noUnusedVariables: the other files follow in the same script, and use these.

/** @typedef {{start_s: number, length_s: number, count: number, span_s: number}} Periods */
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
  value > 0 && value < 1e-6
    ? "<0.000001"
    : value.toLocaleString("en-US", value >= 100 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 3 });

/** For an axis. @type {Format} */
const compact = (value) => value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });

const DARK = matchMedia("(prefers-color-scheme: dark)");

/** A color that stands out from the page by that many percent of lightness. @type {(hue: number, saturation: number, depth: number) => string} */
const shade = (hue, saturation, depth) =>
  DARK.matches
    ? `hsl(${hue} ${0.3 * saturation + 0.7 * depth}% ${13 + 0.85 * depth}%)`
    : `hsl(${hue} ${saturation}% ${96 - depth}%)`;

/** Of one column of the page, in pixels. */
const columnWidth = () => document.getElementById("sizes").clientWidth;

/** @type {Format} */
const percent = (value) => `${value > 99.9 && value < 100 ? ">99.9" : number(value)}%`;

/** @type {Format} */
const dollars = (value) => `$${value >= 0.01 && value < 100 ? value.toFixed(2) : number(value)}`;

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

/** Shows a text for the cell under the pointer, or for the one that the arrow keys have reached.
 * @type {(node: Element, columns: number, rows: number, text: (column: number, row: number) => string) => void} */
function onPointing(node, columns, rows, text) {
  const tip = document.getElementById("tip");
  const cursor = document.getElementById("cursor");
  let [column, row] = [0, 0];
  const show = (wantedColumn, wantedRow) => {
    column = Math.max(0, Math.min(columns - 1, Math.floor(wantedColumn)));
    row = Math.max(0, Math.min(rows - 1, Math.floor(wantedRow)));
    const box = node.getBoundingClientRect();
    const [x, y] = [box.left + (box.width * (column + 0.5)) / columns, box.top + (box.height * row) / rows];
    tip.hidden = cursor.hidden = false;
    tip.textContent = text(column, row);
    cursor.style.cssText = `left:${x + scrollX}px;top:${y + scrollY}px;height:${box.height / rows}px`;
    const left = x + tip.offsetWidth + 30 < innerWidth ? x + 12 : Math.max(4, x - tip.offsetWidth - 12);
    tip.style.cssText = `left:${left + scrollX}px;top:${y + scrollY + 16}px`;
  };
  const point = (event) => {
    const box = node.getBoundingClientRect();
    show((columns * (event.clientX - box.left)) / box.width, (rows * (event.clientY - box.top)) / box.height);
  };
  const hide = () => (tip.hidden = cursor.hidden = true);
  node.setAttribute("tabindex", 0);
  node.addEventListener("pointermove", point);
  node.addEventListener("pointerdown", point);
  node.addEventListener("pointerleave", () => document.activeElement === node || hide());
  node.addEventListener("focus", () => show(column, row));
  node.addEventListener("blur", hide);
  node.addEventListener("keydown", (event) => {
    const vertical = rows > 1 ? { ArrowUp: [0, -1], ArrowDown: [0, 1] } : {};
    const step = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], Home: [-columns, 0], End: [columns, 0], ...vertical }[
      event.key
    ];
    if (step) {
      event.preventDefault();
      show(column + step[0], row + step[1]);
    } else if (event.key === "Escape") hide();
  });
}

/** It scrolls by itself where it is too wide, by keyboard too. @type {(label: string, heads: string[], rows: Content[][]) => Element} */
const table = (label, heads, rows) =>
  html(
    "div",
    { class: "scroll", tabindex: 0, role: "region", "aria-label": label },
    html(
      "table",
      {},
      html("tr", {}, ...heads.map((head) => html("th", { scope: "col" }, head))),
      ...rows.map(([name, ...cells]) =>
        html("tr", {}, html("th", { scope: "row" }, name), ...cells.map((cell) => html("td", {}, cell))),
      ),
    ),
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

const [LEFT, TOP, HEIGHT] = [52, 16, 180];

/** The grid and the labels of a chart, and what is drawn on it.
 * @type {(title: string, levels: number[], format: Format, marks: [string, number][], ...drawn: Element[]) => Element} */
function chart(title, levels, format, marks, ...drawn) {
  const label = (level) => (level < 1e4 ? format(level) : format(1).replace(/1(\.00)?/, compact(level)));
  const y = (level) => TOP + HEIGHT * (1 - level / levels.at(-1));
  return html(
    "div",
    {},
    html("h3", {}, title),
    svg(
      "svg",
      { height: TOP + HEIGHT + 24, role: "group", "aria-label": title },
      ...levels.flatMap((level) => [
        svg("line", { x1: LEFT, x2: LEFT + chartWidth(), y1: y(level), y2: y(level), class: "grid" }),
        svg("text", { x: LEFT - 6, y: y(level) + 4, "text-anchor": "end" }, label(level)),
      ]),
      ...thinned(marks, chartWidth()).map(([text, at]) =>
        svg("text", { x: LEFT + at * chartWidth(), y: TOP + HEIGHT + 18, "text-anchor": "middle" }, text),
      ),
      ...drawn,
    ),
  );
}

/** Stands in for a chart that would be empty. @type {(title: string, text: string) => Element} */
const noChart = (title, text) => html("div", {}, html("h3", {}, title), html("p", { class: "note" }, text));

const chartWidth = () => columnWidth() - LEFT - 26;

/** Every other label, where all would touch. @type {(marks: [string, number][], width: number) => [string, number][]} */
const thinned = (marks, width) => marks.filter((_, index) => index % 2 === 0 || width / marks.length > 52);

/** @typedef {{label: string, x: number, y: number, color: string}} Point */

/** Percent against dollars. Labels that would overlap are left to the table. @type {(title: string, curve: Point[], marks: Point[]) => Element} */
function scatter(title, curve, marks) {
  const all = [...marks, ...curve];
  const [across, levels] = ["x", "y"].map((axis) => ticks(most(all.map((point) => point[axis])) || 1));
  const at = (point) => [LEFT + (chartWidth() * point.x) / across.at(-1), TOP + HEIGHT * (1 - point.y / levels.at(-1))];
  const labelled = [];
  for (const point of all) {
    const near = (other) => Math.abs(at(other)[0] - at(point)[0]) < 60 && Math.abs(at(other)[1] - at(point)[1]) < 14;
    if (!labelled.some(near)) labelled.push(point);
  }
  return chart(
    title,
    levels,
    percent,
    across.map((usd) => [`$${compact(usd)}`, usd / across.at(-1)]),
    svg("polyline", { points: curve.map(at).join(" "), style: `fill:none;stroke:${curve[0]?.color}` }),
    ...all.map((point) =>
      svg("circle", {
        cx: at(point)[0],
        cy: at(point)[1],
        r: marks.includes(point) ? 5 : 3,
        style: `fill:${point.color}`,
      }),
    ),
    ...labelled.map((point) =>
      svg(
        "text",
        { x: at(point)[0], y: at(point)[1] - 8, "text-anchor": at(point)[0] < LEFT + 24 ? "start" : "middle" },
        point.label,
      ),
    ),
  );
}

/** @type {(title: string, periods: Periods, series: Series[], format: Format) => Element} */
function plot(title, periods, series, format) {
  if (!most(series.flatMap((one) => one.values))) return noChart(title, `${format(0)} throughout, in every run.`);
  const width = chartWidth();
  const levels = ticks(most(series.flatMap((one) => one.values)));
  const y = (value) => TOP + HEIGHT * (1 - value / levels.at(-1));
  const place = (value, period) => `${LEFT + (width * (period + 0.5)) / periods.count},${y(value)}`;
  // A period with no figure breaks the line, and a figure that stands alone is a dot.
  const path = (values) =>
    values
      .map((value, period) =>
        value === null ? "" : `${(values[period - 1] ?? null) === null ? "M" : "L"}${place(value, period)}h0`,
      )
      .join("");
  const area = svg("rect", {
    x: LEFT,
    y: TOP,
    width,
    height: HEIGHT,
    fill: "transparent",
    role: "img",
    "aria-label": title,
  });
  onPointing(area, periods.count, 1, (period) => {
    const lines = series.map((one) => `${one.name}: ${figureOrNone(one.values[period], format)}`);
    return [clock(periods, period * periods.length_s), ...lines].join("\n");
  });
  const lines = [...series].reverse().map((one) => svg("path", { d: path(one.values), style: `stroke:${one.color}` }));
  const isAlone = (values, period) =>
    values[period] !== null && (values[period - 1] ?? values[period + 1] ?? null) === null;
  const dots = [...series].reverse().map(({ values, color }) => {
    const d = values.map((value, period) => (isAlone(values, period) ? `M${place(value, period)}h0` : "")).join("");
    return svg("path", { d, class: "dots", style: `stroke:${color}` });
  });
  return chart(title, levels, format, timeTicks(periods), ...lines, ...dots, area);
}

/** @type {(value: number | null, format: Format) => string} */
const figureOrNone = (value, format) => (value === null ? "no figure" : format(value));

/** @typedef {{color: (share: number) => string, share: (value: number) => number, low: string, high: string, format: Format}} Scale */

/** @type {(title: string, periods: Periods, rows: {name: string, values: (number | null)[]}[], scale: Scale) => Element} */
function heatMap(title, periods, rows, scale) {
  if (scale.share(most(rows.flatMap((row) => row.values))) <= 0) return noChart(title, scale.blank);
  // Long names stand above their rows, so that none is cut off.
  const above = most(rows.map((row) => row.name.length)) > columnWidth() / 24;
  const step = above ? 30 : 15;
  const canvas = html("canvas", {
    width: periods.count,
    height: step * rows.length,
    style: `height:${step * rows.length}px`,
    role: "img",
    "aria-label": title,
  });
  const pen = canvas.getContext("2d");
  for (const [index, row] of rows.entries()) {
    for (const [period, value] of row.values.entries()) {
      pen.fillStyle = value === null ? "transparent" : scale.color(Math.min(1, Math.max(0, scale.share(value))));
      pen.fillRect(period, step * (index + 1) - 14, 1, 13);
    }
  }
  onPointing(canvas, periods.count, rows.length, (period, index) => {
    const figure = figureOrNone(rows[index].values[period], scale.format);
    return `${rows[index].name} at ${clock(periods, period * periods.length_s)}: ${figure}`;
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
      { class: above ? "map above" : "map" },
      html("div", { class: "names" }, ...rows.map((row) => html("div", { title: row.name }, row.name))),
      html(
        "div",
        {},
        canvas,
        svg(
          "svg",
          {},
          ...thinned(timeTicks(periods), 0.7 * columnWidth()).map(([text, at]) =>
            svg("text", { x: `${100 * at}%`, y: 14, "text-anchor": at > 0.9 ? "end" : at ? "middle" : "start" }, text),
          ),
        ),
      ),
    ),
  );
}
