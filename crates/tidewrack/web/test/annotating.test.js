/** The annotation that was saved last stands, and none is dropped without a word. */

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { demo, hex, pageTest, span } from "./browser.js";

/** @import { Page, Request } from "playwright-core" */

const SAVING = "**/v1/annotations*";

/** @type {(page: Page, name: string) => Promise<void>} */
const press = (page, name) => page.getByRole("button", { name }).first().click();

/** @type {(page: Page, name: string, value: string) => Promise<void>} */
async function save(page, name, value) {
  await press(page, "Annotate");
  await page.getByLabel("Name").fill(name);
  await page.getByLabel("Value").fill(value);
  await press(page, "Save");
}

/** @type {(open: (link: string) => Promise<void>, trace: number) => Promise<void>} */
async function openNew(open, trace) {
  await demo.send([span(trace, 1, 0, "agent")]);
  await open(`#trace=${hex(trace, 32)}&span=${hex(1, 16)}`);
}

/** @param {number} trace */
async function stored(trace) {
  const headers = { authorization: `Bearer ${demo.key}` };
  const reply = await fetch(`${demo.url}v1/traces/${hex(trace, 32)}/annotations`, { headers });
  return /** @type {{annotations: {value: unknown}[]}} */ (await reply.json()).annotations.map(({ value }) => value);
}

pageTest("of two saves in an outage the later stands, even if a try arrives late", async (page, open) => {
  await openNew(open, 1);
  /** @type {Request[]} */
  const lost = [];
  await page.route(SAVING, (route) => lost.push(route.request()) && route.abort());
  await save(page, "verdict", "first");
  while (lost.length < 4) await setTimeout(20);
  await save(page, "verdict", "corrected");
  const first = page.waitForResponse((reply) => reply.ok() && !!reply.request().postData()?.includes("first"));
  await page.unroute(SAVING);
  await first;
  await page.getByRole("link", { name: "verdict = corrected" }).waitFor({ timeout: 10000 });
  const late = { method: "POST", headers: lost[0]?.headers(), body: lost[0]?.postData() };
  await fetch(`${demo.url}v1/annotations`, late);
  assert.deepEqual(await stored(1), ["corrected"]);
});

pageTest("a double click removes one annotation, and a draft outlasts that", async (page, open) => {
  await openNew(open, 2);
  for (const name of ["a", "b"]) {
    await save(page, name, name);
    await page.getByRole("link", { name: `${name} = ${name}` }).waitFor();
  }
  await press(page, "Annotate");
  await page.getByLabel("Value").fill("draft");
  await press(page, "Remove");
  await page.getByRole("button", { name: "Remove" }).nth(1).waitFor({ state: "detached" });
  await page.getByRole("button", { name: "Remove" }).hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.equal(await page.getByLabel("Value").inputValue({ timeout: 2000 }), "draft");
  await save(page, "c", "c");
  await page.getByRole("link", { name: "c = c" }).waitFor();
  assert.equal((await stored(2)).length, 2);
});

pageTest("a waiting save and the next draft outlast the view of their trace", async (page, open) => {
  await openNew(open, 3);
  await page.route(SAVING, (route) => route.abort());
  await save(page, "verdict", "waiting");
  await page.getByLabel("Value").fill("next");
  await page.getByRole("link", { name: "Results" }).click();
  await page.getByText("waiting to be saved").waitFor({ timeout: 10000 });
  await page.unroute(SAVING);
  await page.getByText("waiting to be saved").waitFor({ state: "detached" });
  assert.deepEqual(await stored(3), ["waiting"]);
  await page.goBack();
  assert.equal(await page.getByLabel("Value").inputValue(), "next");
  assert.ok(await page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true }))));
});

pageTest("a save that is refused out of sight, or goes with its key, is told of", async (page, open) => {
  await openNew(open, 4);
  await page.route(SAVING, (route) => route.abort());
  await save(page, "no name", "1");
  await page.getByRole("link", { name: "Results" }).click();
  await page.unroute(SAVING);
  await page.getByText("was not changed").waitFor({ timeout: 10000 });
  await page.goBack();
  await page.route(SAVING, (route) => route.abort());
  await save(page, "verdict", "of the old key");
  await press(page, "Forget key");
  await page.getByText("dropped with the key").waitFor();
  await page.unroute(SAVING);
  await openNew(open, 4);
  await save(page, "other", "of the new key");
  await page.getByRole("link", { name: "other = " }).waitFor();
  assert.deepEqual(await stored(4), ["of the new key"]);
});

pageTest("a draft stays with its span when the reader comes back by another", async (page, open) => {
  await demo.send([span(5, 2, 1, "step")]);
  await openNew(open, 5);
  await press(page, "Annotate");
  await page.getByLabel("Name").fill("verdict");
  await page.getByLabel("Value").fill("bad");
  await page.getByLabel("About").selectOption({ label: "The chosen span" });
  await page.getByRole("link", { name: "Results" }).click();
  await page.locator(".hit").first().waitFor();
  await page.goto(`${demo.url}#trace=${hex(5, 32)}&span=${hex(2, 16)}`);
  await press(page, "Save");
  assert.equal(await page.locator(".note button", { hasText: "Span" }).textContent(), `Span ${hex(1, 16)}`);
});

pageTest("an annotation for another team's trace is refused", async (page, open) => {
  await demo.admin("teams", { name: "globex" });
  await demo.send([span(6, 1, 0, "agent")]);
  await open(`#trace=${hex(6, 32)}&team=globex`);
  const answered = page.waitForResponse((reply) => reply.url().includes("v1/annotations") && reply.status() !== 412);
  await save(page, "verdict", "bad");
  assert.deepEqual([(await answered).status(), await stored(6)], [400, []]);
});

pageTest("a refusal gives back what was typed, if the form has gone on to the next", async (page, open) => {
  await openNew(open, 7);
  await page.route(SAVING, (route) => route.abort());
  await save(page, "no name", "much thought");
  await save(page, "verdict", "good");
  await page.unroute(SAVING);
  await page.getByRole("link", { name: "verdict = good" }).waitFor();
  assert.match((await page.getByRole("alert").textContent()) ?? "", /no name = "much thought"/);
});

pageTest("a span is no longer marked once its annotation is removed", async (page, open) => {
  await openNew(open, 8);
  await save(page, "mark", "set");
  await page.getByRole("link", { name: "mark = set" }).waitFor();
  await page.goto(`${demo.url}#q=@note.mark:*&trace=${hex(8, 32)}`);
  await page.locator(".row.matched").waitFor();
  await press(page, "Remove");
  await page.locator(".row.matched").waitFor({ state: "detached" });
});
