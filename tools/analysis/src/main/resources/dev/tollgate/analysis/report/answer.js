// The data, and the top of the report: the plain answer, the reasons and the changes.
// biome-ignore-all lint/correctness/noUnusedVariables: page.js follows in the same script, and uses these.

/** @typedef {{queries: number, refused: number, value: number, refused_value: number, usd: number}} Count */
/** @typedef {{name: string, link: boolean, capacity: number, fills: number[], prices: number[]}} Track */
/** @typedef {{name: string, kind: string, capacity: number, refused: number, blame: number, needed: number}} Obstacle */
/** @typedef {{usd: number, refused_queries_percent: number, refused_percent: number, work_percent: number, overruns: any[]}} Totals */
/** @typedef {{name: string, color: string, summary: any, totals: Totals, admitted_after_end: number, causes: any[], obstacles: Obstacle[], periods: Count[], sizes: Object<string, Count>, tenants: Object<string, Count>[], tracks: Track[]}} Run */

/** @type {(id: string) => any} */
const byId = (id) => document.getElementById(id);

/** @type {{title: string, periods: Periods, traces_per_month?: number, runs: Run[], totals: Totals[], baseline?: string, changes: any, trade_off: any[], bound?: any}} */
const {
  title,
  periods,
  traces_per_month: tracesPerMonth,
  runs,
  totals: runTotals,
  baseline,
  changes,
  trade_off: tradeOff,
  bound,
} = JSON.parse(byId("data").textContent);
for (const [index, run] of runs.entries()) {
  run.color = `var(--run-${index % 6})`;
  run.totals = runTotals[index];
}
const [subject] = runs;
const today = runs.find((run) => run.name === baseline) ?? subject;

const IS_WHAT_IF = baseline === "as it is";

/** In percent of the queries, of their value and of their work, from a summary or from totals. @type {((figures: any) => number)[]} */
const [queriesRefused, valueRefused, workDone] = [
  ({ refused_queries_percent: known, queries, admitted, timeliness }) =>
    known ?? (100 * (timeliness?.missed ?? queries - admitted)) / queries,
  (figures) => figures.timeliness?.missed_percent ?? figures.refused_percent,
  (figures) => (figures.timeliness ?? figures).work_percent,
];

/** With deadlines, every count of refusals also has the queries that gave up or ended late, and the page says so. */
const TIMED = runs.some((run) => run.summary.timeliness);
const [REFUSED, REFUSALS, ADMITTED, DONE] = TIMED
  ? ["missed", "Misses", "on time", "done on time"]
  : ["refused", "Refusals", "admitted", "done"];

const BILL_TERM = tracesPerMonth ? "a month" : "over the trace";

/** Only a budget makes a month's refusals differ from the trace's. */
const MONTH_DIFFERS = runs.some((run) => run.totals.overruns.length);
const REFUSAL_TERM = MONTH_DIFFERS ? " in a month" : "";

const CAUSES = {
  congested: "It fitted, but would have crowded out more than it is worth",
  no_capacity: "There was no room at that moment",
  never_fits: "It cannot be placed even on an idle estate",
  guaranteed_cores: "The cores that it needed stood idle, guaranteed to other tenants",
  over_quota: "Its tenant's quota was too small or used up",
  max_lease_s: "Its lease_s is longer than its tenant's max_lease_s",
  budget: "Its tenant's budget for transfers was too small or spent",
  core_hours: "Its tenant's budget of core-hours was too small or spent",
  max_run_s: "It was stopped at its tenant's max_run_s",
  max_query_usd: "Moving its data would cost more than its tenant's max_query_usd",
  max_usd: "Moving its data would cost more than its max_usd",
  short_of_spare: "It had no floor, and too little spare capacity reached it in time",
  overran: "It had a floor, but started later or ran longer than that allowed for",
  unreachable: "A site, link or cell that it needs did not answer in time",
};

/** @type {(amount: number, one: string, many: string) => string} */
const counted = (amount, one, many) => `${number(amount)} ${amount === 1 ? one : many}`;

const cores = (amount) => counted(amount, "core", "cores");
const gbps = (amount) => `${number(amount)} Gbit/s`;

