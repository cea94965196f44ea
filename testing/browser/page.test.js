// The tests share one cluster and one page, and run in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";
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
  cluster.tollgate("topology", "show", ...access("operator"), "--patience=120");
  page = await open();
});

after(async () => {
  await browser?.close();
  await cluster.stop();
});

function access(token) {
  return [`--url=${cluster.url}`, "--ca=kit/authority.pem", `--token-file=kit/${token}.token`];
}

/** The test's own authority signed the nodes' certificates, so the browser does not know it. */
async function open(routes = {}) {
  const opened = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1440, height: 900 } });
  opened.setDefaultTimeout(PATIENCE_MS);
  opened.on("pageerror", (error) => faults.push(error.message));
  opened.on("console", (message) => message.text().includes("Content Security Policy") && faults.push(message.text()));
  opened.on("request", (request) => request.url().startsWith(cluster.url) || faults.push(request.url()));
  for (const [path, json] of Object.entries(routes))
    await opened.route(`**${path}`, (route) => route.fulfill({ json }));
  await opened.goto(cluster.url);
  return opened;
}

const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor({ state: "attached" });
const count = (selector) => page.locator(selector).count();

async function submit(id, query) {
  const headers = { Authorization: `Bearer ${cluster.token}` };
  const data = { duration_s: 60, lease_s: 600, value: 1e9, ...query };
  const reply = await page.request.put(`${cluster.url}/v1/queries/${id}?timeout_s=100`, { headers, data });
  return (await reply.json()).decision;
}

async function enter(selector, text) {
  await page.fill(selector, text);
  await page.press(selector, "Enter");
}

test("nothing is shown without the right token, and the token is not kept", async () => {
  await enter("#token", "wrong");
  await page.locator("#sign-in").waitFor();
  await shows("#status", "Not up to date");
  assert.equal(await count(".site"), 0);
  await enter("#token", ` ${cluster.token} `);
  await shows("#status", "3 of 3 sites and 2 of 2 cells answer.");
  assert.ok(await page.isHidden("#sign-in"));
  const kept = await page.evaluate(() => JSON.stringify([localStorage, sessionStorage, document.cookie, location]));
  assert.ok(!kept.includes(cluster.token));
});

test("the map has every site and each direction of a link, and the cells have leaders", async () => {
  assert.deepEqual([await count(".region"), await count(".site"), await count(".link")], [2, 3, 4]);
  await shows("#cells tr", /east.*up.*east-replica/);
  await shows("#cells tr", /west.*up.*west-replica/);
});

test("an admission shows in the rates, the fill, the prices and the loans", async () => {
  const admission = shows("#rates text.admitted", /^(?!0 )/);
  const query = { max_wait_s: 90, compute_sites: ["a"], inputs: [{ sites: ["c"], gb: 30, cores: 95 }] };
  assert.equal(await submit("far@c", query), "admit");
  await admission;
  await shows(".site.level4[data-name=a]", "95%");
  await shows("#fullest tr", /a95%95 cores/);
  await shows("#loans tr", /east9\d(\.\d)? cores/);
  await page.check("input[value=price]");
  assert.doesNotMatch(await page.textContent("#legend"), /%|NaN/);
  await page.check("input[value=fill]");
});

test("pointing at a site gives its figures, and a click leaves only its links", async () => {
  const { x, y, width, height } = await page.evaluate(() =>
    document.querySelector(".site[data-name=a] circle").getBoundingClientRect().toJSON(),
  );
  await page.mouse.click(x + width / 2, y + height / 2);
  await shows("#pointed", "a: 95 cores of 100 cores");
  assert.equal(await count(".link:not(.dim)"), 2);
  await page.mouse.click(x + width / 2, y + height / 2);
  assert.equal(await count(".link:not(.dim)"), 4);
});

test("a search draws the placement", async () => {
  await enter("#query-id", "far@c");
  await shows("#query", /Admitted.*\$1\.2.*held.*c → b → a/);
  assert.deepEqual([await count(".route.input"), await count(".site.works[data-name=a]")], [2, 1]);
  assert.equal(await count(".link:not(.dim)"), 2);
});

test("a search explains a refusal", async () => {
  const refusal = shows("#rates text.rejected", /^(?!0 )/);
  assert.equal(
    await submit("late@a", { compute_sites: ["a"], inputs: [{ sites: ["a"], gb: 1, cores: 50 }] }),
    "reject",
  );
  await refusal;
  await enter("#query-id", "late@a");
  await shows("#query", /Refused: no_capacity.*a50 cores5 cores/);
  assert.equal(await count(".route"), 0);
});

test("markup in a tenant's name or a search stays text", async () => {
  assert.equal(await submit("marked@b", { tenant: MARKUP, inputs: [{ sites: ["b"], gb: 1, cores: 2 }] }), "reject");
  await enter("#query-id", "marked@b");
  await shows("#query td", `cores:${MARKUP}`);
  await shows("#fullest td", `cores:${MARKUP}`);
  await enter("#query-id", MARKUP);
  await shows("#query h2", MARKUP);
  assert.deepEqual([await count("img"), await page.title()], [0, "Tollgate"]);
  await page.fill("#query-id", "");
  await page.locator("#query").waitFor({ state: "hidden" });
});

test("a hundred sites can each be read", async () => {
  cluster.tollgate("workload", "wide", "--out=wide", "--minutes=0.1");
  const topology = JSON.parse(cluster.read("wide/topology.json"));
  const wide = await open({ "/v1/topology": { topology }, "/v1/capacity": busyView(topology) });
  await wide.waitForSelector(".site");
  const labels = await wide.evaluate(() =>
    [...document.querySelectorAll(".site text:first-of-type")].map((label) => ({
      ...label.getBoundingClientRect().toJSON(),
      pixels: label.getAttribute("font-size") * label.getScreenCTM().a,
    })),
  );
  const overlap = (a, b) => a !== b && a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
  if (process.env.PICTURE) await wide.screenshot({ path: process.env.PICTURE });
  await wide.close();
  assert.equal(labels.length, 100);
  assert.ok(Math.min(...labels.map((label) => label.pixels)) >= 10, "a name is under 10 pixels high");
  assert.ok(!labels.some((a) => labels.some((b) => overlap(a, b))), "two names overlap");
});

test("a draining site says so", async () => {
  const sites = TOPOLOGY.sites.map((one) => (one.name === "a" ? { ...one, state: "draining" } : one));
  cluster.write("draining.json", { ...TOPOLOGY, sites });
  cluster.tollgate("topology", "apply", "draining.json", ...access("admin"));
  await shows(".site.closed[data-name=a]", "draining");
});

test("a lost cell is marked, and so is a page that has lost its node", async () => {
  await cluster.kill("east-replica");
  await shows("#cells tr", /east.*unreachable/);
  await shows(".site.down[data-name=c]", "c");
  await cluster.kill("");
  await shows("body.stale #status", "Not up to date");
});

test("no script failed, and nothing came from outside", () => assert.deepEqual(faults, []));
