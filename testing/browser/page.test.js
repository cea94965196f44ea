// The tests share one cluster and one page, and run in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";
import { faintTexts } from "./contrast.js";
import { coveredSections } from "./covering.js";
import { busyView } from "./wide-estate.js";

const MARKUP = '<img src="x" onerror="document.title=1">';
const PATIENCE_MS = 120_000;

const site = (name, region) => ({ name, region, servers: 10, cores_per_server: 10 });
const link = (a, b) => ({ a, b, gbps: 10, usd_per_gb: 0.02, rtt_ms: 10 });
const TOPOLOGY = {
  sites: [site("a", "west"), site("b", "west"), site("c", "east")],
  links: [link("a", "b"), link("b", "c")],
  tenants: [{ name: MARKUP, max_cores: 1 }],
};

const cluster = new Cluster();
const faults = [];
let browser;
let page;

before(async () => {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
  await cluster.start(TOPOLOGY);
  cluster.tollgate("topology", "show", ...access("operator"));
  page = await open();
});

after(async () => {
  await browser?.close();
  await cluster.stop();
});

function access(token) {
  return [`--url=${cluster.url}`, "--ca=kit/authority.pem", `--token-file=kit/${token}.token`, "--patience=120"];
}

/** The test's own authority signed the nodes' certificates, so the browser does not know it. */
async function open(routes = {}, options = {}) {
  const opened = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1440, height: 900 }, ...options });
  opened.setDefaultTimeout(PATIENCE_MS);
  opened.on("pageerror", (error) => faults.push(error.message));
  opened.on("console", (message) => message.text().includes("Content Security Policy") && faults.push(message.text()));
  opened.on("request", (request) => request.url().startsWith(cluster.url) || faults.push(request.url()));
  for (const [path, json] of Object.entries(routes))
    await opened.route(`**${path}`, (route) => route.fulfill({ json: typeof json === "function" ? json() : json }));
  await opened.goto(cluster.url);
  return opened;
}

const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor({ state: "attached" });
const count = (selector) => page.locator(selector).count();

const authorized = () => ({ Authorization: `Bearer ${cluster.token}` });

const end = (id) => page.request.post(`${cluster.url}/v1/queries/${id}/cancel`, { headers: authorized() });

/** A page of made-up figures for an estate, with no token. */
function openMadeUp(topology, options, routes = {}) {
  const nothing = { queries: [], missing_cells: [] };
  return open(
    { "/v1/topology": { topology }, "/v1/capacity": busyView(topology), "/v1/queries?*": nothing, ...routes },
    options,
  );
}

/** Every name on the map is whole, at least 12 pixels high, inside the window, and clear of the others. */
async function assertNamesAreReadable(opened, names) {
  await opened.waitForSelector(".site");
  const labels = await opened.evaluate(() =>
    [...document.querySelectorAll(".site .name, .region-name")].map((label) => ({
      ...label.getBoundingClientRect().toJSON(),
      text: label.textContent,
      pixels: Number.parseFloat(getComputedStyle(label).fontSize) * label.getScreenCTM().a,
      frame: (label.closest(".site")?.firstChild ?? label).getBoundingClientRect().toJSON(),
    })),
  );
  const overlap = (a, b) => a !== b && a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
  for (const name of names)
    assert.ok(
      labels.some(({ text }) => text === name),
      name,
    );
  for (const { text, pixels, left, right, frame } of labels) {
    assert.ok(pixels >= 11.9, `${text} is ${pixels} pixels high`);
    assert.ok(left >= frame.left && right <= frame.right, `${text} is cut off`);
    assert.ok(frame.left >= 0 && frame.right <= opened.viewportSize().width, `${text} is outside the window`);
    assert.ok(!labels.some((other) => overlap(frame, other.frame)), `${text} overlaps another`);
  }
  await assertFitsTheWindow(opened);
}

async function assertFitsTheWindow(opened) {
  assert.equal(await opened.evaluate(() => document.documentElement.scrollWidth), opened.viewportSize().width);
}

async function submit(id, query, timeoutS = 100) {
  const headers = authorized();
  const data = { duration_s: 60, lease_s: 600, value: 1e9, ...query };
  const reply = await page.request.put(`${cluster.url}/v1/queries/${id}?timeout_s=${timeoutS}`, { headers, data });
  return (await reply.json()).decision;
}

