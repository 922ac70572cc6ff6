/** The list of hits: narrowing it, coming back to it, and what it says when something is wrong. */

import assert from "node:assert/strict";
import { demo, hex, pageTest, span, texts } from "./browser.js";

/** @type {(page: import("playwright-core").Page, total: string) => Promise<void>} */
const counted = (page, total) => page.locator(".summary strong").getByText(total, { exact: true }).waitFor();

/** @type {(n: number, trace: number, name: (i: number) => string) => object[]} */
const spans = (n, trace, name) => Array.from({ length: n }, (_, i) => span(trace, i + 1, 0, name(i)));

pageTest("a count opens exactly the spans that it counted", async (page, open) => {
  const services = ["checkout", "checkout-agent", "Checkout", 'say "a\\b" (x)', "---"];
  for (const [i, service] of services.entries())
    await demo.send(
      spans(i + 2, i + 1, (n) => `plover${" 2".repeat(n % 2)}`),
      service,
    );
  await demo.send([span(9, 1, 0, "plover 3", { name: "plover", "service.name": "checkout" })]);
  await open('#q=plover OR @service.name:="checkout"');
  for (const [value, total] of [...services.map((service, i) => [service, i + 2]), ["plover", 11]]) {
    await counted(page, "21 spans");
    await page.locator(".facet .value").getByText(String(value), { exact: true }).click();
    await counted(page, `${total} spans`);
    await page.goBack();
  }
});

pageTest("counts say how many more there are", async (page, open) => {
  await demo.send(spans(1003, 10, (i) => `dunlin ${i}`));
  await open("#q=dunlin");
  const names = page.locator(".facet", { hasText: "Spans by name" });
  await names.getByRole("button", { name: "Show more (992 left)" }).click();
  const rows = await names.locator("a").allTextContents();
  assert.deepEqual([rows.length, rows.at(-1)], [17, "(rarer values)3"]);
});

pageTest("a bar keeps the time limit that it was counted within", async (page, open) => {
  // The hour begins in the middle of a bar of one minute, between the first two spans.
  const now = Date.UTC(2024, 0, 1, 12, 0, 30);
  await page.clock.setFixedTime(now);
  const ago = [3610, 3590, 5].map((seconds) => `${now - seconds * 1000}000000`);
  await demo.send(spans(3, 11, () => "godwit").map((one, i) => ({ ...one, startTimeUnixNano: ago[i] })));
  await open("#q=godwit&since=60");
  await counted(page, "2 spans");
  await page.locator(".slot").first().click();
  await page.locator(".chip").waitFor();
  await counted(page, "1 span");
  await page.locator(".chip").click();
  await counted(page, "2 spans");
});

pageTest("the way back from a trace leads to the same place", async (page, open) => {
  await demo.send(spans(100, 12, (i) => `curlew ${i}`));
  await open("#q=curlew");
  await counted(page, "100 spans");
  await page.locator(".more button").click();
  const hit = page.locator(".hit a").nth(50);
  await hit.scrollIntoViewIfNeeded();
  const place = await hit.boundingBox();
  for (const back of [() => page.goBack(), () => page.getByText("← Results").click()]) {
    await hit.click();
    await page.locator("h1", { hasText: "curlew 49" }).waitFor();
    await back();
    await counted(page, "100 spans");
    assert.equal(await page.locator(".hit").count(), 60);
    assert.deepEqual(await hit.boundingBox(), place);
  }
  await demo.send([span(13, 1, 0, "curlew")]);
  await page.getByRole("button", { name: "Search" }).click();
  await counted(page, "101 spans");
});

pageTest("more hits can be asked for again after a failure", async (page, open) => {
  await open("");
  await page.locator(".facet h2").first().waitFor();
  await page.route("**/v1/search", (route) => route.fulfill({ status: 500, body: "" }), { times: 1 });
  await page.locator(".more button").click();
  assert.match((await texts(page, ".more .error")).join(), /HTTP 500/);
  await page.locator(".more button").click();
  await page.locator(".hit").nth(59).waitFor();
});

