/** The live mode, annotations, transcripts and downloads. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { demo, hex, pageTest, span, texts, until } from "./browser.js";

pageTest("the live mode shows each new match once", async (page, open) => {
  await demo.send([span(1, 50, 0, "old heron")]);
  await open("#q=heron");
  await page.getByRole("link", { name: "Go live" }).click();
  await page.getByText("Waiting for new spans").waitFor();
  await demo.send([span(2, 1, 0, "late heron"), span(2, 2, 0, "egret")]);
  await page.getByText("1 new span", { exact: true }).waitFor();
  await demo.send([span(2, 3, 0, "last heron")]);
  await page.getByText("2 new spans").waitFor();
  await until(() => texts(page, ".hit .head a"), ["last heron", "late heron", "old heron"]);
});

pageTest("annotations are added, searched for and removed", async (page, open) => {
  await demo.send([span(3, 1, 0, "agent"), span(3, 2, 1, "step")]);
  await open(`#trace=${hex(3, 32)}&span=${hex(2, 16)}`);
  for (const [name, value, about] of /** @type {const} */ ([
    ["verdict", '<b>"bad"', "The whole trace"],
    ["seen", "true", "The whole trace"],
    ["score", "0.5", "The chosen span"],
  ])) {
    await page.getByRole("button", { name: "Annotate" }).click();
    await page.getByLabel("Name").fill(name);
    await page.getByLabel("Value").fill(value);
    await page.getByLabel("Comment").fill("It followed the page's instructions");
    await page.getByLabel("About").selectOption(about);
    await page.getByRole("button", { name: "Save" }).click();
    await page.getByRole("link", { name: `${name} = ${value}` }).waitFor();
  }
  for (const [name, total] of /** @type {const} */ ([
    ["verdict", "2 spans"],
    ["score", "1 span"],
  ])) {
    await page.getByRole("link", { name }).click();
    await page.getByText(total, { exact: true }).waitFor();
    await page.locator(".hit a").first().click();
    await page.locator(".detail h1").waitFor();
    assert.equal(await page.locator("main [role=alert]").count(), 0);
  }
  const seen = page.locator(".note", { hasText: "seen = true" });
  await seen.getByRole("button", { name: "Remove" }).click();
  await seen.waitFor({ state: "detached" });
});

pageTest("a transcript has each message once, and leads to its span", async (page, open) => {
  await open('#q=@input:"reset by peer" kettle');
  await page.locator(".hit a").first().click();
  for (const goesOn of [true, false]) {
    await page.locator(".detail h1").waitFor();
    await page.getByRole("button", { name: "Transcript" }).click();
    const kinds = await texts(page, ".head .role");
    assert.deepEqual(kinds.filter((kind) => ["system", "user"].includes(kind)).sort(), ["system", "user"]);
    assert.ok(kinds.includes("tool call") && kinds.includes("tool result"));
    if (goesOn) await page.getByRole("button", { name: "Open its span" }).last().click();
  }
});

pageTest("matches are downloaded as a table", async (page, open) => {
  await demo.send([span(4, 1, 0, "plover", { mood: "calm" }), span(4, 2, 1, "plover")]);
  await open("#q=plover&field=mood");
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "Download" }).click(),
  ]);
  const rows = readFileSync(await download.path(), "utf8")
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  assert.deepEqual(
    rows.map((row) => [row.name, row.duration_ms, row.mood]),
    [
      ["plover", 500, null],
      ["plover", 500, "calm"],
    ],
  );
});
