/** Chromium and a real cluster for the tests of the page. Set SCREENSHOTS to a folder to see what the tests saw. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { chromium } from "playwright-core";
import { chromiumPath, startDemo } from "./cluster.js";

/** @import { Page } from "playwright-core" */

/** How many milliseconds a test waits for a condition. Only one that fails takes so long. */
const PATIENCE = 120_000;

// Playwright lifts the limit on changes of the address, which users' browsers have.
const browser = await chromium.launch({
  executablePath: chromiumPath(),
  ignoreDefaultArgs: ["--disable-ipc-flooding-protection"],
});
export const demo = await startDemo();
after(() => Promise.all([browser.close(), demo.stop()]));

/** @type {(n: number, digits: number) => string} */
export const hex = (n, digits) => n.toString(16).padStart(digits, "0");

/** @type {(trace: number, id: number, parent: number, name: string, values?: Record<string, string>) => object} */
export const span = (trace, id, parent, name, values = {}) => ({
  traceId: hex(trace, 32),
  spanId: hex(id, 16),
  parentSpanId: parent ? hex(parent, 16) : "",
  name,
  startTimeUnixNano: `${1700000000000 + id}000000`,
  endTimeUnixNano: `${1700000000500 + id}000000`,
  attributes: Object.entries(values).map(([key, stringValue]) => ({ key, value: { stringValue } })),
});

/**
 * A test in a fresh browser profile. It fails on any script error, dialog or request to another host.
 * @param {string} name
 * @param {(page: Page, open: (link: string) => Promise<void>) => Promise<void>} body
 * @param {import("node:test").TestOptions} options
 */
export function pageTest(name, body, options = {}) {
  test(name, options, async () => {
    const profile = await browser.newContext({ viewport: { width: 1360, height: 820 } });
    profile.setDefaultTimeout(PATIENCE);
    const page = await profile.newPage();
    /** @type {string[]} */
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on("dialog", (dialog) => problems.push(dialog.message()));
    page.on("console", (message) => /Security Policy|Trusted/.test(message.text()) && problems.push(message.text()));
    page.on(
      "request",
      (sent) => (!sent.url().startsWith(demo.url) || sent.url().includes(demo.key)) && problems.push(sent.url()),
    );
    try {
      await body(page, async (link) => {
        await page.goto(demo.url + link);
        await signIn(page, demo.key);
      });
      assert.deepEqual(problems, []);
    } finally {
      if (process.env.SCREENSHOTS)
        await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name.replaceAll(/\W+/g, "-")}.png` });
      await profile.close();
    }
  });
}

/** @type {(page: Page, key: string, remember?: boolean) => Promise<void>} */
export async function signIn(page, key, remember = false) {
  await page.getByLabel("API key").fill(key);
  await page.getByLabel("Remember").setChecked(remember);
  await page.getByRole("button", { name: "Open" }).click();
}

/** @type {(observe: () => Promise<unknown>, right: unknown) => Promise<void>} Waits until it sees what is right. */
export async function until(observe, right) {
  const end = Date.now() + PATIENCE;
  for (let seen = await observe(); !isDeepStrictEqual(seen, right); seen = await setTimeout(50).then(observe))
    if (Date.now() > end) assert.deepEqual(seen, right);
}

/**
 * A verdict on speed. It counts only if JUDGE_SPEED is set, since a busy machine can fail it.
 * @type {(kept: boolean, figure: string) => void}
 */
export function inTime(kept, figure) {
  if (process.env.JUDGE_SPEED) assert.ok(kept, figure);
}

/** @type {(page: Page, selector: string) => Promise<string[]>} */
export async function texts(page, selector) {
  await page.locator(selector).first().waitFor();
  return page.locator(selector).allTextContents();
}