pageTest("advice leads to a search that works, and to the syntax", async (page, open) => {
  const [failed, fine] = spans(2, 14, () => "avocet");
  await demo.send([{ ...failed, status: { code: 2 } }, { ...fine }], "aider");
  await open("");
  for (const [q, total] of Object.entries({
    "avocet status:error": "1 span",
    "service:aider": "2 spans",
    "@status:error AND @service:aider": "1 span",
  })) {
    await page.goto(`${demo.url}#${new URLSearchParams({ q })}`);
    await page.getByRole("link", { name: /^Search/ }).click();
    await counted(page, total);
  }
  await page.goto(`${demo.url}#q=(`);
  await page.getByRole("button", { name: "Query syntax" }).click();
  for (const q of await texts(page, "#syntax:popover-open dt")) {
    const headers = { authorization: `Bearer ${demo.key}` };
    const reply = await fetch(`${demo.url}v1/search`, { method: "POST", headers, body: JSON.stringify({ q }) });
    assert.equal(reply.status, 200, q);
  }
});

pageTest("forgetting the key signs out every tab", async (page, open) => {
  await open(`#trace=${hex(14, 32)}`);
  const [shown, away] = [await page.context().newPage(), await page.context().newPage()];
  for (const tab of [shown, away]) {
    await tab.goto(demo.url);
    await tab.getByLabel("API key").fill(demo.key);
    await tab.keyboard.press("Enter");
    await tab.locator(".hit").first().waitFor();
  }
  await away.goto("about:blank");
  await page.getByRole("button", { name: "Forget key" }).click();
  await away.goto(demo.url);
  for (const tab of [shown, away]) {
    await tab.getByLabel("API key").waitFor();
    assert.equal(await tab.locator(".hit").count(), 0);
    assert.ok(!(await tab.evaluate(() => JSON.stringify([sessionStorage, localStorage]))).includes(demo.key));
  }
});

pageTest("the page says when its node is out of reach, and goes on by itself", async (page, open) => {
  await page.route("**/v1/search", (route) => route.abort("connectionrefused"));
  await open("");
  await page.getByRole("status").getByText("can't be reached").waitFor();
  await page.unroute("**/v1/search");
  await page.locator(".facet").first().waitFor();
  assert.equal(await page.locator("#trouble").textContent(), "");
});

pageTest("the page says when the cluster has no majority, and goes on by itself", async (page, open) => {
  await open("");
  await page.locator(".facet").first().waitFor();
  demo.signal([1, 2], "SIGSTOP");
  try {
    await page.getByRole("button", { name: "Search" }).click();
    await page.getByRole("status").getByText("The cluster is unavailable").waitFor();
  } finally {
    demo.signal([1, 2], "SIGCONT");
  }
  await page.locator(".facet").first().waitFor();
  assert.equal(await page.locator("#trouble").textContent(), "");
});

pageTest("words that meet only in a trace lead to TRACE, and a prefix marks its whole word", async (page, open) => {
  await demo.send([span(20, 1, 0, "avocets whimbrel"), span(20, 2, 0, "sanderling whimbrel")]);
  await open("#q=avoc* (sanderling whimbrel)");
  await page.getByText("search for avoc* AND TRACE(sanderling AND whimbrel)").click();
  await counted(page, "1 span");
  assert.deepEqual(await texts(page, ".hit > .snippet mark"), ["avocets"]);
});

pageTest("a field is shown in each hit, counted and added up", async (page, open) => {
  const tokens = ["9007199254740993", "4", "4"].map((intValue) => [{ key: "used", value: { intValue } }]);
  await demo.send(spans(3, 21, () => "turnstone").map((one, i) => ({ ...one, attributes: tokens[i] })));
  await open("#q=turnstone");
  await page.getByLabel("Field").fill("@used");
  await page.getByLabel("Field").press("Enter");
  await page.locator(".sum", { hasText: "9007199254741001" }).waitFor();
  const rows = page.locator(".facet", { hasText: "Spans by @used" }).locator("a");
  assert.deepEqual(await rows.allTextContents(), ["42", "90071992547409931"]);
  assert.equal((await texts(page, ".hit .snippet"))[0], "used4");
  await rows.first().click();
  await counted(page, "2 spans");
});

pageTest("computed fields are counted, narrow the search, and are marked in their JSON", async (page, open) => {
  const call = (/** @type {string} */ model, /** @type {number} */ amount) => ({
    "gen_ai.request.model": "asked",
    "gen_ai.response.model": model,
    "input.value": JSON.stringify({ "to pay": { amount }, note: "15" }),
  });
  await demo.send(
    [call("small", 5), call("small", 1500), call("large", 1500)].map((own, i) => span(37, i + 1, 0, "knot", own)),
  );
  await open("#q=knot");
  await counted(page, "3 spans");
  for (const [field, first] of [
    ["call.model", "small2"],
    ["input->to pay.amount", "15002"],
  ]) {
    await page.goto(`${demo.url}#q=knot&field=${encodeURIComponent(field ?? "")}`);
    const row = page
      .locator(".facet", { hasText: `Spans by @${field}` })
      .locator("a")
      .first();
    assert.equal(await row.textContent(), first);
    await row.click();
    await counted(page, "2 spans");
  }
  await page.goto(
    `${demo.url}#q=${encodeURIComponent('@call.model:=large TRACE(knot) @input->"to pay".amount:>1000')}`,
  );
  await counted(page, "1 span");
  await page.locator(".hit > .head a").click();
  await page.locator("h1", { hasText: "knot" }).waitFor();
  await page.locator("mark", { hasText: "1500" }).first().waitFor();
});

