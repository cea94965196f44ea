const WIDTH = 1000;
const HEIGHT = 800;

/** Each region is turned a little further, so that sites of different regions do not fall in one line. */
const TURN = 0.45;

function onRing(centre, radiusX, radiusY, index, count, turn = 0) {
  const angle = (2 * Math.PI * index) / count - Math.PI / 2 + (count % 2 === 0 ? Math.PI / count : 0) + turn;
  return { x: centre.x + radiusX * Math.cos(angle), y: centre.y + radiusY * Math.sin(angle) };
}

/** Puts the regions on a ring, and each region's sites on a ring of its own, so nothing overlaps at any size. */
export function layOut(sites) {
  const names = [...new Set(sites.map((site) => site.region))];
  const half = Math.sin(Math.PI / Math.max(2, names.length));
  const reach = names.length === 1 ? HEIGHT / 2 : ((HEIGHT / 2) * half) / (1 + half);
  const middle = { x: WIDTH / 2, y: HEIGHT / 2 };
  const spread = names.length === 1 ? 0 : 1;
  const places = new Map();
  const regions = names.map((name, index) => {
    const centre = onRing(middle, spread * (WIDTH / 2 - reach), spread * (HEIGHT / 2 - reach), index, names.length);
    const members = sites.filter((site) => site.region === name);
    const ring = members.length === 1 ? 0 : 0.76 * reach;
    const radius = Math.min(30, 0.22 * reach, (2.5 * reach * 0.76) / members.length);
    for (const [seat, { name: site, state }] of members.entries()) {
      places.set(site, { ...onRing(centre, ring, ring, seat, members.length, TURN * (index + 1)), radius, state });
    }
    return { name, ...centre, radius: reach * 0.98 };
  });
  return { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, regions, places };
}
