import { action, byId, html, render, svg } from "./dom.js";
import { LINE, layOut } from "./layout.js";
import { resourceTable } from "./tables.js";
import { amount, caveat, fillOf, fillText, isLink, isQuota, number, percent } from "./units.js";

const FILL_STEPS = [0.25, 0.5, 0.75, 0.9];
/** Prices span many powers of ten and learn their own scale, so they are shown against the dearest. */
const PRICE_STEPS = [0.01, 0.05, 0.2, 0.5];
/** Where even the dearest price is below this, nothing is dear. */
const LEAST_DEAR = 0.1;
const HELP = "Each half of a link is the direction that leaves that site. Pick a site to see only its links.";
const MOVES = { ArrowRight: 1, ArrowDown: 1, ArrowLeft: -1, ArrowUp: -1 };

const map = byId("map");
let topology = null;
let resources = new Map();
let layout = null;
let pickedSite = null;
let pointedName = null;
let tabStop = null;
let placement = null;

const nameAt = (event, selector) => event.target.closest(selector)?.dataset.name ?? null;

for (const choice of document.querySelectorAll("input[name=measure]")) choice.addEventListener("change", draw);

new ResizeObserver(() => layout && layout.width !== map.clientWidth && requestAnimationFrame(arrange)).observe(
  byId("estate"),
);

for (const kind of ["pointermove", "focusin"]) {
  byId("estate").addEventListener(kind, (event) => {
    pointedName = nameAt(event, "[data-name]");
    describePointed();
  });
}

map.addEventListener("click", (event) => pick(nameAt(event, ".site")));

map.addEventListener("keydown", (event) => {
  const site = nameAt(event, ".site");
  if (event.key === "Enter" || event.key === " ") pick(site);
  else if (event.key === "Escape") pick(null);
  else if (event.key in MOVES) {
    const all = [...map.querySelectorAll(".site")];
    const next = all.at((all.indexOf(event.target) + MOVES[event.key]) % all.length);
    tabStop = next.dataset.name;
    draw();
    next.focus();
  } else return;
  event.preventDefault();
});

function pick(site) {
  pickedSite = site === pickedSite ? null : site;
  draw();
}

export function showTopology(latest) {
  topology = latest;
  layout = null;
}

export function showResources(all) {
  resources = new Map(all.filter(({ name }) => !isQuota(name)).map((resource) => [resource.name, resource]));
  if (layout) draw();
  else arrange();
}

/** Whether a site is known to be unreachable, or to have no workers left. */
export function isDown(name) {
  const site = resources.get(name);
  return site?.figures === "fresh" && (!site.reachable || (site.healthy === 0 && site.capacity > 0));
}

/** Dims all that the placement does not use. Null shows the whole estate again. */
export function showPlacement(next) {
  placement = next;
  draw();
}

function arrange() {
  const width = map.clientWidth;
  layout = layOut(topology, width, Math.min(0.72 * width, Math.max(420, window.innerHeight - 290)));
  draw();
}

function scale() {
  if (document.querySelector("input[name=measure]:checked").value === "fill") {
    return { steps: FILL_STEPS, read: fillOf, label: percent };
  }
  const dearest = [...resources.values()].reduce((most, { price }) => Math.max(most, price), LEAST_DEAR);
  return { steps: PRICE_STEPS.map((step) => step * dearest), read: (resource) => resource.price, label: number };
}

function usedByPlacement() {
  const routes = placement.parts.flatMap((part) => [part.route, part.result_route]);
  return new Set(routes.flatMap((route) => [...route, ...route.slice(1).map((to, hop) => `${route[hop]}>${to}`)]));
}

function draw() {
  if (!layout) return;
  const { steps, read, label } = scale();
  const used = placement && usedByPlacement();
  const classOf = (resource) => {
    const level = `level${steps.filter((step) => read(resource) >= step).length}`;
    const state = resource.figures !== "fresh" ? "silent" : resource.reachable ? level : "down";
    const aside = used
      ? !used.has(resource.name)
      : pickedSite && isLink(resource.name) && !resource.name.split(">").includes(pickedSite);
    return aside ? `${state} dim` : state;
  };
  const known = [...resources.values()].filter(({ name }) => name.split(">").every((site) => layout.places.has(site)));
  const links = known.filter((resource) => isLink(resource.name) && resource.capacity + resource.reserved > 0);
  const widest = links.reduce((most, link) => Math.max(most, link.capacity), 1);
  map.setAttribute("viewBox", `0 0 ${layout.width} ${layout.height}`);
  map.setAttribute("height", layout.height);
  map.classList.toggle("crowded", layout.crowded && !pickedSite && !placement);
  const layer = (shapes) => svg("g", {}, shapes);
  render(
    map,
    layer(
      layout.regions.map(({ x, y, width, height }) => svg("rect", { class: "region", x, y, width, height, rx: 12 })),
    ),
    layer(links.sort((a, b) => read(a) - read(b)).map((link) => drawLink(link, classOf(link), widest))),
    layer(
      (placement?.parts ?? []).map((part) => [drawRoute(part.route, "input"), drawRoute(part.result_route, "output")]),
    ),
    layer(layout.regions.map(({ title, x, y }) => drawText("region-name", title, x + 12, y + 16))),
    layer(
      topology.sites
        .filter(({ name }) => resources.has(name))
        .map(({ name }) => resources.get(name))
        .map((site) => drawSite(site, classOf(site), site.figures === "unknown" ? "?" : label(read(site)))),
    ),
  );
  const key = (kind, text) => html("span", { class: `key ${kind}` }, text);
  render(
    byId("legend"),
    key("level0", `< ${label(steps[0])}`),
    steps.map((step, level) => key(`level${level + 1}`, `≥ ${label(step)}`)),
    key("down", "unreachable"),
    key("silent", "its cell is silent"),
  );
  describePointed();
  describePicked(known);
}

