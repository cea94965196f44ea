import { get, poll } from "./api.js";
import { bars, meter, spread } from "./charts.js";
import { action, byId, hint, html, render, table } from "./dom.js";
import { showDayTotals } from "./totals.js";
import { amount, caveat, clock, count, dollars, duration, fillOf, fillText, number, sum } from "./units.js";

const PERIOD_MS = 5000;
const LEAST_SLOTS = 4;
const FIRST_ROWS = 12;
/** An incident is logged a moment after it begins, and queries feel it a moment longer. */
const MARGIN_MS = 5000;

const unfolded = new Set();
let latest = null;
let quotas = [];

export function useQuotas(inForce) {
  quotas = inForce;
}

document.addEventListener("click", (event) => {
  const name = event.target.dataset?.unfold;
  if (name && latest) {
    unfolded.add(name);
    draw(latest);
  }
});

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
  } catch (failure) {
    note = `Not up to date. ${failure.message}`;
    showDayTotals(null);
  }
  byId("day-note").textContent = note;
  byId("day-note").hidden = !note;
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
    spread(
      [0, 0.5].map((share) => hint(clock(timeAt(share)).slice(0, -3))),
      hint("now"),
    ),
    html("p", { class: "hint" }, known, "Shading marks the incidents. Times are in your own time zone."),
  );
  const incidents = (rows) =>
    table(["began", "lasted", "incident", "seen by", ""], rows.map(incidentRow), {
      empty: "No incidents.",
      wide: true,
    });
  render(byId("incidents"), folded("incidents", day.incidents, incidents));
  const busiest = day.tenants.toSorted((a, b) => refusals(b) - refusals(a) || b.millicores - a.millicores);
  const tenants = (rows) =>
    table(
      ["tenant", "running>", "cores now", "Gbit/s now", "cores over the day", "admitted>", "refused", "bill>"],
      rows.map((use) => tenantRow(use, first)),
      { empty: "No tenant that this token may see has had a query in the last day.", wide: true },
    );
  render(byId("tenant-rows"), folded("tenants", busiest, tenants));
  const options = (names) => [...new Set(names)].map((value) => html("option", { value }));
  render(byId("tenant-names"), options(day.tenants.map((use) => use.tenant)));
  render(byId("reason-names"), options(day.tenants.flatMap((use) => Object.keys(use.refused))));
}

const refusals = (use) => sum(Object.values(use.refused));

function folded(name, rows, tableOf) {
  if (unfolded.has(name) || rows.length <= FIRST_ROWS) return tableOf(rows);
  return [tableOf(rows.slice(0, FIRST_ROWS)), action({ unfold: name }, `Show all ${rows.length}`)];
}

function incidentRow({ start, end, message, seen_by: cells }) {
  const at = (time, shiftMs) => new Date(new Date(time).getTime() + shiftMs).toISOString();
  const span = { from: at(start, -MARGIN_MS), ...(end ? { to: at(end, MARGIN_MS) } : {}) };
  const seconds = (new Date(end) - new Date(start)) / 1000;
  return [
    clock(start),
    end ? (seconds < 1 ? "< 1 s" : duration(seconds)) : html("b", { class: "rejected" }, "goes on"),
    message,
    cells.join(", "),
    action({ list: "refused", ...span }, "who was refused"),
  ];
}

/** Its use of the limits that have no column: budgets and guarantees. Their names end in the tenant's. */
function otherQuotas(tenant) {
  return quotas.flatMap((quota) => {
    const [, kind, owner] = quota.name.match(/^(usd-day|usd-month|guaranteed:[^:]+):(.*)$/s) ?? [];
    if (!kind || owner !== tenant) return [];
    const text = `${kind} ${fillText(quota)} of ${amount(quota.name, quota.capacity)} ${caveat(quota)}`;
    return html("div", {}, hint(text.trim()), quota.figures === "unknown" ? [] : meter(fillOf(quota)));
  });
}

function tenantRow(use, first) {
  const { tenant, limit } = use;
  const { name, max_cores: maxCores, max_gbps: maxGbps, ...otherLimits } = limit ?? {};
  const against = (held, most) =>
    most === undefined
      ? number(held)
      : [`${number(held)} of ${number(most)}`, name === "*" ? hint(" shared") : [], meter(most > 0 ? held / most : 1)];
  const cores = use.mean_millicores.slice(first).map((millicores) => millicores / 1e3);
  const reasons = Object.entries(use.refused).sort(([, a], [, b]) => b - a);
  const terms = Object.entries(otherLimits)
    .filter(([, value]) => typeof value === "number")
    .map(([field, value]) => `${field} ${number(value)}`);
  return [
    [
      action({ list: "running", tenant }, tenant),
      terms.length > 0 ? html("div", { class: "hint" }, terms.join(", ")) : [],
      otherQuotas(name),
    ],
    count(use.running),
    against(use.millicores / 1e3, maxCores),
    against(use.kbps / 1e6, maxGbps),
    [
      bars("spark", `The cores of ${tenant} over the last day`, cores, { limit: maxCores ?? null }),
      hint(`busiest 5 min: ${number(Math.max(...cores))}`),
    ],
    count(use.admitted),
    reasons.length === 0
      ? "0"
      : reasons.map(([reason, times]) =>
          html("span", { class: "reason" }, action({ list: "refused", tenant, reason }, `${count(times)} ${reason}`)),
        ),
    dollars(use.usd),
  ];
}
