// The data, and the top of the report: the plain answer, the reasons and the changes.
// biome-ignore-all lint/correctness/noUnusedVariables: page.js follows in the same script, and uses these.

/** @typedef {{queries: number, refused: number, value: number, refused_value: number, usd: number}} Count */
/** @typedef {{name: string, link: boolean, capacity: number, fills: number[], prices: number[]}} Track */
/** @typedef {{name: string, kind: string, capacity: number, refused: number, blame: number, needed: number}} Obstacle */
/** @typedef {{name: string, color: string, summary: any, upkeep_usd_per_day: number, reasons: any[], obstacles: Obstacle[], periods: Count[], sizes: Object<string, Count>, tenants: Object<string, Count>[], tracks: Track[]}} Run */

/** @type {(id: string) => any} */
const byId = (id) => document.getElementById(id);

/** @type {{title: string, periods: Periods, runs: Run[], baseline: string, trial: any, changes: any[], trade_off: any[], bound?: any}} */
const {
  title,
  periods,
  runs,
  baseline,
  trial,
  changes,
  trade_off: tradeOff,
  bound,
} = JSON.parse(byId("data").textContent);
for (const [index, run] of runs.entries()) run.color = `var(--run-${index % 6})`;
const [subject] = runs;
const today = runs.find((run) => run.name === baseline) ?? subject;

/** A shorter trace says nothing of a month, so its bill is given as it is. */
const MONTHLY = periods.span_s >= 60;
const BILL_DAYS = MONTHLY ? 30 : periods.span_s / 86400;
const BILL_TERM = MONTHLY ? "a month" : "for the trace";

const REASONS = {
  congested: "It fitted, but would have crowded out more than it is worth",
  no_capacity: "There was no room at that moment",
  never_fits: "It is too large even for an idle estate",
  over_quota: "Its tenant's quota was too small or used up",
  over_budget: "Moving its data would cost more than its max_usd",
  unreachable: "A site that it needs did not answer",
};

/** A summary is the run's own, or else that of a trial of a change. @type {(summary: any, run: Run) => number} */
function bill(summary, run) {
  const spanS = summary === run.summary ? periods.span_s : trial.span_s;
  return (MONTHLY ? (summary.usd * 86400 * 30) / spanS : summary.usd) + BILL_DAYS * run.upkeep_usd_per_day;
}

/** @type {(obstacle: {name: string, kind: string}) => string} */
function placeName({ name, kind }) {
  if (kind === "QUOTA") return `quota ${name}`;
  return kind === "LINK" ? `link ${name.replace("<>", " – ")}` : `site ${name}`;
}

/** @type {(run: Run) => string} */
function runTitle(run) {
  if (!bound) return run === subject ? "Edited" : "As it is";
  if (run.name === "tollgate") return "With Tollgate";
  return run === today ? `Today (“${run.name}”)` : `With “${run.name}”`;
}

function showAnswer() {
  const sites = subject.tracks.filter((track) => !track.link).length;
  const span = clock(periods, periods.span_s);
  document.title = `Tollgate replay: ${title}`;
  byId("about").textContent =
    `Tollgate replay of ${title}: ${number(subject.summary.queries)} queries over ${span}, on ${sites} sites`;
  const [now, then] = [today, subject].map((run) => run.summary);
  const saved = bill(now, today) - bill(then, subject);
  const money =
    Math.abs(saved) < 0.005
      ? "at the same bill"
      : `for ${dollars(Math.abs(saved))} ${saved > 0 ? "less" : "more"} ${BILL_TERM}`;
  const refuses = `${runTitle(subject)}, ${percent(then.refused_percent)} of queries are refused`;
  byId("headline").textContent =
    today === subject ? `${refuses}.` : `${refuses}, against ${percent(now.refused_percent)} today, ${money}.`;

  const figure = (value, label) => html("p", {}, html("b", {}, value), label);
  byId("answer").append(
    ...[...new Set([today, subject])].map((run) =>
      html(
        "div",
        { class: "card", style: `border-top-color:${run.color}` },
        html("h2", {}, runTitle(run)),
        figure(percent(run.summary.refused_percent), "refused"),
        figure(percent(run.summary.work_percent), "of the work done"),
        figure(dollars(bill(run.summary, run)), `for transfers ${BILL_TERM}`),
      ),
    ),
  );
  byId("caveat").textContent = [
    bound && today !== subject ? `Today's way of running is taken to be “${today.name}”. ${explain(today.name)}` : "",
    "Each query counts by its value, and work is cores times running time.",
    MONTHLY ? `A month is 30 days of traffic like these ${span}.` : "",
  ].join(" ");
}