const small = (at) => ({ max_wait_s: 90, compute_sites: [at], inputs: [{ sites: [at], gb: 1, cores: 2 }] });

async function enter(selector, text) {
  await page.fill(selector, text);
  await page.press(selector, "Enter");
}

test("nothing is shown without the right token, and the token is not kept", async () => {
  await enter("#token", "wrong");
  await page.locator("#sign-in").waitFor();
  await shows("#status", "That token is not accepted");
  assert.equal(await count(".site"), 0);
  await enter("#token", ` “${cluster.token}\u200b” `);
  await shows("#status", "3 of 3 sites and 2 of 2 cells answer.");
  assert.ok(await page.isHidden("#sign-in"));
  const kept = await page.evaluate(() => JSON.stringify([localStorage, sessionStorage, document.cookie, location]));
  assert.ok(!kept.includes(cluster.token));
});

test("the map has every site and each direction of a link, and the cells have leaders", async () => {
  assert.deepEqual([await count(".region"), await count(".site"), await count(".link")], [2, 3, 4]);
  await shows("#cells tr", /east.*east-replica.*3 of 3/);
  await shows("#cells tr", /west.*west-replica.*3 of 3/);
});

test("an admission shows in the rates, the fill, the prices and the loans", async () => {
  const admission = shows("#rates span.admitted", /^(?!0 )/);
  const query = { max_wait_s: 90, compute_sites: ["a"], inputs: [{ name: "orders", sites: ["c"], gb: 30, cores: 95 }] };
  assert.equal(await submit("far@c", query), "admit");
  await admission;
  await shows(".site.level4[data-name=a]", "95%");
  await shows("#fullest tr", /a95%95 cores/);
  await shows("#loans tr", /east9\d(\.\d)? cores/);
  await page.check("input[value=price]");
  assert.doesNotMatch(await page.textContent("#legend"), /%|NaN|0\.0000/);
  await page.check("input[value=fill]");
});

test("pointing at a site gives its figures, and a click leaves only its links", async () => {
  const { x, y, width, height } = await page.evaluate(() =>
    document.querySelector(".site[data-name=a] rect").getBoundingClientRect().toJSON(),
  );
  await page.mouse.click(x + width / 2, y + height / 2);
  await shows("#pointed", "a: 95 cores of 100 cores");
  assert.equal(await count(".link:not(.dim)"), 2);
  await page.mouse.click(x + width / 2, y + height / 2);
  assert.equal(await count(".link:not(.dim)"), 4);
});

test("the map works by keyboard, and keeps the focus as it is redrawn", async () => {
  await page.focus("input[value=fill]");
  for (const key of ["Tab", "ArrowRight", "ArrowRight", "Enter"]) await page.keyboard.press(key);
  await shows("#picked tr", "b>c");
  await page.waitForResponse("**/v1/capacity");
  await page.waitForResponse("**/v1/capacity");
  assert.equal(await page.evaluate(() => document.activeElement.dataset.name), "c");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await shows("#list tr", /far@c.*95a\$1\.20/);
  assert.equal(await page.inputValue("input[name=site]"), "c");
  await page.click("button[type=reset]");
  await page.press(".site[data-name=c]", "Escape");
  assert.equal(await count(".link:not(.dim)"), 4);
});

test("a search draws the placement", async () => {
  await enter("#query-id", "far@c");
  await shows("#query", /Admitted.*\$1\.20.*held.*orders.*c → b → a/);
  assert.deepEqual([await count(".route.input"), await count(".site.works[data-name=a]")], [2, 1]);
  assert.equal(await count(".link:not(.dim)"), 2);
});

test("a search explains a refusal", async () => {
  const refusal = shows("#rates span.rejected", /^(?!0 )/);
  assert.equal(
    await submit("late@a", { compute_sites: ["a"], inputs: [{ sites: ["a"], gb: 1, cores: 50 }] }),
    "reject",
  );
  await refusal;
  await enter("#query-id", "late@a");
  await shows("#query", /Refused: no_capacity.*a50 cores5 cores/);
  assert.equal(await count(".route"), 0);
});

