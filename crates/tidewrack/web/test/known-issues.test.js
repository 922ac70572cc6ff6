/** What the page still gets wrong. Each test is marked `todo` with its number in docs/known-issues.md, and fails. */

import assert from "node:assert/strict";
import { demo, hex, pageTest, span, texts } from "./browser.js";

/** @import { Page } from "playwright-core" */

/** @type {(bug: number, name: string, body: Parameters<typeof pageTest>[1]) => void} */
const openBug = (bug, name, body) => pageTest(name, body, { todo: `bug ${bug}` });

/** @type {(trace: number, q: string) => string} */
const firstSpan = (trace, q) => `#${new URLSearchParams({ q, trace: hex(trace, 32), span: hex(1, 16) })}`;

/**
 * The marks of the open span, once its attributes are shown. There may be none.
 * @param {Page} page
 */
async function marks(page) {
  await page.locator(".detail .attribute").first().waitFor();
  return page.locator(".detail mark").allTextContents();
}

/** @type {(key: string, intValue: number) => object} */
const integer = (key, intValue) => ({ key, value: { intValue } });

openBug(76, "THEN shows an event that came after the first", async (page, open) => {
  await demo.send(["pay rent", "gannet mail", "pay attacker"].map((name, i) => span(1, i + 1, 0, name)));
  await open("#q=TRACE(gannet THEN pay)&group=trace");
  await page.locator(".elsewhere").nth(1).waitFor();
  assert.deepEqual(await texts(page, ".elsewhere a"), ["gannet mail", "pay attacker"]);
});

openBug(76, "a pattern's marks obey its case", async (page, open) => {
  await demo.send([span(2, 1, 0, "log", { text: "no error here, then FATAL ERROR" })]);
  await open(firstSpan(2, 'REGEX("ERROR")'));
  assert.deepEqual(await marks(page), ["ERROR"]);
});

openBug(76, "a comparison marks only the numbers that pass it", async (page, open) => {
  await demo.send([{ ...span(3, 1, 0, "chat"), attributes: [integer("prompt", 629), integer("completion", 19)] }]);
  await open(firstSpan(3, "@prompt:>500 OR @completion:>500"));
  assert.deepEqual(await marks(page), ["629"]);
});

openBug(76, "the readable view keeps the digits of numbers inside JSON", async (page, open) => {
  const numbers = { ts: "1736161234.123456789", t: "12345678901234.567", price: "1.10", x: "1e400" };
  const members = Object.entries(numbers).map(([key, digits]) => `"${key}":${digits}`);
  await demo.send([span(4, 1, 0, "tool", { result: `{${members.join()}}` })]);
  await open(firstSpan(4, ""));
  const shown = (await texts(page, ".detail .attribute")).join();
  assert.deepEqual(
    Object.values(numbers).filter((digits) => !shown.includes(digits)),
    [],
  );
});

openBug(77, "a pattern that starts with .* does not freeze the tab", async (page, open) => {
  // The work grows with the square of a line's length. This one takes seconds, and one of 339 kB a minute.
  await demo.send([span(5, 1, 0, "chat", { text: "lorem ipsum ".repeat(5000) })]);
  await open("");
  /** @param {string} q */
  const millisToOpen = async (q) => {
    await page.goto(`${demo.url}#q=nothing`);
    await page.locator(".results").waitFor();
    const began = performance.now();
    await page.goto(demo.url + firstSpan(5, q), { timeout: 120_000 });
    await page.locator(".detail .attribute").first().waitFor({ timeout: 120_000 });
    return Math.round(performance.now() - began);
  };
  const [plain, starred] = [await millisToOpen('REGEX("Timeout")'), await millisToOpen('REGEX(".*Timeout.*")')];
  assert.ok(starred < plain + 1000, `the span opened in ${starred} ms, and without the stars in ${plain}`);
});

for (const [trace, pattern, match] of /** @type {const} */ ([
  [6, String.raw`[\w.-]+@[\w.-]+\.com`, "ann@example.com"],
  [7, String.raw`(\d{1,3}\.){3}\d{1,3}`, "127.0.0.1"],
])) {
  openBug(78, `the pattern ${pattern} marks its match`, async (page, open) => {
    await demo.send([span(trace, 1, 0, "log", { text: `sent by ${match} today` })]);
    await open(firstSpan(trace, `REGEX("${pattern}")`));
    assert.deepEqual(await marks(page), [match]);
  });
}

openBug(78, "a hit of an exact condition shows what matched", async (page, open) => {
  await demo.send([span(8, 1, 0, "chat", { "gen_ai.tool.name": "ponder" })]);
  await open("#q=@tool:=ponder");
  assert.match((await texts(page, ".hit")).join(), /ponder/);
});

openBug(78, "a bar that counts spans opens as many", async (page, open) => {
  await demo.send(
    [1, 2, 3].map((id) => ({ ...span(9, id, 0, "shearwater"), startTimeUnixNano: "1700000000000000000" })),
  );
  await demo.send([span(10, 90_000, 0, "shearwater")]);
  await open("#q=shearwater&group=trace");
  const bar = page.locator(".slot").first();
  const label = (await bar.getAttribute("title")) ?? "";
  await bar.click();
  await page.locator(".chip").waitFor();
  const [total = ""] = await texts(page, ".summary strong");
  assert.ok(label.includes(total), `the bar says "${label}", and opens "${total}"`);
});

openBug(78, "the raw view shows a long key whole", async (page, open) => {
  await demo.send([span(11, 1, 0, "chat", { [`${"k".repeat(300)}.end`]: "value" })]);
  await open(firstSpan(11, ""));
  await page.getByRole("button", { name: "Raw view" }).click();
  await page.getByRole("button", { name: "Readable view" }).waitFor();
  assert.match((await texts(page, ".detail .attribute")).join(), /k\.end/);
});
