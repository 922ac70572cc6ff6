/** A trace and its spans: what is marked, what is shown, and where it opens. */

import assert from "node:assert/strict";
import { demo, hex, pageTest, span, texts } from "./browser.js";

/**
 * The text around each mark that is in sight.
 * @param {import("playwright-core").Page} page
 */
async function marksInSight(page) {
  await page.locator(".detail mark").first().waitFor();
  return page.locator(".detail mark").evaluateAll((marks) =>
    marks
      .filter((mark) => {
        const { x, y } = mark.getClientRects()[0] ?? new DOMRect();
        return document.elementFromPoint(x + 2, y + 2) === mark;
      })
      .map((mark) => mark.parentElement?.textContent),
  );
}

pageTest("marked spans obey the status and time filters", async (page, open) => {
  const status = (/** @type {number} */ id) => ({ code: id % 2 ? 2 : 1 });
  await demo.send([1, 2, 3, 4, 5].map((id) => ({ ...span(1, id, 0, `heron ${id}`), status: status(id) })));
  await open("");
  const [second, fifth] = ["1700000000002000000", "1700000000005000000"];
  for (const [filters, marked] of Object.entries({
    "q=heron&status=error": [1, 3, 5],
    "status=ok": [2, 4],
    [`q=heron&start=${second}&end=${fifth}`]: [2, 3, 4],
    "q=heron&since=60": [],
  })) {
    await page.goto(`${demo.url}#trace=${hex(1, 32)}&${filters}`);
    await page.getByText(`${marked.length} matching spans`).waitFor();
    await page.locator(".row").first().waitFor();
    assert.deepEqual(
      await page.locator(".matched .name").allTextContents(),
      marked.map((id) => `heron ${id}`),
    );
  }
});

pageTest("every member of a message can be seen, and is in sight if it matches", async (page, open) => {
  const messages = [
    { role: "assistant", name: "planner", content: "sure", reasoning_content: "pondering", finish_reason: "length" },
    { role: "assistant", content: "legacy", function_call: { name: "lookup", arguments: '{"city":"Oslo"}' } },
    { role: "assistant", tool_calls: [{ id: "call_7", type: "function", function: { name: "ls", arguments: "dir" } }] },
    { role: "tool", tool_call_id: "call_8", content: "listing" },
    { role: "user", content: [{ type: "tool_result", tool_use_id: "toolu_9", is_error: true, content: "denied" }] },
    { role: "assistant", parts: [{ type: "tool_call", id: "call_10", name: "rm", arguments: "all" }] },
  ];
  const sent = JSON.stringify(messages);
  await demo.send([span(2, 1, 0, "chat", { "gen_ai.output.messages": sent })]);
  await open(`#trace=${hex(2, 32)}`);
  const said = ["pondering", "sure", "legacy", "city: Oslo", "dir", "listing", "denied", "all"];
  assert.deepEqual(await texts(page, ".message .text"), said);
  await page.getByText("as sent").click();
  assert.deepEqual(await texts(page, "details .text"), [sent]);
  for (const [q, place] of Object.entries({
    ...Object.fromEntries(["pondering", "Oslo", "lookup", "denied"].map((word) => [word, ".message"])),
    ...Object.fromEntries(["planner", "length", "toolu", "true"].map((word) => [word, ".attribute"])),
  })) {
    await page.goto(`${demo.url}#trace=${hex(2, 32)}&q=${q}`);
    await page.locator(`${place} mark`, { hasText: q }).waitFor();
    assert.deepEqual([(await marksInSight(page)).length, await page.locator(".detail mark").count()], [1, 1], q);
  }
});

pageTest("a match is shown even where the readable view has no place for it", async (page, open) => {
  const values = {
    "gen_ai.input.messages":
      '[{"role":"user","content":"overwritten","content":"hello"},{"role":"critic","content":"no"}]',
    repr: "ToolMessage(content='failed\\nAssertionError')",
    "guid:request-id": "İptal",
  };
  await demo.send([span(3, 1, 0, `${"long ".repeat(900)}tail`, values)]);
  await open("");
  for (const [q, mark] of Object.entries({
    overwritten: "overwritten",
    '"role user content"': 'role":"user","content',
    critic: "critic",
    tail: "tail",
    assertionerror: "AssertionError",
    '@"guid:request-id":iptal NOT @name:="a\\" ( ["': "İptal",
  })) {
    await page.goto(`${demo.url}#${new URLSearchParams({ q, trace: hex(3, 32), span: hex(1, 16) })}`);
    await page.locator(".detail mark", { hasText: mark }).waitFor();
  }
});

