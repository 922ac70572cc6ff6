/** Searching and reading on the page. */

import assert from "node:assert/strict";
import { demo, hex, pageTest, span, texts } from "./browser.js";

pageTest("a wrong key is asked for again", async (page) => {
  await page.goto(demo.url);
  await page.getByLabel("API key").fill("wrong");
  await page.keyboard.press("Enter");
  await page.locator("#refusal", { hasText: /key/ }).waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
});

pageTest("a search has highlights, a histogram and counts", async (page, open) => {
  await open("");
  await page.getByLabel("Query").fill('"connection reset" NOT (analytics OR zebra)');
  await page.keyboard.press("Enter");
  // Nine traces of the other two agents fall in the outage, and in each a tool call and the chat after it have the error.
  await page.getByText("18 spans", { exact: true }).waitFor();
  assert.deepEqual(new Set(await texts(page, "mark")), new Set(["Connection reset"]));
  const bars = await page
    .locator(".slot")
    .evaluateAll((all) => all.map((bar) => Number(bar.ariaLabel?.match(/(\d+) span/)?.[1])));
  assert.equal(
    bars.reduce((sum, n) => sum + n),
    18,
  );
  await page.locator(".slot").first().click();
  await page.locator(".summary strong", { hasText: new RegExp(`^${bars[0]} span`) }).waitFor();
  await page.goBack();
  await page.getByText("18 spans", { exact: true }).waitFor();
  await page.locator(".facet a", { hasText: "coding-agent" }).click();
  await page.getByText("10 spans", { exact: true }).waitFor();
  await page.goBack();
  await page.getByText("18 spans", { exact: true }).waitFor();
});

pageTest("hits come in pages, and a bad query says why", async (page, open) => {
  await open("#q=销售额&group=trace");
  await page.getByText("30 traces", { exact: true }).waitFor();
  assert.equal((await texts(page, "mark"))[0], "销售额");
  await page.getByLabel("One hit for each").selectOption("");
  await page.getByRole("button", { name: "Show more" }).click();
  await page.locator(".hit").nth(59).waitFor();
  await page.getByLabel("Query").fill("ti*me");
  await page.keyboard.press("Enter");
  assert.match((await texts(page, "main .error")).join(), /wildcard/);
});

pageTest("a shared link opens the same span as a conversation", async (page, open) => {
  await open('#q=@input:"reset by peer" kettle');
  await page.locator(".hit a").first().click();
  await page.locator(".message").first().waitFor();
  const link = page.url();
  assert.ok(!link.includes(demo.key));
  await page.getByRole("button", { name: "Forget key" }).click();
  await page.goto("about:blank");
  await open(link.slice(demo.url.length));
  const roles = ["system", "user", ...[1, 2].flatMap(() => ["assistant", "tool call", "tool result"]), "assistant"];
  assert.deepEqual(await texts(page, ".role"), roles);
  assert.deepEqual(await texts(page, ".detail mark"), ["kettle", "kettle", "reset by peer"]);
  assert.deepEqual(await texts(page, ".row[aria-selected=true].matched .name"), ["chat demo-model"]);
});

pageTest("every convention's messages are a conversation", async (page, open) => {
  const call = { function: { name: "find", arguments: '{"id":12345678901234567891}' } };
  const numbered = {
    "llm.output_messages.0.message.role": "assistant",
    "llm.output_messages.0.message.content": "third",
    "gen_ai.prompt.10.content": "second",
    "gen_ai.prompt.9.content": "first",
    "output.value": '{"cut":"one\\ntwo \\u4f60',
  };
  const request = JSON.stringify({ model: "m", messages: [{ role: "assistant", content: null, tool_calls: [call] }] });
  await demo.send([
    span(1, 1, 0, "numbered", numbered),
    span(1, 2, 0, "request", { "openinference.span.kind": "LLM", "llm.model_name": "m", "input.value": request }),
  ]);
  await open(`#trace=${hex(1, 32)}`);
  assert.deepEqual(await texts(page, ".message .text"), ["first", "second", "third"]);
  assert.ok((await texts(page, ".attribute .text")).includes('{"cut":"one\ntwo 你'));
  await page.keyboard.press("ArrowDown");
  await page.locator("h1", { hasText: "request" }).waitFor();
  assert.deepEqual(await texts(page, ".message .text"), ["id: 12345678901234567891"]);
  await page.keyboard.press("ArrowUp");
  await page.locator("h1", { hasText: "numbered" }).waitFor();
  await page.getByRole("button", { name: "Raw view" }).click();
  assert.deepEqual(await texts(page, ".attribute .text"), [...Object.values(numbered), "test"]);
});

