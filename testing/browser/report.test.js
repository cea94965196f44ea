// The replay report, as a file in Chromium. SCREENSHOTS=DIR keeps a picture of each page that is opened.

import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const TOLLGATE = fileURLToPath(new URL("../../bin/tollgate", import.meta.url));
const MARKUP = '<img src="x" onerror="document.title=1">';
const [NEAR, FAR] = ["australia-southeast1", "northamerica-northeast2"];
const PHONE = { viewport: { width: 390, height: 844 }, hasTouch: true };

const folder = mkdtempSync(join(tmpdir(), "tollgate-report-"));
const faults = [];
let browser;

const SITES = [NEAR, FAR].map((site) => ({ name: site, region: "r", servers: 4, cores_per_server: 8 }));
const WITH_MEMORY = SITES.map((site) => ({ ...site, resources: { memory_gb: 16 } }));
const LINKS = [{ a: NEAR, b: FAR, gbps: 10, usd_per_gb: 0.02, rtt_ms: 10 }];

/** One query each 2 s, that runs at NEAR, and sends FAR a result for a cent. */
const steady = (count, edit) =>
  Array.from({ length: count }, (_, index) => {
    const { cores = 8, runs = 1, resources, ...more } = edit(index);
    const inputs = [{ sites: [NEAR], allowed_sites: [NEAR], gb: 1, output_gb: 0.5, cores, resources }];
    const query = { id: `q${index}`, tenant: MARKUP, duration_s: runs, result_site: FAR, inputs, ...more };
    return JSON.stringify({ at_s: 2 * index, runs_s: runs, query });
  });

async function write(name, tenants, lines, command = "replay", ...options) {
  const cwd = join(folder, name);
  mkdirSync(cwd);
  const sites = lines[0].includes("memory_gb") ? WITH_MEMORY : SITES;
  writeFileSync(join(cwd, "topology.json"), JSON.stringify({ sites, links: LINKS, tenants }));
  writeFileSync(join(cwd, "trace.jsonl"), lines.join("\n"));
  const files = ["--topology=topology.json", "--trace=trace.jsonl", `--report=../${name}.html`];
  const env = { ...process.env, TOLLGATE_JAVA_OPTIONS: "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC" };
  await promisify(execFile)(TOLLGATE, [command, ...files, ...options], { cwd, env });
}

async function open(name, options = {}) {
  const page = await browser.newPage(options);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => message.type() === "error" && faults.push(message.text()));
  await page.goto(pathToFileURL(join(folder, `${name}.html`)).href);
  if (process.env.SCREENSHOTS) {
    const path = join(process.env.SCREENSHOTS, `${name}-${page.viewportSize().width}-${options.colorScheme}.png`);
    await page.screenshot({ path, fullPage: true });
  }
  return page;
}

before(async () => {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath });
  const halfTooLarge = steady(60, (index) => ({ cores: index % 2 ? 40 : 8 }));
  const plain = steady(60, () => ({}));
  await Promise.all([
    write("small-site", [], halfTooLarge),
    write("quota", [{ name: MARKUP, max_cores: 4 }], plain),
    write(
      "deadlines",
      [],
      steady(10, () => ({ cores: 32, runs: 20, finish_within_s: 30 })),
    ),
    write(
      "memory",
      [],
      steady(60, (index) => ({ resources: { memory_gb: index % 2 ? 20 : 4 } })),
    ),
    write("what-if", [], halfTooLarge, "what-if", `--servers=${NEAR}=5`),
    write(
      "values",
      [],
      steady(60, (index) => (index % 2 ? { cores: 40 } : { value: 9 })),
    ),
    write("budget", [{ name: MARKUP, max_cores: 500, max_daily_usd: 0.12 }], plain),
    write(
      "monthly-budget",
      [{ name: MARKUP, max_monthly_usd: 1 }],
      steady(25, () => ({})).map((line, hour) => JSON.stringify({ ...JSON.parse(line), at_s: 3600 * hour })),
    ),
    write(
      "one-query",
      [{ name: "*", max_cores: 1 }],
      steady(1, () => ({})),
    ),
    write(
      "calm",
      [],
      steady(60, () => ({ cores: 0.1 })),
    ),
    write(
      "guarantee",
      [{ name: "idle", guaranteed_cores: { [NEAR]: 24 } }],
      steady(60, () => ({ runs: 3 })),
    ),
    write(
      "tiny-site",
      [],
      steady(300, () => ({ cores: 32, runs: 400 })),
    ),
    write(
      "short-overload",
      [],
      steady(60, () => ({ cores: 32, runs: 3 })),
    ),
    write(
      "long-overload",
      [],
      steady(400, () => ({ cores: 32, runs: 3 })),
    ),
  ]);
});

after(async () => {
  await browser?.close();
  rmSync(folder, { recursive: true });
});

