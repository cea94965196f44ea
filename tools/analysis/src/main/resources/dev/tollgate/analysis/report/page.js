// The sections of the report.

/** @typedef {{queries: number, refused: number, value: number, refused_value: number, usd: number}} Count */
/** @typedef {{name: string, link: boolean, capacity: number, blocked: number, fills: number[], prices: number[]}} Track */
/** @typedef {{policy: string, color: string, summary: any, periods: Count[], sizes: Object<string, Count>, tenants: Object<string, Count>[], tracks: Track[]}} Run */

const COLORS = ["#0b62c4", "#d9730d", "#1a9a76", "#b45fa5", "#8a7a1e", "#4aa3df"];
const GREY = "#a3adb9";
const INK = "#1c2430";
const MOST_ROWS = 12;
const MOST_TRACKS = 24;

/** @type {(id: string) => any} */
const byId = (id) => document.getElementById(id);

/** @type {{title: string, periods: Periods, runs: Run[], bound: any}} */
const { title, periods, runs, bound } = JSON.parse(byId("data").textContent);
for (const [index, run] of runs.entries()) run.color = COLORS[index % COLORS.length];
const [subject] = runs;

function showHeadline() {
  const sites = subject.tracks.filter((track) => !track.link).length;
  const span = clock(periods, periods.count * periods.length_s);
  document.title = `Tollgate replay: ${title}`;
  byId("about").textContent =
    `Tollgate replay of ${title}: ${number(bound.queries)} queries over ${span}, on ${sites} sites`;
  const hindsight = bound.refused_percent > 0 ? ` Hindsight refuses at least ${percent(bound.refused_percent)}.` : "";
  byId("headline").textContent =
    `The policy “${subject.policy}” refuses ${percent(subject.summary.refused_percent)} of the value.${hindsight}`;
}

function showPolicies() {
  const worst = most(runs.map((run) => run.summary.refused_percent));
  const cheapest = runs.find((run) => run.policy === "cheapest")?.summary.refused_percent;
  const gap = cheapest - bound.refused_percent;
  const rows = runs.map(({ policy, color, summary }) => [
    key(policy, color),
    bar(percent(summary.refused_percent), summary.refused_percent / worst, color),
    gap > 1e-6 ? `${Math.round((100 * (cheapest - summary.refused_percent)) / gap)}%` : "–",
    percent(summary.work_percent),
    percent(summary.largest_admitted_percent),
    dollars(summary.usd),
    `${summary.median_wait_s.toFixed(2)} s`,
    `${summary.p99_wait_s.toFixed(2)} s`,
  ]);
  const least = bar(`≥ ${percent(bound.refused_percent)}`, bound.refused_percent / worst, INK);
  rows.push([key("hindsight", INK), least, ...Array(6).fill("")]);
  const heads = [
    "Policy",
    "Value refused",
    "Gap closed",
    "Work admitted",
    "Largest 1% admitted",
    "Transfer bill",
    "Median wait",
    "p99 wait",
  ];
  byId("policies").append(table(heads, rows));
}

/** @type {(values: number[]) => number[]} */
function running(values) {
  let total = 0;
  return values.map((value) => (total += value));
}

/** In percent of all the sites' cores, or of all the links. @type {(run: Run, link: boolean) => (number | null)[]} */
function overallFills(run, link) {
  const tracks = run.tracks.filter((track) => track.link === link);
  const capacity = sum(tracks.map((track) => track.capacity)) || 1;
  return run.periods.map((_, period) =>
    run.tracks[0].fills[period] === null
      ? null
      : (100 * sum(tracks.map((track) => track.capacity * track.fills[period]))) / capacity,
  );
}

function showPlots() {
  const each = (values) => runs.map((run) => ({ name: run.policy, color: run.color, values: values(run) }));
  const perMinute = (count) => (60 * count) / periods.length_s;
  const offered = { name: "offered", color: GREY, values: subject.periods.map((one) => perMinute(one.queries)) };
  const admitted = each((run) => run.periods.map((one) => perMinute(one.queries - one.refused)));
  const refused = each((run) =>
    run.periods.map((one) => (one.queries ? (100 * one.refused_value) / (one.value || 1) : null)),
  );
  byId("legend").append(...[...admitted, offered].map((one) => key(one.name, one.color)));
  byId("plots").append(
    plot("Queries admitted a minute", periods, [...admitted, offered], number),
    plot("Share of the arriving value that is refused", periods, refused, percent),
    plot(
      "Value refused so far",
      periods,
      each((run) => running(run.periods.map((one) => one.refused_value))),
      number,
    ),
    plot(
      "Transfer bill so far",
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

/** @type {(values: (number | null)[]) => number} */
const mean = (values) => sum(values) / (values.filter((value) => value !== null).length || 1);

function showEnlargements() {
  const first = (unit) => bound.enlargements.filter((one) => one.unit === unit).slice(0, MOST_ROWS / 2);
  const best = [...first("cores"), ...first("Gbit/s")].sort((a, b) => b.value_per_percent - a.value_per_percent);
  const rows = best.map(({ name, capacity, unit, value_per_percent: gain }) => {
    const ends = name.split("<>");
    const names = [ends.join(">"), [...ends].reverse().join(">")];
    const tracks = subject.tracks.filter((track) => names.includes(track.name));
    const step = unit === "cores" ? 100 : 1;
    return [
      ends.length === 1 ? `site ${name}` : `link ${ends.join(" – ")}`,
      `${number(capacity)} ${unit}`,
      bar(number(gain), gain / best[0].value_per_percent, INK),
      `${number((100 * gain * step) / capacity)} for ${step} ${unit}`,
      percent(100 * most(tracks.map((track) => mean(track.fills)))),
      number(sum(tracks.map((track) => track.blocked))),
    ];
  });
  const heads = [
    "",
    "Capacity",
    "Value gained for 1% more",
    "The same, by size",
    `Mean fill (${subject.policy})`,
    `Refusals that name it (${subject.policy})`,
  ];
  byId("enlarge").append(
    rows.length ? table(heads, rows) : "Nothing: the bound finds no site or link that holds hindsight back.",
  );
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
    [head, "Queries", ...runs.map((run) => run.policy)],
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
  byId("tenants").append(refusalTable("Tenant, most refusals first", tenants));
}

/** Darkens slowly at first, so that the last few percent stand out. @type {Scale} */
const FILL = {
  color: (share) => `hsl(${200 + 22 * share} 70% ${96 - 28 * share - 48 * share ** 6}%)`,
  share: (fill) => fill,
  low: "0%",
  high: "100%",
  format: (fill) => percent(100 * fill),
};

/** One to three powers of ten, which end just below the run's rarest peaks. @type {(run: Run) => Scale} */
function priceScale(run) {
  const prices = Float64Array.from(run.tracks.flatMap((track) => track.prices.filter((price) => price > 0))).sort();
  const top = prices[Math.floor(0.995 * prices.length)] ?? 1;
  const powers = Math.min(3, Math.max(1, Math.log10(top / (prices[0] ?? top))));
  return {
    color: (share) => `hsl(${48 - 46 * share} 85% ${96 - 64 * share ** 1.6}%)`,
    share: (price) => 1 + Math.log10(price / top) / powers,
    low: `≤ ${number(top / 10 ** powers)}`,
    high: `≥ ${number(top)}`,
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
}

showHeadline();
showPolicies();
showPlots();
showEnlargements();
showRefusals();
byId("policy").append(...runs.map((run) => html("option", {}, run.policy)));
for (const control of ["policy", "filter", "all"]) byId(control).addEventListener("input", showMaps);
showMaps();
