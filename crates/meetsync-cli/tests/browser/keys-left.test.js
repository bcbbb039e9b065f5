// The console names every key that a stolen device still holds, and signs no name that the admin has erased.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { launch, section, sees, tap, visit, waitsForTick } from "./browser.js";
import { Device, tearDown } from "./network.js";

const TEAM = "north/water";

let browser;
before(async () => (browser = await launch()));
after(() => Promise.all([browser?.close(), tearDown()]));

const consoleOf = (device) => visit(browser, device.run("console").url);
const standing = (where, { key }) => where.run("list", "devices").devices.find((one) => one.key === key)?.standing;
const invitationOf = (device) => device.run("invite").invitation;
const textOf = async (page) => {
  await page.getByText("One moment…").waitFor({ state: "detached" });
  return page.getByRole("dialog").innerText();
};

async function paste(page, text, button = "Scan a code") {
  await tap(page, button);
  await page.getByText("Paste it as text").click();
  await page.getByLabel("The code as text").fill(text);
  await tap(page, "Read the text");
  await page.getByLabel("The code as text").waitFor({ state: "detached" });
}

async function tickAll(page) {
  await textOf(page);
  for (const box of await page.locator("dialog label.consent:visible input").all()) await box.check();
}

function founder() {
  const root = new Device();
  root.run("found");
  return root;
}

async function inTouch(root, ...devices) {
  await Promise.all([root, ...devices].map((device) => device.serve()));
  for (const device of [...devices, ...devices]) device.run("meet", root.address);
}

// A paper is printed for a tablet, which then moves to Sol, and is stolen before anyone has revoked its old key.
async function moved() {
  const root = founder();
  const [sol, tablet] = [root.sponsor("admin", "south"), root.sponsor("device", TEAM)];
  await inTouch(root, sol);
  const { paper } = root.run("revoke", tablet.key, "--for-later", "--yes");
  const { key, request } = tablet.run("join", invitationOf(sol), "--yes", "--give-up-key");
  sol.run("enroll", request, "--yes");
  sol.run("meet", root.address);
  return { root, sol, tablet, paper, key };
}

test("taking a paper from before a move names the device's new key", async () => {
  const { root, paper, key } = await moved();
  const page = await consoleOf(root);
  await paste(page, paper);
  const asked = await textOf(page);
  await tickAll(page);
  await tap(page, "Revoke for good");
  await sees(page, "The revocation is in force here");
  assert.equal(standing(root, { key }), "trusted");
  assert.match(asked + (await textOf(page)), new RegExp(key.slice(0, 8)), "the new key is not named");
});

test("so does taking a QR code", async () => {
  const { root, sol, tablet, key } = await moved();
  root.run("revoke", tablet.key, "--yes");
  const page = await consoleOf(sol);
  await paste(page, root.run("export", "--urgent").bundle);
  await tap(page, "Take it");
  await sees(page, "The revocation is in force here");
  assert.match(await textOf(page), new RegExp(key.slice(0, 8)), "the new key is not named");
});

test("control: revoking the old key in the console names it", async () => {
  const { root, tablet, key } = await moved();
  const page = await consoleOf(root);
  await page.evaluate((key) => import("./revoke.js").then(({ askToRevoke }) => askToRevoke(key)), tablet.key);
  await sees(page, "This is the right device");
  await tickAll(page);
  await tap(page, "Revoke for good");
  await sees(page, "This device no longer trusts it");
  assert.match(await textOf(page), new RegExp(key.slice(0, 8)));
});

test("a name that the admin has erased is not signed", async () => {
  const root = founder();
  const alma = root.sponsor("admin", TEAM);
  await inTouch(root, alma);
  const { key, request } = new Device().run("join", invitationOf(alma), "--label", "Ana Silva, informant");
  const page = await consoleOf(alma);
  await paste(page, request);
  const name = page.getByLabel("Name, which everyone will see");
  await name.fill("");
  await tickAll(page);
  await tap(page, "Add it");
  await sees(page, "such as an asset tag");
  assert.equal(standing(alma, { key }), undefined);

  await name.fill("T3");
  await tap(page, "Add it");
  await sees(page, "It is added");
  alma.run("meet", root.address);
  assert.equal(root.run("list", "devices").devices.find((one) => one.key === key).label, "T3");
});

