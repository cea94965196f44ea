import { lines, spread } from "./charts.js";
import { byId, hint, html, render } from "./dom.js";
import { duration, number, sum, without } from "./units.js";

const WINDOW_MS = 300_000;
const MINUTE_MS = 60_000;

/** Each has the decisions since the one before. */
const samples = [];
const lastTotals = new Map();
let lastMs = null;

/** A cell that was out of reach is left out until it has reported twice in a row, so its return makes no spike. */
export function showRates(cells, nowMs) {
  const sample = { atMs: nowMs, seconds: (nowMs - lastMs) / 1000, admitted: 0, rejected: 0, missing: [] };
  for (const cell of cells) {
    const last = lastTotals.get(cell.name);
    if (last?.reachable && cell.reachable) {
      sample.admitted += cell.admitted - last.admitted;
      sample.rejected += cell.rejected - last.rejected;
    } else if (!cell.fenced) sample.missing.push(cell.name);
    lastTotals.set(cell.name, cell);
  }
  if (lastMs !== null) samples.push(sample);
  lastMs = nowMs;
  while (samples[0]?.atMs < nowMs - WINDOW_MS) samples.shift();
  render(byId("rates"), samples.length === 0 ? hint("Counting…") : draw(nowMs));
}

/** The decisions of the last minute, or of as much of it as the page has seen. */
export function lastMinute() {
  const recent = samples.filter((sample) => sample.atMs > lastMs - MINUTE_MS);
  const total = (field) => sum(recent.map((sample) => sample[field]));
  const missing = [...new Set(recent.flatMap((sample) => sample.missing))];
  return { seconds: total("seconds"), admitted: total("admitted"), rejected: total("rejected"), missing };
}

function draw(nowMs) {
  const rate = (sample, kind) => sample[kind] / sample.seconds;
  const kinds = ["admitted", "rejected"];
  const peak = Math.max(...samples.flatMap((sample) => kinds.map((kind) => rate(sample, kind))));
  const spanMs = Math.max(30_000, nowMs - samples[0].atMs);
  const points = (kind) => samples.map((sample) => [1 - (nowMs - sample.atMs) / spanMs, rate(sample, kind)]);
  const minute = lastMinute();
  return [
    spread(
      hint(`peak ${number(peak)}`),
      html("span", { class: "admitted" }, `${number(rate(minute, "admitted"))} admitted`),
      html("span", { class: "rejected" }, `${number(rate(minute, "rejected"))} refused`),
    ),
    lines(
      "Admissions and refusals a second",
      kinds.map((kind) => [kind, points(kind)]),
      Math.max(1, peak),
    ),
    spread(hint(`${duration(spanMs / 1000)} ago`), hint("now")),
    hint(`Both rates are means over ${duration(minute.seconds)}${without(minute.missing)}.`),
  ];
}
