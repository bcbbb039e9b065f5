// The page that shows the fleet, and the date on a key's page.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { goTo, inspect, launch, sees, visit } from "./browser.js";
import { Device, tearDown } from "./network.js";

let browser;
before(async () => (browser = await launch()));
after(() => Promise.all([browser?.close(), tearDown()]));

test("the fleet's page has a square for each team, and a key's page the date of its bulletin", async () => {
  const root = new Device();
  root.run("found");
  const cora = root.sponsor("admin", "north");
  const alma = root.sponsor("admin", "north/water");
  root.sponsor("device", "north/food");
  alma.sponsor("device", "north/water");
  await root.serve({ bulletinEvery: "1h" });
  for (const device of [cora, alma, cora, alma]) device.run("meet", root.address);

  const page = await visit(browser, root.run("console").url);
  await goTo(page, "Fleet");
  await sees(page, "Bulletin just now");
  await sees(page.locator(".regions"), "No bulletin here");
  const squares = await page.$$eval(".squares span", (all) => all.map(({ title, className }) => [title, className]));
  assert.deepEqual(squares, [
    ["north/food", "square unheard"],
    ["north/water", "square today"],
  ]);
  await inspect(page, "fleet");

  await page.locator(".regions").getByRole("link", { name: "north" }).click();
  await sees(page, "Last signed just now");
  await inspect(page, "region");
  await page.locator(`a[href="#/key/${cora.key}"]`).click();
  await sees(page, /Unrevoked as of .*, by the bulletin of/);
  await page.finish();
});
