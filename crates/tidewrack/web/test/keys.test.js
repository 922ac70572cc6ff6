/** Nothing of a team stays in a tab once its key has gone, and links from outside still open. */

import assert from "node:assert/strict";
import { demo, hex, pageTest, signIn, span, until } from "./browser.js";

/** @import { Page } from "playwright-core" */

/** What only the first team's spans have. */
const SECRET = /curlew|Wren|nightjar/;

/**
 * Makes a team with one span, and returns its key.
 * @param {string} name
 */
async function team(name) {
  const { api_key } = await demo.admin("teams", { name });
  await demo.send([span(1, 1, 0, "curlew", { customer: "Wren" })], "nightjar", undefined, api_key);
  return api_key;
}

/** @type {(page: Page, value: string) => Promise<void>} */
async function narrow(page, value) {
  await page.locator(".facet a", { hasText: value }).click();
  await page.waitForURL((url) => url.hash.includes(value));
}

/** @type {(page: Page, key: string, remember?: boolean) => Promise<void>} Puts the team's values into several entries. */
async function investigate(page, key, remember) {
  await page.goto(`${demo.url}#q=curlew&field=customer`);
  await signIn(page, key, remember);
  for (const value of ["nightjar", "Wren"]) await narrow(page, value);
  await page.locator(".hit a").click();
  await page.locator(".detail h1").waitFor();
  await page.goBack();
  await page.getByText("Spans by name").waitFor();
}

/**
 * Waits until the team's values are in none of the places that a tab has.
 * @param {Page} page
 */
async function untilClean(page) {
  const devTools = await page.context().newCDPSession(page);
  await until(async () => {
    const { entries } = await devTools.send("Page.getNavigationHistory");
    const own = await page.evaluate(() => {
      const typed = [...document.querySelectorAll("input")].map(({ value }) => value);
      return [document.documentElement.outerHTML, ...typed, JSON.stringify([sessionStorage, localStorage])];
    });
    const places = [...entries.flatMap(({ url, title }) => [url, title]), ...own];
    return places.filter((text) => SECRET.test(text)).map((text) => text.slice(0, 200));
  }, []);
}

for (const [name, comeBack] of Object.entries({
  "a reload": (/** @type {Page} */ page) => page.reload(),
  "its address was entered again": (/** @type {Page} */ page) => page.goto(page.url()),
  "no action at all": async () => {},
})) {
  pageTest(`a revoked key's values go after ${name}`, async (page) => {
    const own = name.replaceAll(" ", "-");
    await investigate(page, await team(own));
    await demo.remove(`teams/${own}`);
    await comeBack(page);
    await page.getByLabel("API key").waitFor();
    await untilClean(page);
    await signIn(page, demo.key);
    await page.getByText("Spans by name").waitFor();
    await untilClean(page);
  });
}

pageTest("a count that is clicked just after the revocation goes too, even before a reload", async (page) => {
  await page.route("**/annotations", (route) => route.abort());
  await page.goto(`${demo.url}#q=curlew`);
  await signIn(page, await team("clicked"));
  await page.getByText("Spans by name").waitFor();
  await demo.remove("teams/clicked");
  await page.route("**/v1/search", (route) => route.abort());
  await narrow(page, "nightjar");
  await page.locator(".chip", { hasText: "nightjar" }).or(page.getByText("Searching")).waitFor();
  await page.goto("about:blank");
  await page.unroute("**/v1/search");
  await page.goBack();
  await page.getByLabel("API key").waitFor();
  await untilClean(page);
});

pageTest("an idle tab loses the values of a key that expires", async (page) => {
  await team("brief");
  const lasting = await demo.admin("keys", { name: "lasting", teams: ["brief"] });
  const { api_key } = await demo.admin("keys", { name: "brief", teams: ["brief"], expires_in_s: 1 });
  // However long the tab takes to get there, its key runs out only then.
  let key = lasting.api_key;
  await page.route("**/v1/**", (route) =>
    route.continue({ headers: { ...route.request().headers(), authorization: `Bearer ${key}` } }),
  );
  await investigate(page, api_key);
  key = api_key;
  await page.getByLabel("API key").waitFor();
  await untilClean(page);
});

pageTest("a remembered key's values go when another takes its place while the tab is away", async (page) => {
  await investigate(page, await team("replaced"), true);
  await page.goto("about:blank");
  const other = await page.context().newPage();
  await other.goto(demo.url);
  await demo.remove("teams/replaced");
  await other.reload();
  await signIn(other, demo.key, true);
  await page.goBack();
  await page.getByText("Spans by name").waitFor();
  await untilClean(page);
});

pageTest("forgetting a key clears the history too", async (page) => {
  await investigate(page, await team("forgotten"));
  await page.getByRole("button", { name: "Forget key" }).click();
  await untilClean(page);
});

pageTest("a link from outside outlasts a revoked key and a wrong one", async (page) => {
  await demo.send([span(2, 1, 0, "shared")]);
  await page.route("**/f*f/annotations", (route) => route.abort());
  await investigate(page, await team("linked"));
  await demo.remove("teams/linked");
  await page.goto(`${demo.url}#trace=${hex(2, 32)}`);
  await signIn(page, "wrong");
  await page.getByLabel("API key").waitFor();
  await page.reload();
  await signIn(page, demo.key);
  assert.equal(await page.locator(".detail h1").textContent(), "shared ");
  await untilClean(page);
});
