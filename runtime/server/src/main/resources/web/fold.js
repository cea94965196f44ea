import { action } from "./dom.js";

const FIRST_ROWS = 12;

const unfolded = new Set();

document.addEventListener("click", (event) => {
  const name = event.target.dataset?.unfold;
  if (!name) return;
  unfolded.add(name);
  document.dispatchEvent(new Event("unfold"));
});

/** The first rows, or all of them once the reader has asked. */
export const firstRows = (name, rows) => (unfolded.has(name) ? rows : rows.slice(0, FIRST_ROWS));

export const showAll = (name, shown, all) => (shown < all ? action({ unfold: name }, `Show all ${all}`) : []);
