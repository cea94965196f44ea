import { action } from "./dom.js";

const FIRST_ROWS = 12;

const unfolded = new Set();

document.addEventListener("click", (event) => {
  const name = event.target.dataset?.unfold;
  if (!name) return;
  const holder = event.target.parentElement;
  const shownRows = holder.querySelectorAll("tbody tr").length;
  unfolded.add(name);
  document.dispatchEvent(new Event("unfold"));
  // The button is gone, so the focus goes to the row that is now in its place.
  const next = holder.querySelectorAll("tbody tr")[shownRows];
  const target = next?.querySelector("button") ?? Object.assign(holder, { tabIndex: -1 });
  target.focus();
});

/** The first rows, or all of them once the reader has asked. */
export const firstRows = (name, rows) => (unfolded.has(name) ? rows : rows.slice(0, FIRST_ROWS));

export const showAll = (name, shown, all) => (shown < all ? action({ unfold: name }, `Show all ${all}`) : []);