/** What each kind of obstacle is called, and how its amounts are written. @type {Object<string, [string, Format]>} */
const KINDS = {
  SITE: ["site", cores],
  LINK: ["link", gbps],
  CORE_QUOTA: ["quota of cores of", cores],
  BANDWIDTH_QUOTA: ["quota of bandwidth of", gbps],
  RESOURCE: ["resource", number],
  RESOURCE_QUOTA: ["quota", number],
  RUNNING_QUOTA: ["quota of running queries of", (amount) => `${number(amount)} at once`],
  CORE_HOURS: ["daily core-hours of", (hours) => `${number(hours)} core-hours`],
  DAILY_BUDGET: ["daily budget of", dollars],
  MONTHLY_BUDGET: ["monthly budget of", dollars],
  BILL_CAP: ["max_query_usd of", dollars],
  LEASE_CAP: ["max_lease_s of", (seconds) => `${number(seconds)} s`],
  RUN_CAP: ["max_run_s of", (seconds) => `${number(seconds)} s`],
  GUARANTEES: ["guaranteed cores at", cores],
};

const VALUES_MATTER = runs.some((run) => percent(queriesRefused(run.totals)) !== percent(valueRefused(run.totals)));

/** @type {(summary: any) => string} */
const delays = ({ delayed, queries, mean_delay_s: meanS }) =>
  `${percent((100 * delayed) / queries)} of queries wait over 2 s, for ${number(meanS)} s on average.`;

/** @type {(obstacle: {name: string, kind: string}) => string} */
const placeName = ({ name, kind }) =>
  `${KINDS[kind][0]} ${kind === "LINK" ? name.replace("<>", " – ") : name === "*" ? "the unlisted tenants" : name}`;

/** @type {(run: Run) => string} */
function runTitle(run) {
  if (IS_WHAT_IF) return run === subject ? "Edited" : "As it is";
  if (run.name === "tollgate") return "With Tollgate";
  return run === today ? `Today (“${run.name}”)` : `With “${run.name}”`;
}

function showAnswer() {
  const sites = subject.tracks.filter((track) => !track.link && !track.name.includes("/")).length;
  const span = clock(periods, periods.span_s);
  for (const word of document.querySelectorAll(".refused")) word.textContent = REFUSED;
  byId("refusals").textContent = REFUSALS;
  document.title = `Tollgate replay: ${title}`;
  byId("about").textContent =
    `Tollgate replay of ${title}: ${counted(subject.summary.queries, "query", "queries")}${periods.span_s ? ` over ${span}` : ""}, on ${counted(sites, "site", "sites")}`;
  const [now, then] = [today, subject].map((run) => run.totals);
  const saved = now.usd - then.usd;
  const money =
    Math.abs(saved) < 1e-6
      ? "at the same bill"
      : `for ${dollars(Math.abs(saved))} ${saved > 0 ? "less" : "more"} ${BILL_TERM}`;
  const refusals = `${runTitle(subject)}, ${percent(queriesRefused(then))} of queries are ${REFUSED}${REFUSAL_TERM}`;
  byId("headline").textContent =
    today === subject ? `${refusals}.` : `${refusals}, against ${percent(queriesRefused(now))} today, ${money}.`;

  const figure = (value, label) => html("p", {}, html("b", {}, value), label);
  byId("answer").append(
    ...[...new Set([today, subject])].map((run) =>
      html(
        "div",
        { class: "card", style: `border-top-color:${run.color}` },
        html("h2", {}, runTitle(run)),
        figure(percent(queriesRefused(run.totals)), `of queries ${REFUSED}${REFUSAL_TERM}`),
        VALUES_MATTER ? figure(percent(valueRefused(run.totals)), `of the value ${REFUSED}${REFUSAL_TERM}`) : "",
        figure(percent(workDone(run.totals)), `of the work ${DONE}${REFUSAL_TERM}`),
        figure(dollars(run.totals.usd), `for transfers ${BILL_TERM}`),
      ),
    ),
  );
  byId("caveat").textContent = [
    !IS_WHAT_IF && today !== subject
      ? `Today's way of running is taken to be “${today.name}”. ${explain(today.name)}`
      : "",
    TIMED ? "A query is missed if it is refused, gives up or ends after its deadline." : "",
    "Work is cores times running time.",
    tracesPerMonth
      ? `A month is 30 days of traffic like these ${span}.`
      : "The trace is too short or too uneven to say what a month costs.",
    now.overruns.length || then.overruns.length
      ? "A budget runs out during that month. These figures count what it then refuses, while the details from “Side by side” on are of the trace alone."
      : "",
    subject.summary.delayed ? `${runTitle(subject)}, ${delays(subject.summary)}` : "",
    subject.admitted_after_end
      ? `${number(subject.admitted_after_end)} got in only once the traffic had stopped. If it went on, as many more might be refused.`
      : "",
  ].join(" ");
}

