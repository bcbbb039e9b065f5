// The page never takes "this device holds none" for "there is none".

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { goTo, inspect, launch, paste, sees, tap, visit, waitsForTick } from "./browser.js";
import { Device, founded, gather, tearDown } from "./network.js";

const TEAM = "north/water";
let browser;

before(async () => (browser = await launch()));
after(() => Promise.all([browser?.close(), tearDown()]));

const screenOf = (device) => visit(browser, device.run("console").url);

async function textAt(page, hash, heading) {
  await page.evaluate((hash) => (window.location.hash = hash), hash);
  await sees(page.locator("main h1"), heading);
  return page.locator("main").innerText();
}

// The team has a roster, and its standby admin has met nobody.
async function newStandby() {
  const root = await founded();
  const [standby, ana] = [root.sponsor("admin", TEAM), root.sponsor("device", TEAM)];
  root.signRoster(TEAM, 1, [standby, ana]);
  await standby.serve();
  return { root, standby, ana, page: await screenOf(standby) };
}

test("adding a device signs no first roster unasked", async () => {
  const { root, standby, ana, page } = await newStandby();
  await paste(page, new Device().run("join", standby.run("invite").invitation).request);
  await page.getByLabel("shows this same key").check();
  await tap(page, "Add it");
  assert.match(await page.getByRole("alert").innerText(), /can shut all its members out/);
  await page.getByLabel("Roster").selectOption("Do not put it on the roster");
  await tap(page, "Add it");
  await tap(page, "Add it anyway");
  await sees(page, "It is enrolled, and on no roster");
  gather(root, standby);
  assert.equal(root.run("check", ana.key, "--team", TEAM).answer, "allowed");
  await page.finish();
});

test("a roster that is edited from nothing needs the admin's word that there is none", async () => {
  const { page } = await newStandby();
  await tap(page, "Edit the roster");
  await page.getByRole("checkbox").check();
  await tap(page, "Review");
  assert.ok(await waitsForTick(page, "Sign the roster"));
  await page.finish();
});

test("a guardian agrees to revoke a key of which it has not heard", async () => {
  const root = await founded();
  const [standby, spare] = [root.sponsor("device", TEAM), root.sponsor("device", TEAM)];
  const alma = root.sponsor("admin", TEAM, { guardians: [standby, spare] });
  gather(root, standby);
  await spare.serve();
  const page = await screenOf(spare);
  await paste(page, standby.outcome("revoke", alma.key).petition);
  await page.getByRole("button", { name: /^(Agree|Close)$/ }).waitFor();
  assert.match(await page.getByRole("dialog").innerText(), /cannot tell what would fall/);
  assert.equal(await page.locator("dialog .whole-key").textContent(), alma.key);
  for (const box of await page.getByRole("checkbox").all()) await box.check();
  await tap(page, "Agree");
  const answer = await page.locator("dialog .command").textContent();
  assert.ok(standby.run("revoke", alma.key, "--cosignature", answer, "--yes").revoked);
  await page.finish();
});

test("a partial device claims nothing about scopes that it does not keep", async (context) => {
  const root = await founded();
  const nora = root.sponsor("admin", "north");
  const phone = nora.sponsor("admin", TEAM, { keep: "south" });
  const fay = nora.sponsor("admin", "north/food", { guardians: [phone] });
  fay.signRoster("north/food", 1, [fay]);
  // The phone cannot tell whether it lacks a version below a conflict, whether it holds one or not.
  for (const [version, members] of [[1, [fay]], [2, [nora]]]) nora.signRoster("north/tools", version, members);
  root.signRoster("north/tools", 2, [root]);
  for (const admin of [nora, root]) admin.signRoster("north/fuel", 2, [admin]);
  await phone.serve();
  gather(root, nora, fay, phone);
  const page = await screenOf(phone);
  const says = (text, right, wrong) => assert.ok(right.test(text) && !wrong.test(text), text);

  for (const [hash, heading, right, wrong] of [
    ["#/team/north/fuel", "north/fuel", /roster is not known here/, /Nobody may act|not on the roster/],
    ["#/team/north/tools", "north/tools", /would not answer[^]*last roster known here: version 1/, /Nobody may act|not on the roster|Roster in force/],
    ["#/team/north/food", "north/food", /refuses some questions[^]*Roster in force: version 1/, /can answer for this team|Nobody may act/],
    ["#/fleet/", "The fleet", /Bulletin overdue\s+0[^]*Not kept here/, /0 teams|No bulletin here\s+Signed nothing/],
    ["#/search/food", "Results", /keeps only some scopes/, /north\/food$/],
    ["#/fleet/north", "north", /Not kept here/, /It has none/],
    ["#/conflicts/", "Roster conflicts", /more conflicts, since this one keeps only some/, /No rosters are in conflict/],
    ["#/device/", /Fresh|stale/, /more conflicts/, /No rosters are in conflict/],
    ["#/device/", /Fresh|stale/, /also about its own team/, /Fresh/],
  ]) {
    await context.test(hash, async () => says(await textAt(page, hash, heading), right, wrong));
  }
  await context.test("the header", async () => assert.equal(await page.locator("#freshness").innerText(), "Partly stale"));
  await textAt(page, `#/key/${fay.key}`, /./);
  await tap(page, "Revoke…");
  await page.locator("dialog .whole-key").waitFor();
  says(await page.getByRole("dialog").innerText(), /keeps only some scopes/, /No other device is affected|is stale/);
  await tap(page, "Cancel");
  await goTo(page, "Fleet");
  await sees(page, "This device keeps only south");
  await inspect(page, "partial-fleet");
  await page.finish();
});

test("once an admin is revoked, a device says that others may need a rescue, also after a compaction", async () => {
  const root = await founded();
  const alma = root.sponsor("admin", TEAM);
  alma.sponsor("device", TEAM);
  const witness = root.sponsor("admin", "south");
  gather(root, alma, witness);
  const page = await screenOf(root);
  assert.doesNotMatch(await textAt(page, `#/team/${TEAM}`, TEAM), /Another device may list/);
  root.run("revoke", alma.key, "--yes");
  await sees(page, "need a rescue, since this one may lack what a revoked admin has signed");
  await page.finish();
  root.run("compact", "--yes");
  // Until a meeting, it would say that it is stale.
  gather(root, witness);
  const later = await screenOf(root);
  assert.match(await textAt(later, `#/team/${TEAM}`, TEAM), /need a rescue, since this one may lack .* a compaction/);
  assert.match(await textAt(later, "#/search/tablet", "Results"), /more results, since this one may lack .* a compaction/);
  await later.finish();
});

test("a device that demands bulletins does not claim to answer every question", async () => {
  const root = await founded();
  const [nora, ana] = [root.sponsor("admin", "north"), root.sponsor("device", "south/water")];
  const depot = nora.sponsor("device", "north/depot");
  depot.configure("news_within", '"72h"');
  await Promise.all([nora.serve({ bulletinEvery: "12h" }), depot.serve()]);
  gather(root, nora);
  for (let tries = 0; depot.outcome("check", depot.key).error; tries++) {
    assert.ok(tries < 200, "no bulletin came");
    depot.run("meet", nora.address);
  }
  assert.equal(depot.outcome("check", ana.key).error.stale.reason, "no_recent_news");
  const page = await screenOf(depot);
  await page.locator("main h1").waitFor();
  const said = await textAt(page, "#/device/", "Fresh");
  assert.doesNotMatch(said, /every question/);
  assert.match(said, /no recent bulletin clears/);
  await page.finish();
});
