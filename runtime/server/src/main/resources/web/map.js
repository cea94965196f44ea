import { byId, html, svg } from "./dom.js";
import { layOut } from "./layout.js";
import { amount, fillOf, isLink, isQuota, number, percent } from "./units.js";

const FILL_STEPS = [0.25, 0.5, 0.75, 0.9];
/** Prices span many powers of ten and learn their own scale, so they are shown against the dearest. */
const PRICE_STEPS = [0.001, 0.01, 0.1, 0.5];
/** With more sites than this, idle links fade, so that the busy ones stand out. */
const CROWD = 30;

let shown = null;
let selectedSite = null;
let pointedName = null;
let placement = null;

for (const choice of document.querySelectorAll("input[name=measure]")) choice.addEventListener("change", draw);

// The map is drawn anew each second, which would close a tooltip, and lose a click between its press and its release.
byId("map").addEventListener("pointermove", (event) => {
  pointedName = event.target.closest("[data-name]")?.dataset.name ?? null;
  describePointed();
});

byId("map").addEventListener("pointerdown", (event) => {
  const site = event.target.closest(".site")?.dataset.name ?? null;
  selectedSite = site === selectedSite ? null : site;
  draw();
});

export function showEstate(topology, resources) {
  shown = { layout: layOut(topology.sites), resources: resources.filter((resource) => !isQuota(resource.name)) };
  draw();
}

/** Dims all that the placement does not use. Null shows the whole estate again. */
export function showPlacement(next) {
  placement = next;
  draw();
}

function scale(resources) {
  if (document.querySelector("input[name=measure]:checked").value === "fill") {
    return { steps: FILL_STEPS, read: fillOf, label: percent };
  }
  const dearest = Math.max(Number.MIN_VALUE, ...resources.map((resource) => resource.price));
  return { steps: PRICE_STEPS.map((step) => step * dearest), read: (resource) => resource.price, label: number };
}

function usedByPlacement() {
  const routes = placement.parts.flatMap((part) => [part.route, part.result_route]);
  return new Set(routes.flatMap((route) => [...route, ...route.slice(1).map((to, hop) => `${route[hop]}>${to}`)]));
}

function draw() {
  if (!shown) return;
  const { layout, resources } = shown;
  const { steps, read, label } = scale(resources);
  const used = placement && usedByPlacement();
  const classOf = (resource) => {
    const level = resource.reachable ? `level${steps.filter((step) => read(resource) >= step).length}` : "down";
    const aside = used
      ? !used.has(resource.name)
      : selectedSite && isLink(resource.name) && !resource.name.split(">").includes(selectedSite);
    return aside ? `${level} dim` : level;
  };
  const known = resources.filter((resource) => resource.name.split(">").every((site) => layout.places.has(site)));
  const links = known.filter((resource) => isLink(resource.name) && resource.capacity + resource.reserved > 0);
  const widest = Math.max(1, ...links.map((link) => link.capacity));
  byId("map").setAttribute("viewBox", layout.viewBox);
  byId("map").classList.toggle("crowded", layout.places.size > CROWD && !selectedSite && !placement);
  byId("map").replaceChildren(
    ...layout.regions.map(({ x, y, radius }) => svg("circle", { class: "region", cx: x, cy: y, r: radius })),
    ...links.sort((a, b) => read(a) - read(b)).map((link) => drawLink(link, classOf(link), widest)),
    ...(placement?.parts ?? []).flatMap((part) => [
      ...drawRoute(part.route, "input"),
      ...drawRoute(part.result_route, "output"),
    ]),
    ...layout.regions.map(({ name, x, y, radius }) =>
      svg("text", { class: "region-name", x, y: y - 0.3 * radius }, name),
    ),
    ...known
      .filter((resource) => !isLink(resource.name))
      .map((site) => drawSite(site, classOf(site), label(read(site)))),
  );
  byId("legend").replaceChildren(
    ...[0, ...steps].map((step, level) => html("span", { class: `key level${level}` }, `≥ ${label(step)}`)),
    html("span", { class: "key down" }, "unreachable"),
  );
  describePointed();
}

function describePointed() {
  const pointed = shown?.resources.find(({ name }) => name === pointedName);
  byId("pointed").textContent = pointed ? describe(pointed) : "";
}

function describe({ name, reserved, capacity, healthy, price, owner }) {
  const health = healthy < capacity ? `, ${amount(name, healthy)} healthy` : "";
  return `${name}: ${amount(name, reserved)} of ${amount(name, capacity)}${health}, price ${number(price)}, cell ${owner}`;
}

function drawLink(link, classes, widest) {
  const [from, to] = link.name.split(">").map((site) => shown.layout.places.get(site));
  const half = { x1: from.x, y1: from.y, x2: (from.x + to.x) / 2, y2: (from.y + to.y) / 2 };
  const width = (from.radius / 12) * (1 + (1.6 * link.capacity) / widest);
  return svg("line", { ...half, class: `link ${classes}`, "stroke-width": width, "data-name": link.name });
}

function drawRoute(route, kind) {
  return route.slice(1).map((site, hop) => {
    const [from, to] = [route[hop], site].map((name) => shown.layout.places.get(name));
    const degrees = (Math.atan2(to.y - from.y, to.x - from.x) * 180) / Math.PI;
    const tip = Math.hypot(to.x - from.x, to.y - from.y) - to.radius;
    const arrow = {
      d: `M0 0H${tip}m-12 -7l12 7l-12 7`,
      transform: `translate(${from.x} ${from.y}) rotate(${degrees})`,
    };
    return svg("path", { ...arrow, class: `route ${kind}` });
  });
}

function drawSite(site, classes, reading) {
  const { x, y, radius, state } = shown.layout.places.get(site.name);
  const closed = state === "draining" || state === "retired";
  const works = placement?.parts.some((part) => part.site === site.name) ? " works" : "";
  const roomy = radius >= 24;
  const size = Math.min(15, (3.3 * radius) / Math.max(4, site.name.length));
  return svg(
    "g",
    { class: `site ${classes}${works}${closed ? " closed" : ""}`, "data-name": site.name },
    svg("circle", { cx: x, cy: y, r: radius }),
    svg("text", { x, y: roomy ? y - 7 : y, "font-size": size }, site.name),
    roomy ? svg("text", { x, y: y + 10, "font-size": 12 }, closed ? state : reading) : [],
  );
}
