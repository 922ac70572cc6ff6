/** The page shows what is there, for the query in the box and the key in use. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { demo, hex, inTime, pageTest, span, texts, until } from "./browser.js";

/** @import { Page } from "playwright-core" */

/**
 * @param {string} name
 * @param {unknown} right
 * @param {(page: Page, open: (link: string) => Promise<void>) => Promise<unknown>} observe
 */
function shows(name, right, observe) {
  pageTest(name, async (page, open) => assert.deepEqual(await observe(page, open), right));
}

shows("the live mode shows a replaced span once", ["finished heron"], async (page, open) => {
  await demo.send([{ ...span(2, 1, 0, "running heron"), endTimeUnixNano: "0" }]);
  await open("#q=heron&live=on");
  await page.getByText("Waiting for new spans").waitFor();
  await page.locator(".hit", { hasText: "running heron" }).waitFor();
  await demo.send([span(2, 1, 0, "finished heron")]);
  await page.locator(".hit", { hasText: "finished heron" }).waitFor();
  return texts(page, ".hit .head a");
});

/**
 * Returns how many of its 96 points the line of the leading group has, beside 149 other groups.
 * @param {Page} page
 * @param {(link: string) => Promise<void>} open
 * @param {string} name the spans'
 * @param {string} key that group's
 * @param {number} trace the first
 */
async function pointsOfLine(page, open, name, key, trace) {
  const calls = Array.from({ length: 150 * 96 }, (_, n) => {
    const [tool, hour] = [n % 150, Math.floor(n / 150)];
    const [start, millis] = [1700000000000 + hour * 3600000, tool ? 100 : hour % 10 ? 5 : 60000];
    const times = { startTimeUnixNano: `${start}000000`, endTimeUnixNano: `${start + millis}000000` };
    return { ...span(trace + hour, n + 1, 0, name, { bird: tool ? `b${tool}` : key }), ...times };
  });
  for (let at = 0; at < calls.length; at += 2400) await demo.send(calls.slice(at, at + 2400));
  await open(`#q=${name}&by=@bird&measures=p95(@span.duration_ms)`);
  await page.locator(".lines circle").first().waitFor();
  return page.locator(".series-0 circle").count();
}

shows("a line has all its points beside many other groups", 96, (page, open) =>
  pointsOfLine(page, open, "dunlin", "b0", 100),
);

pageTest("bug 578, expected to fail: the line of NaN has all its points too", async (page, open) => {
  const points = await pointsOfLine(page, open, "sanderling", "NaN", 1000);
  assert.ok(points > 0 && points < 96, `it has ${points}`);
});

shows("a table is made for the query that is typed", "egret", async (page, open) => {
  await demo.send([span(3, 1, 0, "avocet"), span(3, 2, 0, "egret")]);
  await open("#q=avocet");
  await page.getByLabel("Group by").fill("name");
  await page.locator("[name=q]").fill("egret");
  await page.getByRole("button", { name: "Make a table" }).click();
  return (await texts(page, ".table td"))[0];
});

shows("a team's values go with its key", "", async (page, open) => {
  await demo.send([span(4, 1, 0, "curlew", { customer: "Wren" })]);
  await open("#q=curlew&field=customer");
  await page.locator(".facet a", { hasText: "Wren" }).click();
  await page.waitForFunction(() => document.title.includes("Wren"));
  await page.getByRole("button", { name: "Forget key" }).click();
  await page.getByLabel("API key").waitFor();
  const left = await page.locator("[name=q]").inputValue();
  await page.goBack();
  await page.waitForFunction(() => !location.hash);
  return left;
});

shows("the box for a field outlasts a malformed one", 1, async (page, open) => {
  await demo.send([span(5, 1, 0, "godwit")]);
  await open("#q=godwit");
  const box = page.getByLabel("Field", { exact: true });
  await box.fill("input->");
  await box.press("Enter");
  await page.locator("main [role=alert]").first().waitFor();
  return box.count();
});

shows("a download keeps a large integer", "9007199254740993", async (page, open) => {
  const attributes = [{ key: "ring", value: { intValue: "9007199254740993" } }];
  await demo.send([{ ...span(6, 1, 0, "plover"), attributes }]);
  await open("#q=plover&field=ring");
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "Download" }).click(),
  ]);
  return readFileSync(await download.path(), "utf8").match(/"ring":([^,}]+)/)?.[1];
});

shows("the live mode shows all of a burst", 201, async (page, open) => {
  await open("#q=knot&live=on");
  await page.getByText("Waiting for new spans").waitFor();
  await demo.send(Array.from({ length: 201 }, (_, n) => span(7, n + 1, 0, "knot")));
  await page.getByText("201 new spans").waitFor();
  return page.locator(".hit").count();
});

