import { get } from "./api.js";
import { byId, html, table } from "./dom.js";
import { showPlacement } from "./map.js";
import { amount, number, percent } from "./units.js";

let latestSearch = 0;

byId("search").addEventListener("submit", async (event) => {
  event.preventDefault();
  const id = byId("query-id").value.trim();
  const search = ++latestSearch;
  const record = id ? await get(`/v1/queries/${encodeURIComponent(id)}`).catch((failure) => ({ failure })) : {};
  if (search !== latestSearch) return;
  byId("query").hidden = !id;
  byId("query").replaceChildren(html("h2", {}, id), ...(id ? explain(record) : []));
  showPlacement(record.placement ?? null);
});

byId("query-id").addEventListener("input", (event) => event.target.value || byId("search").requestSubmit());

function explain(record) {
  if (record.failure) return [html("p", {}, record.failure.message)];
  if (record.decision === "pending") return [html("p", {}, "It is waiting for a decision.")];
  return record.decision === "admit" ? explainAdmission(record) : explainRefusal(record);
}

function explainAdmission({ placement, cost, threshold, lease }) {
  const path = (route) => (route.length === 1 ? "stays" : route.join(" → "));
  const terms = ` at a cost of ${number(cost)} against a threshold of ${number(threshold)}. The transfer bill is $${number(placement.usd)}, and the lease is ${lease.state}.`;
  const parts = placement.parts.map((part) => [
    part.input,
    percent(part.share),
    part.site,
    path(part.route),
    path(part.result_route),
  ]);
  return [
    html("p", {}, html("b", { class: "admitted" }, "Admitted"), terms),
    table(["input", "share", "runs at", "data", "output"], parts),
  ];
}

function explainRefusal({ reason, message, blocked_by: blockers }) {
  const rows = blockers.map(({ resource, needed, free }) => [
    resource,
    amount(resource, needed),
    amount(resource, free),
  ]);
  return [
    html("p", {}, html("b", { class: "rejected" }, `Refused: ${reason}. `), message),
    table(["in the way", "needed", "free"], rows, ""),
  ];
}
