// What a tenant holds comes from the cells' last day. What counts against its limits comes from the capacity view,
// as in `topology show`. The two differ: a limit counts only later admissions, and `*` or a parent counts many tenants.

import { bars, meter } from "./charts.js";
import { action, byId, hint, html, render, table } from "./dom.js";
import { firstRows, showAll } from "./fold.js";
import { amount, caveat, count, dollars, fillOf, number, sum } from "./units.js";

const OTHERS = "*";
const QUOTAS = [
  ["max_cores", "cores", ""],
  ["max_gbps", "bandwidth", ""],
  ["max_running", "running", ""],
  ["max_daily_usd", "usd-day", " today"],
  ["max_daily_core_hours", "core-hours-day", " today"],
  ["max_monthly_usd", "usd-month", " this month"],
];
const SETTINGS = [
  "weight",
  "max_value",
  "max_lease_s",
  "max_run_s",
  "max_query_usd",
  "default_max_wait_s",
  "default_deadline",
];

let day = null;
let firstSlot = 0;
let resources = new Map();
let limits = [];
/** Each tenant's place in the last order. */
let places = new Map();

document.addEventListener("unfold", draw);

export function showTenantsDay(latest, first) {
  [day, firstSlot] = [latest, first];
  draw();
}

export function showTenantsLimits(topology, all) {
  limits = topology.tenants ?? [];
  resources = new Map(all.map((resource) => [resource.name, resource]));
  draw();
}

const refusals = (use) => sum(Object.values(use.refused));

const isListed = (use) => use.limit !== undefined && use.limit.name !== OTHERS;

function draw() {
  if (!day) return;
  const busiest = day.tenants.toSorted((a, b) => refusals(b) - refusals(a) || b.millicores - a.millicores);
  // Rows must not move under the keyboard.
  const place = (use) => places.get(use.tenant) ?? places.size;
  if (byId("tenant-rows").matches(":focus-within")) busiest.sort((a, b) => place(a) - place(b));
  places = new Map(busiest.map((use, index) => [use.tenant, index]));
  const listed = firstRows("tenants", busiest.filter(isListed));
  const others = firstRows(
    "tenants",
    busiest.filter((use) => !isListed(use)),
  );
  const shared = limits.filter(({ name }) => name === OTHERS);
  const rows = [...listed.map(tenantRow), ...shared.map(sharedRow), ...others.map(tenantRow)];
  render(
    byId("tenant-rows"),
    table(
      [
        "tenant",
        "running>",
        "cores now>",
        "Gbit/s now>",
        "limits",
        "cores over the day",
        "admitted>",
        "refused",
        "bill>",
      ],
      rows,
      { empty: "No tenant that this token may see has had a query in the last day.", wide: true },
    ),
    showAll("tenants", listed.length + others.length, busiest.length),
    limits.length === 0
      ? []
      : html("p", { class: "hint" }, "A limit counts only what was admitted after it was set. Budgets go by UTC."),
  );
}

function sharedRow(limit) {
  const name = [OTHERS, html("div", {}, hint("all unlisted tenants together"))];
  return [name, [], [], [], limitLines(limit), [], [], [], []];
}

function tenantRow(use) {
  const { tenant, limit } = use;
  const cores = use.mean_millicores.slice(firstSlot).map((millicores) => millicores / 1e3);
  const reasons = Object.entries(use.refused).sort(([, a], [, b]) => b - a);
  const shown = (figure) => (day.missing_cells.length === 0 ? figure : figure.startsWith("<") ? "> 0" : `≥ ${figure}`);
  const ownQuota = isListed(use) ? (limit.max_cores ?? null) : null;
  return [
    action({ list: "running", tenant }, tenant),
    shown(count(use.running)),
    shown(number(use.millicores / 1e3)),
    shown(number(use.kbps / 1e6)),
    isListed(use) ? limitLines(limit) : hint(limit ? `shares those of ${OTHERS}` : "none"),
    cores.length === 0
      ? hint("too many tenants")
      : [
          bars("spark", `The cores of ${tenant} over the last day`, cores, { limit: ownQuota }),
          hint(`top 5-min mean ${shown(number(Math.max(...cores)))}`),
        ],
    shown(count(use.admitted)),
    reasons.length === 0
      ? shown("0")
      : reasons.map(([reason, times]) =>
          html(
            "span",
            { class: "reason" },
            action({ list: "refused", tenant, reason }, `${shown(count(times))} ${reason}`),
          ),
        ),
    shown(dollars(use.usd)),
  ];
}

function limitLines(limit) {
  const settings = SETTINGS.filter((field) => field in limit).map((field) => `${field} ${number(limit[field])}`);
  if (limit.preemptible) settings.push("preemptible");
  if ("parent" in limit) settings.unshift(`under ${limit.parent}`);
  return [
    QUOTAS.filter(([field]) => field in limit).map(([, kind, words]) => quotaLine(`${kind}:${limit.name}`, words)),
    Object.keys(limit.max_resources ?? {}).map((name) => quotaLine(`resources.${name}:${limit.name}`, "")),
    Object.keys(limit.guaranteed_cores ?? {}).map((site) =>
      quotaLine(`guaranteed:${site}:${limit.name}`, ` guaranteed at ${site}`),
    ),
    settings.length > 0 ? html("div", {}, hint(settings.join(", "))) : [],
  ];
}

function quotaLine(name, words) {
  const quota = resources.get(name);
  if (!quota) return html("div", {}, hint(`${name} is not among the fullest`));
  const known = quota.figures !== "unknown";
  const used = known ? `${quota.stranded > 0 ? "up to " : ""}${amount(name, quota.reserved)}` : "?";
  const note = caveat(quota) === "closed" ? "" : caveat(quota);
  return html(
    "div",
    { class: "quota" },
    `${used} of ${amount(name, quota.capacity)}${words}`,
    note ? [" ", html("div", { class: "warning hint" }, note)] : [],
    known ? meter(quota.capacity === 0 ? 1 : fillOf(quota)) : [],
  );
}
