/**
 * A capacity view of a topology, with most resources lightly used and a few nearly full.
 *
 * @param {{sites: object[], links: object[]}} topology
 */
export function busyView({ sites, links }) {
  const regions = new Map(sites.map((site) => [site.name, site.region]));
  const capacities = [
    ...sites.map((site) => [site.name, site.servers * site.cores_per_server * 1e3]),
    ...links.flatMap(({ a, b, gbps }) => [`${a}>${b}`, `${b}>${a}`].map((name) => [name, gbps * 1e6])),
  ];
  const resources = capacities.map(([name, capacity], index) => {
    const fill = ((index * 0.618) % 1) ** (regions.has(name) ? 0.5 : 3);
    const [reserved, price] = [Math.round(fill * capacity), Math.exp(8 * (fill - 1))];
    const owner = regions.get(name.split(">")[0]);
    return { name, capacity, healthy: capacity, reserved, price, owner, reachable: true, figures: "fresh" };
  });
  const counts = { live: 100, waiting: 0, replicas: [], admitted: 0, rejected: 0 };
  const cells = [...new Set(regions.values())].map((name) => ({
    name,
    reachable: true,
    leader: `${name}-replica-1`,
    ...counts,
  }));
  return { resources, cells, loans: [], problems: [] };
}
