/**
 * Times the page in Chromium on a running cluster, from opening a link until each of its parts is shown:
 *
 *     TIDEWRACK_API_KEY=... node test/timing.js http://127.0.0.1:4318/ '#q=timeout' '#trace=ID'
 *
 * Set SCREENSHOTS to a folder to see the pages.
 */

import { chromium } from "playwright-core";
import { chromiumPath } from "./cluster.js";

const SEARCH = { hits: ".hit", counts: ".facet" };
const TABLE = { ...SEARCH, table: ".measures td" };
const TRACE = { "first rows": ".row", "a span": ".span", "all rows": ".about:text-matches('spans?( [(].*[)])?,')" };

const [url = "", ...links] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath: chromiumPath() });
for (const [number, link] of links.entries()) {
  const page = await browser.newPage({ viewport: { width: 1360, height: 820 } });
  await page.goto(url + link);
  await page.getByLabel("API key").fill(process.env.TIDEWRACK_API_KEY ?? "");
  const began = performance.now();
  await page.keyboard.press("Enter");
  /** @param {[string, string]} part */
  const time = async ([name, selector]) => {
    // Waiting for a locator would poll at intervals of up to half a second.
    while (!(await page.locator(selector).count())) {
      if (performance.now() - began > 60e3) throw new Error(`${link} shows no ${name}`);
      await page.waitForTimeout(10);
    }
    return `${name} ${Math.round(performance.now() - began)} ms`;
  };
  const parts = link.includes("trace=") ? TRACE : link.includes("measures=") ? TABLE : SEARCH;
  const times = await Promise.all(Object.entries(parts).map(time));
  console.log(`${link}: ${times.join(", ")} (${await page.locator(".about, .summary strong").textContent()})`);
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/timing-${number}.png` });
  await page.close();
}
await browser.close();
