import { byId, hint, html, render, table } from "./dom.js";
import { amount, duration, isLink, isQuota, namedIn, number, sum } from "./units.js";

const MOST_ROWS = 8;

export function showLoans({ cells, resources, loans }) {
  const silent = new Set(cells.filter((cell) => !cell.reachable).map((cell) => cell.name));
  const empty =
    silent.size === 0 ? "No cores or links are on loan." : "The cells that answer know of no cores or links on loan.";
  const rows = cells.flatMap(({ name }) =>
    loanRows(
      loans.filter((loan) => loan.borrower === name && !isQuota(loan.resource) && !namedIn(loan.resource)),
      silent,
    ),
  );
  render(byId("loans"), table(["borrower", "compute>", "bandwidth>", ""], rows, { empty }));
  showIdle(
    resources.filter(({ stranded, held }) => stranded > 0 || held > 0),
    groupBy(
      loans.filter((loan) => isStranded(loan, silent)),
      (loan) => loan.resource,
    ),
  );
}

const isStranded = (loan, silent) => Boolean(loan.returns) || silent.has(loan.borrower);

function groupBy(things, keyOf) {
  const groups = new Map();
  for (const thing of things) {
    if (!groups.has(keyOf(thing))) groups.set(keyOf(thing), []);
    groups.get(keyOf(thing)).push(thing);
  }
  return groups;
}

/** Loans that are in different states are never added up. */
function loanRows(loans, silent) {
  const total = (some) => sum(some.map((loan) => loan.amount));
  return [...groupBy(loans, (loan) => stateOf(loan, silent))].map(([state, alike]) => {
    const kbps = total(alike.filter((loan) => isLink(loan.resource)));
    const amounts = [`${number((total(alike) - kbps) / 1e3)} cores`, `${number(kbps / 1e6)} Gbit/s`];
    return [alike[0].borrower, ...amounts, html("span", { class: "warning" }, state)];
  });
}

function stateOf(loan, silent) {
  if (isStranded(loan, silent)) return "stranded";
  if (loan.lapsed) return `left of a lapsed loan from ${loan.owner}`;
  if (loan.figures === "old") return `from ${loan.owner}, last heard ${duration(loan.age_s)} ago`;
  return loan.figures === "unknown" ? `from ${loan.owner}, which is silent` : "";
}

/** The links of a large estate must not push its sites out of the table. */
function showIdle(resources, strandedLoans) {
  byId("idle").hidden = resources.length === 0;
  const share = ({ stranded, held, capacity }) => (stranded + held) / Math.max(1, capacity);
  const isSite = ({ name }) => !isLink(name) && !isQuota(name);
  const shown = resources.sort((a, b) => isSite(b) - isSite(a) || share(b) - share(a)).slice(0, MOST_ROWS);
  const row = (name, part, why) => [[name, " ", html("div", { class: "hint" }, why)], amount(name, part)];
  const rows = shown.flatMap(({ name, stranded, held }) => [
    ...(stranded > 0 ? [row(name, stranded, outlook(strandedLoans.get(name) ?? []))] : []),
    ...(held > 0 ? [row(name, held, "held for waiting queries")] : []),
  ]);
  const rest = resources.length - shown.length;
  render(
    byId("idle"),
    html("h2", {}, "Stranded or held"),
    table(["resource", "amount>"], rows),
    rest > 0 ? hint(`And ${rest} more.`) : [],
  );
}

function outlook(loans) {
  const kept = loans.filter(({ amount, returns }) => !returns || amount > returns.lapsing + returns.leased);
  const names = kept.map((loan) => loan.borrower).join(", ");
  if (kept.length > 0 && /^(usd|core-hours)-(day|month):/.test(kept[0].resource))
    return `all back with ${names} or, after a fence, when its period is over`;
  if (kept.length > 1) return `all back once ${names} return or are fenced`;
  if (kept.length === 1) return `all back once ${names} returns or is fenced`;
  const seconds = loans.map(({ returns }) => Math.max(returns.lapses_in_s, returns.leased_for_s));
  return `all back in ${duration(Math.max(1, ...seconds))}`;
}
