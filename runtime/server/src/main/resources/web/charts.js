// Charts hold no text, so they can be stretched to any width. Their labels are ordinary elements around them.

import { html, svg } from "./dom.js";

const HEIGHT = 100;

const frame = (kind, label, width, ...shapes) =>
  svg(
    "svg",
    {
      class: `chart ${kind}`,
      viewBox: `0 0 ${width} ${HEIGHT}`,
      preserveAspectRatio: "none",
      role: "img",
      "aria-label": label,
    },
    shapes,
  );

/** One bar for each value. The least that is not 0 can still be seen. */
export function bars(kind, label, values, { peak = Math.max(...values), limit = null, bands = [] } = {}) {
  const top = Math.max(peak, limit ?? 0) || 1;
  const heightOf = (value) => Math.max(3, (HEIGHT * value) / top);
  const path = values.map((value, at) =>
    value > 0 ? `M${at + 0.05} ${HEIGHT}v${-heightOf(value)}h0.9V${HEIGHT}z` : "",
  );
  return frame(
    kind,
    label,
    values.length,
    svg("path", { class: "bars", d: path.join("") }),
    svg(
      "g",
      { class: "bands" },
      bands.map(([from, to]) =>
        svg("rect", { x: from, width: Math.max(to - from, values.length / 400), height: HEIGHT }),
      ),
    ),
    limit === null
      ? []
      : svg("path", { class: "limit", d: `M0 ${HEIGHT - (0.98 * HEIGHT * limit) / top}H${values.length}` }),
  );
}

/** Each series is a class and its points, with x from 0 to 1. */
export function lines(label, series, peak) {
  const at = ([x, value]) => `${(1000 * x).toFixed(1)},${(98 - (96 * value) / peak).toFixed(1)}`;
  return frame(
    "lines",
    label,
    1000,
    series.map(([kind, points]) => svg("polyline", { class: kind, points: points.map(at).join(" ") })),
  );
}

/** Its children stand apart on one line, as the labels of an axis do. */
export const spread = (...labels) => html("div", { class: "spread" }, labels);

export function meter(share) {
  const level = share >= 0.9 ? 4 : share >= 0.75 ? 3 : 1;
  return svg(
    "svg",
    { class: `meter level${level}`, viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": "true" },
    svg("rect", { width: Math.min(1, share), height: 1 }),
  );
}
