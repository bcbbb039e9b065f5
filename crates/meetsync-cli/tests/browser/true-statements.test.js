// The page signs nothing unasked, and says what has happened, where an operator could be misled.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { goTo, inspect, launch, paste, section, sees, tap, visit } from "./browser.js";
import { Device, founded, gather, tearDown } from "./network.js";

const TEAM = "north/water";
let browser;

before(async () => (browser = await launch()));
after(() => Promise.all([browser?.close(), tearDown()]));

const screenOf = (device) => visit(browser, device.run("console").url);
const open = (page, hash) => page.evaluate((hash) => (window.location.hash = hash), hash);
const textOf = (page, part = "main") => page.locator(part).innerText();
const edit = (admin, verb, { key }) => admin.run("roster", verb, TEAM, key, "--even-if-stale", "--yes");
const teamsOf = (device) => device.run("list", "teams").teams.map(({ team }) => team);

async function tickAll(page) {
  await page.getByRole("checkbox").first().waitFor();
  for (const box of await page.getByRole("checkbox").all()) await box.check();
}

// Cora coordinates two teams. Alma leads one of them, and has enrolled Ben.
async function region() {
  const root = await founded();
  const cora = root.sponsor("admin", "north", { label: "Cora" });
  const [alma, fay] = [cora.sponsor("admin", TEAM, { label: "Alma" }), cora.sponsor("admin", "north/food")];
  const ben = alma.sponsor("device", TEAM, { label: "Ben" });
  alma.signRoster(TEAM, 1, [alma, ben]);
  fay.signRoster("north/food", 1, [fay]);
  gather(root, cora, alma, fay);
  return { root, cora, alma, fay, ben };
}