test("a search follows a query from its wait to its end, and the list has it meanwhile", async () => {
  const atB = { compute_sites: ["b"], inputs: [{ sites: ["b"], gb: 1, cores: 60 }] };
  assert.equal(await submit("ahead@b", { ...atB, max_wait_s: 90 }), "admit");
  assert.equal(await submit("behind@b", { ...atB, max_wait_s: 600 }, 1), "pending");
  await page.check("input[value=waiting]");
  await page.click("#list [data-find='behind@b']");
  await shows("#query", /behind@b.*Waiting since .*there is no room for it\. In the way: b\./);
  await shows("#totals section", /^Waiting1for room/);
  await end("ahead@b");
  await shows("#query", /Admitted.*held.*1 GB at b/);
  await end("behind@b");
  await shows("#query", "It has ended: cancelled");
});

test("markup in a tenant's name or a search stays text", async () => {
  assert.equal(await submit("marked@b", { tenant: MARKUP, inputs: [{ sites: ["b"], gb: 1, cores: 2 }] }), "reject");
  await enter("#query-id", "marked@b");
  await shows("#query td", `cores:${MARKUP}`);
  await shows("#fullest td", `cores:${MARKUP}`);
  await page.click("#tenant-rows [data-reason=over_quota]");
  await shows("#list tr", `marked@b${MARKUP}`);
  await shows("#tenant-rows tr", `${MARKUP}0000 cores of 1 cores`);
  await enter("#query-id", MARKUP);
  await shows("#query h2", MARKUP);
  assert.deepEqual([await count("img"), await page.title()], [0, "Tollgate"]);
  await page.fill("#query-id", "");
  await page.locator("#query").waitFor({ state: "hidden" });
});

test("a list that has the focus stays in place, and marks the queries that have ended", async () => {
  for (const id of ["ends@b", "stays@b"]) assert.equal(await submit(id, small("b")), "admit");
  await page.check("input[value=running]");
  await page.click("button[type=reset]");
  await page.focus("#list [data-find='stays@b']");
  await end("ends@b");
  await shows("#list tr", "ends@b ended");
  assert.equal(await page.evaluate(() => document.activeElement.dataset.find), "stays@b");
  assert.equal(await page.locator("#list tr", { hasText: "ended" }).count(), 1);
  await page.focus("#query-id");
  await page.locator("#list tr", { hasText: "ends@b" }).waitFor({ state: "detached" });
});

test("an ID or a filter that finds nothing gets plain words", async () => {
  await enter("#query-id", "never@a");
  await shows("#query p", /^No query has this ID/);
  await enter("#query-id", "two words");
  await shows("#query p", /^That ID is malformed/);
  await enter("input[name=site]", "nowhere");
  await shows("#list-note", /^That site /);
  await page.click("button[type=reset]");
  await page.fill("#query-id", "");
});

test("the tenants' limits agree with topology show", async () => {
  const tenants = [
    { name: "default", max_cores: 50 },
    { name: "idle", max_cores: 7, default_max_wait_s: 2.5 },
    { name: "etl", max_daily_usd: 20, guaranteed_cores: { b: 10 } },
    { name: "*", max_cores: 4 },
  ];
  cluster.write("limited.json", { ...TOPOLOGY, tenants });
  cluster.tollgate("topology", "apply", "limited.json", ...access("admin"), "--wait=60");
  for (const tenant of ["default", "one", "other"])
    assert.equal(await submit(`${tenant}@b`, { ...small("b"), tenant }), "admit");
  const moved = { ...small("b"), tenant: "etl", inputs: [{ sites: ["a"], gb: 30, cores: 3 }] };
  // The day's budget must not renew between this bill and its listing.
  const dayAfter = (ms) => new Date(Date.now() + ms).getUTCDate();
  while (dayAfter(-5000) !== dayAfter(30_000)) await new Promise((resolve) => setTimeout(resolve, 100));
  assert.equal(await submit("etl@b", moved), "admit");

  const listing = cluster.tollgate("topology", "show", ...access("operator"));
  for (const [listed, name, figures] of [
    [/default +max_cores +50 cores +2 cores/, "default", /99.*2 cores of 50 cores/],
    [/idle +max_cores +7 cores +0 cores/, "idle", /0 cores of 7 cores/],
    [/idle +default_max_wait_s +2\.5/, "idle", /default_max_wait_s 2\.5/],
    [/\* +max_cores +4 cores +4 cores/, "\\*", /4 cores of 4 cores/],
    [/etl +max_daily_usd +\$20 +\$0\.6 /, "etl", /\$0\.60 of \$20\.00 today/],
    [/etl +guaranteed at b +10 cores +3 cores/, "etl", /3 cores of 10 cores guaranteed at b/],
  ]) {
    assert.match(listing, listed);
    await shows("#tenant-rows tr", new RegExp(`^${name}.*${figures.source}`));
  }
  await shows("#tenant-rows tr", /^other.*shares those of \*/);
  assert.equal(await page.locator("#tenant-rows tr", { hasText: /^\*/ }).locator(".meter.level4").count(), 1);
});