const MOST_OVERRUNS = 5;

/** @type {(overrun: {tenant: string, period: string, budget_usd: number, wanted_usd: number}) => string} */
function describeOverrun({ tenant, period, budget_usd: budget, wanted_usd: wanted }) {
  const [term, kind] = period === "DAY" ? ["day", "DAILY_BUDGET"] : ["month", "MONTHLY_BUDGET"];
  return `The ${placeName({ name: tenant, kind })} runs out: it is ${dollars(budget)}, and this traffic would cost ${dollars(wanted)} a ${term}.`;
}

function showReasons() {
  const refused = sum(subject.causes.map((cause) => cause.refused));
  const { overruns } = subject.totals;
  byId("reasons").append(...overruns.slice(0, MOST_OVERRUNS).map((one) => html("p", {}, describeOverrun(one))));
  if (overruns.length > MOST_OVERRUNS) {
    byId("reasons").append(
      html("p", {}, `${counted(overruns.length - MOST_OVERRUNS, "more budget runs", "more budgets run")} out too.`),
    );
  }
  if (!refused) {
    byId("reasons").append(
      html("p", {}, overruns.length ? `None is ${REFUSED} within the trace.` : `None is ${REFUSED}.`),
    );
    return;
  }
  const items = subject.causes.map(({ name, refused: count, reason, example }) =>
    html(
      "li",
      {},
      html("b", {}, `${percent((100 * count) / refused)}: ${CAUSES[name] ?? name}.`),
      html(
        "p",
        { class: "note" },
        `${number(count)} of ${number(refused)}.${reason ? ` The first was told “${reason}: ${example}”` : ""}`,
      ),
    ),
  );
  const worst = subject.obstacles.slice(0, 3).map((one) => `the ${placeName(one)}`);
  byId("reasons").append(
    html("ul", {}, ...items),
    worst.length ? html("p", {}, `Most in the way: ${worst.join(", ")}.`) : "",
  );
}

/** @type {(trial: {summary: any, totals: Totals, after_end_percent: number}) => string} */
function effect({ summary, totals, after_end_percent: afterEnd }) {
  const now = subject.totals;
  const shift = (figure) => `from ${percent(figure(now))} to ${percent(figure(totals))}`;
  const ofValue = VALUES_MATTER ? `, and ${shift(valueRefused)} of the value` : "";
  const more = totals.usd - now.usd;
  const money = Math.abs(more) < 1e-6 ? "the same" : `${dollars(Math.abs(more))} ${more > 0 ? "more" : "less"}`;
  return [
    `${REFUSALS} go ${shift(queriesRefused)} of queries${ofValue}${REFUSAL_TERM}.`,
    afterEnd
      ? `Some got in only once the traffic had stopped. If it went on, ${percent(valueRefused(totals) + afterEnd)} of the value might be ${REFUSED}.`
      : "",
    `Work ${DONE} goes ${shift(workDone)}.`,
    `Transfers cost ${money} ${BILL_TERM}.`,
    summary.delayed ? delays(summary) : "",
  ].join(" ");
}

