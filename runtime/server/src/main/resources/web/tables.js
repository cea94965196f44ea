import { byId, html, table } from "./dom.js";
import { amount, fillOf, isLink, isQuota, number, percent } from "./units.js";

const MOST_ROWS = 8;

export function showTables({ cells, resources, loans }) {
  byId("cells").replaceChildren(table(["cell", "state", "leader", "running", "waiting"], cells.map(cellRow)));
  const fullest = resources.toSorted((a, b) => fillOf(b) - fillOf(a)).slice(0, MOST_ROWS);
  byId("fullest").replaceChildren(table(["resource", "fill", "reserved", "price"], fullest.map(resourceRow)));
  byId("loans").replaceChildren(
    table(["borrower", "compute", "bandwidth"], loanRows(cells, loans), "Nothing is on loan."),
  );
}

function cellRow(cell) {
  const state = cell.fenced ? "fenced" : cell.reachable ? "up" : "unreachable";
  const counts = [cell.live, cell.waiting].map((count) => (cell.reachable ? count.toLocaleString("en") : "?"));
  return [
    cell.name,
    html("span", { class: state === "up" ? "admitted" : "rejected" }, state),
    cell.leader ?? "",
    ...counts,
  ];
}

function resourceRow(resource) {
  return [resource.name, percent(fillOf(resource)), amount(resource.name, resource.reserved), number(resource.price)];
}

function loanRows(cells, loans) {
  const total = (held) => held.reduce((sum, loan) => sum + loan.amount, 0);
  return cells.flatMap(({ name }) => {
    const held = loans.filter((loan) => loan.borrower === name && !isQuota(loan.resource));
    const kbps = total(held.filter((loan) => isLink(loan.resource)));
    return held.length === 0
      ? []
      : [[name, `${number((total(held) - kbps) / 1e3)} cores`, `${number(kbps / 1e6)} Gbit/s`]];
  });
}
