// Who was refused during an incident: the total, and each tenant's count.

import { get } from "./api.js";
import { action, byId, html, render } from "./dom.js";
import { clock, count, sum } from "./units.js";

const MOST_PAGES = 20;
const MOST_TENANTS = 20;

let wanted = null;

/** Only a filter with a span of time is counted. */
export async function showTally(filter) {
  wanted = filter;
  byId("tally").hidden = true;
  if (!filter.from) return;
  const { byTenant, whole } = await countByTenant(filter);
  if (wanted !== filter || byTenant.size === 0) return;
  const { state: list, ...fields } = filter;
  const tenants = [...byTenant].sort(([, a], [, b]) => b - a);
  const link = ([tenant, times]) =>
    html("span", { class: "reason" }, action({ list, ...fields, tenant }, `${tenant}: ${count(times)}`));
  render(
    byId("tally"),
    `${whole ? "" : "At least "}${count(sum([...byTenant.values()]))} refused, as of ${clock(Date.now())}. `,
    tenants.slice(0, MOST_TENANTS).map(link),
    tenants.length > MOST_TENANTS ? `And ${count(tenants.length - MOST_TENANTS)} more.` : [],
  );
  byId("tally").hidden = false;
}

async function countByTenant(filter) {
  const byTenant = new Map();
  const parameters = new URLSearchParams({ ...filter, limit: 1000 });
  let whole = true;
  for (let pages = 0; pages < MOST_PAGES && wanted === filter; pages++) {
    const page = await get(`v1/queries?${parameters}`).catch(() => null);
    if (!page) break;
    for (const { tenant } of page.queries) byTenant.set(tenant, (byTenant.get(tenant) ?? 0) + 1);
    whole &&= page.missing_cells.length === 0;
    if (!page.next) return { byTenant, whole };
    parameters.set("cursor", page.next);
  }
  return { byTenant, whole: false };
}