function showReasons() {
  const refused = subject.summary.queries - subject.summary.admitted;
  if (!refused) {
    byId("reasons").append(html("p", {}, "None is refused."));
    return;
  }
  const items = subject.reasons.map(({ name, refused: count, example }) =>
    html(
      "li",
      {},
      html("b", {}, `${percent((100 * count) / refused)}: ${REASONS[name] ?? name}.`),
      html("p", { class: "note" }, `${number(count)} refused as ${name}. The first was told: ${example}`),
    ),
  );
  const worst = subject.obstacles.slice(0, 3).map((one) => `the ${placeName(one)}`);
  byId("reasons").append(
    html("ul", {}, ...items),
    worst.length ? html("p", {}, `Most in the way: ${worst.join(", ")}.`) : "",
  );
}

function showChanges() {
  const now = trial.summary;
  const sample = now.queries < subject.summary.queries ? `, on ${number(now.queries)} of the queries` : "";
  const items = changes.map(({ description, summary }) => {
    const more = bill(summary, subject) - bill(now, subject);
    const money = Math.abs(more) < 0.005 ? "the same" : `${dollars(Math.abs(more))} ${more > 0 ? "more" : "less"}`;
    const effect = `Refusals fall from ${percent(now.refused_percent)} to ${percent(summary.refused_percent)}, and ${percent(summary.work_percent)} of the work is done. Transfers cost ${money} ${BILL_TERM}.`;
    return html("li", {}, html("b", {}, `${description}.`), html("p", { class: "note" }, effect));
  });
  const blame = (obstacles) => sum(obstacles.map((one) => one.blame));
  const onLinks = blame(subject.obstacles.filter((one) => one.kind === "LINK")) / blame(subject.obstacles);
  const none =
    now.refused_percent > 0
      ? "No larger site, link or quota, and no wait, cut refusals in a replay."
      : "Nothing is needed.";
  byId("changes").append(
    items.length ? html("ol", {}, ...items) : html("p", {}, none),
    items.length
      ? html(
          "p",
          { class: "note" },
          `Each was replayed alone${sample}. The cost of more servers or bandwidth is not counted.`,
        )
      : "",
    onLinks > 0.25
      ? html(
          "p",
          {},
          `Links are behind ${percent(100 * onLinks)} of the refusals, so copies of the busiest tables may help more still. “tollgate advise” finds them.`,
        )
      : "",
  );
}

function showTradeOff() {
  byId("worth").hidden = !tradeOff.length;
  const point = (label, summary, run) => ({
    label,
    x: bill(summary, run),
    y: summary.refused_percent,
    color: run.color,
  });
  const curve = tradeOff.map(({ admission_usd: usd, summary }) => point(`$${number(usd)}`, summary, subject));
  const marks = [...new Set([subject, today])].map((run) =>
    point(run === subject ? "as set" : "today", run === subject ? trial.summary : run.summary, run),
  );
  byId("trade-off").replaceChildren(scatter(`Refused, by the transfer bill ${BILL_TERM}`, curve, marks));
  const row = (name, summary) => [
    name,
    percent(summary.refused_percent),
    percent(summary.work_percent),
    dollars(bill(summary, subject)),
  ];
  byId("settings").replaceChildren(
    table(
      "Settings of admission_usd",
      ["admission_usd", "Refused", "Work done", `Bill ${BILL_TERM}`],
      [...tradeOff.map((one) => row(number(one.admission_usd), one.summary)), row("as set", trial.summary)],
    ),
  );
}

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
    edited: "Tollgate, on the estate with your changes.",
    "as it is": "Tollgate, on the estate without them.",
    hindsight:
      "No scheduler refuses less, even one that knows every query's real running time and ignores the bill. The gap runs from cheapest to this.",
  })[name] ?? "A variant of Tollgate's prices.";