function describe(resource) {
  const { name, reserved, healthy, price, owner, figures } = resource;
  if (figures === "unknown") return `${name}: unknown, since its cell ${owner} does not answer`;
  const figure = `${name}: ${amount(name, reserved)} of ${amount(name, healthy)}, ${fillText(resource)} full`;
  return [figure, caveat(resource), `price ${number(price)}`, `cell ${owner}`].filter(Boolean).join(", ");
}

function describePointed() {
  byId("pointed").textContent = resources.has(pointedName) ? describe(resources.get(pointedName)) : HELP;
}

function describePicked(known) {
  const stocks = [...resources.values()].filter(({ name }) => name.startsWith(`${pickedSite}/`));
  const own = [...known.filter(({ name }) => name.split(">").includes(pickedSite)), ...stocks];
  const queries = (state) => [" ", action({ list: state, site: pickedSite }, state)];
  render(
    byId("picked"),
    own.length === 0
      ? []
      : [
          resourceTable(own),
          html("p", {}, `Queries at ${pickedSite}:`, ["running", "waiting", "refused"].map(queries)),
        ],
  );
}

function drawLink(link, classes, widest) {
  const [from, to] = link.name.split(">").map((site) => layout.places.get(site));
  const half = { x1: from.x, y1: from.y, x2: (from.x + to.x) / 2, y2: (from.y + to.y) / 2 };
  const width = (layout.crowded ? 1 : 2) * (1 + (1.6 * link.capacity) / widest);
  return svg("line", { ...half, class: `link ${classes}`, "stroke-width": width, "data-name": link.name });
}

function drawRoute(route, kind) {
  return route.slice(1).map((site, hop) => {
    const [from, to] = [route[hop], site].map((name) => layout.places.get(name));
    if (!from || !to) return [];
    const angle = Math.atan2(to.y - from.y, to.x - from.x);
    const toEdge = Math.min(to.width / 2 / Math.abs(Math.cos(angle)), to.height / 2 / Math.abs(Math.sin(angle)));
    const tip = Math.hypot(to.x - from.x, to.y - from.y) - toEdge - 3;
    const transform = `translate(${from.x} ${from.y}) rotate(${(angle * 180) / Math.PI})`;
    return svg("path", { d: `M0 0H${tip}m-11 -6l11 6l-11 6`, transform, class: `route ${kind}` });
  });
}

function drawText(kind, lines, x, y) {
  return svg(
    "text",
    { class: kind },
    lines.map((line, row) => svg("tspan", { x, y: y + row * LINE }, line)),
  );
}

function drawSite(site, classes, reading) {
  const { x, y, width, height, lines, state } = layout.places.get(site.name);
  const closed = state === "draining" || state === "retired";
  const marks = {
    works: placement?.parts.some((part) => part.site === site.name),
    closed,
    weakened: site.healthy < site.capacity,
  };
  const wrong = caveat({ ...site, stranded: 0 });
  const note = closed ? state : site.figures === "old" ? `about ${reading}` : wrong || reading;
  const first = y - height / 2 + LINE / 2 + 4;
  return svg(
    "g",
    {
      class: ["site", classes, ...Object.keys(marks).filter((mark) => marks[mark])].join(" "),
      "data-name": site.name,
      role: "button",
      tabindex: site.name === (resources.has(tabStop) ? tabStop : topology.sites[0].name) ? 0 : -1,
      "aria-pressed": site.name === pickedSite,
      "aria-label": describe(site),
    },
    svg("rect", { x: x - width / 2, y: y - height / 2, width, height, rx: 9 }),
    drawText("name", lines, x, first),
    layout.crowded ? [] : drawText("note", [note], x, first + lines.length * LINE),
  );
}
