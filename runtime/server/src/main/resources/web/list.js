import { get, hasToken, poll } from "./api.js";
import { action, byId, html, render, table } from "./dom.js";
import { isDown } from "./map.js";
import { addSpeeds, isLate, slowedBy, speedText } from "./pace.js";
import { showTally } from "./tally.js";
import { clock, dollars, number } from "./units.js";

const PERIOD_MS = 3000;
const PAGE_ROWS = 20;
const FIELDS = ["tenant", "site", "reason"];
const GONE = { running: "ended", waiting: "no longer waits" };
const TIME_HEADINGS = { running: "admitted", waiting: "since", refused: "refused" };

const form = byId("filters");
let span = {};
/** The list as last asked for. Typing changes nothing until the form is sent. */
let shown = { filter: chosen(), rows: [], next: null, pages: 0 };

// A list that is being read further down, or worked through by keyboard, must not shift.
const isHeld = () => shown.pages > 1 || (shown.pages === 1 && byId("list").matches(":focus-within"));
const spanOf = ({ from, to }) => `${clock(from)} ${to ? `to ${clock(to)}` : "on"}`;
const refresh = poll(() => (isHeld() ? recheck() : load(null)), PERIOD_MS, { backOff: 10 });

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
  showTally(shown.filter);
  refresh();
}

async function load(cursor) {
  const own = shown;
  const pages = own.pages;
  const page = await ask({ ...own.filter, limit: PAGE_ROWS, ...(cursor ? { cursor } : {}) });
  if (own.filter.state === "running") await addSpeeds(page.queries ?? []);
  if (own !== shown || own.pages !== pages || (!cursor && isHeld())) return;
  if (page.failure) {
    shown = { ...own, rows: [], next: null, pages: 0 };
    draw(page.failure.message, true);
    return;
  }
  Object.assign(own, {
    rows: [...(cursor ? own.rows : []), ...page.queries],
    next: page.next,
    pages: cursor ? pages + 1 : 1,
    missing: [...new Set([...(cursor ? own.missing : []), ...page.missing_cells])],
    loadedAt: cursor ? own.loadedAt : Date.now(),
  });
  drawWithNotes();
}

function ask(parameters) {
  return get(`v1/queries?${new URLSearchParams(parameters)}`).catch((failure) => ({ failure }));
}

/** Marks the rows of a held list that have left their state. The oldest come first, so the rest are on one long page. */
async function recheck() {
  const own = shown;
  const { filter, rows } = own;
  if (filter.state in GONE) {
    const limit = rows.length + PAGE_ROWS;
    const page = await ask({ ...filter, limit });
    const ids = new Set(rows.map(({ id }) => id));
    if (filter.state === "running") await addSpeeds(page.queries?.filter(({ id }) => ids.has(id)) ?? []);
    if (own !== shown || own.rows !== rows) return;
    const sure = page.missing_cells?.length === 0 && (!page.next || page.queries.length === limit);
    const present = new Map(page.queries?.map((row) => [row.id, row]));
    own.rows = rows.map((row) => present.get(row.id) ?? { ...row, gone: sure ? GONE[filter.state] : "no news" });
  }
  drawWithNotes();
}

function drawWithNotes() {
  const { filter, missing, pages, loadedAt } = shown;
  const cure = pages > 1 ? "Press Filter" : "Leave the list";
  const notes = [
    filter.from ? `From ${spanOf(filter)}.` : "",
    missing.length > 0 ? `Left out, since no answer came: ${missing.join(", ")}.` : "",
    isHeld() ? `Nothing is added since ${clock(loadedAt)}. ${cure} to follow it again.` : `As of ${clock(loadedAt)}.`,
  ];
  draw(notes.join(" ").trim(), missing.length > 0);
}

function draw(note, troubled = false) {
  const { filter, rows, next, pages } = shown;
  const running = filter.state === "running";
  const row = ({ id, tenant, time, cores, sites, usd, reason, blocked_by: blockers, gone }) => [
    [action({ find: id }, id), gone ? [" ", html("b", { class: "warning" }, gone)] : []],
    tenant,
    time ? clock(time) : "?",
    number(cores),
    [few(sites), running && !gone ? downAmong(sites) : []],
    ...(running ? [dollars(usd)] : [reason ?? "", few(blockers)]),
  ];
  const headings = ["ID", "tenant", TIME_HEADINGS[filter.state], "cores>"];
  headings.push(...(running ? ["works at", "bill>"] : ["data at", "reason", "in the way"]));
  const timed = rows.some((one) => one.finish_within_s !== undefined || one.floor !== undefined);
  if (timed) headings.push("within>", ...(running ? ["floor>", "speed>", "slowed by"] : []));
  const whose = hasToken() ? ", among those that this token may see" : "";
  const period = filter.from ? `from ${spanOf(filter)}` : "in the last day";
  const when = filter.state === "refused" ? `was refused ${period}` : `is ${filter.state}`;
  const empty = pages === 0 ? "" : next ? "None so far." : `No query that fits the filter ${when}${whose}.`;
  render(byId("list-note"), html("span", { class: troubled ? "warning" : "hint" }, note));
  render(
    byId("list"),
    table(
      headings,
      rows.map((one) => [...row(one), ...(timed ? deadlineCells(one, running) : [])]),
      {
        empty,
        wide: true,
      },
    ),
  );
  byId("more").hidden = !next;
}

/** A row that has left the list shows no speed, since the last one is old. */
function deadlineCells(row, running) {
  const { finish_within_s: withinS, floor = 1, now, gone } = row;
  const within = withinS === undefined ? "–" : `${number(withinS)} s`;
  if (!running) return [within];
  if (gone) return [within, speedText(floor), "", ""];
  const late = isLate(row) ? html("b", { class: "warning" }, "late: ") : [];
  return [[late, within], speedText(floor), now ? speedText(now.speed) : "?", slowedBy(now)];
}

function downAmong(sites) {
  const down = sites.filter(isDown);
  return down.length > 0 ? html("span", { class: "warning" }, ` (down: ${down.join(", ")})`) : [];
}

const few = (names) =>
  names.length > 4 ? `${names.slice(0, 3).join(", ")} and ${names.length - 3} more` : names.join(", ");
