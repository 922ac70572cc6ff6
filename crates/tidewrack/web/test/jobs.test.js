/** Searches that take too long. The refusal is staged, and the jobs are real. */

import assert from "node:assert/strict";
import { pageTest } from "./browser.js";

/** @type {(page: import("playwright-core").Page) => Promise<unknown>} */
const refuseSearches = (page) =>
  page.route("**/v1/search", (route) =>
    route.fulfill({ status: 400, json: { error: { code: "invalid_request", message: "too long; POST /v1/jobs" } } }),
  );

pageTest("a search that is refused for its length gets its hits from a job", async (page, open) => {
  await refuseSearches(page);
  await open("#q=the");
  await page.locator(".hits a").first().waitFor();
  await page.locator("#jobs:empty").waitFor({ state: "attached" });
});

pageTest("a job shows its progress, and is deleted when it is cancelled", async (page, open) => {
  await refuseSearches(page);
  await page.route("**/v1/jobs/*?wait_ms=*", async (route) => {
    await new Promise((resume) => setTimeout(resume, 100));
    await route.fulfill({ json: { state: "running", progress: 0.25 } });
  });
  await open("#q=the");
  await page.locator("#jobs", { hasText: "25%" }).waitFor();
  const deleted = page.waitForResponse((response) => response.request().method() === "DELETE");
  await page.getByRole("button", { name: "Cancel" }).click();
  assert.equal((await deleted).status(), 204);
  await page.getByText("The search was cancelled.").waitFor();
});