pageTest("hostile text stays text", async (page, open) => {
  const markup = `hostile <img src=x onerror=alert(1)><script>alert(2)</script>"'><a href="javascript:alert(3)">\u202e`;
  const values = {
    [markup]: markup,
    "gen_ai.input.messages": JSON.stringify([
      {
        role: markup,
        content: [
          { type: markup, text: markup },
          { name: markup, input: markup },
        ],
      },
    ]),
    proto: '{"__proto__":{"role":"x"},"toString":1,"messages":[{"role":"user","content":{"text":{"toString":1}}}]}',
    deep: `${"[".repeat(50000)}1234567890123456789${"]".repeat(50000)}`,
    long: `${"x".repeat(3e6)} hostile Z${"\u0301\u0353".repeat(400)}`,
  };
  const events = [{ name: markup }];
  await demo.send(
    [{ ...span(2, 1, 0, markup, values), events, links: [{}], status: { code: 2, message: markup } }],
    markup,
  );
  const injected = () => page.locator("main img, main script, main a[href]:not([href^='#'])").count();
  await open("#q=hostile");
  assert.equal((await texts(page, ".facet .value"))[0], markup);
  assert.equal(await injected(), 0);
  await page.locator(".hit a").click();
  assert.ok((await texts(page, ".detail .text")).includes(markup));
  assert.equal(await injected(), 0);
  assert.ok(
    await page.evaluate(
      () => String(document.body.textContent).length < 30000 && document.body.scrollWidth <= innerWidth,
    ),
  );
  await page.evaluate(() => location.assign("#trace=../admin/status&span=<img>"));
  assert.match((await texts(page, ".about .error")).join(), /32 hex digits/);
  await page.goBack();
  await page.locator(".message").first().waitFor();
});

pageTest("an id opens without its zeros, in capitals or with dashes", async (page, open) => {
  await demo.send([span(0xc4, 1, 0, "first"), span(0xc4, 0xb, 0, "second")]);
  await open("");
  for (const id of ["C4", "00000000-0000-0000-0000-0000000000c4"]) {
    await page.goto("about:blank");
    await page.goto(`${demo.url}#trace=${id}&span=B`);
    assert.deepEqual(await texts(page, ".detail h1, main .error"), ["second "]);
  }
});

pageTest("orphans and cycles of parents are each drawn once", async (page, open) => {
  const family = { "child of a cycle": 3, orphan: 99, a: 4, b: 3, "own parent": 5, root: 0, child: 6 };
  await demo.send(Object.entries(family).map(([name, parent], i) => span(3, i + 1, parent, name)));
  await open(`#trace=${hex(3, 32)}`);
  assert.deepEqual(await texts(page, ".name"), ["a", "child of a cycle", "b", "orphan", "own parent", "root", "child"]);
  await page.locator(".toggle").first().click();
  assert.deepEqual(await texts(page, ".name"), ["a", "orphan", "own parent", "root", "child"]);
  await page.keyboard.press("ArrowDown");
  await page.locator("h1", { hasText: "orphan" }).waitFor();
});

pageTest("a trace of 100,000 spans has only a screenful of rows", async (page, open) => {
  // The first half is one chain, and the second half all have one parent.
  const spans = Array.from({ length: 100000 }, (_, i) => span(4, i + 1, i < 50000 ? i : 1, `step ${i + 1}`));
  for (let from = 0; from < spans.length; from += 10000) await demo.send(spans.slice(from, from + 10000));
  await open(`#trace=${hex(4, 32)}&span=${hex(77777, 16)}&q=99999`);
  await page.getByText("100,000 spans,").waitFor();
  assert.deepEqual(await texts(page, ".row[aria-selected=true] .name"), ["step 77777"]);
  await page.getByRole("button", { name: "Next match" }).click();
  await page.locator("h1", { hasText: "step 99999" }).waitFor();
  assert.equal((await texts(page, ".name")).at(-1), "step 100000");
  assert.ok((await page.locator(".row").count()) < 60);
});

pageTest("a key across teams shows each hit's team, and opens that team's trace", async (page) => {
  const other = await demo.admin("teams", { name: "a & b" });
  await demo.send([span(0xac, 1, 0, "ours", { text: "shared incident" })]);
  await demo.send([span(0xac, 2, 0, "theirs", { text: "shared incident" })], "test", undefined, other.api_key);
  await page.goto(`${demo.url}#q=@text:shared TRACE(incident)`);
  await page.getByLabel("API key").fill((await demo.admin("keys", { name: "all", teams: "*" })).api_key);
  await page.keyboard.press("Enter");
  await page.locator(".facet a", { hasText: "a & b" }).click();
  await page.getByText("1 span", { exact: true }).waitFor();
  assert.deepEqual(await texts(page, ".hit .chip"), ["a & b"]);
  await page.locator(".hit a").first().click();
  await page.getByText("← Results").waitFor();
  await page.locator("mark", { hasText: "shared" }).waitFor();
  assert.equal(await page.getByText("ours", { exact: true }).count(), 0);
});
