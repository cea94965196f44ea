import { get } from "./api.js";
import { byId } from "./dom.js";
import { showEstate } from "./map.js";
import { showRates } from "./rates.js";
import "./search.js";
import { showTables } from "./tables.js";
import { isLink, isQuota } from "./units.js";

const PERIOD_MS = 1000;

let topology = null;
let knownCapacities = "";

async function refresh() {
  const view = await get("/v1/capacity");
  const sites = view.resources.filter(({ name }) => !isLink(name) && !isQuota(name));
  const capacities = view.resources.map(({ capacity }) => capacity).join();
  if (capacities !== knownCapacities) topology = (await get("/v1/topology")).topology;
  knownCapacities = capacities;
  showEstate(topology, view.resources);
  showRates(view.cells, performance.now());
  showTables(view);
  const up = (things) => `${things.filter((thing) => thing.reachable).length} of ${things.length}`;
  return `${up(sites)} sites and ${up(view.cells)} cells answer.`;
}

async function keepFresh() {
  try {
    byId("status").textContent = await refresh();
    document.body.classList.remove("stale");
  } catch (failure) {
    byId("status").textContent = `Not up to date: ${failure.message}`;
    document.body.classList.add("stale");
  }
  setTimeout(keepFresh, PERIOD_MS);
}

keepFresh();