pageTest("a count names its unit, and a chosen field comes first with its sum, even of 0", async (page, open) => {
  const attributes = [{ key: "retries", value: { intValue: "0" } }];
  await demo.send(
    [...spans(3, 22, () => "ruff"), ...spans(1, 23, () => "ruff")].map((one) => ({ ...one, attributes })),
  );
  await open("#q=ruff&group=trace&field=retries");
  await counted(page, "2 traces");
  assert.deepEqual((await texts(page, ".facet h2")).slice(0, 2), ["Spans by @retries", "Sum of @retries"]);
  assert.equal((await texts(page, ".facet a"))[0], "04 spans in 2 traces");
  assert.deepEqual(await texts(page, ".sum"), ["Sum of @retries0"]);
});

pageTest("a table measures groups, and a chart has its first measure over time", async (page, open) => {
  const calls = spans(4, 61, () => "phalarope").map((one, i) => ({
    ...one,
    startTimeUnixNano: `${1700000000 + 30 * i}000000000`,
    attributes: [
      { key: "gen_ai.response.model", value: { stringValue: i % 2 ? "<b>large</b>" : "small" } },
      { key: "gen_ai.usage.input_tokens", value: { intValue: String(1000 * (i + 1)) } },
    ],
  }));
  await demo.send(calls);
  await open("#q=phalarope");
  await page.getByLabel("Group by").fill("@call.model, @absent");
  await page.getByLabel("Measures").fill("sum(@call.input_tokens), spans");
  await page.getByRole("button", { name: "Make a table" }).click();
  await page.locator(".lines circle").nth(3).waitFor();
  assert.deepEqual(await texts(page, ".table td"), [
    "<b>large</b>",
    "(none)",
    "6,000",
    "2",
    "small",
    "(none)",
    "4,000",
    "2",
  ]);
  const heights = await page.locator(".series-0 circle").evaluateAll((all) => all.map((it) => it.getAttribute("cy")));
  assert.deepEqual(heights, ["0%", "50%"]);
  await page.locator(".doubts").getByText("No span has the field absent.").waitFor();
  await page.getByLabel("Measures").fill("median(@x)");
  await page.getByLabel("Measures").press("Enter");
  await page.locator(".measures").getByText("is no measure").waitFor();
  await counted(page, "4 spans");
});

pageTest("a table leads to each group's first span, and to its later rows", async (page, open) => {
  await demo.send(spans(101, 71, (i) => `pratincole ${100 + i}`));
  await open("#q=pratincole&by=name&measures=spans,first");
  await page.getByRole("link", { name: "More rows" }).click();
  await page.getByText("1 after the first 100 of 101 groups").waitFor();
  assert.equal((await texts(page, ".table td"))[0], "pratincole 200");
  await page.locator(".table td a").click();
  await page.waitForFunction(() => document.title.startsWith("Trace"));
  assert.match(page.url(), /skip=100.*span=/);
});

pageTest("hits come by their largest number, and show what their run was measured by", async (page, open) => {
  const weighed = (/** @type {number} */ i) => ({ key: "grams", value: { intValue: String([20, 90, 40][i]) } });
  const sent = spans(3, 72, () => "turnstone").map((one, i) => ({
    ...one,
    attributes: [weighed(i)],
  }));
  await demo.send(sent);
  const q = "TRACE(turnstone BY service HAVING sum(@grams) = 150) TRACE(HAVING spans > 2) @grams:*";
  await open(`#${new URLSearchParams({ q, field: "grams" })}`);
  await page.getByRole("link", { name: "Largest first" }).click();
  await page.getByText("largest @grams ×").waitFor();
  await page.locator(".elsewhere").waitFor();
  assert.deepEqual(await texts(page, ".hit > .head + .snippet"), ["grams90", "grams40", "grams20"]);
  assert.deepEqual(await texts(page, ".elsewhere mark"), ["turnstone"]);
});