pageTest("a span opens at its match in the field that was searched", async (page, open) => {
  const chat = (/** @type {string} */ side, /** @type {number} */ at) =>
    JSON.stringify(
      Array.from({ length: 300 }, (_, i) => ({
        role: "user",
        content: `${side} ${i + 1} ${i + 1 === at ? "egret" : ""}`,
      })),
    );
  const many = Object.fromEntries(Array.from({ length: 500 }, (_, i) => [`k${i}`, i === 444 ? "late egret" : "x"]));
  const events = Array.from({ length: 120 }, (_, i) => ({ name: i === 99 ? "event egret" : "chunk" }));
  const values = { "gen_ai.input.messages": chat("input", 2), "gen_ai.output.messages": chat("output", 251), ...many };
  await demo.send([{ ...span(4, 1, 0, "chat", values), events }]);
  await open("");
  for (const [q, around] of Object.entries({
    "@output:egret": "output 251 egret",
    "@input:egret": "input 2 egret",
    "@k444:egret": "late egret",
    "@event.name:egret": "event egret",
  })) {
    await page.goto(`${demo.url}#q=${q}`);
    // The hits of the empty query stay until this one is answered.
    await page.locator(".hit a").nth(1).waitFor({ state: "detached" });
    await page.locator(".hit a").click();
    assert.deepEqual(await marksInSight(page), [around]);
  }
  await page.getByRole("button", { name: "Show earlier (70 left)" }).click();
  await page.getByRole("button", { name: "Show earlier (20 left)" }).click();
  assert.equal(await page.locator(".event").count(), 120);
});

pageTest("arrow keys work at once, and the address follows a key that is held", async (page, open) => {
  await demo.send(Array.from({ length: 400 }, (_, i) => span(5, i + 1, 0, `step ${i + 1}`)));
  await open(`#trace=${hex(5, 32)}`);
  await page.locator("h1", { hasText: "step 1" }).waitFor();
  await page.keyboard.press("ArrowDown");
  await page.locator("h1", { hasText: "step 2" }).waitFor();
  await page.locator(".waterfall").evaluate((element) => {
    for (let i = 0; i < 300; i++)
      element.dispatchEvent(new KeyboardEvent("keydown", { key: "ArrowDown", bubbles: true }));
  });
  await page.locator("h1", { hasText: "step 302" }).waitFor();
  assert.ok((await page.evaluate(() => location.hash)).endsWith(`span=${hex(302, 16)}`));
});

pageTest("the raw view stays on, and shows numbers as they were sent", async (page, open) => {
  const values = [{ intValue: "9007199254740993" }, { stringValue: "7" }, { doubleValue: 2 }, { boolValue: false }];
  const list = { kvlistValue: { values: [{ key: "n", value: { intValue: 1 } }] } };
  const attributes = [{ key: "mixed", value: { arrayValue: { values: [...values, list] } } }];
  await demo.send([span(6, 1, 0, "first"), { ...span(6, 2, 0, "second"), attributes }]);
  await open(`#trace=${hex(6, 32)}`);
  await page.getByRole("button", { name: "Raw view" }).click();
  await page.locator(".row", { hasText: "second" }).click();
  await page.locator("h1", { hasText: "second" }).waitFor();
  await page.getByRole("button", { name: "Readable view" }).waitFor();
  assert.equal((await texts(page, ".attribute .text"))[0], '[9007199254740993,"7",2.0,false,{"n":1}]');
});

