/** The annotation that was saved last stands, and none is dropped without a word. */

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { demo, hex, pageTest, signIn, span, until } from "./browser.js";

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
async function list(trace) {
  const headers = { authorization: `Bearer ${demo.key}` };
  return (await fetch(`${demo.url}v1/traces/${hex(trace, 32)}/annotations`, { headers })).text();
}

/** @type {(trace: number) => Promise<unknown[]>} */
const stored = async (trace) =>
  /** @type {{value: unknown}[]} */ (JSON.parse(await list(trace)).annotations).map(({ value }) => value);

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
  await page.getByRole("link", { name: "verdict = corrected" }).waitFor();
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
  assert.equal(await page.getByLabel("Value").inputValue(), "draft");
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
  await page.getByText("waiting to be saved").waitFor();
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
  await page.getByText("was not changed").waitFor();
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

/** @type {(page: Page, right: string[]) => Promise<void>} */
const lists = (page, right) => until(() => page.locator(".note .chip").allTextContents(), right);

pageTest("a tab that was cut off does not overwrite what another has saved since", async (page, open) => {
  await openNew(open, 9);
  const other = await page.context().newPage();
  await other.goto(page.url());
  await signIn(other, demo.key);
  await page.route(SAVING, (route) => route.abort());
  await save(page, "z", "older");
  await save(other, "z", "newer");
  await lists(other, ["z = newer"]);
  await page.unroute(SAVING);
  assert.match((await page.locator(".conflict").textContent()) ?? "", /^z = "older" was not saved.* z = "newer"/);
  assert.deepEqual(await stored(9), ["newer"]);
  await lists(page, ["z = newer"]);
  assert.ok(await page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true }))));
  await press(page, "Replace it");
  for (const tab of [page, other]) await lists(tab, ["z = older"]);
  assert.deepEqual(await stored(9), ["older"]);
});

pageTest("an edit or a removal of what has changed since is left to the user", async (page, open) => {
  const about = { trace_id: hex(10, 32), name: "z" };
  await demo.annotate({ ...about, value: "first" });
  await openNew(open, 10);
  for (const [action, seen, meanwhile, right] of /** @type {const} */ ([
    ["Edit", "first", "second", ["second"]],
    ["Remove", "second", "third", ["third"]],
    ["Edit", "third", null, []],
  ])) {
    await lists(page, [`z = ${seen}`]);
    await page.route(SAVING, (route) => route.abort());
    await press(page, action);
    if (action === "Edit") await page.getByLabel("Value").fill("mine");
    if (action === "Edit") await press(page, "Save");
    await demo.annotate({ ...about, value: meanwhile });
    await page.unroute(SAVING);
    await press(page, "Leave it as it is");
    assert.deepEqual(await stored(10), right);
  }
});

pageTest("a change between the look and the save is not overwritten either", async (page, open) => {
  const about = { trace_id: hex(11, 32), name: "z" };
  await demo.annotate({ ...about, value: "first" });
  await openNew(open, 11);
  await page.route(SAVING, async (route) => {
    if (route.request().headers()["tidewrack-revision"] !== "0") await demo.annotate({ ...about, value: "between" });
    await route.continue();
  });
  await press(page, "Remove");
  await page.locator(".conflict", { hasText: "between" }).waitFor();
  assert.deepEqual(await stored(11), ["between"]);
});

pageTest("a save whose reply was lost is no conflict with itself", async (page, open) => {
  await openNew(open, 12);
  await page.route(SAVING, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await save(page, "score", "2.5e+3");
  await page.getByLabel("Value").waitFor({ state: "detached" });
  assert.deepEqual([await page.locator("#unsaved .conflict").count(), await stored(12)], [0, [2500]]);
});

pageTest("a comment outlasts a new value, and a value outlasts a new comment", async (page, open) => {
  const values = ['" two\\nlines "', '"7"', '"\\"x\\""', '""', "1.0", "1e21", "9007199254740993", "false"];
  const about = `"trace_id":"${hex(13, 32)}","span_id":"${hex(2, 16)}","comment":"why\\nnot"`;
  await demo.annotate(...values.map((value, n) => `{${about},"name":"n${n}","value":${value}}`));
  const listed = async () => (await list(13)).replaceAll(/,"key_id":"\w+","time_unix_nano":"\d+"/g, "");
  const before = await listed();
  await openNew(open, 13);
  for (const n of values.keys()) {
    await page.getByRole("button", { name: "Edit" }).nth(n).click();
    await page.getByLabel("Comment").fill(`${await page.getByLabel("Comment").inputValue()}?`);
    await page.keyboard.press("Enter");
    await page.locator(".note .text", { hasText: "?" }).nth(n).waitFor();
  }
  const commented = before.replaceAll('not"', 'not?"');
  assert.equal(await listed(), commented);
  await page.getByRole("button", { name: "Edit" }).last().click();
  await page.getByLabel("Value").fill("true");
  await press(page, "Save");
  await until(listed, commented.replace("false", "true"));
});

pageTest("a new annotation of the same name does not erase a comment unasked", async (page, open) => {
  await demo.annotate({ trace_id: hex(14, 32), name: "verdict", value: "bad", comment: "It paid twice" });
  await openNew(open, 14);
  await save(page, "verdict", "worse");
  await press(page, "Replace only the value");
  await lists(page, ["verdict = worse"]);
  assert.match(await list(14), /"worse","comment":"It paid twice"/);
});

pageTest("a list that can't be read says so in its place, and comes back", async (page, open) => {
  await demo.annotate({ trace_id: hex(15, 32), name: "z", value: 1 });
  await openNew(open, 15);
  await lists(page, ["z = 1"]);
  await page.route("**/traces/*/annotations", (route) => route.fulfill({ status: 500, body: "" }));
  await page.locator(".notes .error").waitFor();
  await lists(page, []);
  await page.unroute("**/traces/*/annotations");
  await lists(page, ["z = 1"]);
});
