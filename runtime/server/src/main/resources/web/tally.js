// Counts a span's refusals by tenant. The cells count only by slots of five minutes, so this reads the list itself.

import { get } from "./api.js";
import { action } from "./dom.js";
import { count, sum } from "./units.js";

const PAGE_ROWS = 1000;
const MOST_PAGES = 20;
const MOST_TENANTS = 12;

/** Resolves to what to show. A count that may lack some is marked as such. */
export async function tallyRefusals(filter) {
  const byTenant = new Map();
  const parameters = new URLSearchParams({ ...filter, limit: PAGE_ROWS });
  let [more, partial] = [true, false];
  for (let pages = 0; more && pages < MOST_PAGES; pages++) {
    const page = await get(`v1/queries?${parameters}`).catch(() => null);
    if (!page) break;
    for (const { tenant } of page.queries) byTenant.set(tenant, (byTenant.get(tenant) ?? 0) + 1);
    partial ||= page.missing_cells.length > 0;
    more = Boolean(page.next);
    parameters.set("cursor", page.next);
  }
  if (byTenant.size === 0) return [];
  const { state: list, ...fields } = filter;
  const most = [...byTenant].sort(([, a], [, b]) => b - a).slice(0, MOST_TENANTS);
  return [
    `${more || partial ? "At least " : ""}${count(sum([...byTenant.values()]))} refused:`,
    most.map(([tenant, times]) => [" ", action({ list, ...fields, tenant }, `${tenant} (${count(times)})`)]),
    byTenant.size > MOST_TENANTS ? ` and ${count(byTenant.size - MOST_TENANTS)} more tenants` : [],
  ];
}
