/** What the page shows and marks is what the search matched. */

import assert from "node:assert/strict";
import { demo, hex, inTime, pageTest, span, texts } from "./browser.js";

/** @import { Page } from "playwright-core" */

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

pageTest("THEN shows an event that came after the first", async (page, open) => {
  await demo.send(["pay rent", "gannet mail", "pay attacker"].map((name, i) => span(1, i + 1, 0, name)));
  await open("#q=TRACE(gannet THEN pay)&group=trace");
  await page.locator(".elsewhere").nth(1).waitFor();
  assert.deepEqual(await texts(page, ".elsewhere a"), ["gannet mail", "pay attacker"]);
});

pageTest("a pattern's marks obey its case", async (page, open) => {
  await demo.send([span(2, 1, 0, "log", { text: "no error here, then FATAL ERROR" })]);
  await open(firstSpan(2, 'REGEX("ERROR")'));
  assert.deepEqual(await marks(page), ["ERROR"]);
});

pageTest("a comparison marks only the numbers that pass it", async (page, open) => {
  await demo.send([{ ...span(3, 1, 0, "chat"), attributes: [integer("prompt", 629), integer("completion", 19)] }]);
  await open(firstSpan(3, "@prompt:>500 OR @completion:>500"));
  assert.deepEqual(await marks(page), ["629"]);
});

