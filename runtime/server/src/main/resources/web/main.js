import { get, poll } from "./api.js";
import { useQuotas } from "./day.js";
import { byId, html, render } from "./dom.js";
import "./list.js";
import { showResources, showTopology } from "./map.js";
import { showRates } from "./rates.js";
import "./search.js";
import { isLimited, showTables } from "./tables.js";
import { showNowTotals } from "./totals.js";
import { clock, duration, isQuota } from "./units.js";

const PERIOD_MS = 1000;
/** A node waits 2 s for a silent cell. After a longer silence than that and a period, the node itself is at fault. */
const OVERDUE_MS = 4000;

let node = "";
let knownCapacities = "";
let openSites = new Set();
let fresh = null;
let failure = null;

poll(refresh, PERIOD_MS);
setInterval(showFreshness, PERIOD_MS / 2);

async function refresh() {
  try {
    node ||= (await get("live")).node;
    const view = await get("v1/capacity");
    const capacities = view.resources.map(({ capacity }) => capacity).join();
    if (capacities !== knownCapacities) useTopology((await get("v1/topology")).topology);
    knownCapacities = capacities;
    document.querySelector("main").hidden = false;
    showResources(view.resources);
    showRates(view.cells, performance.now());
    showTables(view);
    useQuotas(view.resources.filter((resource) => isQuota(resource.name) && isLimited(resource)));
    showNowTotals(view.cells);
    fresh = { atMs: performance.now(), time: Date.now(), summary: summarise(view) };
    failure = null;
  } catch (thrown) {
    failure = thrown;
  }
  showFreshness();
}

function useTopology(topology) {
  showTopology(topology);
  openSites = new Set(topology.sites.filter(({ state }) => state !== "retired").map(({ name }) => name));
  render(
    byId("site-names"),
    topology.sites.map(({ name }) => html("option", { value: name })),
  );
}

function summarise({ resources, cells, problems }) {
  const sites = resources.filter(({ name }) => openSites.has(name));
  const up = (things) => `${things.filter((thing) => thing.reachable).length} of ${things.length}`;
  const wrong = problems.length === 1 ? "1 problem." : `${problems.length || "No"} problems.`;
  return `${up(sites)} sites and ${up(cells.filter((cell) => !cell.fenced))} cells answer. ${wrong}`;
}

/** It runs by the clock, since a request to a node that is paused neither succeeds nor fails. */
function showFreshness() {
  const ageMs = fresh ? performance.now() - fresh.atMs : 0;
  const stale = Boolean(fresh) && (Boolean(failure) || ageMs > OVERDUE_MS);
  const cause = failure?.status ? failure.message : `This page's node, ${node}, does not answer.`;
  document.body.classList.toggle("stale", stale);
  render(byId("status"), stale ? "Not up to date." : (fresh?.summary ?? failure?.message ?? "Connecting…"));
  byId("stale").hidden = !stale;
  if (stale)
    render(byId("stale"), `${cause} What follows is from ${clock(fresh.time)}, ${duration(ageMs / 1000)} ago.`);
}
