import { get, poll } from "./api.js";
import { byId, hint, html, render, table } from "./dom.js";
import { showPlacement } from "./map.js";
import { CELL_TIMEOUT_S, queryPath, readSpeed, speedSentence, termsSentence } from "./pace.js";
import { amount, clock, dollars, duration, number, percent } from "./units.js";

const MOST_PAGES_SEARCHED = 10;
const PERIOD_MS = 1000;
const PASTED_EDGES = /^[\s"'`‘’“”\p{Cf}]+|[\s"'`‘’“”\p{Cf}]+$/gu;
const UNKNOWN_ID =
  "No query has this ID, whether decided or waiting. Check that it is whole, with its @SITE if it has one.";
const WAITS_BECAUSE = {
  no_capacity: "there is no room for it",
  congested: "the room is dearer for now than it is worth",
  unreachable: "something that it needs does not answer",
  over_quota: "its tenant's quota is full",
  not_asked: "its client has stopped asking, so it is given no room",
  over_budget: "its tenant's budget is used up",
};

/** The query that is being followed. `asked` is what its client sent, once that is known. */
let followed = null;

const refresh = poll(look, PERIOD_MS);

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  follow(byId("query-id").value.replace(PASTED_EDGES, ""));
  byId("query").scrollIntoView({ block: "center" });
});

byId("query-id").addEventListener("input", (event) => event.target.value || follow(""));

document.addEventListener("click", (event) => {
  const id = event.target.dataset?.find;
  if (id === undefined) return;
  byId("query-id").value = id;
  follow(id);
  byId(id ? "query" : "query-id").focus();
});

function follow(id) {
  followed = id ? { id, asked: null, settled: false } : null;
  byId("query").hidden = !id;
  if (id) show(id, hint("Looking…"));
  showPlacement(null);
  refresh();
}

async function look() {
  const own = followed;
  if (!own || own.settled) return;
  const path = queryPath(own.id);
  const record = await get(`${path}?peek=true&timeout_s=${CELL_TIMEOUT_S}`).catch((failure) => ({ failure }));
  const decided = record.decision === "admit" || record.decision === "reject";
  if (decided) own.asked ??= await get(`${path}/query?timeout_s=${CELL_TIMEOUT_S}`).catch(() => null);
  if (record.decision === "pending") record.inLine = await placeInLine(own.id);
  if (record.lease?.state === "held") record.now = await readSpeed(own.id, record.placement.floor);
  if (own !== followed) return;
  own.settled = decided && record.lease?.state !== "held";
  show(own.id, explain(record, own.asked));
  showPlacement(record.placement ?? null);
}

/** Its row in the list of waiting queries, which has the reason. */
async function placeInLine(id) {
  const parameters = new URLSearchParams({ state: "waiting", limit: 1000 });
  for (let pages = 0; pages < MOST_PAGES_SEARCHED; pages++) {
    const page = await get(`v1/queries?${parameters}`).catch(() => null);
    const row = page?.queries.find((one) => one.id === id);
    if (row || !page?.next) return row;
    parameters.set("cursor", page.next);
  }
}

function show(id, content) {
  const close = html("button", { type: "button", "data-find": "" }, "Close");
  render(byId("query"), html("div", { class: "spread" }, html("h2", {}, id), close), content);
}

function explain(record, asked) {
  const { failure } = record;
  if (failure) return html("p", { class: "warning" }, failure.status === 404 ? UNKNOWN_ID : failure.message);
  if (record.decision === "pending") return explainWait(record.inLine);
  const summary = asked
    ? `Tenant ${asked.tenant}, value ${number(asked.value)}, planned for ${duration(asked.duration_s)}.`
    : "";
  return [
    record.decision === "admit" ? explainAdmission(record, asked) : explainRefusal(record),
    html("p", { class: "hint" }, summary),
  ];
}

function explainWait(row) {
  if (!row?.reason) return html("p", {}, html("b", {}, "Not decided yet."));
  const { tenant, time, cores, reason, blocked_by: blockers } = row;
  const inTheWay = blockers.length > 0 ? ` In the way: ${blockers.join(", ")}.` : "";
  return [
    html("p", {}, html("b", {}, "Waiting"), ` since ${clock(time)}: ${WAITS_BECAUSE[reason] ?? reason}.${inTheWay}`),
    html("p", { class: "hint" }, `Tenant ${tenant}, ${number(cores)} cores.`),
  ];
}

/** An input with no name is known by where its data is. */
function inputName(asked, index) {
  const input = asked?.inputs[index];
  return input?.name || (input ? `${number(input.gb)} GB at ${input.sites.join(", ")}` : `input ${index + 1}`);
}

function explainAdmission({ placement, lease, now }, asked) {
  const path = (route) => (route.length === 1 ? "stays" : route.join(" → "));
  const held =
    lease.remaining_s > 0
      ? `The lease is held for ${duration(lease.remaining_s)} more.`
      : "The lease has no time left, and ends unless it is renewed.";
  const stop = lease.preempted ? ` It was preempted at ${lease.preempted.at}.` : "";
  const state = lease.state === "held" ? held : `It has ended: ${lease.state}.${stop}`;
  const parts = placement.parts.map((part) => [
    inputName(asked, part.input),
    percent(part.share),
    part.site,
    path(part.route),
    path(part.result_route),
  ]);
  return [
    html(
      "p",
      {},
      html("b", { class: "admitted" }, "Admitted"),
      `, with a transfer bill of ${dollars(placement.usd)}. ${state}`,
    ),
    placement.deadline || placement.preemptible
      ? html("p", {}, termsSentence(placement), lease.state === "held" ? [" ", html("b", {}, speedSentence(now))] : [])
      : [],
    lease.down?.length > 0
      ? html("p", { class: "warning" }, `Down or cut off: ${lease.down.join(", ")}. Its client must move it, or wait.`)
      : [],
    table(["input", "share>", "runs at", "data", "output"], parts),
  ];
}

function explainRefusal({ reason, message, blocked_by: blockers }) {
  const verdict = html("b", { class: "rejected" }, `Refused: ${reason}. `);
  if (reason === "congested") {
    const why = "There was room, but it was being kept for queries that are worth more for their size. ";
    const wanted = blockers.map(({ resource, needed }) => [resource, amount(resource, needed)]);
    return [
      html("p", {}, verdict, why, message),
      table(["in high demand", "this query would have taken"], wanted, { empty: "" }),
    ];
  }
  if (reason === "unreachable") {
    const silent = blockers.map(({ resource }) => [resource]);
    return [html("p", {}, verdict, message), table(["gave no sign of life"], silent, { empty: "" })];
  }
  const rows = blockers.map(({ resource, needed, free }) => [
    resource,
    amount(resource, needed),
    amount(resource, free),
  ]);
  const room = reason === "never_fits" ? "there is in all>" : "was free>";
  return [html("p", {}, verdict, message), table(["in the way", "needed>", room], rows, { empty: "" })];
}