pageTest("a hit shows its compared number, its pattern, and what its trace has", async (page, open) => {
  const [first, second] = spans(2, 24, (i) => ["redshank key-77", "lapwing"][i] ?? "");
  await demo.send([{ ...first }, { ...second, attributes: [{ key: "weight", value: { intValue: "640" } }] }]);
  await open("#q=@weight:>500 NOT TRACE(nothing) TRACE(redshank THEN lapwing)");
  assert.equal((await texts(page, ".hit .snippet"))[0], "weight640");
  await page.locator(".elsewhere").nth(1).waitFor();
  assert.deepEqual(await texts(page, ".elsewhere mark"), ["redshank", "lapwing"]);
  await page.goto(`${demo.url}#${new URLSearchParams({ q: 'redshank OR @tool:x OR REGEX("ey\\-\\d+")' })}`);
  await page.getByText('redshank OR @tool:x OR REGEX("ey\\-\\d+")', { exact: true }).waitFor();
  assert.deepEqual(await texts(page, ".hit mark"), ["redshank", "ey-77"]);
});

/** @type {(page: import("playwright-core").Page, status: number, error: object, times?: number) => Promise<unknown>} */
const refuse = (page, status, error, times) =>
  page.route("**/v1/search", (route) => route.fulfill({ status, json: { error } }), times ? { times } : {});

pageTest("a cursor that has expired leads to a new search", async (page, open) => {
  await open("");
  await page.locator(".facet h2").first().waitFor();
  await refuse(page, 410, { code: "cursor_expired", message: "gone" }, 1);
  await page.locator(".more button").click();
  await page.getByRole("button", { name: "Search again" }).click();
  await page.locator(".more").getByRole("button", { name: "Show more" }).click();
  await page.locator(".hit").nth(59).waitFor();
});

pageTest("a busy cluster is asked again, and a search that is too long is not", async (page, open) => {
  await refuse(page, 429, { code: "overloaded", message: "overloaded", retry_after_ms: 500 });
  await open("");
  await page.getByRole("status").getByText("The cluster is busy").waitFor();
  await page.unroute("**/v1/search");
  await page.locator(".facet h2").first().waitFor();
  const message = "this takes longer than the limit of 60 s; narrow it";
  await refuse(page, 400, { code: "invalid_request", message });
  await page.getByRole("button", { name: "Search" }).click();
  assert.deepEqual(await texts(page, ".summary .error"), [message]);
  assert.equal(await page.locator("#trouble").textContent(), "");
});

for (const [what, frozen, words] of /** @type {const} */ ([
  ["its node is frozen", 0, "does not answer"],
  ["the store is out", "store", "The cluster is unavailable"],
])) {
  pageTest(`the page says when ${what}, and goes on by itself`, async (page, open) => {
    const noise = Array.from({ length: 20000 }, (_, i) => (i * 7919).toString(36)).join(" ");
    await demo.send([span(30, 1, 0, "knot", { noise: `${noise} ${what}` })]);
    await demo.flush();
    await open("#q=nothing");
    await counted(page, "No spans");
    demo.signal([frozen], "SIGSTOP");
    try {
      await page.getByLabel("Query", { exact: true }).fill(`"${what}"`);
      await page.keyboard.press("Enter");
      await page.getByRole("status").getByText(words).waitFor();
    } finally {
      demo.signal([frozen], "SIGCONT");
    }
    await counted(page, "1 span");
    await page.locator("#trouble:empty").waitFor({ state: "attached" });
  });
}

pageTest("a 503 shows its cause, and is tried again only if it has a retry hint", async (page, open) => {
  await refuse(page, 503, { code: "unavailable", message: "the store is slow", retry_after_ms: 100 });
  await open("");
  await page.getByRole("status").getByText("the store is slow").waitFor();
  await refuse(page, 503, { code: "unavailable", message: "segment 7 is damaged" });
  assert.deepEqual(await texts(page, ".summary .error"), ["segment 7 is damaged"]);
  await page.locator("#trouble:empty").waitFor({ state: "attached" });
});

pageTest("the way back from a narrower search leads to the same place", async (page, open) => {
  await demo.send(spans(100, 31, (i) => `garganey ${i % 2}`));
  await open("#q=garganey");
  await page.locator(".more button").click();
  await page.locator(".hit").nth(59).waitFor();
  await page.locator(".facet a", { hasText: "garganey 1" }).click();
  await counted(page, "50 spans");
  await page.getByLabel("Status").selectOption("error");
  await counted(page, "No spans");
  await page.goBack();
  await page.goBack();
  await counted(page, "100 spans");
  assert.equal(await page.locator(".hit").count(), 60);
  // A link is a new search, though it was made before.
  await demo.send([span(32, 1, 0, "garganey 1")]);
  await page.locator(".facet a", { hasText: "garganey 1" }).click();
  await counted(page, "51 spans");
});

