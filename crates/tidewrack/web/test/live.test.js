/** The live mode shows what a search would, whatever happens between two of its rounds. */

import assert from "node:assert/strict";
import { demo, hex, pageTest, signIn, span, until } from "./browser.js";

/** @import { Page } from "playwright-core" */

/** @type {(page: Page, selector: string, right: string[]) => Promise<void>} */
const shows = (page, selector, right) => until(() => page.locator(selector).allTextContents(), right);

const [NAMES, TOTALS] = [".hit > .head a", ".summary > strong, .news strong"];

/** @type {(trace: number, from: number, to: number, name: string) => object[]} */
const spans = (trace, from, to, name) => Array.from({ length: to - from }, (_, n) => span(trace, from + n, 0, name));

/** @param {object} one */
const running = (one) => ({ ...one, endTimeUnixNano: "0" });

/** @type {(page: Page, open: (link: string) => Promise<void>, link: string) => Promise<void>} */
async function goLive(page, open, link) {
  await open(`${link}&live=on`);
  await page.getByText("Waiting for new spans").waitFor();
}

pageTest("a burst of replacements and new spans is counted exactly", async (page, open) => {
  await goLive(page, open, "#q=knot");
  await demo.send(spans(1, 1, 251, "running knot").map(running));
  await shows(page, ".news strong", ["250 new spans"]);
  await demo.send(spans(1, 1, 351, "finished knot"));
  await shows(page, TOTALS, ["350 spans", "350 new spans"]);
  await shows(page, NAMES, Array(330).fill("finished knot"));
  await page.getByRole("button", { name: "Show more" }).click();
  await shows(page, NAMES, Array(350).fill("finished knot"));
});

pageTest("traces are counted once, however many of their spans arrive", async (page, open) => {
  await goLive(page, open, "#q=ruff&group=trace");
  const round = (/** @type {number} */ id) =>
    Array.from({ length: 320 }, (_, n) => span(1000 + n, id, 0, `ruff ${id}`));
  for (const id of [1, 2]) {
    await demo.send(round(id));
    await shows(page, NAMES, Array(320).fill(`ruff ${id}`));
    await shows(page, TOTALS, ["320 traces", "320 new traces"]);
  }
});

pageTest("a span that no longer matches goes, be it old or new", async (page, open) => {
  await demo.send([running(span(2, 1, 0, "old heron")), span(2, 2, 0, "steady heron")]);
  await goLive(page, open, "#q=heron&by=name");
  await demo.send([running(span(2, 3, 0, "new heron"))]);
  await shows(page, NAMES, ["new heron", "steady heron", "old heron"]);
  await demo.send([span(2, 1, 0, "egret"), span(2, 3, 0, "egret")]);
  await shows(page, NAMES, ["steady heron"]);
  await shows(page, TOTALS, ["1 span"]);
  await shows(page, ".table td", ["steady heron", "1"]);
});

pageTest("a deleted trace goes, and those that it had crowded out come in", async (page, open) => {
  await demo.send([span(3, 1, 0, "old stilt")]);
  await goLive(page, open, "#q=stilt");
  await demo.send([span(4, 2, 0, "crowded stilt"), ...spans(3, 10, 410, "stilt")]);
  await shows(page, ".news strong", ["401 new spans"]);
  await fetch(`${demo.url}v1/traces/${hex(3, 32)}`, {
    method: "DELETE",
    headers: { authorization: `Bearer ${demo.key}` },
  });
  await shows(page, NAMES, ["crowded stilt"]);
  await shows(page, TOTALS, ["1 span", "1 new span"]);
  await shows(page, ".facet .value", ["test", "crowded stilt", "unset"]);
});

pageTest("spans that expire go", async (page) => {
  const { api_key } = await demo.admin("teams", { name: "fleeting" });
  await demo.send([span(5, 1, 0, "old")], "test", undefined, api_key);
  await page.goto(`${demo.url}#live=on`);
  await signIn(page, api_key);
  await page.getByText("Waiting for new spans").waitFor();
  const now = `${Date.now()}000000`;
  const recent = { ...span(5, 3, 0, "recent"), startTimeUnixNano: now, endTimeUnixNano: now };
  await demo.send([span(5, 2, 0, "late"), recent], "test", undefined, api_key);
  await shows(page, NAMES, ["recent", "late", "old"]);
  await demo.admin("teams/fleeting/retention", { seconds: 86400 }, "PUT");
  await shows(page, NAMES, ["recent"]);
  await shows(page, TOTALS, ["1 span", "1 new span"]);
});

pageTest("the last 15 minutes move on", async (page, open) => {
  await page.clock.setFixedTime(1700000000000);
  await demo.send([span(6, 1, 0, "early snipe"), span(6, 600000, 0, "later snipe")]);
  await goLive(page, open, "#q=snipe&since=15");
  await shows(page, NAMES, ["later snipe", "early snipe"]);
  await page.clock.setFixedTime(1700001000000);
  await shows(page, NAMES, ["later snipe"]);
});

pageTest("a card follows an update that only its evidence shows, and an annotation", async (page, open) => {
  const weighing = (/** @type {number} */ intValue) => ({
    ...running(span(7, 1, 0, "godwit")),
    attributes: [{ key: "weight", value: { intValue } }],
  });
  await goLive(page, open, "#q=@weight:>5&field=note.ring");
  for (const grams of [6, 7]) {
    await demo.send([weighing(grams)]);
    await shows(page, ".hit mark", [String(grams)]);
  }
  await demo.annotate({ trace_id: hex(7, 32), name: "ring", value: "blue" });
  await page.locator(".hit", { hasText: "blue" }).waitFor();
});

pageTest("spans of the first and the last time there is are shown", async (page, open) => {
  await goLive(page, open, "#q=tern");
  const at = (/** @type {bigint} */ time, /** @type {number} */ id) => ({
    ...span(8, id + 1, 0, `tern ${id}`),
    startTimeUnixNano: String(time),
  });
  await demo.send([1n, 2n ** 63n, 2n ** 64n - 1n].map(at));
  await shows(page, NAMES, ["tern 2", "tern 1", "tern 0"]);
});

pageTest("a costly search is repeated seldom, and the page says so", async (page, open) => {
  await page.clock.install();
  let rounds = 0;
  await page.route("**/v1/search", async (route) => {
    const json = await (await route.fetch()).json();
    if (route.request().postDataJSON().after) rounds++;
    await route.fulfill({ json: { ...json, stats: { ...json.stats, cpu_ms: 60000, store_requests: 0 } } });
  });
  await goLive(page, open, "#q=absent");
  await until(() => page.locator(".live").getAttribute("data-rest"), "1200");
  await page.clock.runFor(600_000);
  assert.equal(rounds, 1);
  await page.clock.runFor(600_000);
  await until(async () => rounds, 2);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
