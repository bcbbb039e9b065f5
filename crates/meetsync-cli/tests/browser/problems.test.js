// What stops news shows on the console's pages.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { goTo, inspect, launch, sees, visit } from "./browser.js";
import { Device, tearDown } from "./network.js";

let browser;
before(async () => (browser = await launch()));
after(() => Promise.all([browser?.close(), tearDown()]));

test("each problem is shown with its cure, as text", async () => {
  const root = new Device();
  root.run("found");
  root.configure("kiss_port", `"${root.dir}/<i>tty</i>"`);
  root.configure("peers", '["127.0.0.1:1"]');
  await root.serve();

  const page = await visit(browser, root.run("console").url);
  for (const name of ["problems", "problems-of-the-device"]) {
    await sees(page, "News or answers are held up");
    await sees(page, /no modem answers at .*<i>tty<\/i>.*Connect the modem/);
    await sees(page, /The listed peer "127.0.0.1:1" .* Run meetsync serve there/);
    assert.equal(await page.locator(".banner i").count(), 0);
    await inspect(page, name);
    await goTo(page, "This device");
  }
  await page.finish();
});