shows("the live mode shows each trace once", 2, async (page, open) => {
  await demo.send([span(8, 1, 0, "stint")]);
  await open("#q=stint&live=on&group=trace");
  await page.locator(".hit").waitFor();
  await demo.send([span(8, 2, 0, "stint"), span(9, 1, 0, "stint"), span(9, 2, 0, "stint")]);
  await page.locator(".news strong").waitFor();
  return page.locator(".hit").count();
});

pageTest("a span that arrives during the count is in the total, and is new", async (page, open) => {
  await demo.send([span(10, 1, 0, "ruff")]);
  await page.route("**/v1/search", async (route) => {
    if (route.request().postDataJSON().count_by) await demo.send([span(10, 2, 0, "ruff")]);
    await route.continue();
  });
  await open("#q=ruff&live=on");
  await until(() => texts(page, ".summary > strong, .news strong"), ["2 spans", "1 new span"]);
  await page.unrouteAll({ behavior: "wait" });
});

shows("the live mode is for all that is typed", ["snipe", "name"], async (page, open) => {
  await demo.send([span(11, 1, 0, "stilt"), span(11, 2, 0, "snipe")]);
  await open("#q=stilt");
  await page.getByLabel("Group by").fill("name");
  await page.locator("[name=q]").fill("snipe");
  await page.getByRole("link", { name: "Go live" }).click();
  await page.getByRole("link", { name: "Live ×" }).waitFor();
  return [...(await texts(page, ".hit .head a")), await page.getByLabel("Group by").inputValue()];
});

pageTest("six live tabs leave connections for a seventh", async (page, open) => {
  await demo.send([span(12, 1, 0, "dotterel")]);
  for (let n = 0; n < 6; n++) {
    const tab = await page.context().newPage();
    await tab.goto(`${demo.url}#q=dotterel&live=on`);
    await tab.getByLabel("API key").fill(demo.key);
    await tab.keyboard.press("Enter");
    await tab.getByText("Waiting for new spans").waitFor();
  }
  const began = Date.now();
  await open("#q=dotterel");
  await page.locator(".hit").waitFor();
  inTime(Date.now() - began < 10000, `it took ${Date.now() - began} ms`);
});

shows("going back shows nothing of a revoked key", [0, ""], async (page) => {
  const { api_key } = await demo.admin("teams", { name: "gone" });
  await demo.send([span(1, 1, 0, "whimbrel")], "test", undefined, api_key);
  await page.goto(`${demo.url}#q=whimbrel`);
  await page.getByLabel("API key").fill(api_key);
  await page.keyboard.press("Enter");
  await page.getByText("Spans by name").waitFor();
  await page.locator("[name=q]").fill("nothing");
  await page.keyboard.press("Enter");
  await page.getByText("No spans").waitFor();
  await demo.remove("teams/gone");
  await page.goBack();
  await page.getByLabel("API key").waitFor();
  return [await page.locator(".hit").count(), await page.locator("[name=q]").inputValue()];
});

shows("a chart keeps a large integer", "9007199254740993", async (page, open) => {
  const attributes = [{ key: "ring", value: { intValue: "9007199254740993" } }];
  await demo.send([{ ...span(13, 1, 0, "lapwing"), attributes }]);
  await open("#q=lapwing&measures=max(@ring)");
  await page.locator(".lines circle").waitFor();
  return (await page.locator(".lines circle").textContent())?.split(" ").at(-1);
});

shows("a long transcript stays open, and has one way on", [1, 500], async (page, open) => {
  await demo.send([span(14, 1, 0, "sanderling"), span(14, 2, 1, "step")]);
  const entries = Array.from({ length: 600 }, (_, n) => ({ span_id: hex(1, 16), kind: "user", text: `turn ${n}` }));
  await page.route("**/transcript?*", (route) => route.fulfill({ json: { entries, next_cursor: "more" } }));
  await page.route("**/v1/search", (route) =>
    page
      .getByText("turn 499")
      .waitFor()
      .then(
        () => route.continue(),
        () => {},
      ),
  );
  await open(`#q=sanderling&trace=${hex(14, 32)}`);
  await page.getByRole("button", { name: "Transcript" }).click();
  await page.getByText("1 matching span").waitFor();
  await page.keyboard.press("ArrowDown");
  await page.waitForTimeout(500);
  return [await page.getByRole("button", { name: /more/ }).count(), await page.locator(".message").count()];
});

