// Any admin of a team can clear its flag in the console, with either outcome.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { launch, sees, tap, visit } from "./browser.js";
import { Device, founded, tearDown } from "./network.js";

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

async function noteOn(device, key) {
  const page = await visit(browser, device.run("console").url);
  await tap(page, "Settle it…");
  const note = await page.locator(`dialog li:has([title='${key}']) small`).innerText();
  await page.finish();
  return note;
}

test("a device that one admin took off, and another gave a fresh key, is shown as taken off", async () => {
  const { root, alma, second, tablets, gather, edit } = await team(false);
  edit(alma, "remove", tablets[0]);
  const { request, key } = tablets[0].run("join", second.run("invite").invitation, "--yes", "--give-up-key");
  second.run("enroll", request, "--yes", "--even-if-stale");
  gather();
  assert.equal(await noteOn(root, key), "One admin took it off");
  assert.deepEqual(root.run("roster", "sign", TEAM, key, alma.key, "--yes").brought_back, [key]);
});

test("a removal is told from an addition when no version is in force", async () => {
  const root = await founded();
  const [alma, bea, xavi, yan] = ["admin", "admin", "device", "device"].map((role) => root.sponsor(role, TEAM));
  for (const admin of [alma, bea]) admin.signRoster(TEAM, 1, [admin, xavi]);
  alma.signRoster(TEAM, 2, [alma]);
  bea.signRoster(TEAM, 2, [bea, xavi, yan]);
  for (const admin of [alma, bea]) admin.run("meet", root.address);
  assert.equal(await noteOn(root, xavi.key), "One admin took it off");
  assert.equal(await noteOn(root, yan.key), "One admin added it");
});

for (const [versions, advice] of [
  [5, "Those on every list"],
  [65, "too many lists"],
])
  test(`a member who was removed in the lowest of ${versions} versions in conflict is not ticked`, async () => {
    const { root, alma, tablets, gather, edit } = await team(false);
    edit(alma, "remove", tablets[0]);
    for (let version = 2; version < 2 + versions; version++)
      for (const other of [root, alma]) root.signRoster(TEAM, version, [...tablets, other]);
    gather();

    const page = await visit(browser, root.run("console").url);
    await tap(page, "Settle it…");
    await sees(page.getByRole("dialog"), advice);
    const isTicked = (name) => page.getByRole("checkbox", { name }).isChecked();
    assert.deepEqual([await isTicked("Tablet 1"), await isTicked("Tablet 2")], [false, versions === 5]);
    await page.finish();
  });