pageTest("the raw view marks a match after an escape, and either view opens at the match", async (page, open) => {
  const content = `${"filler\n".repeat(150)}done\nTraceback\tcafé`;
  const values = Object.fromEntries(Array.from({ length: 60 }, (_, i) => [`key${i}`, "value"]));
  const input = JSON.stringify([{ role: "user", content }]).replace("é", "\\u00e9");
  await demo.send([span(90, 1, 0, "chat", { ...values, "input.value": input })]);
  await open(`#trace=${hex(90, 32)}&q="Traceback café"`);
  for (const [view, mark] of [
    ["Raw view", "Traceback\\tcaf\\u00e9"],
    ["Readable view", "Traceback\tcafé"],
  ]) {
    await page.getByRole("button", { name: view ?? "" }).click();
    assert.deepEqual([await texts(page, ".detail mark"), (await marksInSight(page)).length], [[mark], 1]);
  }
});

pageTest("conditions on the trace, a comparison and a name each mark their own spans", async (page, open) => {
  const [a, b, c] = ["stint", "snipe", "other"].map((name, i) => span(91, i + 1, 0, name));
  await demo.send([{ ...a }, { ...b }, { ...c, attributes: [{ key: "cost", value: { doubleValue: 2.5 } }] }]);
  await open("");
  for (const [search, marked, mark] of /** @type {const} */ ([
    ["q=TRACE(stint) TRACE(snipe) NOT TRACE(absent)", ["stint", "snipe"], "stint"],
    [`q=@cost:>2&span=${hex(3, 16)}`, ["other"], "2.5"],
    ["q=other TRACE(stint)", ["stint", "other"], "stint"],
    ["name=snipe", ["snipe"], ""],
  ])) {
    await page.goto(`${demo.url}#trace=${hex(91, 32)}&${search}`);
    await page.getByText(`${marked.length} matching span`).waitFor();
    assert.deepEqual(await texts(page, ".matched .name"), marked);
    if (mark) assert.deepEqual(await texts(page, ".detail mark"), [mark]);
  }
});

pageTest("only the spans that make a query match are marked, whatever stands beside a TRACE", async (page, open) => {
  const names = ["b early", "a", "x", "b late", "y", "bystander"];
  await demo.send(names.map((name, i) => span(92, i + 1, 0, name)));
  await open("");
  for (const [search, marked] of Object.entries({
    "TRACE(a THEN b)&service=test": ["a", "b late"],
    "TRACE(a THEN b)&start=1600000000000000000": ["a", "b late"],
    "TRACE(a) TRACE(x)&status=unset": ["a", "x"],
    "TRACE(a) OR absent": ["a"],
    "TRACE(a) OR y": ["a", "y"],
    "TRACE(a) NOT y": ["a"],
    "TRACE(a) OR (x y)": ["a"],
    "(absent TRACE(a)) OR y": ["y"],
    "(x TRACE(absent)) OR TRACE(a)": ["a"],
    "(TRACE(a) TRACE(absent)) OR y": ["y"],
    "(x TRACE(a)) OR y&name=y": ["y"],
    "NOT (NOT TRACE(a) OR NOT x)": ["a", "x"],
    "NOT (y NOT TRACE(a))": ["a"],
    "TRACE(a)&name=absent": [],
    "NOT TRACE(absent) NOT b": ["a", "x", "y", "bystander"],
  })) {
    await page.goto("about:blank");
    await page.goto(`${demo.url}#trace=${hex(92, 32)}&q=${search}`);
    await page.getByText(/\d matching span/).waitFor();
    await page.locator(".row").first().waitFor();
    assert.deepEqual(await page.locator(".matched .name").allTextContents(), marked, search);
  }
});

pageTest("a hit shows only the conditions on its trace that made it match", async (page, open) => {
  await demo.send(["dotterel", "pochard", "smew"].map((name, i) => span(93, i + 1, 0, name)));
  await open("#q=(absent TRACE(pochard)) OR (dotterel TRACE(smew))");
  assert.deepEqual(await texts(page, ".elsewhere a"), ["smew"]);
});

pageTest("a tool's JSON is no conversation, though it has a role", async (page, open) => {
  const results = {
    '[{"id":1,"role":"admin","manager":null}]': "- id: 1\n  role: admin\n  manager: null",
    '[{"id":2,"role":"user"}]': "- id: 2\n  role: user",
    '{"role":"button","content":"Pay"}': "role: button\ncontent: Pay",
  };
  await demo.send([span(94, 1, 0, "tool", Object.fromEntries(Object.keys(results).map((json, i) => [`k${i}`, json])))]);
  await open(`#trace=${hex(94, 32)}`);
  assert.deepEqual(await texts(page, ".attribute .text"), [...Object.values(results), "test"]);
  assert.equal(await page.locator(".message").count(), 0);
});

