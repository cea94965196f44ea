import { action, byId, hint, html, render } from "./dom.js";
import { lastMinute } from "./rates.js";
import { clock, count, duration, finePercent, sum, without } from "./units.js";

let cells = [];
let day = null;

export function showNowTotals(latest) {
  cells = latest;
  draw();
}

/** Null if the last day cannot be read. */
export function showDayTotals(latest) {
  day = latest;
  draw();
}

function tile(label, figure, note, troubled = false) {
  return html("section", {}, label, html("b", troubled ? { class: "rejected" } : {}, figure), hint(note));
}

function draw() {
  const silent = cells.filter((cell) => !cell.reachable && !cell.fenced).map((cell) => cell.name);
  const total = (field) => (!cells.some((cell) => cell.reachable) ? "?" : count(sum(cells.map((cell) => cell[field]))));
  const share = (refused, admitted) => (refused + admitted > 0 ? finePercent(refused / (refused + admitted)) : "–");
  const minute = lastMinute();
  const [refused, admitted] = [day?.refused, day?.admitted].map((slots) => sum(slots ?? []));
  const latest = day?.incidents[0];
  render(
    byId("totals"),
    tile(action({ list: "running" }, "Running"), total("live"), `now${without(silent)}`),
    tile(action({ list: "waiting" }, "Waiting"), total("waiting"), `for room, now${without(silent)}`),
    tile(
      action({ list: "refused" }, "Refused lately"),
      share(minute.rejected, minute.admitted),
      `${count(minute.rejected)} of ${count(minute.rejected + minute.admitted)} in ${duration(minute.seconds)}${without(minute.missing)}`,
    ),
    tile(
      html("a", { href: "#tenants" }, "Refused in the last day"),
      day ? share(refused, admitted) : "?",
      day ? `${count(refused)} of ${count(refused + admitted)}${without(day.missing_cells)}` : "unknown",
    ),
    tile(
      html("a", { href: "#day" }, "Incidents in the last day"),
      day ? count(day.incidents.length) : "?",
      day
        ? `${latest ? `the latest at ${clock(latest.start)}` : "none recorded"}${without(day.missing_cells)}`
        : "unknown",
      Boolean(latest),
    ),
  );
}
