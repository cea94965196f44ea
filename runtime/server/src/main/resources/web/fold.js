import { action } from "./dom.js";

const FIRST_ROWS = 12;

const unfolded = new Set();

document.addEventListener("click", (event) => {
  const name = event.target.dataset?.unfold;
  if (!name) return;
  const { parentElement: rows } = event.target;
  const place = rows.querySelectorAll("tbody tr").length;
  unfolded.add(name);
  document.dispatchEvent(new Event("unfold"));
  // The button has gone, so the focus moves to the row that took its place.
  const next = rows.querySelector(`tbody tr:nth-child(n + ${place + 1}) button`);
  (next ?? Object.assign(rows, { tabIndex: -1 })).focus();
});

/** The first rows, or all of them once the reader has asked. */
export const firstRows = (name, rows) => (unfolded.has(name) ? rows : rows.slice(0, FIRST_ROWS));

export const showAll = (name, shown, all) => (shown < all ? action({ unfold: name }, `Show all ${all}`) : []);
