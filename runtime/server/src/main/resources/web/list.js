import { get, poll } from "./api.js";
import { action, byId, html, render, table } from "./dom.js";
import { clock, dollars, number } from "./units.js";

const PERIOD_MS = 3000;
const PAGE_ROWS = 20;
const FIELDS = ["tenant", "site", "reason"];
const TIME_HEADINGS = { running: "admitted", waiting: "since", refused: "refused" };

const form = byId("filters");
let span = {};
/** The list as last asked for. Typing changes nothing until the form is sent. */
let shown = { filter: chosen(), rows: [], next: null, pages: 0 };

// A list that is being read further down, or worked through by keyboard, must not shift.
const refresh = poll(() => (shown.pages > 1 || byId("list").matches(":focus-within") ? null : load(null)), PERIOD_MS, {
  backOff: 10,
});

form.addEventListener("submit", (event) => {
  event.preventDefault();
  start();
});
form.addEventListener("change", (event) => event.target.name === "state" && start());
form.addEventListener("reset", (event) => {
  event.preventDefault();
  choose({ list: form.elements.state.value });
});
byId("more").addEventListener("click", () => load(shown.next));

document.addEventListener("click", (event) => {
  if (!event.target.dataset?.list) return;
  byId("queries").focus();
  choose(event.target.dataset);
  byId("queries").scrollIntoView();
});

function choose({ list, from, to, ...fields }) {
  form.elements.state.value = list;
  for (const field of FIELDS) form.elements[field].value = fields[field] ?? "";
  span = { from, to };
  start();
}

function chosen() {
  const state = form.elements.state.value;
  form.elements.reason.disabled = state === "running";
  const all = { ...Object.fromEntries(new FormData(form)), ...(state === "refused" ? span : {}) };
  return Object.fromEntries(Object.entries(all).flatMap(([name, text]) => (text?.trim() ? [[name, text.trim()]] : [])));
}

function start() {
  shown = { filter: chosen(), rows: [], next: null, pages: 0 };
  draw("Looking…");
  refresh();
}

async function load(cursor) {
  const own = shown;
  const pages = own.pages;
  const parameters = new URLSearchParams({ ...own.filter, limit: PAGE_ROWS, ...(cursor ? { cursor } : {}) });
  const page = await get(`v1/queries?${parameters}`).catch((failure) => ({ failure }));
  if (own !== shown || own.pages !== pages) return;
  if (page.failure) {
    shown = { ...own, rows: [], next: null, pages: 0 };
    draw(page.failure.message, true);
    return;
  }
  Object.assign(own, {
    rows: [...(cursor ? own.rows : []), ...page.queries],
    next: page.next,
    pages: cursor ? pages + 1 : 1,
  });
  const { from, to } = own.filter;
  const notes = [
    from ? `From ${clock(from)} ${to ? `to ${clock(to)}` : "on"}.` : "",
    page.missing_cells.length > 0 ? `Left out, since no answer came: ${page.missing_cells.join(", ")}.` : "",
    own.pages > 1 ? `As of ${clock(Date.now())}. Press Filter to follow the list again.` : "",
  ];
  draw(notes.join(" ").trim(), page.missing_cells.length > 0);
}

function draw(note, troubled = false) {
  const { filter, rows, next, pages } = shown;
  const running = filter.state === "running";
  const row = ({ id, tenant, time, cores, sites, usd, reason, blocked_by: blockers }) => [
    action({ find: id }, id),
    tenant,
    time ? clock(time) : "?",
    number(cores),
    few(sites),
    ...(running ? [dollars(usd)] : [reason ?? "", few(blockers)]),
  ];
  const headings = ["ID", "tenant", TIME_HEADINGS[filter.state], "cores>"];
  headings.push(...(running ? ["works at", "bill>"] : ["data at", "reason", "in the way"]));
  const empty = pages === 0 ? "" : next ? "None so far." : `No query is ${filter.state} that fits the filter.`;
  render(byId("list-note"), html("span", { class: troubled ? "warning" : "hint" }, note));
  render(
    byId("list"),
    table(headings, rows.map(row), {
      empty: filter.state === "refused" ? empty.replace(" is ", " was ") : empty,
      wide: true,
    }),
  );
  byId("more").hidden = !next;
}

const few = (names) =>
  names.length > 4 ? `${names.slice(0, 3).join(", ")} and ${names.length - 3} more` : names.join(", ");