test("nothing covers any section, at any width", async () => {
  for (const width of [1920, 1100, 800, 390, 1440]) {
    await page.setViewportSize({ width, height: 700 });
    assert.deepEqual(await page.evaluate(coveredSections), [], `at ${width} pixels`);
    await page.waitForFunction((most) => document.querySelector("#map").viewBox.baseVal.width < most, width);
    await assertFitsTheWindow(page);
  }
  await page.evaluate(() => Object.assign(document.querySelector("#estate").style, { position: "fixed" }));
  assert.ok((await page.evaluate(coveredSections)).includes("tenants"));
  await page.evaluate(() => Object.assign(document.querySelector("#estate").style, { position: "" }));
});

test("a reload goes back to the section in the address", async () => {
  const opened = await open({}, { extraHTTPHeaders: authorized(), viewport: { width: 1440, height: 600 } });
  await opened.locator("#tenant-rows tr").first().waitFor();
  await opened.click("nav [href='#tenants']");
  await opened.evaluate(() => window.scrollTo(0, 0));
  await opened.reload();
  await opened.locator("#tenant-rows tr").first().waitFor();
  await opened.waitForFunction(() => document.querySelector("#tenants").getBoundingClientRect().top < 100);
  await opened.close();
});

test("a hundred sites can each be read", async () => {
  cluster.tollgate("workload", "wide", "--out=wide", "--minutes=0.1");
  const topology = JSON.parse(cluster.read("wide/topology.json"));
  const wide = await openMadeUp(topology);
  await assertNamesAreReadable(
    wide,
    topology.sites.map(({ name }) => name),
  );
  assert.equal(await wide.locator(".site").count(), 100);
  if (process.env.PICTURES) await wide.screenshot({ path: `${process.env.PICTURES}/wide.png` });
  await wide.close();
});

test("an estate of 300 sites and 10,000 tenants can be read, and the page asks only for the fullest quotas", async () => {
  cluster.tollgate("workload", "wide", "--sites=300", "--out=large", "--minutes=0.01");
  const tenants = Array.from({ length: 10_000 }, (_, index) => ({ name: `team${index}`, max_cores: 10 }));
  const topology = { ...JSON.parse(cluster.read("large/topology.json")), tenants };
  const startMs = performance.now();
  const large = await open({ "/v1/topology": { topology }, "/v1/capacity?quotas=500": busyView(topology) });
  await large.waitForSelector(".site");
  await large.locator("#status", { hasText: "of 300 sites" }).waitFor();
  console.log(`300 sites were drawn after ${Math.round(performance.now() - startMs)} ms.`);
  await assertNamesAreReadable(
    large,
    topology.sites.map(({ name }) => name),
  );
  if (process.env.PICTURES) await large.screenshot({ path: `${process.env.PICTURES}/large.png`, fullPage: true });
  await large.close();
});

test("long names can be read on a desk and on a phone", async () => {
  const regions = ["australia-southeast", "northamerica-northeast", "europe-west", "x".repeat(62)];
  const sites = regions.flatMap((region) => [1, 2, 3].map((number) => site(`${region}${number}`, region)));
  const topology = { sites, links: sites.slice(1).map(({ name }, index) => link(sites[index].name, name)) };
  for (const width of [1440, 800, 390, 320]) {
    const opened = await openMadeUp(topology, { viewport: { width, height: 844 } });
    await assertNamesAreReadable(opened, [...regions, ...sites.map(({ name }) => name)]);
    if (process.env.PICTURES)
      await opened.screenshot({ path: `${process.env.PICTURES}/long-${width}.png`, fullPage: true });
    await opened.close();
  }
});