test("names the site that is too small, and the change that cures it", async () => {
  const page = await open("small-site");
  assert.match(await page.innerText("#enlarge"), new RegExp(`site ${NEAR}\\s+30\\s+32 cores.*40 cores`, "s"));
  assert.match(await page.innerText("#headline"), /^With Tollgate, 50% of queries are refused/);
  assert.match(await page.innerText("#reasons"), /100%: It cannot be placed even on an idle estate/);
  assert.match(await page.innerText("#changes li"), /from 4 to 5 servers\.\s+Refusals go from 50% to 0%/);
  assert.match(await page.innerText("#answer"), /\$0\.30\s+for transfers over the trace/);
  assert.equal(await page.locator("#trade-off circle").count(), 7);
  assert.deepEqual(await page.locator("#terms dt").allInnerTexts(), [
    "tollgate",
    "local",
    "cheapest",
    "balance",
    "hindsight",
  ]);
});

test("with deadlines, counts the misses and compares with schedulers that have no admission", async () => {
  const page = await open("deadlines");
  assert.match(await page.innerText("#headline"), /^With Tollgate, 80% of queries are missed, against \d+% today/);
  assert.deepEqual(await page.locator("#terms dt").allInnerTexts(), [
    "tollgate",
    "fair",
    "smallest-first",
    "site-queue",
    "hindsight",
  ]);
  assert.match(await page.innerText("#policies"), /Value missed\s+Work on time/);
  assert.doesNotMatch((await page.locator("h2").allInnerTexts()).join(), /refus/i);
});

test("names the quota that causes every refusal, as text", async () => {
  const page = await open("quota");
  assert.ok((await page.innerText("#enlarge")).includes(`quota of cores of ${MARKUP}`));
  assert.ok((await page.innerText("#changes li")).includes(`${MARKUP} from 4 to 8`));
  assert.equal(await page.locator("img").count(), 0);
});

test("names the memory that is too small, and not its site's cores", async () => {
  const page = await open("memory");
  assert.ok((await page.innerText("#enlarge")).includes(`resource ${NEAR}/memory_gb`));
  assert.match(
    await page.innerText("#changes li"),
    /memory_gb of the site \S+ from 16 to 2\d\.\s+Refusals go from 50% to 0%/,
  );
});

test("says nothing of a month from two minutes", async () => {
  const page = await open("small-site");
  assert.doesNotMatch((await page.innerText("main")).replace("what a month costs", ""), /month/);
});

test("tells a share of the queries from a share of their value", async () => {
  const page = await open("values");
  assert.match(await page.innerText("#headline"), /50% of queries/);
  assert.match(await page.innerText("#answer"), /50%\s+of queries refused\s+10%\s+of the value refused/);
  assert.match(await page.innerText("#changes li"), /from 50% to 0% of queries, and from 10% to 0% of the value/);
});

test("names a spent budget, in dollars, and does not size it by two minutes", async () => {
  const page = await open("budget");
  assert.match(await page.innerText("#reasons li b"), /^100%: Its tenant's budget/);
  assert.match(await page.innerText("#enlarge"), /daily budget of .*\s+48\s+\$0\.12/);
  assert.match(await page.innerText("#changes"), /the trace is too short to size it/);
  assert.equal(await page.locator("#changes li").count(), 0);
});

test("keeps a month's bill to a budget that the trace does not spend", async () => {
  const page = await open("monthly-budget");
  assert.match(await page.innerText("#answer"), /8\d(\.\d)?%\s+of queries refused.*\$1\.00\s+for transfers a month/s);
  assert.match(await page.innerText("#reasons"), /monthly budget of .* runs out: it is \$1\.00/);
  assert.match(
    await page.innerText("#changes li"),
    /^Raise the max_monthly_usd .*\s+Refusals go from 8\d(\.\d)?% to 0%/,
  );
});

test("gives a sentence in place of each chart that would be empty", async () => {
  const [admitted, refused] = [await open("what-if"), await open("quota")];
  assert.match(await refused.innerText("#plots"), /bill so far\s+\$0 throughout/);
  assert.equal(await refused.locator("#plots svg").count(), 3);
  assert.equal(await refused.locator("#maps canvas").count(), 0);
  assert.equal(await admitted.locator("#plots svg").count(), 6);
  assert.equal(await admitted.innerText("#worth h2"), "Refusals against the bill");
});

test("tells a month's figures from the trace's", async () => {
  const page = await open("monthly-budget");
  assert.match(await page.innerText("#headline"), /8\d(\.\d)?% of queries are refused in a month/);
  assert.match(await page.innerText("section:has(#policies)"), /that of the trace itself.*tollgate\s+0%.*\$0\.25/s);
});

test("draws no map of prices that are next to nothing, and shows a lone figure as a dot", async () => {
  const calm = await open("calm");
  assert.equal(await calm.locator("#maps canvas[aria-label='Their prices']").count(), 0);
  const widths = await (await open("one-query")).$$eval("#plots path[d^=M]", (paths) =>
    paths.map((path) => Number.parseFloat(getComputedStyle(path).strokeWidth)),
  );
  assert.ok(Math.max(...widths) >= 5);
});

test("has plain words for one query, unlisted tenants and a filter that finds nothing", async () => {
  const page = await open("one-query");
  assert.match(await page.innerText("#about"), /: 1 query, on 2 sites$/);
  assert.match(await page.innerText("#enlarge"), /quota of cores of the unlisted tenants\s+1\s+1 core\s/);
  await page.fill("#filter", "nowhere");
  assert.equal(await page.innerText("#maps"), "No site or link has such a name.");
  assert.equal(await page.evaluate("dollars(1234)"), "$1,234");
});

test("keeps the label of a point with no bill clear of the axis", async () => {
  const page = await open("one-query");
  const axis = await page.$eval("#trade-off .grid", (line) => line.getBoundingClientRect().left);
  assert.ok((await page.locator("#trade-off text", { hasText: "as set" }).boundingBox()).x >= axis - 2);
});

test("blames idle guaranteed cores, not the site", async () => {
  const page = await open("guarantee");
  assert.match(await page.innerText("#reasons li b"), /^100%: The cores that it needed stood idle/);
  assert.match(await page.innerText("#changes li"), /idle from 24 to 0\.\s+Refusals go from 50% to 0%/);
  assert.doesNotMatch(await page.innerText("#changes"), /Enlarge/);
});

test("sizes a far too small site by what it refused", async () => {
  const page = await open("tiny-site");
  // Two hundred queries of four servers each run at once, and a quarter more is headroom.
  assert.match(await page.innerText("#changes li"), /from 4 to 100\d servers\.\s+Refusals go from 99.3% to 0%/);
});

test("credits a wait with no more than it gains in lasting traffic, and gives its delay", async () => {
  const short = await (await open("short-overload")).innerText("#changes");
  assert.doesNotMatch(short, /max_wait_s/);
  assert.match(short, /too short to show whether waiting would help/);
  // The site can run two queries in three, however they wait.
  const long = await (await open("long-overload")).innerText("#changes");
  assert.match(
    long,
    /max_wait_s\)\.\s+Refusals go from 50% .* If it went on, 33(\.\d)?% of the value .* wait over 2 s, for [\d.]+ s on average/,
  );
});

