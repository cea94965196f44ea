// The report's details.

const GREY = "var(--faint)";
const INK = "var(--ink)";
const MOST_ROWS = 12;
const MOST_TRACKS = 24;

function showPolicies() {
  const worst = most(runs.map((run) => valueRefused(run.summary)));
  const cheapest = runs.find((run) => run.name === "cheapest")?.summary.refused_percent;
  const gap = cheapest - bound?.refused_percent;
  const heads = [
    "Run",
    ...(VALUES_MATTER ? [`Queries ${REFUSED}`] : []),
    `Value ${REFUSED}`,
    `Work ${ADMITTED}`,
    TIMED ? "Value refused" : "Largest 1% admitted",
    "Bill",
    "Median wait",
    "p99 wait",
  ];
  const rows = runs.map(({ name, color, summary, upkeep_usd_per_day: upkeep }) => [
    key(name, color),
    ...(VALUES_MATTER ? [percent(queriesRefused(summary))] : []),
    bar(percent(valueRefused(summary)), valueRefused(summary) / worst, color),
    percent(workDone(summary)),
    percent(TIMED ? summary.refused_percent : summary.largest_admitted_percent),
    dollars((summary.timeliness ?? summary).usd + (upkeep * periods.span_s) / 86400),
    ...[summary.median_wait_s, summary.p99_wait_s].map((waitS) => `${waitS.toFixed(2)} s`),
    ...(gap > 1e-6 ? [`${Math.round((100 * (cheapest - summary.refused_percent)) / gap)}%`] : []),
  ]);
  if (gap > 1e-6) heads.push("Gap closed");
  if (bound) {
    const least = bar(`≥ ${percent(bound.refused_percent)}`, bound.refused_percent / worst, INK);
    rows.push([key("hindsight", INK), ...heads.slice(1).map((head) => (head === `Value ${REFUSED}` ? least : ""))]);
  }
  byId("policies").append(table("The runs side by side", heads, rows));
  const names = [...runs.map((run) => run.name), ...(bound ? ["hindsight"] : [])];
  byId("terms").append(...names.flatMap((name) => [html("dt", {}, name), html("dd", {}, explain(name))]));
}

/** @type {(values: number[]) => number[]} */
function running(values) {
  let total = 0;
  return values.map((value) => (total += value));
}

/** In percent of all the sites' cores, or of all the links. @type {(run: Run, link: boolean) => number[]} */
function overallFills(run, link) {
  const tracks = run.tracks.filter((track) => track.link === link && !track.name.includes("/"));
  const capacity = sum(tracks.map((track) => track.capacity)) || 1;
  return run.periods.map(
    (_, period) => (100 * sum(tracks.map((track) => track.capacity * track.fills[period]))) / capacity,
  );
}

function showPlots() {
  const each = (values) => runs.map((run) => ({ name: run.name, color: run.color, values: values(run) }));
  const perMinute = (count) => (60 * count) / periods.length_s;
  const offered = { name: "offered", color: GREY, values: subject.periods.map((one) => perMinute(one.queries)) };
  const served = each((run) => run.periods.map((one) => perMinute(one.queries - one.refused)));
  const refused = each((run) =>
    run.periods.map((one) => (one.queries ? (100 * one.refused_value) / (one.value || 1) : null)),
  );
  byId("legend").replaceChildren(...[...served, offered].map((one) => key(one.name, one.color)));
  byId("plots").replaceChildren(
    plot(`Queries ${ADMITTED} a minute`, periods, [...served, offered], number),
    plot(`Share of the arriving value that is ${REFUSED}`, periods, refused, percent),
    plot(
      `Value ${REFUSED} so far`,
      periods,
      each((run) => running(run.periods.map((one) => one.refused_value))),
      number,
    ),
    plot(
      "Queries' transfer bill so far",
      periods,
      each((run) => running(run.periods.map((one) => one.usd))),
      dollars,
    ),
    plot(
      "Fill of all cores",
      periods,
      each((run) => overallFills(run, false)),
      percent,
    ),
    plot(
      "Fill of all links",
      periods,
      each((run) => overallFills(run, true)),
      percent,
    ),
  );
}

