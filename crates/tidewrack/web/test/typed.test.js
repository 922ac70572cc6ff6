/** The page reads a typed value as the command line does. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { demo, hex, pageTest, span } from "./browser.js";

/** @type {{text: string, type?: string, saved: unknown}[]} */
const CASES = JSON.parse(readFileSync(new URL("typed.json", import.meta.url), "utf8"));

pageTest("a typed value is saved as the command would, or refused", async (page, open) => {
  await demo.send([span(1, 1, 0, "agent")]);
  await open(`#trace=${hex(1, 32)}&span=${hex(1, 16)}`);
  const wide = { text: "9007199254740993", type: "", saved: 2 ** 53 };
  const headers = { authorization: `Bearer ${demo.key}` };
  const list = async () => (await fetch(new URL("/v1/annotations", demo.url), { headers })).text();
  for (const [at, { text, type = "", saved }] of [...CASES, wide].entries()) {
    const name = `case${at}`;
    await page.getByRole("button", { name: "Annotate" }).click();
    await page.getByLabel("Name").fill(name);
    await page.getByLabel("Value").fill(text);
    await page.getByLabel("Type", { exact: true }).selectOption(type);
    await page.getByRole("button", { name: "Save" }).click();
    if (saved === null) await page.getByRole("alert").getByText(text).waitFor();
    else await page.getByLabel("Value").waitFor({ state: "detached" });
    /** @type {{annotations: {name: string, value: unknown}[]}} */
    const { annotations } = JSON.parse(await list());
    assert.equal(annotations.find((note) => note.name === name)?.value ?? null, saved, text);
  }
  assert.match(await list(), /"value":9007199254740993/);
  assert.match(await list(), /"value":1\.0\b/);
});
