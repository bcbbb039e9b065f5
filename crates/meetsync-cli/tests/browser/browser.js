// Chromium on a device's console, and what is checked on every page.
// With SCREENSHOTS set to a folder, the tests leave pictures there.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

import Ajv from "ajv/dist/2020.js";
import axe from "axe-core";
import { chromium } from "playwright-core";

const SCREENS = { desktop: { width: 1200, height: 760 }, phone: { width: 360, height: 740 } };
const SMALLEST_PHONE = { width: 320, height: 568 };
const description = JSON.parse(readFileSync(new URL("../../../../docs/openapi.json", import.meta.url)));
const ajv = new Ajv({ strict: false, validateFormats: false }).addSchema({ components: description.components }, "api");

export const launch = (args = []) => chromium.launch({ executablePath: process.env.CHROMIUM, args });

// Opens a link at a phone's size. Script errors, breaches of the page's policy, requests to anywhere else, and
// responses that do not match docs/openapi.json all fail `page.finish()`.
export async function visit(browser, url, options) {
  const page = await browser.newPage({ viewport: SCREENS.phone, deviceScaleFactor: 2, hasTouch: true, ...options });
  const [faults, answers] = [[], []];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => /Content.Security|Trusted/i.test(message.text()) && faults.push(message.text()));
  page.on("request", (request) => new URL(request.url()).host === new URL(url).host || faults.push(request.url()));
  page.on("requestfinished", (request) => answers.push(answerTo(request).catch(() => {})));
  await page.goto(url);
  async function finish() {
    const checked = (await Promise.all(answers)).filter(Boolean);
    await page.close();
    assert.ok(checked.length > 0);
    for (const { path, schema, value } of checked) {
      assert.ok(ajv.validate(schema.$ref ? `api${schema.$ref}` : schema, value), `${path}: ${ajv.errorsText()}`);
    }
    assert.deepEqual(faults, []);
  }
  return Object.assign(page, { finish });
}

async function answerTo(request) {
  const path = new URL(request.url()).pathname.replace(/[0-9a-f]{64}/, "{id}");
  if (!path.startsWith("/v1/")) return;
  const response = await request.response();
  const value = await response.json();
  const responses = description.paths[path]?.[request.method().toLowerCase()]?.responses;
  const schema = responses?.[response.ok() ? 200 : "default"].content["application/json"].schema ?? { not: {} };
  return { path, schema, value };
}

// At each size, light and dark: nothing sticks out sideways, and axe finds nothing wrong.
export async function inspect(page, name) {
  await page.getByText("One moment…").waitFor({ state: "detached" });
  await page.evaluate(axe.source);
  for (const [screen, size] of Object.entries(SCREENS)) {
    await page.setViewportSize(size);
    for (const colorScheme of ["dark", "light"]) {
      await page.emulateMedia({ colorScheme });
      if (process.env.SCREENSHOTS)
        await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}-${screen}-${colorScheme}.png` });
      const { violations } = await page.evaluate(() => window.axe.run({ preload: false }));
      assert.deepEqual(
        violations.map(({ id, nodes }) => `${id}: ${nodes[0].html}`),
        [],
        `${name}, ${screen}, ${colorScheme}`,
      );
    }
  }
  for (const size of [SCREENS.desktop, SMALLEST_PHONE, SCREENS.phone]) {
    await page.setViewportSize(size);
    const overflows = await page.$$eval("html, dialog", (boxes) =>
      boxes.some((box) => box.scrollWidth > box.clientWidth),
    );
    assert.ok(!overflows, `${name} is too wide for ${size.width} pixels`);
  }
}

export const sees = (within, text) => within.getByText(text).first().waitFor();
export const section = (page, title) =>
  page.locator("section", { has: page.getByRole("heading", { name: title }) }).first();

export const tap = (within, name) => within.getByRole("button", { name }).click();
export const goTo = (page, name) => page.getByRole("navigation").getByRole("link", { name }).click();

export async function paste(page, ticket) {
  await tap(page, "Scan a code");
  await page.getByText("Paste it as text").click();
  await page.getByLabel("The code as text").fill(ticket);
  await tap(page, "Read the text");
}

// Whether a button is disabled for a reason of its own, and not for the moment after it appears.
export const waitsForTick = (within, name) =>
  within.getByRole("button", { name }).and(within.locator('[aria-busy="false"]')).isDisabled();