/** @type {(values: number[]) => number} */
const mean = (values) => sum(values) / values.length;

/** What the refusals name, and then what else hindsight would pay for. */
function showEnlargements() {
  const sorted = (name) => name.split("<>").sort().join("<>");
  // Less than a hundredth of a typical query is what is left of the search for the bound.
  const notable = (one) => one.value_per_percent >= (0.01 * bound.offered_value) / bound.queries;
  const priced = (bound?.enlargements ?? [])
    .filter(notable)
    .map(({ name, capacity, unit, value_per_percent: gain }) => ({
      name,
      kind: unit === "cores" ? "SITE" : "LINK",
      capacity,
      gain,
    }));
  const among = (all, one) => all.find((other) => other.kind === one.kind && sorted(other.name) === sorted(one.name));
  const named = subject.obstacles.slice(0, MOST_ROWS - 3);
  const shown = [...named, ...priced.filter((one) => !among(named, one))].slice(0, MOST_ROWS);
  const rows = shown.map((one) => {
    const amount = KINDS[one.kind][1];
    const plotted = ["SITE", "LINK", "RESOURCE"].includes(one.kind) ? subject.tracks : [];
    const tracks = plotted.filter((track) => sorted(track.name.replace(">", "<>")) === sorted(one.name));
    const refused = among(subject.obstacles, one)?.refused ?? 0;
    return [
      placeName(one),
      bar(number(refused), refused / most(named.map((other) => other.refused)), INK),
      amount(one.capacity),
      tracks.length ? percent(100 * most(tracks.map((track) => mean(track.fills)))) : "–",
      one.needed ? amount(one.needed) : "–",
      ...(bound ? [among(priced, one) ? number(among(priced, one).gain) : "–"] : []),
    ];
  });
  const heads = [
    "Resource",
    TIMED ? "Misses that it is behind" : "Refusals that name it",
    "Capacity",
    "Mean fill",
    "Largest need that never fits",
  ];
  const none = subject.causes.length
    ? `No site, link, quota or budget is behind the ${REFUSALS.toLowerCase()}: see the reasons above.`
    : subject.totals.overruns.length
      ? "No query is refused within the trace, but a budget runs out later in the month: see the reasons above."
      : `Nothing: no query is ${REFUSED}.`;
  byId("enlarge").append(
    rows.length ? table("What to enlarge", bound ? [...heads, "Value for 1% more"] : heads, rows) : none,
  );
  byId("enlarge-note").textContent = rows.length
    ? `A link's fill is that of its busier direction. ${bound ? "The value is what hindsight would gain at today's size, so each further 1% gains less. " : ""}To test a change, use “tollgate what-if”.`
    : "";
}

/** One row for each set of queries, given by its name and its count in each run. @type {(head: string, sets: [string, Count[]][]) => Element} */
function refusalTable(head, sets) {
  const share = (count) => count.refused / count.queries;
  const top = most(sets.flatMap(([, counts]) => counts.map(share))) || 1;
  const shaded = (count) =>
    html(
      "span",
      {
        class: "shade",
        style: `background:rgb(214 69 45 / ${0.45 * (share(count) / top)})`,
        title: `${number(count.refused)} refused`,
      },
      percent(100 * share(count)),
    );
  return table(
    head,
    [head, "Queries", ...runs.map((run) => run.name)],
    sets.map(([name, counts]) => [
      html("span", { title: name }, name),
      number(counts[0].queries),
      ...counts.map(shaded),
    ]),
  );
}

