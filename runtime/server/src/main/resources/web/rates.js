import { byId, svg } from "./dom.js";
import { number } from "./units.js";

const WINDOW_MS = 300_000;
const [WIDTH, TOP, BOTTOM] = [400, 18, 96];

const samples = [];
const lastTotals = new Map();

/** A cell that was out of reach is left out until it has reported twice in a row, so its return makes no spike. */
export function showRates(cells, nowMs) {
  const sample = { atMs: nowMs, admitted: 0, rejected: 0 };
  const first = lastTotals.size === 0;
  for (const cell of cells) {
    const last = lastTotals.get(cell.name);
    if (last?.reachable && cell.reachable) {
      const seconds = (nowMs - last.atMs) / 1000;
      sample.admitted += (cell.admitted - last.admitted) / seconds;
      sample.rejected += (cell.rejected - last.rejected) / seconds;
    }
    lastTotals.set(cell.name, { ...cell, atMs: nowMs });
  }
  if (first) return;
  samples.push(sample);
  while (samples[0].atMs < nowMs - WINDOW_MS) samples.shift();
  draw(sample);
}

function draw(latest) {
  const peak = Math.max(1, ...samples.flatMap((sample) => [sample.admitted, sample.rejected]));
  const spanMs = Math.max(30_000, latest.atMs - samples[0].atMs);
  const point = (sample, kind) =>
    `${WIDTH * (1 - (latest.atMs - sample.atMs) / spanMs)},${BOTTOM - ((BOTTOM - TOP) * sample[kind]) / peak}`;
  byId("rates").replaceChildren(
    svg("path", { class: "axis", d: `M0 ${TOP}H${WIDTH}M0 ${BOTTOM}H${WIDTH}` }),
    ...["admitted", "rejected"].map((kind) =>
      svg("polyline", { class: kind, points: samples.map((sample) => point(sample, kind)).join(" ") }),
    ),
    svg("text", { x: 0, y: 12 }, `peak ${number(peak)}`),
    svg("text", { x: 170, y: 12, class: "admitted" }, `${number(latest.admitted)} admitted`),
    svg("text", { x: 290, y: 12, class: "rejected" }, `${number(latest.rejected)} refused`),
    svg("text", { x: 0, y: 107 }, `${Math.round(spanMs / 1000)} s ago`),
    svg("text", { x: WIDTH, y: 107, "text-anchor": "end" }, "now"),
  );
}
