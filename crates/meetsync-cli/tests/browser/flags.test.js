// Any admin of a team can clear its flag in the console, with either outcome.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { launch, sees, tap, visit } from "./browser.js";
import { Device, tearDown } from "./network.js";

const TEAM = "north/water";
let browser;

before(async () => (browser = await launch()));
after(() => Promise.all([browser.close(), tearDown()]));

// Alma's roster lists three tablets. The second admin is her deputy, or is enrolled from above.
async function team(isDeputy) {
  const root = new Device();
  root.run("found");
  const alma = root.sponsor("admin", TEAM);
  const second = (isDeputy ? alma : root).sponsor("admin", TEAM);
  const tablets = [1, 2, 3].map((number) => root.sponsor("device", TEAM, { label: `Tablet ${number}` }));
  alma.signRoster(TEAM, 1, tablets);
  await root.serve();
  const gather = () => [alma, second, alma].forEach((admin) => admin.run("meet", root.address));
  gather();
  const edit = (admin, verb, { key }) => admin.run("roster", verb, TEAM, key, "--even-if-stale", "--yes");
  return { root, alma, second, tablets, gather, edit };
}

const flags = (device) => device.run("status").conflicts;
const members = (device) => device.run("roster", "show", TEAM).roster.members;

async function settle(device, decide) {
  const page = await visit(browser, device.run("console").url);
  await tap(page, "Settle it…");
  await decide(page);
  await tap(page, "Review");
  await sees(page, "Signing it confirms that.");
  await tap(page, "Sign the roster");
  await tap(page, "Done");
  await page.finish();
}

test("an admin above clears the flag on a conflict that an admin has settled with her own deputy", async () => {
  const { root, alma, second, tablets, gather, edit } = await team(true);
  edit(alma, "remove", tablets[0]);
  edit(second, "remove", tablets[1]);
  gather();
  alma.signRoster(TEAM, 3, [tablets[2]]);
  gather();
  assert.equal(flags(root)[0].made_by, alma.key);

  await settle(root, (page) => sees(page, "even unchanged"));
  assert.deepEqual([flags(root), members(root)], [[], [tablets[2].key]]);
});

test("an admin keeps a member whom another had dropped, and keeps out one whom she had added", async () => {
  const { root, alma, second, tablets, gather, edit } = await team(false);
  alma.signRoster(TEAM, 2, [tablets[1], tablets[2], alma]);
  edit(second, "add", second);
  edit(second, "add", root);
  gather();
  const [[flag], before] = [flags(root), members(root)];
  assert.deepEqual([flag.brought_back, flag.left_out], [[tablets[0].key], [alma.key]]);

  await settle(root, async (page) => {
    await sees(page.getByRole("dialog"), "A removal was undone");
    await sees(page.getByRole("dialog"), "An addition was undone");
    const box = page.getByRole("checkbox", { name: "Tablet 1" });
    assert.ok(!(await box.isChecked()));
    await box.check();
  });
  assert.deepEqual([flags(root), members(root)], [[], before]);
});
