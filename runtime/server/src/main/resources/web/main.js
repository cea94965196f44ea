import { get, poll } from "./api.js";
import "./day.js";
import { byId, html, render } from "./dom.js";
import "./list.js";
import { showLoans } from "./loans.js";
import { showResources, showTopology } from "./map.js";
import { showRates } from "./rates.js";
import "./search.js";
import { showTables } from "./tables.js";
import { showTenantsLimits } from "./tenants.js";
import { showNowTotals } from "./totals.js";
import { clock, duration, isQuota } from "./units.js";

const PERIOD_MS = 1000;
/** A node waits 2 s for a silent cell, and may first finish another reader's round. Past that, it is at fault itself. */
const OVERDUE_MS = 6000;
/** Most changes of the topology change a capacity too, and are then read at once. */
const TOPOLOGY_PERIOD_MS = 30_000;

/** With more tenants, all their quotas would be megabytes each second, so the page asks for the fullest. */
const MANY_TENANTS = 500;

let node = "";
let topology = null;
let knownCapacities = "";
let openSites = new Set();
let fresh = null;
let failure = null;

poll(refresh, PERIOD_MS);
// If the node is lost, the other poll says so.
poll(() => topology && readTopology().catch(() => {}), TOPOLOGY_PERIOD_MS);
setInterval(showFreshness, PERIOD_MS / 2);

// The browser looks for the address's section while the page is still empty.
const first = (event) => new Promise((resolve) => document.addEventListener(event, resolve, { once: true }));
const wanted = byId(location.hash.slice(1));
Promise.all([first("nowdrawn"), first("daydrawn")]).then(
  () => `#${wanted?.id}` === location.hash && wanted.scrollIntoView(),
);

async function refresh() {
  try {
    node ||= (await get("live")).node;
    if (!topology) await readTopology();
    const large = topology.tenants?.length > MANY_TENANTS;
    const view = await get(large ? `v1/capacity?quotas=${MANY_TENANTS}` : "v1/capacity");
    await followTopology(view.resources.filter(({ name }) => !large || !isQuota(name)));
    document.querySelector("main").hidden = false;
    showResources(view.resources);
    showRates(view.cells, performance.now());
    showTables(view);
    showLoans(view);
    showTenantsLimits(topology, view.resources);
    byId("fenced-note").hidden = !view.cells.some((cell) => cell.fenced);
    showNowTotals(view.cells);
    fresh = { atMs: performance.now(), time: Date.now(), summary: summarise(view) };
    failure = null;
    document.dispatchEvent(new Event("nowdrawn"));
  } catch (thrown) {
    failure = thrown;
  }
  showFreshness();
}

async function followTopology(resources) {
  const capacities = resources.map(({ name, capacity }) => `${name} ${capacity}`).join();
  if (knownCapacities && capacities !== knownCapacities) await readTopology();
  knownCapacities = capacities;
}

async function readTopology() {
  const latest = (await get("v1/topology")).topology;
  if (JSON.stringify(latest) !== JSON.stringify(topology)) useTopology(latest);
}

function useTopology(latest) {
  topology = latest;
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
  const unknown = sites.filter(({ figures }) => figures !== "fresh").length;
  const doubt = unknown === 0 ? "" : `No news of ${unknown} ${unknown === 1 ? "site" : "sites"}. `;
  return `${up(sites)} sites and ${up(cells.filter((cell) => !cell.fenced))} cells answer. ${doubt}${wrong}`;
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