test("a coordinator chooses among her teams, and her region gets no roster unasked", async () => {
  const { root, cora } = await region();
  await cora.serve();
  gather(root, cora);
  const page = await screenOf(cora);
  const { request, key } = new Device().run("join", cora.run("invite").invitation);
  await paste(page, request);
  await page.getByLabel("shows this same key").check();
  await tap(page, "Add it");
  await sees(page, /give a team's name|It is added/i);
  assert.deepEqual(teamsOf(cora), ["north/food", TEAM]);
  await page.getByLabel("Team", { exact: true }).fill("north");
  await tap(page, "Add it");
  await sees(page, "there is no team north with a roster");
  assert.equal(cora.outcome("explain", key).standing, "unknown");
  await page.getByLabel("Choose one of your teams").selectOption(TEAM);
  await inspect(page, "coordinator-adds");
  await tap(page, "Add it");
  await sees(page, `It is on the roster of ${TEAM}`);
  assert.deepEqual(teamsOf(cora), ["north/food", TEAM]);
  await page.finish();
});

test("a rescue onto the roster ends the flag that a fallen admin's decision has left", async () => {
  const { root, cora, alma, ben } = await region();
  const sam = cora.sponsor("admin", TEAM, { label: "Sam" });
  await sam.serve();
  const sync = () => gather(root, cora, alma, sam);
  sync();
  edit(sam, "remove", ben);
  edit(alma, "add", sam);
  sync();
  const settling = await screenOf(sam);
  await tap(settling, "Settle it…");
  await settling.getByRole("checkbox", { name: "Sam" }).check();
  await tap(settling, "Review");
  await tap(settling, "Sign the roster");
  await tap(settling, "Done");
  await settling.finish();
  for (const [admin, member] of [[alma, ben], [sam, cora]]) {
    sync();
    edit(admin, "add", member);
  }
  sync();
  assert.deepEqual(sam.run("status").conflicts, []);
  root.run("revoke", alma.key, "--yes");
  gather(root, sam);

  const page = await screenOf(sam);
  const { request, key } = ben.run("rescue", sam.run("invite").invitation, "--yes", "--give-up-key");
  await paste(page, request);
  await sees(page, "It may have been dropped");
  await page.getByLabel("Roster").selectOption("Put it on this team's roster");
  await tickAll(page);
  await tap(page, "Rescue it");
  await sees(page, `It is on the roster of ${TEAM}`);
  assert.deepEqual(sam.run("status").conflicts, []);
  assert.ok(sam.run("roster", "show", TEAM).roster.members.includes(key));
  assert.match(await textOf(page, "dialog"), new RegExp(`Its old key stays cut off[^]*${ben.short}`));
  assert.doesNotMatch(await textOf(page, "dialog"), /not revoked/);
  await inspect(page, "rescued");
  await page.finish();
});

test("the fleet lists the teams and the region that are cut off", async () => {
  const { root, cora, alma } = await region();
  const page = await screenOf(root);
  await goTo(page, "Fleet");
  root.run("revoke", alma.key, "--yes");
  await sees(section(page, "Teams that are cut off"), TEAM);
  assert.match(await textOf(page, ".figures"), /Teams\s+2\s+Cut off\s+1/);
  await inspect(page, "fleet-cut-off");
  root.run("revoke", cora.key, "--yes");
  await sees(page, "Coordinator cut off");
  assert.match(await textOf(page, ".figures"), /Regions\s+1\s+Bulletin overdue\s+1\s+Teams\s+2\s+Cut off\s+2/);
  await open(page, "#/fleet/north");
  await sees(page, "Its coordinator is revoked");
  await sees(page, "north/food");
  await inspect(page, "region-cut-off");
  await page.finish();
});

test("a device that keeps one region", async (context) => {
  const { root, cora, alma, ben } = await region();
  const sol = root.sponsor("admin", "south/depot", { label: "Guest" });
  sol.sponsor("device", "south/depot");
  sol.signRoster("south/depot", 1, [sol]);
  const sam = cora.sponsor("admin", TEAM, { keep: "north" });
  edit(alma, "remove", ben);
  await sam.serve();
  gather(root, cora, alma, sol, sam);
  const page = await screenOf(sam);

  await context.test("raises no alarm about earlier keys", async () => {
    await sees(page, "This device can answer for this team");
    assert.doesNotMatch(await textOf(page), /earlier key/i);
  });
  await context.test("finds another region's team, says that others may be missing, and gives no figure for it", async () => {
    await open(page, "#/search/depot");
    await sees(page.locator("main h1"), "Results");
    assert.match(await section(page, "Teams").innerText(), /south\/depot/);
    await sees(page, "more results, since this one keeps only some scopes");
    await open(page, "#/search/harbour");
    await sees(section(page, "Teams"), "not kept here");
    await goTo(page, "Fleet");
    const growing = await section(page, "Growing fastest").innerText();
    assert.ok(growing.includes(alma.short) && !growing.includes(sol.short), growing);
    assert.match(growing, /not kept here/);
  });
  await context.test("warns before it lists a key of another region, and then says that it refuses", async () => {
    assert.equal(sam.outcome("check", ben.key, "--team", TEAM).answer, "denied");
    await goTo(page, "My team");
    await tap(page, "Edit the roster");
    await page.getByLabel("Add someone from another team").fill("Guest");
    await tap(page, sol.short);
    await page.getByRole("checkbox", { name: "Guest" }).waitFor();
    await tap(page, "Review");
    await sees(page, "Let in");
    assert.match(await textOf(page, "dialog"), /will stop answering about those who are off this roster/);
    await inspect(page, "listing-what-is-not-kept");
    await tap(page, "Sign the roster");
    await tap(page, "Done");
    gather(root, sam);
    assert.equal(sam.outcome("check", ben.key, "--team", TEAM).error.stale.reason, "not_kept");
    await sees(page, "The roster lists a key that is");
    assert.doesNotMatch(await textOf(page), /can answer for this team/);
    await inspect(page, "refuses-some");
  });
  await page.finish();
});

test("a removed member's page says that it may not act", async () => {
  const { root, alma, ben } = await region();
  const page = await screenOf(root);
  await open(page, `#/key/${ben.key}`);
  await sees(page, `It may act for ${TEAM}`);
  edit(alma, "remove", ben);
  gather(root, alma);
  await sees(page, `It may not act for ${TEAM}`);
  await inspect(page, "removed-member");
  await page.finish();
});

test("headquarters sees a team's own date beside that of its last meeting", async () => {
  const { root } = await region();
  const page = await screenOf(root);
  // The device's date is 20 days on, by this one reply.
  await page.route("**/v1/fleet?", async (route) => {
    const fleet = await (await route.fetch()).json();
    await route.fulfill({ json: { ...fleet, now: fleet.now + 20 * 86400 } });
  });
  await goTo(page, "All teams");
  await sees(page.getByRole("listitem").filter({ hasText: TEAM }), "The team last signed a fact 20 days ago");
  await open(page, `#/team/${TEAM}`);
  await sees(page, "This device last synced just now");
  await sees(page, "The team last signed a fact 20 days ago");
  await inspect(page, "team-last-heard");
  await page.unrouteAll({ behavior: "wait" });
  await page.finish();
});

test("a coordinator that has booted and met one admin says why it refuses, and what to do", async () => {
  const { cora, alma, ben, root } = await region();
  await alma.serve();
  gather(root, alma);
  await cora.serve({ afterBoot: true });
  cora.run("meet", alma.address);
  assert.equal(cora.outcome("check", ben.key, "--team", TEAM).error.stale.reason, "unconfirmed");
  const page = await screenOf(cora);
  await sees(page, "Its teams");
  assert.match(await textOf(page), new RegExp(`only the word of[^]*${alma.short}[^]*outside that branch`));
  await inspect(page, "booted");
  await goTo(page, "This device");
  await sees(page.locator("main h1"), "Partly stale");
  assert.doesNotMatch(await textOf(page), /answers about its own team/);
  gather(root, cora);
  assert.ok(cora.run("status").answers_own_team);
  await page.finish();
});

test("an admin who has not moved is not said to have", async () => {
  const { root, alma } = await region();
  const page = await screenOf(root);
  await open(page, `#/key/${alma.key}`);
  await tap(page, "Revoke…");
  await sees(page, "This is the right device");
  assert.doesNotMatch(await textOf(page, "dialog"), /has moved|has asked for a new key/);
  await inspect(page, "revoking-an-admin");
  await page.finish();
});

test("another admin's request is read, and refused as that", async () => {
  const { root, alma } = await region();
  const page = await screenOf(root);
  await paste(page, new Device().run("join", alma.run("invite").invitation).request);
  assert.match(await page.getByRole("alert").innerText(), /cannot be used here/);
  await inspect(page, "anothers-request");
  await page.finish();
});

test("a link that has expired says so", async () => {
  const page = await visit(browser, (await founded()).run("console", "--for", "15s").url);
  await sees(page, "A device was stolen");
  await sees(page, "This link has expired");
  await page.finish();
});