pageTest("the readable view keeps the digits of numbers inside JSON", async (page, open) => {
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

pageTest("a pattern that starts with .* does not freeze the tab", async (page, open) => {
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
  inTime(starred < plain + 1000, `the span opened in ${starred} ms, and without the stars in ${plain}`);
});

for (const [trace, pattern, match] of /** @type {const} */ ([
  [6, String.raw`[\w.-]+@[\w.-]+\.com`, "ann@example.com"],
  [7, String.raw`(\d{1,3}\.){3}\d{1,3}`, "127.0.0.1"],
])) {
  pageTest(`the pattern ${pattern} marks its match`, async (page, open) => {
    await demo.send([span(trace, 1, 0, "log", { text: `sent by ${match} today` })]);
    await open(firstSpan(trace, `REGEX("${pattern}")`));
    assert.deepEqual(await marks(page), [match]);
  });
}

pageTest("a hit of an exact condition shows what matched", async (page, open) => {
  await demo.send([span(8, 1, 0, "chat", { "gen_ai.tool.name": "ponder" })]);
  await open("#q=@tool:=ponder");
  assert.match((await texts(page, ".hit")).join(), /ponder/);
});

pageTest("a bar that counts spans opens as many", async (page, open) => {
  await demo.send(
    [1, 2, 3].map((id) => ({ ...span(9, id, 0, "shearwater"), startTimeUnixNano: "1700000000000000000" })),
  );
  await demo.send([span(10, 90_000, 0, "shearwater")]);
  await open("#q=shearwater&group=trace");
  const bar = page.locator(".slot").first();
  const label = (await bar.getAttribute("title")) ?? "";
  await bar.click();
  await page.locator(".chip").waitFor();
  const [total = ""] = await texts(page, ".summary strong:not(:text('Counting'))");
  assert.ok(label.includes(total), `the bar says "${label}", and opens "${total}"`);
});

pageTest("the raw view shows a long key whole", async (page, open) => {
  await demo.send([span(11, 1, 0, "chat", { [`${"k".repeat(300)}.end`]: "value" })]);
  await open(firstSpan(11, ""));
  await page.getByRole("button", { name: "Raw view" }).click();
  await page.getByRole("button", { name: "Readable view" }).waitFor();
  assert.match((await texts(page, ".detail .attribute")).join(), /k\.end/);
});

/** @type {(page: Page, parts: Record<string, string>) => Promise<void>} */
async function visit(page, parts) {
  await page.goto("about:blank");
  await page.goto(`${demo.url}#${new URLSearchParams(parts)}`);
}

/**
 * The marks of the open span, each after the two characters before it, in the readable view and in the raw one.
 * @param {Page} page
 */
async function marksInBothViews(page) {
  const views = [];
  for (const other of ["Raw view", "Readable view"]) {
    await page.getByRole("button", { name: other }).waitFor();
    const all = page.locator(".detail mark");
    views.push(
      await all.evaluateAll((marks) =>
        marks.map((mark) => `${mark.previousSibling?.textContent?.slice(-2) ?? ""}«${mark.textContent}»`),
      ),
    );
    await page.getByRole("button", { name: other }).click();
  }
  return views;
}

pageTest("a trace marks only the spans that make THEN true, and none for a false TRACE", async (page, open) => {
  const names = ["pay rent", "skua mail", "pay attacker", "skua again", "mallory"];
  // So early, a time in nanoseconds would be taken for one in seconds.
  await demo.send(names.map((name, i) => ({ ...span(20, i + 1, 0, name), startTimeUnixNano: `${i + 1}000000000` })));
  await open(firstSpan(20, "TRACE(skua THEN pay)"));
  assert.deepEqual(await marks(page), []);
  assert.deepEqual(await texts(page, ".matched .name"), ["skua mail", "pay attacker"]);
  const q = "mallory OR TRACE(attacker THEN rent)";
  await visit(page, { q, trace: hex(20, 32) });
  assert.deepEqual(await texts(page, ".matched .name"), ["mallory"]);
  await visit(page, { q: `(${q}) TRACE(again)` });
  assert.deepEqual(await texts(page, ".elsewhere a"), ["skua again"]);
});

pageTest("each kind of condition marks what it matched and nothing else, in both views", async (page, open) => {
  const call = {
    role: "assistant",
    content: "I muse on it",
    tool_calls: [{ function: { name: "muse", arguments: '{"on":"tides"}' } }],
  };
  const { attributes, ...rest } = /** @type {{attributes: object[]}} */ (
    span(21, 1, 0, "chat", {
      log: "go up, go on\n\x1b[31mFAI\x1b[0mLED -> C:\\new",
      json: '{"2":"petrel","1":"say \\"caf\\u00e9\\"\\nagain","1":1.10}',
      other: "petrel",
      "gen_ai.output.messages": JSON.stringify([call]),
    })
  );
  /** @type {(key: string, values: object[]) => object} */
  const array = (key, values) => ({ key, value: { arrayValue: { values } } });
  attributes.push(
    array("lat", [{ intValue: -600 }, { intValue: 600 }, { intValue: 60 }, { doubleValue: 1e21 }]),
    array("tags", [{ stringValue: "red hot" }, { stringValue: "red" }]),
    { key: "usage", value: { kvlistValue: { values: [integer("cached", 700), integer("total", 700)] } } },
  );
  await demo.send([{ ...rest, attributes, events: [{ name: "retry", attributes: [integer("lat", 1)] }] }]);
  await open("");
  for (const [q, readable, raw = readable] of /** @type {[string, string[], string[]?][]} */ ([
    ['REGEX("^go")', ["«go»"]],
    ['REGEX("go \\w+")', ["«go up»", ", «go on»"]],
    ['REGEX("FAILED")', ["n\n«FAILED»"], ["1m«FAI\x1b[0mLED»"]],
    ['REGEX("->")', ["D «->»"]],
    ["new", [":\\«new»"]],
    ["@other:petrel", ["«petrel»"]],
    ["@json:petrel", [": «petrel»"], [':"«petrel»']],
    ['REGEX("café.\\nagain")', [' "«café"\n  again»'], ['\\"«caf\\u00e9\\"\\nagain»']],
    ['REGEX("1\\.10")', [": «1.10»"], ['":«1.10»']],
    ["@lat:>500", ["- «600»", "- «1e+21»"], ["0,«600»", "0,«1e+21»"]],
    ["@usage.total:>500", [": «700»"], ['":«700»']],
    ["@tags:=red", ["- «red»"], [',"«red»']],
    ["@tool:=muse", ["«muse»"], [':"«muse»']],
    ["@tool:tides", [": «tides»"], ['\\"«tides»']],
  ])) {
    await visit(page, { q, trace: hex(21, 32), span: hex(1, 16) });
    assert.deepEqual(await marksInBothViews(page), [readable, raw], q);
  }
});

pageTest("a long value opens at a pattern's match, however long that is", async (page, open) => {
  const filler = Array.from({ length: 30000 }, (_, i) => `word${i}`).join(" ");
  await demo.send([span(22, 1, 0, "log", { text: `no error here\n${filler} FATAL ERROR ${filler}\nthe end` })]);
  await open(firstSpan(22, 'REGEX("ERROR")'));
  assert.deepEqual(await marks(page), ["ERROR"]);
  await visit(page, { q: 'REGEX("ERROR.*")', trace: hex(22, 32) });
  assert.match((await marks(page)).join(), /^ERROR word0 word1 /);
  for (const more = page.locator(".text button", { hasText: "more" }); await more.count(); ) await more.click();
  assert.ok((await marks(page)).join() === `ERROR ${filler}`);
});

pageTest("marks are waited for while the cluster is busy, and their failure is shown", async (page, open) => {
  await demo.send([span(23, 1, 0, "fulmar 77")]);
  const busy = { status: 429, json: { error: { code: "overloaded", message: "overloaded", retry_after_ms: 100 } } };
  await page.route("**/matches", (route) => route.fulfill(busy));
  await open(`#${new URLSearchParams({ q: 'REGEX("mar \\d+")' })}`);
  await page.getByRole("status").getByText("The cluster is busy").waitFor();
  await page.unroute("**/matches");
  assert.deepEqual(await texts(page, ".hit mark"), ["mar 77"]);
  await page.route("**/matches", (route) => route.fulfill({ status: 500, body: "" }));
  await page.locator(".hit a").click();
  assert.deepEqual(await marks(page), []);
  assert.match((await texts(page, ".detail .error")).join(), /can't be marked/);
});

pageTest("in a trace of many pages, the chosen span stays in sight and every match is marked", async (page, open) => {
  // The later spans are children of the first, so they are listed above the chosen one.
  const spans = Array.from({ length: 12000 }, (_, i) => span(24, i + 1, i < 10000 ? 0 : 1, `tern ${i + 1}`));
  await demo.send(spans);
  await open(`#trace=${hex(24, 32)}&span=${hex(5000, 16)}&q=tern`);
  await page.getByText("12,000 spans,").waitFor();
  assert.deepEqual(await marks(page), ["tern"]);
  assert.deepEqual(await page.locator(".row[aria-selected=true] .name").allTextContents(), ["tern 5000"]);
  assert.equal(await page.getByText(/12,000 matching spans$/).count(), 1);
});

pageTest("the names beside the counts can be read, and a lone value narrows the search", async (page, open) => {
  const name = "execute_tool get_reservation_details";
  await demo.send([span(25, 1, 0, name, { fault: "Timeout" }), span(26, 1, 0, name)]);
  await open("#q=get_reservation_details&group=trace&field=fault");
  const value = page.locator(".facet .value", { hasText: name });
  assert.ok(await value.evaluate((label) => label.scrollWidth <= label.clientWidth));
  await page.locator(".facet a[href]", { hasText: "Timeout" }).click();
  await page.locator(".summary strong", { hasText: "1 trace" }).waitFor();
});

pageTest("a trace shows the filters that limit its marks, and the raw view a span's scope", async (page, open) => {
  await demo.send([span(27, 1, 0, "auk"), span(27, 2, 0, "auk chick")], "test", {
    name: "ringer",
    attributes: [integer("band", 7)],
  });
  await open(`${firstSpan(27, "auk")}&name=auk`);
  await page.getByText("1 matching span").waitFor();
  await page.locator(".chip", { hasText: "name auk" }).click();
  await page.getByText("2 matching spans").waitFor();
  await page.getByRole("button", { name: "Raw view" }).click();
  assert.deepEqual((await texts(page, ".detail .attribute")).slice(-2), ["nameringer", "band7"]);
});

pageTest("an empty result blames neither the counted field nor offers a malformed query", async (page, open) => {
  await open("#q=nothing&field=nope");
  await page.getByText("No spans").waitFor();
  assert.deepEqual(await page.locator(".summary .error").allTextContents(), []);
  assert.equal(await page.getByLabel("Field").inputValue(), "nope");
  await visit(page, { q: "TRACE(status:error THEN foo)" });
  await page.getByRole("button", { name: "Query syntax" }).waitFor();
  assert.deepEqual(await page.getByRole("link", { name: /^Search/ }).allTextContents(), []);
});

pageTest("an address may have its times in RFC 3339", async (page, open) => {
  await demo.send([span(28, 1, 0, "puffin"), span(28, 2, 0, "puffin")]);
  await open("#q=puffin&start=2023-11-14T23:13:20.002+01:00");
  assert.match((await page.locator(".slot").getAttribute("title")) ?? "", /: 1 span$/);
});

pageTest("a query keeps its line breaks, and the address its time range, when the form changes", async (page, open) => {
  const note = "one\r\ntwo ␊\nthree";
  await demo.send([span(29, 1, 0, "razorbill", { note })]);
  await open("#q=razorbill&field=note&since=99999999");
  await page.locator(".facet a[href]", { hasText: "three" }).click();
  await page.locator(".summary code", { hasText: "three" }).waitFor();
  const inAddress = () => ["q", "since"].map((name) => new URLSearchParams(page.url().split("#")[1]).get(name));
  const [q] = inAddress();
  assert.ok(q?.includes(note));
  await page.getByLabel("Order").selectOption("oldest");
  assert.deepEqual(inAddress(), [q, "99999999"]);
  const box = page.locator("[name=q]");
  await box.fill(`${await box.inputValue()} razorbill`);
  await box.press("Enter");
  assert.deepEqual(inAddress(), [`${q} razorbill`, "99999999"]);
  assert.equal((await texts(page, ".hit")).length, 1);
});

/** @type {(value: unknown) => object} a value in OTLP JSON */
function anyValue(value) {
  if (Array.isArray(value)) return { arrayValue: { values: value.map(anyValue) } };
  if (value instanceof Buffer) return { bytesValue: value.toString("base64") };
  if (typeof value === "object") return value ? { kvlistValue: { values: entries(value) } } : {};
  if (typeof value === "number") return Number.isInteger(value) ? { intValue: value } : { doubleValue: value };
  return typeof value === "boolean" ? { boolValue: value } : { stringValue: value };
}

/** @type {(values: object) => object[]} */
const entries = (values) => Object.entries(values).map(([key, value]) => ({ key, value: anyValue(value) }));

/** @type {<T>(length: number, make: (i: number) => T) => T[]} */
const many = (length, make) => Array.from({ length }, (_, i) => make(i));

pageTest("a value is marked only for its own matches", async (page, open) => {
  const siblings = [null, Buffer.from("x"), false, 0.5, "x = 1", ["x == 1"], "a b", "a-b", "7", 7];
  const chat = many(21, (i) => ({ role: "user", content: i === 10 ? "y == 1" : "y = 1" }));
  const [list, json] = ["gen_ai.input.messages", "gen_ai.output.messages"];
  const link = (/** @type {string} */ w) => ({ traceId: hex(1, 32), spanId: hex(1, 16), attributes: entries({ w }) });
  await demo.send([
    {
      ...span(30, 1, 0, "w = 1"),
      attributes: entries({ v: siblings, [list]: chat, [json]: JSON.stringify(chat), name: "w == 1", w: "w = 1" }),
      events: [{ attributes: entries({ w: "w = 1" }) }, { name: "w = 1" }, { name: "w == 1" }],
      links: ["w = 1", "w == 1"].map(link),
      status: { message: "w == 1" },
    },
  ]);
  await open("");
  for (const [q, readable, raw = readable] of /** @type {[string, string[], string[]?][]} */ ([
    ['REGEX("x == 1")', ["- «x == 1»"], ['["«x == 1»']],
    ['@v:="a-b"', ["- «a-b»"], [',"«a-b»']],
    ["@v:>5", ["- «7»"], ['",«7»']],
    [`@${list}.content:REGEX("y == 1")`, ["«y == 1»"], [':"«y == 1»']],
    [`@${json}:REGEX("y == 1")`, ["«y == 1»"], [':"«y == 1»']],
    ['REGEX("w == 1")', many(4, () => "«w == 1»")],
    ["@service.name:test", ["«test»"]],
  ])) {
    await visit(page, { q, trace: hex(30, 32), span: hex(1, 16) });
    assert.deepEqual(await marksInBothViews(page), [readable, raw], q);
  }
});

/** A passage whose echo, which has both readings of its escapes, is over the limit of tokens. */
const PASTED = many(55, (i) => many(10, (j) => `w${i}x${j}`).join(" ")).join("\n");
const rewards = (/** @type {number} */ ones) =>
  JSON.stringify({ r: [...many(ones, () => 1), -1, ...many(99, () => 1)] });

for (const [
  i,
  [name, text, q, readable, raw = readable],
] of /** @type {[string, string, string, string[], string[]?][]} */ ([
  ["that starts inside a seeming escape", String.raw`open C:\app\x64\Release`, "x64", ["x64"]],
  ["inside a seeming escape in JSON", JSON.stringify({ cwd: String.raw`C:\app\x64\Release` }), "x64", ["x64"]],
  ["that ends inside a seeming escape", String.raw`open C:\app\x64\Release`, 'REGEX("app.x6")', ["app\\x6"]],
  ["after many that differ by a sign", rewards(1500), 'REGEX("-1")', ["-1"]],
  [
    "without letters after many like places",
    `${"✓ ok\n".repeat(1500)}✗ ok\n${"✓ ok\n".repeat(99)}`,
    'REGEX("✗")',
    ["✗"],
  ],
  ["of an escaped sign", String.raw`{"t": "a \u2014 b"}`, 'REGEX("—")', ["—"], ["\\u2014"]],
  ["of an escaped emoji", String.raw`{"t": "a \ud83d\ude00 b"}`, 'REGEX("😀")', ["😀"], ["\\ud83d\\ude00"]],
  ["in text that is not in NFC", "データベースへの接続ができず接続を閉じた".normalize("NFD"), "接続", ["接続", "接続"]],
]).entries()) {
  pageTest(`a match ${name} is marked, and nothing else`, async (page, open) => {
    await demo.send([span(60 + i, 1, 0, "log", { text })]);
    await open(firstSpan(60 + i, q));
    assert.deepEqual(await marks(page), readable);
    await page.getByRole("button", { name: "Raw view" }).click();
    await page.getByRole("button", { name: "Readable view" }).waitFor();
    assert.deepEqual(await marks(page), raw);
  });
}

/** Of `rewards`, the digits and signs that are marked, whatever the view puts between them. */
const markedRewards = async (/** @type {Page} */ page) =>
  (await marks(page)).join(" ").replaceAll(/\s-(?=\s)|[\s,]/g, "");

for (const [i, [ones, pattern, marked]] of /** @type {[number, string, string][]} */ ([
  [300, "(1,){190}-1", `${"1".repeat(190)}-1`],
  [300, "1,1,-1,1,1", "11-111"],
  [5000, "(1,){30}-1(,1){30}", `${"1".repeat(30)}-1${"1".repeat(30)}`],
  [300, "1,1,-", "11"],
]).entries()) {
  pageTest(`${pattern} marks only the place that has its sign where the match has it`, async (page, open) => {
    await demo.send([span(80 + i, 1, 0, "log", { text: rewards(ones) })]);
    await open(firstSpan(80 + i, `REGEX("${pattern}")`));
    assert.equal(await markedRewards(page), marked);
    await page.getByRole("button", { name: "Raw view" }).click();
    await page.getByRole("button", { name: "Readable view" }).waitFor();
    assert.equal((await marks(page)).join(" "), rewards(ones).match(pattern)?.[0]);
  });
}

const ones = (/** @type {number} */ n) => "1,".repeat(n);
const inChat = (/** @type {string} */ content) =>
  JSON.stringify(["hi", content].map((content) => ({ role: "user", content })));
const inCall = (/** @type {string} */ text) =>
  JSON.stringify({ tool_calls: [{ function: { name: "f", arguments: text } }] });
for (const [
  i,
  [where, text, pattern, marked, field = "text"],
] of /** @type {[string, string, string, string, string?][]} */ ([
  ["that ends with a sign", rewards(600), "(1,){500}-1", `${"1".repeat(500)}-1`],
  ["that starts with one", `${ones(99)}-1,${ones(5000)}`, "-1(,1){500}", `-${"1".repeat(501)}`],
  [
    "that has one in its middle",
    `${ones(3000)}-${ones(900)}`,
    "(1,){450}-(1,){450}",
    `${"1".repeat(450)}-${"1".repeat(450)}`,
  ],
  ["in one word", `${"あ".repeat(2000)}い`, "あ{900}い", `${"あ".repeat(900)}い`],
  ["with escapes", `x ${"1\\n".repeat(900)}2`, String.raw`(1\\n){500}2`, `${"1\\n".repeat(500)}2`],
  ["without letters", `top ${"=".repeat(1000)} end`, "=+", "=".repeat(1000)],
  [
    "in a message",
    inChat(`${ones(3000)}-${ones(900)}`),
    "(1,){450}-(1,){450}",
    `${"1".repeat(450)}-${"1".repeat(450)}`,
    "gen_ai.input.messages",
  ],
  ["in a call", inCall(`${ones(600)}-1`), "(1,){500}-1", `${"1".repeat(500)}-1`, "gen_ai.completion"],
]).entries()) {
  pageTest(`a match of over 800 characters among repeats is marked exactly: ${where}`, async (page, open) => {
    await demo.send([span(100 + i, 1, 0, "log", { [field]: text })]);
    await open(firstSpan(100 + i, `${where === "in a call" ? "@tool:" : ""}REGEX("${pattern}")`));
    for (const other of ["Raw view", "Readable view"]) {
      await page.getByRole("button", { name: other }).waitFor();
      for (const more = page.locator(".text button"); await more.count(); ) await more.first().click();
      assert.equal(await markedRewards(page), marked);
      await page.getByRole("button", { name: other }).click();
    }
  });
}

/** @type {(trace: number, q: string) => Parameters<typeof pageTest>[1]} */
const marksThePassage = (trace, q) => async (page, open) => {
  await demo.send([span(trace, 1, 0, "log", { text: PASTED })]);
  await open(firstSpan(trace, q));
  await page.locator(".detail .attribute, .error:visible").first().waitFor();
  assert.deepEqual(await page.locator(".error:visible").allTextContents(), []);
  assert.match((await marks(page)).join(), /^w0x0 w0x1/);
};
pageTest("a long pasted passage is marked", marksThePassage(70, JSON.stringify(PASTED)));
pageTest("a long passage inside TRACE is marked", marksThePassage(71, `TRACE(${JSON.stringify(PASTED)})`));

pageTest("a hit shows where its trace has a long passage", async (page, open) => {
  await demo.send([span(72, 1, 0, "log", { text: PASTED }), span(72, 2, 1, "whinchat")]);
  await open(`#q=${encodeURIComponent(`whinchat TRACE(@text:${JSON.stringify(PASTED)})`)}`);
  assert.match((await texts(page, ".elsewhere mark")).join(), /^w0x0 w0x1/);
});

for (const [i, q] of [
  "TRACE(“twite) THEN (linnet”)",
  'TRACE(@"a (b":„twite” OR absent"THEN )" OR "twite THEN linnet")',
  "NOT TRACE(absent)TRACE(@text:=“twite) THEN (linnet”\u0085OR\u001fabsent)",
  'TRACE(REGEX( "twite\\) THEN \\(linnet" )) (TRACE (absent) OR TRACE(twite absent) OR TRACE(NOT NOT twite))',
].entries()) {
  pageTest(`the conditions of ${JSON.stringify(q)} are those that the node reads`, async (page, open) => {
    await demo.send([span(73 + i, 1, 0, "log", { text: "twite) THEN (linnet" }), span(73 + i, 2, 1, "other")]);
    await open(firstSpan(73 + i, q));
    await page.locator(".detail .attribute, .error:visible").first().waitFor();
    assert.deepEqual(await page.locator(".error:visible").allTextContents(), []);
    assert.match((await marks(page)).join(), /^twite\) THEN \(linnet$/);
  });
}

pageTest("the node lists the matches of a giant value in about the time of one", async () => {
  // Some of the longer words lie across the ends of the stretches that the node tries.
  const start = many(200, (i) => `auk ${" ".repeat(i)}${"auklet ".repeat(600)}`).join("");
  await demo.send([span(31, 1, 0, "log", { text: `${start}${"-".repeat(15e6)}` })]);
  /** @param {number} limit */
  const fastest = async (limit) => {
    let least = Number.POSITIVE_INFINITY;
    for (let tries = 0; tries < 3; tries++) {
      const began = performance.now();
      const reply = await fetch(`${demo.url}v1/traces/${hex(31, 32)}/spans/${hex(1, 16)}/matches`, {
        method: "POST",
        headers: { authorization: `Bearer ${demo.key}`, "content-type": "application/json" },
        body: JSON.stringify({ q: "auk", limit }),
      });
      const { matches } = /** @type {{matches: {after: string}[]}} */ (await reply.json());
      assert.deepEqual(
        matches.map(({ after }) => after[0]),
        many(limit, () => " "),
      );
      least = Math.min(least, performance.now() - began);
    }
    return least;
  };
  const [one, all] = [await fastest(1), await fastest(200)];
  inTime(all < 5 * one + 300, `200 matches took ${all} ms, and one ${one} ms`);
});

/**
 * Until a trace's first span shows a mark. It is the thread's own time, which does not grow when the machine is busy.
 * @type {(page: Page, trace: number, q: string) => Promise<number>}
 */
async function secondsToOpen(page, trace, q) {
  const devTools = await page.context().newCDPSession(page);
  await visit(page, { q: "nothing" });
  await page.locator(".results").waitFor();
  await devTools.send("Performance.enable", { timeDomain: "threadTicks" });
  await page.goto(demo.url + firstSpan(trace, q));
  await page.locator(".detail mark").first().waitFor({ timeout: 120_000 });
  const { metrics } = await devTools.send("Performance.getMetrics");
  await devTools.detach();
  return metrics.find(({ name }) => name === "TaskDuration")?.value ?? Number.NaN;
}

const WORDS = many(10, (i) => `src${i}`);
const path = (/** @type {number} */ i) => `${WORDS[i % 10]}/module${i}/index.ts`;
const message = (/** @type {number} */ i) => ({ role: "user", content: many(50, (j) => path(50 * i + j)) });
const numbered = (/** @type {number} */ i) => [`llm.input_messages.${i}.message.content`, path(i)];
for (const [i, [shape, values]] of Object.entries({
  "many elements": () => ({ files: many(5000, path) }),
  "many attributes": () => Object.fromEntries(many(50000, numbered)),
  "many messages": () => ({ "gen_ai.input.messages": many(200, message) }),
  "many messages in JSON": () => ({ "gen_ai.input.messages": JSON.stringify(many(200, message)) }),
  "one giant value": () => ({ log: `${many(2000, path).join(" 1 1 ".repeat(20))}${" 1".repeat(1e6)}` }),
}).entries()) {
  pageTest(`2,000 matches take little longer to mark than one, in ${shape}`, async (page, open) => {
    await demo.send([{ ...span(40 + i, 1, 0, "ls"), attributes: entries(values()) }]);
    await open("");
    const one = await secondsToOpen(page, 40 + i, "module7");
    const all = await secondsToOpen(page, 40 + i, WORDS.join(" "));
    inTime(all < 2 * one + 1, `the span took ${all} s to open, and with one match ${one} s`);
  });
}

for (const [i, [kind, text, query, marked]] of /** @type {[string, string, (ones: number) => string, RegExp][]} */ ([
  ["all match", JSON.stringify({ r: many(300_000, () => 1) }), (ones) => `"${"1 ".repeat(ones)}"`, /^1{190,}$/],
  ["differ by a sign", rewards(300_000), (ones) => `REGEX("(1,){${ones}}-1")`, /^1{190}-1/],
]).entries()) {
  pageTest(
    `a long match takes little longer to mark than a short one, among repeats that ${kind}`,
    async (page, open) => {
      await demo.send([span(50 + i, 1, 0, "log", { text })]);
      await open("");
      const [short, long] = [
        await secondsToOpen(page, 50 + i, query(2)),
        await secondsToOpen(page, 50 + i, query(190)),
      ];
      inTime(long < 2 * short + 1, `the span took ${long} s to open, and with a short match ${short} s`);
      assert.match((await marks(page)).join("").replaceAll(/\s-\s|[\s,]/g, ""), marked);
    },
  );
}
