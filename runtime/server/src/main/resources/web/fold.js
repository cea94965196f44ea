import { action } from "./dom.js";

const FIRST_ROWS = 12;

const unfolded = new Set();

document.addEventListener("click", (event) => {
  const name = event.target.dataset?.unfold;
  if (!name) return;
<<<<<<< HEAD
  const { parentElement: rows } = event.target;
  const place = rows.querySelectorAll("tbody tr").length;
||||||| constructed merge base
=======
  const holder = event.target.parentElement;
  const shownRows = holder.querySelectorAll("tbody tr").length;
>>>>>>> 55539368
  unfolded.add(name);
  document.dispatchEvent(new Event("unfold"));
<<<<<<< HEAD
  // The button has gone, so the focus moves to the row that took its place.
  rows.querySelector(`tbody tr:nth-child(n + ${place + 1}) button`)?.focus();
||||||| constructed merge base
=======
  // The button is gone, so the focus goes to the row that is now in its place.
  const next = holder.querySelectorAll("tbody tr")[shownRows];
  const target = next?.querySelector("button") ?? Object.assign(holder, { tabIndex: -1 });
  target.focus();
>>>>>>> 55539368
});

/** The first rows, or all of them once the reader has asked. */
export const firstRows = (name, rows) => (unfolded.has(name) ? rows : rows.slice(0, FIRST_ROWS));

export const showAll = (name, shown, all) => (shown < all ? action({ unfold: name }, `Show all ${all}`) : []);