test("the whole page fits a phone, and its text stands out in light and in dark", async () => {
  await enter("#query-id", "far@c");
  await shows("#query", "Admitted");
  await page.setViewportSize({ width: 390, height: 844 });
  await page.waitForFunction(() => document.querySelector("#map").viewBox.baseVal.width < 390);
  await assertFitsTheWindow(page);
  const backgrounds = [];
  for (const colorScheme of ["dark", "light"]) {
    await page.emulateMedia({ colorScheme });
    assert.deepEqual(await page.evaluate(faintTexts), []);
    backgrounds.push(await page.evaluate(() => getComputedStyle(document.body).backgroundColor));
  }
  assert.notEqual(backgrounds[0], backgrounds[1]);
  await page.setViewportSize({ width: 1440, height: 900 });
  await page.fill("#query-id", "");
});

test("rare refusals show as a share, tiny prices as tiny, and a congested query is told why", async () => {
  let polls = 0;
  const view = () => {
    const { resources, cells, ...rest } = busyView(TOPOLOGY);
    polls++;
    return {
      ...rest,
      resources: resources.map((resource) => ({ ...resource, price: 2.69e-27 })),
      cells: [{ ...cells[0], admitted: 33 * polls, rejected: polls > 1 ? 1 : 0 }],
    };
  };
  const blockers = [{ resource: "a", needed: 100_000, free: 594_000 }];
  const record = { decision: "reject", reason: "congested", blocked_by: blockers, message: "Raise value to 2.4." };
  const opened = await openMadeUp(TOPOLOGY, {}, { "/v1/capacity": view, "/v1/queries/dear?*": record });
  await opened.locator("#totals", { hasText: /1\.0%1 of 100 in \d+ s/ }).waitFor();
  await opened.check("input[value=price]");
  assert.doesNotMatch(await opened.textContent("main"), /0\.0000/);
  await opened.fill("#query-id", "dear");
  await opened.press("#query-id", "Enter");
  await opened.locator("#query", { hasText: /There was room, but.*Raise value to 2\.4.*a100 cores/ }).waitFor();
  assert.doesNotMatch(await opened.textContent("#query"), /594|in the way/);
  await opened.close();
});

test("lost workers are marked on the map, and an unknown figure is not a number", async () => {
  const view = busyView(TOPOLOGY);
  Object.assign(view.resources[0], { healthy: 25_000 });
  Object.assign(view.resources[2], { figures: "unknown", reachable: false, reserved: 27_000 });
  const opened = await openMadeUp(TOPOLOGY, {}, { "/v1/capacity": view });
  await opened.locator(".site.weakened[data-name=a]", { hasText: "25% healthy" }).waitFor();
  await opened.locator(".site.silent[data-name=c]", { hasText: "unknown" }).waitFor();
  await opened.locator("#fullest tr", { hasText: "c unknown???" }).waitFor();
  await opened.close();
});

test("a lapsed loan is not added to a current one, and a stranded quota is only a bound", async () => {
  const view = busyView(TOPOLOGY);
  const loan = { resource: "a", owner: "west", borrower: "east", amount: 8000, figures: "fresh" };
  view.loans = [
    loan,
    { ...loan, owner: "north", amount: 3000, figures: "old", age_s: 140, lapsed: true },
    { ...loan, owner: "south", amount: 5000, figures: "old", age_s: 20 },
  ];
  const quota = { name: "cores:idle", capacity: 7000, healthy: 7000, reserved: 3500, stranded: 3500 };
  view.resources.push({ ...view.resources[0], ...quota });
  const day = await (await page.request.get(`${cluster.url}/v1/activity`, { headers: authorized() })).json();
  day.tenants = [{ ...day.tenants[0], tenant: "idle", limit: { name: "idle", max_cores: 7 } }];
  const opened = await openMadeUp(TOPOLOGY, {}, { "/v1/capacity": view, "/v1/activity": day });
  for (const hasText of [/east8 cores0 Gbit\/s$/, /3 cores.*lapsed loan from north/, /5 cores.*south, last heard 20 s/])
    await opened.locator("#loans tr", { hasText }).waitFor();
  await opened.locator("#tenant-rows tr", { hasText: /^idle.*up to 3\.5 cores of 7 cores.*stranded/ }).waitFor();
  await opened.close();
});