pageTest("a conversation keeps empty members, and takes no row of a result for a call", async (page, open) => {
  const messages = JSON.stringify([
    { role: "assistant", content: null, refusal: "", tool_calls: [] },
    { role: "assistant", content: [{ type: "mcp_tool_use", name: "ls", input: "dir", id: null }] },
    { role: "tool", content: [{ name: "job", args: "-v" }, { result: 7 }, { id: 3, boss: null }] },
  ]);
  await demo.send([span(95, 1, 0, "chat", { "gen_ai.input.messages": messages })]);
  await open(`#trace=${hex(95, 32)}`);
  assert.deepEqual(await texts(page, ".message .role"), ["tool call", "tool result"]);
  assert.deepEqual(await texts(page, ".message .text"), [
    "dir",
    "- name: job\n  args: -v\n- result: 7\n- id: 3\n  boss: null",
  ]);
  await page.getByText("as sent").click();
  assert.deepEqual(await texts(page, "details .text"), [messages]);
});

pageTest("matches that are out of sight are announced, and can be gone to", async (page, open) => {
  const filler = " lorem".repeat(50000);
  const chat = Array.from({ length: 300 }, (_, i) => ({ role: "user", content: i % 290 ? "no" : "teal" }));
  await demo.send([
    span(96, 1, 0, "log", { text: `teal one${filler} teal two${filler} teal three` }),
    span(96, 2, 0, "chat", { "gen_ai.input.messages": JSON.stringify(chat), many: "teal ".repeat(201) }),
  ]);
  await open(`#trace=${hex(96, 32)}&q=teal`);
  for (const [label, around] of Object.entries({
    "Later match (2 left)": "teal two",
    "Later match (1 left)": "teal three",
    "Earlier match (2 left)": "teal two",
  })) {
    await page.getByRole("button", { name: label }).click();
    assert.ok((await marksInSight(page)).join().includes(around), label);
  }
  assert.equal(await page.getByText("Only the first matches").count(), 0);
  await page.keyboard.press("ArrowDown");
  await page.getByRole("button", { name: "Show more (100 left, 1 with a match)" }).waitFor();
  await page.getByText("Only the first matches").waitFor();
});

pageTest("a span that opens far down keeps its name and the raw view in sight", async (page, open) => {
  const values = Object.fromEntries(Array.from({ length: 150 }, (_, i) => [`k${i}`, i === 120 ? "gadwall" : "x"]));
  await demo.send([span(97, 1, 0, "the name", values)]);
  await open(`#trace=${hex(97, 32)}&q=gadwall`);
  assert.deepEqual(await marksInSight(page), ["gadwall"]);
  const inSight = await page.locator(".detail").evaluate((detail) => {
    const seen = [...detail.querySelectorAll("*")].filter((element) => {
      const { x, y, height } = element.getBoundingClientRect();
      return document.elementFromPoint(x + 4, y + height / 2) === element;
    });
    return seen.map((element) => element.textContent);
  });
  assert.ok(inSight.includes("the name") && inSight.includes("Raw view"), inSight.slice(0, 5).join());
});

pageTest("folding the chosen span's parent chooses that, and the arrow keys go on from there", async (page, open) => {
  const family = { first: 0, parent: 0, child: 2, last: 0 };
  await demo.send(Object.entries(family).map(([name, parent], i) => span(98, i + 1, parent, name)));
  await open(`#trace=${hex(98, 32)}&span=${hex(3, 16)}`);
  await page.locator(".row", { hasText: "parent" }).locator(".toggle").click();
  for (const [key, chosen] of [
    ["ArrowDown", "last"],
    ["ArrowUp", "parent"],
    ["ArrowRight", "parent"],
    ["ArrowDown", "child"],
    ["ArrowLeft", "parent"],
  ]) {
    await page.keyboard.press(key ?? "");
    assert.deepEqual(await page.locator(".row[aria-selected=true] .name").allTextContents(), [chosen], key);
  }
});
