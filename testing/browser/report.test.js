// The replay report, as a file in Chromium. SCREENSHOTS=DIR keeps a picture of each page that is opened.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
import { chromium } from "playwright-core";

const TOLLGATE = fileURLToPath(new URL("../../bin/tollgate", import.meta.url));
const MARKUP = '<img src="x" onerror="document.title=1">';
const [NEAR, FAR] = ["australia-southeast1", "northamerica-northeast2"];
const PHONE = { viewport: { width: 390, height: 844 }, hasTouch: true };

const folder = mkdtempSync(join(tmpdir(), "tollgate-report-"));
const faults = [];
let browser;

/** Sixty queries, one each 2 s, of which every second one needs 40 cores at a site of 32. */
function write(name, tenants, command, ...options) {
  const sites = [NEAR, FAR].map((site) => ({ name: site, region: "r", servers: 4, cores_per_server: 8 }));
  const links = [{ a: NEAR, b: FAR, gbps: 10, usd_per_gb: 0.02, rtt_ms: 10 }];
  const lines = Array.from({ length: 60 }, (_, index) => {
    const input = { sites: [NEAR], allowed_sites: [NEAR], gb: 1, output_gb: 0.5 };
    const inputs = [{ ...input, cores: index % 2 && !tenants.length ? 40 : 8 }];
    const query = { id: `q${index}`, tenant: MARKUP, duration_s: 1, result_site: FAR, inputs };
    return JSON.stringify({ at_s: 2 * index, runs_s: 1, query });
  });
  writeFileSync(join(folder, "topology.json"), JSON.stringify({ sites, links, tenants }));
  writeFileSync(join(folder, "trace.jsonl"), lines.join("\n"));
  const files = ["--topology=topology.json", "--trace=trace.jsonl", `--report=${name}.html`];
  execFileSync(TOLLGATE, [command, ...files, ...options], { cwd: folder, stdio: "pipe" });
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
  write("small-site", [], "replay");
  write("quota", [{ name: MARKUP, max_cores: 4 }], "replay");
  write("what-if", [], "what-if", `--servers=${NEAR}=5`);
});

after(async () => {
  await browser?.close();
  rmSync(folder, { recursive: true });
});

test("names the site that is too small, and the change that cures it", async () => {
  const page = await open("small-site");
  assert.match(await page.innerText("#enlarge"), new RegExp(`site ${NEAR}\\s+30\\s+32 cores.*40 cores`, "s"));
  assert.match(await page.innerText("#headline"), /^With Tollgate, 50% of queries are refused/);
  assert.match(await page.innerText("#reasons"), /100%: It is too large even for an idle estate/);
  assert.match(await page.innerText("#changes li"), /from 4 to 5 servers\.\s+Refusals fall from 50% to 0%/);
  assert.match(await page.innerText("#answer"), /\$6,590\s+for transfers a month/);
  assert.equal(await page.locator("#trade-off circle").count(), 7);
  assert.deepEqual(await page.locator("#terms dt").allInnerTexts(), [
    "tollgate",
    "local",
    "cheapest",
    "balance",
    "hindsight",
  ]);
});

test("names the quota that causes every refusal, as text", async () => {
  const page = await open("quota");
  assert.ok((await page.innerText("#enlarge")).includes(`quota cores:${MARKUP}`));
  assert.ok((await page.innerText("#changes li")).includes(`${MARKUP} from 4 to 8 cores`));
  assert.equal(await page.locator("img").count(), 0);
});

test("sets an edited estate beside today's", async () => {
  const page = await open("what-if");
  assert.match(
    await page.innerText("#headline"),
    /^Edited, 0% of queries are refused, against 50% today, for \$6,590 more/,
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