shows("a revoked key does not give way to one that the browser remembers", 0, async (page, open) => {
  const { api_key } = await demo.admin("teams", { name: "left" });
  await page.goto(demo.url);
  await page.getByLabel("API key").fill(api_key);
  await page.keyboard.press("Enter");
  await page.getByText("No spans").waitFor();
  const other = await page.context().newPage();
  await other.goto(demo.url);
  await other.getByLabel("API key").fill(demo.key);
  await other.getByLabel("Remember").check();
  await other.getByRole("button", { name: "Open" }).click();
  await other.locator(".hit").first().waitFor();
  await demo.remove("teams/left");
  await page.reload();
  await page.locator("#sign-in:not([hidden]) #refusal:not(:empty), .hit").first().waitFor();
  const hits = await page.locator(".hit").count();
  if (!hits) await open("#q=a").then(() => page.locator(".summary strong").waitFor());
  return hits;
});

shows("a download's rows have the same columns, and it tells of a doubt", [1, 1], async (page, open) => {
  const call = (/** @type {number} */ id, /** @type {string} */ name, /** @type {unknown} */ doubleValue) => {
    const model = { key: "gen_ai.response.model", value: { stringValue: "turnstone" } };
    return { ...span(20, id, 0, name), attributes: [model, { key: "score", value: { doubleValue } }] };
  };
  await demo.send([call(1, "ChatAnthropic", "NaN"), call(2, "anthropic.messages.create", 0.5)]);
  await open("#q=@call.model:turnstone&field=score");
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "Download" }).click(),
  ]);
  const rows = readFileSync(await download.path(), "utf8")
    .trim()
    .split("\n");
  const columns = new Set(rows.map((row) => Object.keys(JSON.parse(row)).join()));
  return [columns.size, await page.locator(".facets .hint", { hasText: "count twice" }).count()];
});

shows("a count and a download keep the query that is typed", 'tern @"sex":="f"', async (page, open) => {
  await demo.send([span(21, 1, 0, "skua", { sex: "f" }), span(21, 2, 0, "tern", { sex: "f" })]);
  await open("#q=skua&field=sex");
  await page.getByText("Spans by @sex").waitFor();
  await page.locator("[name=q]").fill("tern");
  await page.getByRole("button", { name: "Download" }).click();
  await page.getByText("Search for it first").waitFor();
  await page.locator(".facet", { hasText: "Spans by @sex" }).locator("a").click();
  await page.locator(".hit", { hasText: "tern" }).waitFor();
  return page.locator("[name=q]").inputValue();
});

shows("counts tell an empty value and two spaces", ["(empty)", "a  b", "a b"], async (page, open) => {
  await demo.send(["", "a  b", "a b"].map((band, n) => span(22, n + 1, 0, "gannet", { band })));
  await open("#q=gannet&field=band");
  const values = page.locator(".facet", { hasText: "Spans by @band" }).locator(".value");
  await values.first().waitFor();
  return (await values.allInnerTexts()).sort();
});

const MISSING = String.raw`["C:\new\table" is missing]`;

shows("a span shows a negative zero, and prose that starts like JSON", ["-0.0", MISSING], async (page, open) => {
  const attributes = [
    { key: "drift", value: { doubleValue: "-0.0" } },
    { key: "fault", value: { stringValue: MISSING } },
  ];
  await demo.send([{ ...span(23, 1, 0, "fulmar"), attributes }]);
  await open(`#trace=${hex(23, 32)}`);
  return (await texts(page, ".attribute .text")).slice(0, 2);
});

shows("the arrow keys stop between two spans with one id", "between", async (page, open) => {
  await demo.send([
    span(24, 1, 0, "first"),
    span(24, 2, 0, "between"),
    { ...span(24, 3, 0, "again"), spanId: hex(1, 16) },
  ]);
  await open(`#trace=${hex(24, 32)}`);
  await page.locator(".row").nth(2).waitFor();
  await page.locator(".waterfall").press("ArrowDown");
  return (await texts(page, ".row[aria-selected=true] .name"))[0];
});

shows(
  "a transcript tells what else a tool was run with",
  ["to: Ann", "It was run with\nto: Ann\nfee: 1"],
  async (page, open) => {
    await demo.send([span(26, 1, 0, "pay")]);
    const call = { span_id: hex(1, 16), kind: "tool_call", text: '{"to":"Ann"}', run_with: '{"to":"Ann","fee":1}' };
    await page.route("**/transcript?*", (route) => route.fulfill({ json: { entries: [call], next_cursor: null } }));
    await open(`#trace=${hex(26, 32)}`);
    await page.getByRole("button", { name: "Transcript" }).click();
    return texts(page, ".message .text");
  },
);

shows("a transcript does not take another role for the user", ["other role", "critic"], async (page, open) => {
  const messages = JSON.stringify(["critic", "user"].map((role) => ({ role, content: "Why?" })));
  await demo.send([span(25, 1, 0, "shag", { "gen_ai.response.model": "m", "gen_ai.input.messages": messages })]);
  await open(`#trace=${hex(25, 32)}`);
  await page.getByRole("button", { name: "Transcript" }).click();
  return (await texts(page, ".message .head span")).slice(0, 2);
});