// A tablet moves to Sol, an app's or a laptop's admin who is out of reach afterwards. The root revokes its new key.
async function revokeMovedTablet(isLost) {
  const { root, tablet, key } = await moved();
  const page = await consoleOf(root);
  // The phone's Wi-Fi drops one request.
  if (isLost) await page.route("**/v1/earlier-keys?*", (route) => route.abort("connectionreset"), { times: 1 });
  await page.evaluate((key) => import("./revoke.js").then(({ askToRevoke }) => askToRevoke(key)), key);
  await sees(page, "This is the right device");
  const asked = await textOf(page);
  await tickAll(page);
  await tap(page, "Revoke for good");
  await sees(page, "This device no longer trusts it");
  const shown = asked + (await textOf(page));
  assert.ok(standing(root, tablet) === "revoked" || /earlier key/i.test(shown), "the earlier key stays trusted, unseen");
}

test("if one request is lost, the earlier key is still ended or warned of", () => revokeMovedTablet(true));

test("control: with no request lost", () => revokeMovedTablet(false));

// A tablet on the team's roster has asked the root for a new key, and the root has scanned that.
async function rescuing() {
  const root = founder();
  const [sol, tablet] = [root.sponsor("admin", "south"), root.sponsor("device", TEAM)];
  root.signRoster(TEAM, 1, [sol, tablet]);
  await inTouch(root, sol);
  const { key, request } = tablet.run("rescue", invitationOf(root), "--yes");
  return { root, sol, tablet, key, request };
}

async function rescue(root, request, roster) {
  const page = await consoleOf(root);
  await paste(page, request);
  if (roster) await page.getByLabel("Roster").selectOption({ label: roster });
  await tickAll(page);
  await tap(page, "Rescue it");
  await sees(page, "It is rescued");
  return page;
}

const members = (root) => root.run("roster", "show", TEAM).roster.members;

test("a rescued device that was taken off the roster stays off", async () => {
  const { root, sol, tablet, key, request } = await rescuing();
  root.run("roster", "remove", TEAM, tablet.key, "--yes");
  await sees(await rescue(root, request), "on no roster");
  assert.deepEqual([standing(root, { key }), members(root)], ["trusted", [sol.key]]);
});

test("it goes back only if the admin chooses that", async () => {
  const { root, tablet, key, request } = await rescuing();
  root.run("roster", "remove", TEAM, tablet.key, "--yes");
  await rescue(root, request, "Put it on this team's roster");
  assert.ok(members(root).includes(key));
});

test("one that is still listed can be left off too", async () => {
  const { root, key, request } = await rescuing();
  await rescue(root, request, "Do not put it on the roster");
  assert.ok(!members(root).includes(key));
});

test("a rescue offers to revoke the old key, and the first page does until that is done", async () => {
  for (const isAtOnce of [true, false]) {
    const { root, tablet, key, request } = await rescuing();
    const page = await rescue(root, request);
    assert.equal(standing(root, tablet), "trusted");
    if (isAtOnce) await tap(page, "Revoke them…");
    else {
      await tap(page, "Done");
      await tap(section(page, "Earlier keys that are still trusted"), "Revoke…");
    }
    await sees(page, "for good?");
    await tickAll(page);
    await tap(page, "Revoke for good");
    await sees(page, isAtOnce ? "Its earlier keys are revoked" : "This device no longer trusts it");
    assert.deepEqual([standing(root, tablet), standing(root, { key })], ["revoked", "trusted"]);
    await page.finish();
  }
});

test("an admin gives up her key only after she has ticked that", async () => {
  const { root, sol } = await rescuing();
  const page = await consoleOf(sol);
  await paste(page, invitationOf(root));
  await page.getByText("I know this admin").click();
  await sees(page, "gives up an admin's key");
  assert.ok(await waitsForTick(page, "Take a new key"));
  await tickAll(page);
  await tap(page, "Take a new key");
  await sees(page, "This device's new key");
  assert.notEqual(sol.run("key").key, sol.key);
});
