import { byId, html, render, table } from "./dom.js";
import { amount, caveat, count, fillOf, fillText, number } from "./units.js";

const MOST_ROWS = 8;

export function showTables({ cells, resources, problems }) {
  showProblems(problems);
  render(byId("cells"), table(["cell", "leader", "replicas", "running>", "waiting>"], cells.map(cellRow)));
  const rank = (resource) => (resource.figures === "unknown" ? -1 : fillOf(resource));
  render(byId("fullest"), resourceTable(resources.toSorted((a, b) => rank(b) - rank(a)).slice(0, MOST_ROWS)));
}

export function resourceTable(resources) {
  const row = (resource) => {
    const known = resource.figures !== "unknown";
    return [
      [resource.name, caveat(resource) ? [" ", html("div", { class: "warning hint" }, caveat(resource))] : []],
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

function cellRow({ name, fenced, reachable, leader, replicas, live, waiting }) {
  if (!reachable) return [name, html("span", { class: "rejected" }, fenced ? "fenced" : "unreachable"), "?", "?", "?"];
  const up = replicas.filter(({ state }) => state === "up").length;
  const health = html("span", { class: up < replicas.length ? "rejected" : "admitted" }, `${up} of ${replicas.length}`);
  return [name, leader, replicas.length > 0 ? health : "?", count(live), count(waiting)];
}
