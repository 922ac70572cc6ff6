/** The page's open bugs, by their numbers in docs/known-issues.md. Each test is expected to fail. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { demo, hex, pageTest, span, texts } from "./browser.js";

/** @import { Page } from "playwright-core" */

/**
 * Passes only while the page shows something other than `right`. An error in the steps fails it.
 * @param {number} bug
 * @param {string} name
 * @param {unknown} right
 * @param {(page: Page, open: (link: string) => Promise<void>) => Promise<unknown>} observe
 */
function expectedToFail(bug, name, right, observe) {
  pageTest(`expected to fail for bug ${bug}: ${name}`, async (page, open) => {
    const seen = await observe(page, open);
    console.log(`bug ${bug}: ${JSON.stringify(seen)} in place of ${JSON.stringify(right)}`);
    assert.notDeepEqual(seen, right, "this is fixed, so make it an ordinary test");
  });
}

expectedToFail(422, "a draft outlasts the removal of another annotation", ["draft"], async (page, open) => {
  await demo.send([span(1, 1, 0, "agent")]);
  await open(`#trace=${hex(1, 32)}&span=${hex(1, 16)}`);
  await page.locator(".detail h1").waitFor();
  await page.getByRole("button", { name: "Annotate" }).click();
  await page.getByLabel("Name").fill("seen");
  await page.getByLabel("Value").fill("true");
  await page.getByRole("button", { name: "Save" }).click();
  const saved = page.locator(".note", { hasText: "seen = true" });
  await saved.waitFor();
  await page.getByRole("button", { name: "Annotate" }).click();
  await page.getByLabel("Value").fill("draft");
  await saved.getByRole("button", { name: "Remove" }).click();
  await saved.waitFor({ state: "detached" });
  return Promise.all((await page.getByLabel("Value").all()).map((box) => box.inputValue()));
});

expectedToFail(423, "the live mode shows a replaced span once", ["finished heron"], async (page, open) => {
  await demo.send([{ ...span(2, 1, 0, "running heron"), endTimeUnixNano: "0" }]);
  await open("#q=heron&live=on");
  await page.getByText("Waiting for new spans").waitFor();
  await page.locator(".hit", { hasText: "running heron" }).waitFor();
  await demo.send([span(2, 1, 0, "finished heron")]);
  await page.locator(".hit", { hasText: "finished heron" }).waitFor();
  return texts(page, ".hit .head a");
});

expectedToFail(424, "a line has all its points beside many other groups", 96, async (page, open) => {
  const calls = Array.from({ length: 150 * 96 }, (_, n) => {
    const [tool, hour] = [n % 150, Math.floor(n / 150)];
    const [start, millis] = [1700000000000 + hour * 3600000, tool ? 100 : hour % 10 ? 5 : 60000];
    const times = { startTimeUnixNano: `${start}000000`, endTimeUnixNano: `${start + millis}000000` };
    return { ...span(100 + hour, n + 1, 0, "dunlin", { bird: `b${tool}` }), ...times };
  });
  for (let at = 0; at < calls.length; at += 2400) await demo.send(calls.slice(at, at + 2400));
  await open("#q=dunlin&by=@bird&measures=p95(@span.duration_ms)");
  await page.locator(".lines circle").first().waitFor();
  return page.locator(".series-0 circle").count();
});

expectedToFail(425, "a table is made for the query that is typed", "egret", async (page, open) => {
  await demo.send([span(3, 1, 0, "avocet"), span(3, 2, 0, "egret")]);
  await open("#q=avocet");
  await page.getByLabel("Group by").fill("name");
  await page.locator("[name=q]").fill("egret");
  await page.getByRole("button", { name: "Make a table" }).click();
  return (await texts(page, ".table td"))[0];
});

expectedToFail(426, "a team's values go with its key", "", async (page, open) => {
  await demo.send([span(4, 1, 0, "curlew", { customer: "Wren" })]);
  await open("#q=curlew&field=customer");
  await page.locator(".facet a", { hasText: "Wren" }).click();
  await page.waitForFunction(() => document.title.includes("Wren"));
  await page.getByRole("button", { name: "Forget key" }).click();
  await page.getByLabel("API key").waitFor();
  return page.locator("[name=q]").inputValue();
});

expectedToFail(427, "the box for a field outlasts a malformed one", 1, async (page, open) => {
  await demo.send([span(5, 1, 0, "godwit")]);
  await open("#q=godwit");
  const box = page.getByLabel("Field", { exact: true });
  await box.fill("input->");
  await box.press("Enter");
  await page.locator("main [role=alert]").first().waitFor();
  return box.count();
});

expectedToFail(428, "a download keeps a large integer", "9007199254740993", async (page, open) => {
  const attributes = [{ key: "ring", value: { intValue: "9007199254740993" } }];
  await demo.send([{ ...span(6, 1, 0, "plover"), attributes }]);
  await open("#q=plover&field=ring");
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "Download" }).click(),
  ]);
  return readFileSync(await download.path(), "utf8").match(/"ring":([^,}]+)/)?.[1];
});