function showChanges() {
  const note = (text) => html("p", { class: "note" }, text);
  const section = byId("changes");
  if (changes.best.length) {
    const items = changes.best.map(({ description, trial, smaller_step: step }) =>
      html(
        "li",
        {},
        html("b", {}, `${description}.`),
        note(effect(trial)),
        step ? note(`A smaller step: ${step.description}. ${effect(step.trial)}`) : "",
      ),
    );
    section.append(
      html("ol", {}, ...items),
      note("Each was replayed alone, on the whole trace. The cost of more servers or bandwidth is not counted."),
    );
  } else if (changes.tried.length) {
    const items = changes.tried.map((description) => html("li", { class: "note" }, `${description}.`));
    section.append(
      html("p", {}, `These were tried, and none cut the ${REFUSED} value by more than chance:`),
      html("ul", {}, ...items),
    );
  } else {
    section.append(
      html(
        "p",
        {},
        valueRefused(subject.totals) || subject.causes.length
          ? `No change was tried. See the causes of the ${REFUSALS.toLowerCase()}.`
          : "Nothing is needed.",
      ),
    );
  }
  if (changes.too_short_for_wait) section.append(note("The trace is too short to show whether waiting would help."));
  if (changes.too_short_for_budget) {
    section.append(note("A budget ran out, but the trace is too short to size it. That takes 23 hours of traffic."));
  }
  const links = subject.obstacles.filter((one) => one.kind === "LINK");
  const onLinks = sum(links.map((one) => one.blame)) / sum(subject.periods.map((one) => one.refused_value));
  // A full site has full links out of it, so they are not blamed where the trials find a larger site the best cure.
  if (onLinks > 0.25 && changes.best[0]?.obstacle !== "SITE") {
    const text = `Links are behind ${percent(100 * onLinks)} of the ${REFUSED} value, so copies of the busiest tables may help. “tollgate advise” finds them.`;
    section.append(html("p", {}, text));
  }
}

function showTradeOff() {
  byId("worth").hidden = !tradeOff.length;
  const point = (label, totals, run) => ({ label, x: totals.usd, y: valueRefused(totals), color: run.color });
  const curve = tradeOff.map(({ admission_usd: usd, totals }) => point(`$${number(usd)}`, totals, subject));
  const marks = [point("as set", subject.totals, subject)];
  if (today !== subject) marks.push(point("today", today.totals, today));
  byId("trade-off").replaceChildren(
    [...curve, ...marks].some((one) => one.y > 0)
      ? scatter(`Value ${REFUSED}, by the transfer bill ${BILL_TERM}`, curve, marks)
      : html("p", {}, `No value is ${REFUSED} at any setting.`),
  );
  const row = (name, totals) => [name, percent(valueRefused(totals)), percent(workDone(totals)), dollars(totals.usd)];
  byId("settings").replaceChildren(
    table(
      "Settings of admission_usd",
      ["admission_usd", `Value ${REFUSED}${REFUSAL_TERM}`, `Work ${DONE}`, `Bill ${BILL_TERM}`],
      [...tradeOff.map((one) => row(number(one.admission_usd), one.totals)), row("as set", subject.totals)],
    ),
  );
}

const NO_ADMISSION = "Every query starts at its lowest bill, with no quotas or budgets.";

/** @type {(name: string) => string} */
const explain = (name) =>
  ({
    tollgate:
      "Places each query by prices that follow demand, and refuses those that would crowd out more than they are worth.",
    local:
      "Each table is processed where it is kept, and only joins move data. A query is refused if that place is full.",
    cheapest: "Takes the placement with the lowest transfer bill that fits, first come, first served.",
    balance: "Steers work to the emptier sites and links by a fixed price curve, and admits whatever fits.",
    fixed: "Like balance, but refuses a query whose price is above its value.",
    fair: `${NO_ADMISSION} Those that share a site or link get equal shares of it, or all that they need.`,
    "smallest-first": `${NO_ADMISSION} Sites and links serve first those that need least for their value.`,
    "site-queue": `${NO_ADMISSION} Each waits its turn for room, and then runs at full speed.`,
    edited: "Tollgate, on the estate with your changes.",
    "as it is": "Tollgate, on the estate without them.",
    hindsight:
      "No scheduler refuses less value, even one that knows every query's real running time and ignores the bill. The gap runs from cheapest to this.",
  })[name] ?? "A variant of Tollgate's prices.";
