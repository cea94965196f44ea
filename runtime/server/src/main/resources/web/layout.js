// Places the sites, in pixels. Text never shrinks: a crowded or narrow map grows taller instead.

import { untangle } from "./untangle.js";

/** With more sites than this, each gets one line and little space. */
const CROWD = 30;

export const LINE = 15;

const FONT = "600 12px system-ui, sans-serif";
const PADDING = 8;
const GAP = 8;
const WIDEST = 170;
const TITLE = 24;

const ruler = document.createElement("canvas").getContext("2d");

function widthOf(text) {
  ruler.font = FONT;
  return ruler.measureText(text).width;
}

/** Breaks a name after a hyphen if it can, and anywhere if it must. */
function wrap(name, width) {
  if (widthOf(name) <= width) return [name];
  let end = name.length - 1;
  while (end > 1 && widthOf(name.slice(0, end)) > width) end--;
  const joint = name.slice(0, end).search(/[-._][^-._]*$/) + 1;
  const cut = joint > end / 3 ? joint : end;
  return [name.slice(0, cut), ...wrap(name.slice(cut), width)];
}

/** Puts the regions in rows, and each region's sites down the two sides of an oval. */
export function layOut({ sites, links = [] }, width, leastHeight) {
  const crowded = sites.length > CROWD;
  const textWidth = Math.min(WIDEST, width / 2 - 2 * GAP) - 2 * PADDING;
  const boxes = sites.map(({ name, region, state }) => {
    const lines = wrap(name, textWidth);
    const boxWidth = Math.max(crowded ? 0 : 88, ...lines.map((line) => widthOf(line) + 2 * PADDING));
    return { name, region, state, lines, width: boxWidth, height: LINE * (lines.length + (crowded ? 0 : 1)) + PADDING };
  });
  const groups = [...Map.groupBy(boxes, (box) => box.region)];
  const widest = Math.max(...boxes.map((box) => box.width));
  const pitch = Math.max(...boxes.map((box) => box.height)) + (crowded ? GAP : 3 * GAP);
  const fit = Math.floor(width / (2 * widest + (crowded ? 6 : 12) * GAP));
  const columns = Math.max(1, Math.min(fit, Math.ceil(Math.sqrt(groups.length))));
  const rows = Math.ceil(groups.length / columns);
  const cell = width / columns;
  const regions = [];
  let top = 0;
  for (let row = 0; row < rows; row++) {
    const members = groups.slice(row * columns, (row + 1) * columns);
    const deepest = Math.max(...members.map(([, own]) => Math.ceil(own.length / 2)));
    const height = Math.max(leastHeight / rows, TITLE + (deepest + 0.5) * pitch + 2 * GAP);
    for (const [column, [name, own]] of members.entries()) {
      const left = (width - members.length * cell) / 2 + column * cell;
      const inset = columns === 1 ? 0 : GAP / 2;
      const area = { x: left + inset, y: top + GAP / 2, width: cell - 2 * inset, height: height - GAP };
      regions.push({ name, ...area, title: wrap(name, area.width - 3 * PADDING) });
      seat(own, area, widest, regions.length % 2 ? 1 : -1);
    }
    top += height;
  }
  const places = new Map(boxes.map((box) => [box.name, box]));
  untangle(
    groups.map(([, own]) => own),
    links.map(({ a, b }) => [places.get(a), places.get(b)]),
  );
  return { width, height: top, crowded, regions, places };
}

/** One side sits higher than the other, and each leans, so that few sites fall in one line and hide a link. */
function seat(boxes, area, widest, tilt) {
  const centre = { x: area.x + area.width / 2, y: area.y + TITLE + (area.height - TITLE) / 2 };
  const right = Math.ceil(boxes.length / 2);
  const step = (area.height - TITLE) / (right + 0.5);
  const inner = widest / 2 + GAP / 2;
  const outer = Math.max(inner, Math.min(area.width / 2 - widest / 2 - GAP, 0.45 * area.height));
  for (const [index, box] of boxes.entries()) {
    const side = index < right ? 1 : -1;
    const fellows = side === 1 ? right : boxes.length - right;
    const row = side * ((side === 1 ? index : index - right) - (fellows - 1) / 2);
    const bulge = Math.cos((Math.PI * (row + 0.3 * side * tilt)) / (right + 1));
    const alone = boxes.length === 1;
    box.x = centre.x + (alone ? 0 : side * (inner + (outer - inner) * bulge));
    box.y = centre.y + (alone ? 0 : step * (row + 0.24 * side * tilt));
  }
}