test("memory and GPUs are shown at their site and under their tenant, and are not taken for cores", async () => {
  const view = busyView(TOPOLOGY);
  const figures = { ...view.resources[0], capacity: 8000, healthy: 8000, reserved: 6000 };
  view.resources.push({ ...figures, name: "a/memory_gb" }, { ...figures, name: "resources.gpus:ml" });
  const loan = { resource: "a", owner: "west", borrower: "east", amount: 8000, figures: "fresh" };
  view.loans = [loan, { ...loan, resource: "a/memory_gb" }];
  const day = await (await page.request.get(`${cluster.url}/v1/activity`, { headers: authorized() })).json();
  day.tenants = [{ ...day.tenants[0], tenant: "ml", limit: { name: "ml", max_resources: { gpus: 8 } } }];
  const opened = await openMadeUp(TOPOLOGY, {}, { "/v1/capacity": view, "/v1/activity": day });
  await opened.locator("#loans tr", { hasText: /east8 cores0 Gbit\/s$/ }).waitFor();
  await opened.locator("#tenant-rows tr", { hasText: /^ml.*6 gpus of 8 gpus/ }).waitFor();
  await opened.locator(".site[data-name=a]").dispatchEvent("click");
  await opened.locator("#picked tr", { hasText: /^a\/memory_gb75%6 memory_gb/ }).waitFor();
  await opened.close();
});

/** A day of 14 tenants, the first of which has the most refusals, and of one incident. */
async function madeUpDay() {
  const day = await (await page.request.get(`${cluster.url}/v1/activity`, { headers: authorized() })).json();
  const { limit: _, ...use } = day.tenants[0];
  const tenants = Array.from({ length: 14 }, (_, index) => ({
    ...use,
    tenant: `t${index}`,
    refused: { congested: 20 - index },
  }));
  return { ...day, tenants, incidents: [{ start: day.from, end: day.from, message: "A cut", seen_by: ["west"] }] };
}

test("an incident's refusals are counted by tenant, and an empty list names its span", async () => {
  const opened = await openMadeUp(TOPOLOGY, {}, { "/v1/activity": await madeUpDay() });
  const all = Array.from({ length: 1142 }, (_, index) => ({
    id: `q${index}`,
    tenant: index < 42 ? "few" : "many",
    cores: 1,
    sites: [],
    blocked_by: [],
  }));
  await opened.route("**/v1/queries?*", (route) => {
    const { tenant, cursor = 0, limit } = Object.fromEntries(new URL(route.request().url()).searchParams);
    const rows = all.filter((row) => !tenant || row.tenant === tenant);
    const last = Number(cursor) + Number(limit);
    return route.fulfill({
      json: { queries: rows.slice(cursor, last), next: last < rows.length ? `${last}` : null, missing_cells: [] },
    });
  });
  await opened.click("#incidents button");
  await opened.locator("#tally", { hasText: /^1,142 refused.*many: 1,100few: 42$/ }).waitFor();
  await opened.fill("input[name=tenant]", "earlier");
  await opened.press("input[name=tenant]", "Enter");
  await opened.locator("#list", { hasText: /was refused from .* to / }).waitFor();
  await opened.close();
});

test("the tenants keep their order under the focus, and showing all keeps the reader's place", async () => {
  const day = await madeUpDay();
  const opened = await openMadeUp(TOPOLOGY, {}, { "/v1/activity": () => day });
  const focused = () => opened.evaluate(() => document.activeElement.dataset.tenant);
  await opened.waitForSelector(".site");
  await opened.focus("#tenant-rows [data-list=running][data-tenant=t0]");
  day.tenants[5].refused.congested = 999;
  await opened.locator("#tenant-rows", { hasText: "999 congested" }).waitFor();
  assert.equal(await focused(), "t0");
  await opened.press("[data-unfold=tenants]", "Enter");
  assert.equal(await focused(), "t12");
  await opened.close();
});