pageTest("a count stops when its search is left, and goes on after the way back", async (page, open) => {
  await demo.send(spans(40, 33, () => "wigeon"));
  const isCount = (/** @type {import("playwright-core").Request} */ sent) =>
    Boolean(sent.postData()?.includes("count_by"));
  await page.route("**/v1/search", (route) => (isCount(route.request()) ? undefined : route.fallback()));
  const asked = page.waitForRequest(isCount);
  await open("#q=wigeon");
  await page.locator(".more button").click();
  await Promise.all([asked, page.locator(".hit").nth(39).waitFor()]);
  await Promise.all([page.waitForEvent("requestfailed", isCount), page.getByLabel("Status").selectOption("error")]);
  await page.unroute("**/v1/search");
  await page.goBack();
  await counted(page, "40 spans");
  assert.equal(await page.locator(".hit").count(), 40);
});

pageTest("the keyboard reaches the hits at once, and the bars are one stop", async (page, open) => {
  await demo.send(spans(40, 34, (i) => `pintail ${i}`));
  await open("#q=pintail");
  await page.locator(".slot").nth(39).waitFor();
  /** @param {string[]} keys */
  const focusAfter = async (...keys) => {
    for (const key of keys) await page.keyboard.press(key);
    return page.evaluate(() => document.activeElement?.ariaLabel ?? document.activeElement?.textContent);
  };
  await page.getByRole("button", { name: "Forget key" }).focus();
  assert.equal(await focusAfter("Tab", "Tab"), "pintail 39");
  assert.match((await focusAfter("Shift+Tab", "ArrowRight", "ArrowRight")) ?? "", /20\.003 UTC/);
  await page.locator("[name=q]").focus();
  assert.equal(await focusAfter("ArrowDown", "ArrowDown"), "pintail 38");
  await page.keyboard.press("Enter");
  await page.locator("h1", { hasText: "pintail 38" }).waitFor();
  await page.goBack();
  await counted(page, "40 spans");
  assert.equal(await focusAfter(), "pintail 38");
  await page.locator(".more button").press("Enter");
  await page.locator(".hit").nth(39).waitFor();
  assert.equal(await focusAfter(), "pintail 9");
});

pageTest("a bar in 1970 opens its spans, and a time in seconds is still refused", async (page, open) => {
  const micros = ["1700000000000000", "1700000900000000"];
  await demo.send(spans(2, 35, () => "scoter").map((one, i) => ({ ...one, startTimeUnixNano: micros[i] })));
  await open("#q=scoter");
  await page.locator(".slot").first().click();
  await page.locator(".chip").waitFor();
  await page.locator(".summary :is(strong:text('1 span'), .error)").waitFor();
  await page.locator(".hit a").click();
  await page.getByText("1 matching span").waitFor();
  await page.goto(`${demo.url}#q=scoter&end=1970-01-21T00:00:00Z`);
  await counted(page, "2 spans");
  await page.goto(`${demo.url}#q=scoter&start=1700000000`);
  assert.match((await texts(page, ".summary .error")).join(), /not in nanoseconds/);
});

pageTest("a space after TRACE leads to the query without it", async (page, open) => {
  await demo.send(spans(2, 36, (i) => ["eider", "brant"][i] ?? ""));
  await open("#q=TRACE (eider THEN brant)");
  await page.getByRole("link", { name: "Search for TRACE(eider THEN brant)" }).click();
  await counted(page, "2 spans");
});

pageTest("a hint is shown beside hits too, and leads to its search", async (page, open) => {
  await demo.send([span(0xd1, 1, 0, "rooted siskin"), span(0xd2, 2, 1, "rootless siskin")]);
  const hint = { message: "Traces without a root are left out.", q: "siskin NOT TRACE(@span.root:=true)" };
  await page.route("**/v1/search", async (route) => {
    if (!route.request().postDataJSON().hint) return route.continue();
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), hint } });
  });
  await open("#q=siskin @span.root:=true");
  await counted(page, "1 span");
  await page.locator(".hint", { hasText: hint.message }).locator("a").click();
  await page.getByRole("link", { name: "rootless siskin", exact: true }).click();
  assert.deepEqual(await texts(page, ".row .name"), ["rootless siskin"]);
});