test("sets an edited estate beside today's", async () => {
  const page = await open("what-if");
  assert.match(
    await page.innerText("#headline"),
    /^Edited, 0% of queries are refused, against 50% today, for \$0\.30 more over the trace/,
  );
  assert.match(await page.innerText("#enlarge"), /no query is refused/);
});

test("fits a phone, with no name cut off and no text too small", async () => {
  const page = await open("small-site", PHONE);
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  const cut = await page.$$eval(
    ".names div",
    (names) => names.filter((name) => name.scrollWidth > name.clientWidth).length,
  );
  assert.equal(cut, 0);
  const boxes = await page.$$eval("svg text", (texts) => texts.map((text) => text.getBoundingClientRect().toJSON()));
  assert.ok(boxes.length > 50 && boxes.every((box) => box.height >= 11 && box.left >= 0 && box.right <= 390));
  const overlap = (a, b) =>
    a !== b && a.left < b.right && b.left < a.right && a.top + 2 < b.bottom && b.top + 2 < a.bottom;
  assert.deepEqual(
    boxes.filter((a) => boxes.some((b) => overlap(a, b))),
    [],
  );
});

test("gives every chart's figures to the keyboard", async () => {
  const page = await open("small-site");
  const told = new Set();
  for (let presses = 0; presses < 20; presses++) {
    await page.keyboard.press("Tab");
    await page.keyboard.press("Home");
    await page.keyboard.press("ArrowRight");
    if (await page.isVisible("#tip")) {
      assert.match(await page.innerText("#tip"), /\b1 s\b/);
      told.add(
        await page.evaluate(() =>
          document.querySelectorAll("rect, canvas").values().toArray().indexOf(document.activeElement),
        ),
      );
    }
  }
  assert.equal(told.size, await page.locator("#plots rect, #maps canvas").count());
});

test("has readable contrast in the light and in the dark", async () => {
  for (const colorScheme of ["light", "dark"]) {
    const page = await open("small-site", { colorScheme });
    const luminance = (color) =>
      color
        .match(/[\d.]+/g)
        .slice(0, 3)
        .reduce((total, part, index) => total + [0.2126, 0.7152, 0.0722][index] * (part / 255) ** 2.2, 0.05);
    const paper = luminance(await page.$eval("body", (body) => getComputedStyle(body).backgroundColor));
    assert.equal(paper < 0.2, colorScheme === "dark");
    const inks = await page.$$eval("h1, h2, p, th, td, svg text", (nodes) =>
      nodes.map((node) => getComputedStyle(node)[node.tagName === "text" ? "fill" : "color"]),
    );
    assert.ok(inks.map(luminance).every((ink) => Math.max(ink / paper, paper / ink) >= 4.5));
  }
});

test("raised no error", () => assert.deepEqual(faults, []));
