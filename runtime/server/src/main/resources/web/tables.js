import { byId, hint, html, render, table } from "./dom.js";
import { amount, caveat, count, fillOf, fillText, isLink, isQuota, number, sum } from "./units.js";

const MOST_ROWS = 8;
/** A limit that was removed stays a resource, with this capacity. */
const LIFTED_QUOTA = 2 ** 55;

export const isLimited = ({ capacity }) => capacity < LIFTED_QUOTA;

export function showTables({ cells, resources, loans, problems }) {
  showProblems(problems);
  render(byId("cells"), table(["cell", "leader", "replicas", "running>", "waiting>"], cells.map(cellRow)));
  const rank = (resource) => (resource.figures === "unknown" ? -1 : fillOf(resource));
  const limited = resources.filter(isLimited);
  render(byId("fullest"), resourceTable(limited.sort((a, b) => rank(b) - rank(a)).slice(0, MOST_ROWS)));
  showIdle(resources.filter(({ stranded, held }) => stranded > 0 || held > 0));
  const empty = cells.every((cell) => cell.reachable)
    ? "Nothing is on loan."
    : "The cells that answer know of no loans.";
  render(byId("loans"), table(["borrower", "compute>", "bandwidth>", ""], loanRows(cells, loans), { empty }));
}

export function resourceTable(resources) {
  const row = (resource) => {
    const known = resource.figures !== "unknown";
    return [
      [resource.name, caveat(resource) ? [" ", html("span", { class: "warning" }, caveat(resource))] : []],
      fillText(resource),
      known ? amount(resource.name, resource.reserved) : "?",
      known ? number(resource.price) : "?",
    ];
  };
  return table(["resource", "fill>", "reserved>", "price>"], resources.map(row));
}

function showProblems(problems) {
  byId("problems").hidden = problems.length === 0;
  const items = problems.slice(0, 2 * MOST_ROWS).map(({ message }) => html("li", {}, message));
  const rest = problems.length - items.length;
  render(byId("problems"), html("ul", {}, items, rest > 0 ? html("li", {}, `And ${rest} more.`) : []));
}

function showIdle(resources) {
  byId("idle").hidden = resources.length === 0;
  const share = ({ stranded, held, capacity }) => (stranded + held) / Math.max(1, capacity);
  const rows = resources
    .sort((a, b) => share(b) - share(a))
    .slice(0, MOST_ROWS)
    .map(({ name, stranded, held }) => [name, ...[stranded, held].map((part) => (part > 0 ? amount(name, part) : ""))]);
  const rest = resources.length - rows.length;
  render(
    byId("idle"),
    html("h2", {}, "Stranded or held"),
    table(["resource", "with a silent cell>", "for waiting queries>"], rows),
    rest > 0 ? hint(`And ${rest} more.`) : [],
  );
}

function cellRow({ name, fenced, reachable, leader, replicas, live, waiting }) {
  if (!reachable) return [name, html("span", { class: "rejected" }, fenced ? "fenced" : "unreachable"), "?", "?", "?"];
  const up = replicas.filter(({ state }) => state === "up").length;
  const health = html("span", { class: up < replicas.length ? "rejected" : "admitted" }, `${up} of ${replicas.length}`);
  return [name, leader, replicas.length > 0 ? health : "?", count(live), count(waiting)];
}

function loanRows(cells, loans) {
  const silent = new Set(cells.filter((cell) => !cell.reachable).map((cell) => cell.name));
  const total = (held) => sum(held.map((loan) => loan.amount));
  return cells.flatMap(({ name }) => {
    const held = loans.filter((loan) => loan.borrower === name && !isQuota(loan.resource));
    const kbps = total(held.filter((loan) => isLink(loan.resource)));
    const note = silent.has(name) ? "stranded" : held.some((loan) => silent.has(loan.owner)) ? "partly cut off" : "";
    const amounts = [`${number((total(held) - kbps) / 1e3)} cores`, `${number(kbps / 1e6)} Gbit/s`];
    return held.length === 0 ? [] : [[name, ...amounts, html("span", { class: "warning" }, note)]];
  });
}