test("on a phone, the answer to a search comes into view past the problems", async () => {
  const problems = Array.from({ length: 16 }, () => ({ message: "Something does not answer. ".repeat(5) }));
  const viewport = { width: 390, height: 600 };
  const opened = await openMadeUp(
    TOPOLOGY,
    { viewport },
    {
      "/v1/capacity": { ...busyView(TOPOLOGY), problems },
      "/v1/queries/gone?*": { decision: "pending" },
      "/v1/queries?state=waiting*": {
        queries: [{ id: "gone", tenant: "t", time: 0, cores: 1, reason: "not_asked", blocked_by: [] }],
      },
      "/v1/activity": await madeUpDay(),
    },
  );
  await opened.waitForSelector("#problems li");
  await opened.fill("#query-id", "gone");
  await opened.press("#query-id", "Enter");
  const { y } = await opened.locator("#query p", { hasText: "its client has stopped asking" }).boundingBox();
  assert.ok(y > 0 && y < viewport.height, `it is at ${y}`);
  await opened.close();
});

test("a query's deadline, floor and speed are shown, and a speed that cannot be read is not the last one", async () => {
  const row = (id, more) => ({ id, tenant: "t", cores: 8, sites: ["a"], usd: 0, blocked_by: [], ...more });
  const timed = (id, floor, more) => row(id, { floor, finish_within_s: 90, ...more });
  const queries = [
    timed("slowed", 0.25),
    timed("quiet", 0.5),
    timed("spare", 0, { time: "2020-01-01T00:00:00Z" }),
    row("plain"),
  ];
  const placement = { parts: [], usd: 0, floor: 0.25, deadline: { finish_within_s: 90 } };
  const routes = {
    "/v1/queries?*": { queries, missing_cells: [] },
    "/v1/queries/slowed?*": { id: "slowed", decision: "admit", placement, lease: { state: "held", remaining_s: 9 } },
    "/v1/queries/slowed/query?*": { tenant: "t", value: 1, duration_s: 20, inputs: [] },
    "/v1/queries/slowed/speed?*": { speed: 0.998, limited_by: "b>a" },
    "/v1/queries/quiet/speed?*": { speed: 0.5 },
    "/v1/queries/spare/speed?*": { speed: 1 },
  };
  const opened = await openMadeUp(TOPOLOGY, {}, routes);
  const has = (selector, hasText) => opened.locator(selector, { hasText }).waitFor();
  await opened.check("input[value=running]");
  await has("#list tr", /^slowed.*090 s25%99%b>a$/);
  await has("#list tr", /^quiet.*90 s50%50%its holder asks for no spare$/);
  await has("#list tr", /^spare.*late: 90 s0%100%$/);
  await has("#list tr", /^plain.*–100%100%$/);
  await opened.click("#list [data-find=slowed]");
  await has("#query", /within 90 s.*floor is 25%.*may now run at 99%\. It is slowed by b>a,/);
  await opened.route("**/v1/queries/slowed/speed?*", (route) => route.fulfill({ status: 503, json: {} }));
  await has("#query", /floor is 25%.*present speed could not be read/);
  await has("#list tr", /^slowed.*90 s25%\?$/);
  await opened.close();
});

test("an incident's refusals are counted by tenant, and the tenants' rows keep the reader's place", async () => {
  const day = await (await page.request.get(`${cluster.url}/v1/activity`, { headers: authorized() })).json();
  const use = (_, index) => ({
    ...day.tenants[0],
    tenant: `t${index}`,
    limit: undefined,
    refused: { congested: 99 - index },
  });
  day.tenants = Array.from({ length: 14 }, use);
  day.incidents = [{ start: day.from, end: day.from, message: "Down.", seen_by: ["west"] }];
  const opened = await openMadeUp(TOPOLOGY, {}, { "/v1/activity": () => day });
  await opened.route("**/v1/queries?*", (route) => {
    const asked = new URL(route.request().url()).searchParams;
    const tenants = asked.has("tenant") ? [] : asked.has("cursor") ? ["t1"] : ["t0", "t1"];
    const queries = tenants.map((tenant) => ({ id: tenant, tenant, cores: 1, sites: [], blocked_by: [], usd: 0 }));
    return route.fulfill({ json: { queries, missing_cells: [], next: tenants.length > 1 ? "more" : undefined } });
  });
  const has = (selector, hasText) => opened.locator(selector, { hasText }).waitFor();
  // The rows can be drawn while the page is still hidden, and a key press does not wait for it to show.
  await has("#tenant-rows [data-unfold]", "Show all");
  await opened.press("#tenant-rows [data-unfold]", "Enter");
  await has(":focus", /^t12$/);
  day.tenants[13].refused.congested = 777;
  await has("#tenant-rows tr", /777 congested/);
  assert.equal(await opened.innerText(":focus"), "t12");

  await opened.click("#incidents [data-list]");
  await has("#tally", /^3 refused, as of .*t1: 2t0: 1$/);
  await opened.click("#tally [data-tenant=t0]");
  await has("#list", /No query that fits the filter was refused from .* to /);
  await opened.close();
});

