// A query's deadline and floor are in its record, and never change. Its speed is read anew each time that it is shown.

import { get } from "./api.js";
import { number } from "./units.js";

/** Short, so that the node says which cell is silent before the page gives up on the node. */
export const CELL_TIMEOUT_S = 2;
/** A browser opens six connections to a node, and the rest of the page needs some. */
const READS_AT_ONCE = 4;
const NOT_ASKING = "its holder asks for no spare";

export const queryPath = (id) => `v1/queries/${encodeURIComponent(id)}`;

/** Only full speed reads as 100%, and only a standstill as 0%. */
export const speedText = (share) =>
  `${share === 0 || share === 1 ? 100 * share : Math.min(99, Math.max(1, Math.round(100 * share)))}%`;

/** Of a query that runs. Resolves to null if the cluster cannot say. It claims nothing. */
export function readSpeed(id, floor = 1) {
  return floor === 1 ? { speed: 1 } : get(`${queryPath(id)}/speed?timeout_s=${CELL_TIMEOUT_S}`).catch(() => null);
}

/** Gives each running row its speed `now`. */
export async function addSpeeds(rows) {
  const unread = [...rows];
  async function readSpeeds() {
    for (let row = unread.shift(); row; row = unread.shift()) row.now = await readSpeed(row.id, row.floor);
  }
  await Promise.all(Array.from({ length: READS_AT_ONCE }, readSpeeds));
}

/** Its arrival is not recorded, so a running query that waited was late before this says so. */
export const isLate = ({ time, finish_within_s: withinS }) => Date.now() - Date.parse(time) > 1000 * withinS;

export const slowedBy = (now) => (!now || now.speed === 1 ? "" : (now.limited_by ?? NOT_ASKING));

export function termsSentence({ deadline, floor = 1, preemptible }) {
  const within = deadline ? `It is to finish within ${number(deadline.finish_within_s)} s of its arrival. ` : "";
  if (preemptible) {
    const fate = preemptible.can_slow ? "slowed" : "stopped";
    return `${within}It is preemptible, so it runs on spare alone, and is ${fate} when that is taken back.`;
  }
  const reserved =
    floor === 0
      ? "It has no floor, so it runs on spare alone, and gives up once even full speed would be late."
      : `Its floor is ${speedText(floor)} of full speed.`;
  return within + reserved;
}

export function speedSentence(now) {
  if (!now) return "Its present speed could not be read.";
  if (now.speed === 1) return "It may now run at full speed.";
  const cause = now.limited_by
    ? `. It is slowed by ${now.limited_by}, which offers it no more spare`
    : `, since ${NOT_ASKING}`;
  return `It may now run at ${speedText(now.speed)}${cause}.`;
}
