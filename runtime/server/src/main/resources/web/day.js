import { get, poll } from "./api.js";
import { bars, spread } from "./charts.js";
import { action, byId, hint, html, render, table } from "./dom.js";
import { firstRows, showAll } from "./fold.js";
import { showTenantsDay } from "./tenants.js";
import { showDayTotals } from "./totals.js";
import { clock, count, duration } from "./units.js";

const PERIOD_MS = 5000;
const LEAST_SLOTS = 4;
/** An incident is logged a moment after it begins, and queries feel it a moment longer. */
const MARGIN_MS = 5000;

let latest = null;

document.addEventListener("unfold", () => latest && draw(latest));

poll(refresh, PERIOD_MS, { backOff: 3 });

async function refresh() {
  let note;
  try {
    latest = await get("v1/activity");
    const missing = latest.missing_cells;
    note =
      missing.length > 0 ? `Left out, since no answer came: the queries and incidents of ${missing.join(", ")}.` : "";
    draw(latest);
    showDayTotals(latest);
    document.dispatchEvent(new Event("daydrawn"));
  } catch (failure) {
    note = `Not up to date. ${failure.message}`;
    showDayTotals(null);
  }
  for (const id of ["day-note", "tenants-note"]) Object.assign(byId(id), { textContent: note, hidden: !note });
}

function draw(day) {
  const slotMs = 1000 * day.slot_s;
  const slotOf = (time) => (new Date(time) - new Date(day.from)) / slotMs;
  const first = Math.max(0, Math.min(day.admitted.length - LEAST_SLOTS, Math.floor(slotOf(day.recorded_since))));
  const bands = day.incidents.map(({ start, end }) => [start, end ?? Date.now()].map((time) => slotOf(time) - first));
  const chart = (kind, title, slots) => [
    spread(
      html("span", { class: kind }, title),
      hint(`at most ${count(Math.max(...slots))} in ${duration(day.slot_s)}`),
    ),
    bars(kind, `${title} over the last day`, slots.slice(first), { bands }),
  ];
  const timeAt = (share) => new Date(day.from).getTime() + slotMs * (first + share * (day.admitted.length - first));
  const known = slotOf(day.recorded_since) > 0 ? `The record begins at ${clock(day.recorded_since)}. ` : "";
  render(
    byId("day-charts"),
    chart("admitted", "Admitted", day.admitted),
    chart("rejected", "Refused", day.refused),
    spread([0, 0.5, 1].map((share) => hint(clock(timeAt(share)).slice(0, -3)))),
    html("p", { class: "hint" }, known, "Shading marks the incidents. Times are in your own time zone."),
  );
  const incidents = firstRows("incidents", day.incidents);
  render(
    byId("incidents"),
    table(["began", "lasted", "incident", "seen by", ""], incidents.map(incidentRow), {
      empty: day.missing_cells.length > 0 ? "The cells that answer have recorded no incidents." : "No incidents.",
      wide: true,
    }),
    showAll("incidents", incidents.length, day.incidents.length),
  );
  showTenantsDay(day, first);
  const options = (names) => [...new Set(names)].map((value) => html("option", { value }));
  render(byId("tenant-names"), options(day.tenants.map((use) => use.tenant)));
  render(byId("reason-names"), options(day.tenants.flatMap((use) => Object.keys(use.refused))));
}

function incidentRow({ start, end, message, began_as: beganAs, seen_by: cells }) {
  const at = (time, shiftMs) => new Date(new Date(time).getTime() + shiftMs).toISOString();
  const span = { from: at(start, -MARGIN_MS), ...(end ? { to: at(end, MARGIN_MS) } : {}) };
  const seconds = (new Date(end) - new Date(start)) / 1000;
  return [
    clock(start),
    end ? (seconds < 1 ? "< 1 s" : duration(seconds)) : html("b", { class: "rejected" }, "goes on"),
    [message, beganAs ? html("div", {}, hint(`At first — ${beganAs}`)) : []],
    cells.join(", "),
    action({ list: "refused", ...span }, "who was refused"),
  ];
}