test("on a phone, Find brings its answer into view, and names a client that has stopped asking", async () => {
  const row = {
    id: "q",
    tenant: "t",
    time: new Date(),
    cores: 1,
    sites: [],
    blocked_by: [],
    usd: 0,
    reason: "not_asked",
  };
  const routes = { "/v1/queries?*": { queries: [row], missing_cells: [] }, "/v1/queries/q?*": { decision: "pending" } };
  const opened = await openMadeUp(TOPOLOGY, { viewport: { width: 390, height: 400 } }, routes);
  await opened.locator("#totals > *").first().waitFor();
  await opened.fill("#query-id", "q");
  await opened.press("#query-id", "Enter");
  const answer = await opened.locator("#query p", { hasText: "its client has stopped asking" }).boundingBox();
  assert.ok(answer.y >= 0 && answer.y + answer.height <= 400);
  await opened.close();
});

test("a paused node is named, and its figures are not passed off as fresh", async () => {
  cluster.signalOwnNode("SIGSTOP");
  await shows("body.stale #stale", new RegExp(`${cluster.node}, does not answer.* \\d+ s ago`));
  cluster.signalOwnNode("SIGCONT");
  await page.locator("body:not(.stale)").waitFor();
});

test("a draining site says so", async () => {
  const sites = TOPOLOGY.sites.map((one) => (one.name === "a" ? { ...one, state: "draining" } : one));
  cluster.write("draining.json", { ...TOPOLOGY, sites });
  cluster.tollgate("topology", "apply", "draining.json", ...access("admin"));
  await shows(".site.closed[data-name=a]", "draining");
});

test("a query whose site has died names it, in the search and in the list", async () => {
  await cluster.kill("b-agent");
  await enter("#query-id", "stays@b");
  await shows("#query", /The lease is held.*Down or cut off: b\./);
  await shows("#list tr", /stays@b.*\(down: b\)/);
  assert.match(cluster.tollgate("status", "stays@b", ...access("operator")), /DOWN: b\./);
});

test("a dead replica and a lost cell are named, now and in the last day", async () => {
  await cluster.kill("west-replica-3");
  await shows("#problems", "west-replica-3 does not answer");
  await shows("#cells tr", /west.*2 of 3/);
  await cluster.kill("east-replica");
  await shows("#cells tr", /east.*unreachable/);
  await shows(".site.silent[data-name=c]", /about \d+%/);
  await shows("#problems", /The cell east does not answer.*Stranded: 9\d(\.\d)? cores/);
  await shows("#problems", /Leases hold 95 cores.* for up to \d+ min more/);
  await shows("#idle tr", /^a all back in \d+ min9\d(\.\d)? cores/);
  await shows("#loans tr", /east.*stranded/);
  await shows("#incidents tr", /goes on.*The cell east does not answer/);
  for (const partial of ["#day-note", "#tenants-note", "#rates"]) await shows(partial, "east");
  await shows("#tenant-rows tr", /^default≥ /);
  await shows("#status", "No news of 1 site.");
});

test("a search in a lost cell drops the last answer, and gives the node's message", async () => {
  await enter("#query-id", "late@a");
  await shows("#query", "Refused");
  await enter("#query-id", "far@c");
  assert.doesNotMatch(await page.textContent("#query"), /Refused/);
  await shows("#query", /The cell east did not answer in time\. The page keeps asking\.$/);
});

test("a page that has lost its node says so", async () => {
  await cluster.kill("");
  await shows("body.stale #status", "Not up to date");
});

test("no script failed, and nothing came from outside", () => assert.deepEqual(faults, []));