function showRefusals() {
  const sizeName = (power) => (power ? `${number(10 ** power)} to ${number(10 ** (power + 1))}` : "under 10");
  const sizes = Object.keys(subject.sizes).map((power) => [sizeName(+power), runs.map((run) => run.sizes[power])]);
  byId("sizes").append(refusalTable("Size in core-seconds", sizes));

  const tenants = subject.tenants
    .map((entry, index) => [Object.keys(entry)[0], runs.map((run) => Object.values(run.tenants[index])[0])])
    .sort(([, a], [, b]) => b[0].refused - a[0].refused || b[0].queries - a[0].queries);
  const rest = tenants.length > MOST_ROWS ? tenants.splice(MOST_ROWS - 1) : [];
  const together = (run, field) => sum(rest.map(([, counts]) => counts[run][field]));
  if (rest.length) {
    tenants.push([
      `${rest.length} others`,
      runs.map((_, run) => ({ queries: together(run, "queries"), refused: together(run, "refused") })),
    ]);
  }
  byId("tenants").append(refusalTable(`Tenant, most ${REFUSALS.toLowerCase()} first`, tenants));
}

/** Darkens slowly at first, so that the last few percent stand out. @type {Scale} */
const FILL = {
  color: (share) => shade(200 + 22 * share, 70, 28 * share + 48 * share ** 6),
  share: (fill) => fill,
  low: "0%",
  high: "100%",
  blank: "0% throughout.",
  format: (fill) => percent(100 * fill),
};

/** A price is next to nothing if a whole site or link costs under a hundredth of the value that arrives. */
const LEAST_PRICE = (0.01 * (sum(subject.periods.map((one) => one.value)) || 1)) / (periods.count * periods.length_s);

/** One to three powers of ten, which end just below the run's rarest peaks. @type {(run: Run) => Scale} */
function priceScale(run) {
  const prices = Float64Array.from(
    run.tracks.flatMap((track) => track.prices.filter((price) => price > LEAST_PRICE)),
  ).sort();
  const top = Math.max(10 * LEAST_PRICE, prices[Math.floor(0.995 * prices.length)] ?? 0);
  const powers = Math.min(3, Math.max(1, Math.log10(top / (prices[0] ?? top))));
  return {
    color: (share) => shade(48 - 46 * share, 85, 64 * share ** 1.6),
    share: (price) => 1 + Math.log10(price / top) / powers,
    low: `≤ ${number(top / 10 ** powers)}`,
    high: `≥ ${number(top)}`,
    blank: prices.length ? `At most ${number(top / 10 ** powers)} throughout.` : "Next to nothing throughout.",
    format: number,
  };
}

function showMaps() {
  const run = runs[byId("policy").selectedIndex];
  const prices = priceScale(run);
  const wanted = byId("filter").value.trim().toLowerCase();
  byId("maps").replaceChildren(
    ...[false, true].flatMap((link) => {
      const all = run.tracks.filter((track) => track.link === link && track.name.toLowerCase().includes(wanted));
      const fullest = new Set(
        [...all].sort((a, b) => mean(b.fills) - mean(a.fills)).slice(0, byId("all").checked ? all.length : MOST_TRACKS),
      );
      const shown = all.filter((track) => fullest.has(track));
      const which = `${shown.length < all.length ? `the fullest ${shown.length} of ${all.length} ` : ""}${link ? "links" : "sites"}`;
      const rows = (field) => shown.map((track) => ({ name: track.name, values: track[field] }));
      return shown.length
        ? [
            heatMap(`Fill of ${which}`, periods, rows("fills"), FILL),
            heatMap("Their prices", periods, rows("prices"), prices),
          ]
        : [];
    }),
  );
  if (!byId("maps").hasChildNodes()) byId("maps").append(html("p", {}, "No site or link has such a name."));
}

/** Charts are drawn at their real size and in the page's own colors, so that their text stays readable. */
function drawCharts() {
  showTradeOff();
  showPlots();
  showMaps();
}

showAnswer();
showReasons();
showChanges();
showPolicies();
showEnlargements();
showRefusals();
byId("policy").append(...runs.map((run) => html("option", {}, run.name)));
for (const control of ["policy", "filter", "all"]) byId(control).addEventListener("input", showMaps);
drawCharts();
DARK.addEventListener("change", drawCharts);
let drawnWidth = innerWidth;
addEventListener("resize", () => {
  if (innerWidth !== drawnWidth) drawCharts();
  drawnWidth = innerWidth;
});
