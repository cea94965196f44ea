// Swaps sites within their regions, so that links are short and few pass behind a site that they do not join.

/** A link that hides behind a site is as bad as one this many pixels longer. */
const HIDDEN = 600;
/** The search for hidden links looks at every site for every link, so a large estate goes by length alone. */
const MOST_PAIRS = 2500;
const MOST_IN_A_REGION = 16;
const ROUNDS = 4;

function hides(box, from, to) {
  if (box === from || box === to) return false;
  const [dx, dy] = [to.x - from.x, to.y - from.y];
  const along = ((box.x - from.x) * dx + (box.y - from.y) * dy) / (dx * dx + dy * dy);
  const across = Math.abs((box.x - from.x) * dy - (box.y - from.y) * dx);
  return along > 0 && along < 1 && across < (box.width * Math.abs(dy) + box.height * Math.abs(dx)) / 2;
}

function swap(one, other) {
  [one.x, other.x, one.y, other.y] = [other.x, one.x, other.y, one.y];
}

/** Moves the boxes of `groups`. Each link is a pair of boxes. */
export function untangle(groups, links) {
  const boxes = groups.flat();
  const careful = boxes.length * links.length <= MOST_PAIRS;
  const linksOf = new Map(boxes.map((box) => [box, []]));
  for (const link of links) for (const end of link) linksOf.get(end).push(link);
  const costOf = ([from, to]) =>
    Math.hypot(to.x - from.x, to.y - from.y) +
    (careful ? HIDDEN * boxes.filter((box) => hides(box, from, to)).length : 0);
  const pairs = groups
    .filter((own) => own.length <= MOST_IN_A_REGION)
    .flatMap((own) => own.flatMap((one, index) => own.slice(0, index).map((other) => [one, other])));
  for (let round = 0; round < ROUNDS; round++) {
    for (const [one, other] of pairs) {
      const affected = careful ? links : [...linksOf.get(one), ...linksOf.get(other)];
      const cost = () => affected.reduce((total, link) => total + costOf(link), 0);
      const before = cost();
      swap(one, other);
      if (cost() > before - 1) swap(one, other);
    }
  }
}
