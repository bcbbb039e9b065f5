// Inviting with the standby admin as guardian, and a team's history on a key's page.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { inspect, launch, section, sees, tap, visit } from "./browser.js";
import { Device, founded, gather, scratch, tearDown } from "./network.js";

const TEAM = "north/water";

let browser;
before(async () => (browser = await launch()));
after(() => Promise.all([browser?.close(), tearDown()]));

test("an invitation names the standby admin only if she is ticked, and she can then revoke alone", async () => {
  const root = await founded();
  const [alma, sam, gone] = ["Alma", "Sam", "Gone"].map((label) => root.sponsor("admin", TEAM, { label }));
  alma.sponsor("admin", TEAM, { label: "Below" });
  root.run("revoke", gone.key, "--yes");
  await alma.serve();
  gather(root, alma);
  const page = await visit(browser, alma.run("console").url);
  async function joined() {
    const [device, picture] = [new Device(), join(scratch, "invitation.png")];
    writeFileSync(picture, await page.getByRole("img", { name: "QR code" }).screenshot());
    return device.run("join", picture, "--yes");
  }
  await tap(page, "Add or rescue a device");
  await sees(page, "If it is stolen while you are away");
  assert.equal(await page.locator("dialog").getByRole("checkbox").count(), 1);
  assert.deepEqual((await joined()).consent.guardians.keys, []);

  await Promise.all([page.waitForResponse(/guardian=/), page.getByRole("checkbox", { name: "Sam" }).click()]);
  await page.getByRole("checkbox", { name: "Sam", checked: true }).waitFor();
  await inspect(page, "invite-with-standby");
  const { key, request } = await joined();
  alma.run("enroll", request, "--yes");
  gather(root, alma, sam);
  assert.ok(sam.run("revoke", key, "--yes").revoked);
  await page.finish();
});

test("a key's page says whether it may act, and who took it off the roster", async () => {
  const root = await founded();
  const alma = root.sponsor("admin", TEAM, { label: "Alma" });
  const [ana, ben] = ["Ana", "<b>Ben</b>"].map((label) => alma.sponsor("device", TEAM, { label }));
  for (let version = 1; version <= 11; version++) alma.signRoster(TEAM, version, [ana, ben]);
  alma.signRoster(TEAM, 12, [ana]);
  gather(root, alma);

  const page = await visit(browser, root.run("console").url);
  await page.evaluate((key) => (location.hash = `#/key/${key}`), ben.key);
  await sees(page, `It may not act for ${TEAM}`);
  const history = section(page, `History of ${TEAM}`);
  const latest = await history.getByRole("listitem").first().textContent();
  assert.match(latest, /Version 12.*Removed .*<b>Ben<\/b>.*By .*Alma.*In force/);
  assert.equal(await history.getByRole("listitem").count(), 10);
  await sees(history, `meetsync roster history ${TEAM}`);
  await inspect(page, "key-history");
  root.run("revoke", alma.key, "--yes");
  await sees(history, "Cut off");
  await page.finish();
});
