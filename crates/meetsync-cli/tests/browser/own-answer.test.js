// The page shows what the device answers or refuses, and works out no answer for itself.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { inspect, launch, paste, section, sees, tap, visit } from "./browser.js";
import { founded, gather, tearDown } from "./network.js";

const TEAM = "north/water";
const FAR = "south/water";
let browser;

before(async () => (browser = await launch()));
after(() => Promise.all([browser?.close(), tearDown()]));

const screenOf = (device) => visit(browser, device.run("console").url);
const open = (page, hash) => page.evaluate((hash) => (window.location.hash = hash), hash);
const textOf = (page, part = "main") => page.locator(part).innerText();
const refusal = (device, { key }, team) => device.outcome("check", key, "--team", team).error?.stale.reason;

async function textAt(page, hash, heading) {
  await open(page, hash);
  await sees(page.locator("main h1"), heading);
  return textOf(page);
}

async function confirm(page, verb) {
  await page.getByRole("checkbox").first().waitFor();
  for (const box of await page.getByRole("checkbox").all()) await box.check();
  await tap(page, verb);
}

// Cora coordinates the north. Alma leads its team, and has enrolled Ben.
async function region() {
  const root = await founded();
  const cora = root.sponsor("admin", "north");
  const alma = cora.sponsor("admin", TEAM, { label: "Alma" });
  const ben = alma.sponsor("device", TEAM, { label: "Ben Okoro" });
  alma.signRoster(TEAM, 1, [alma, ben]);
  gather(root, cora, alma);
  return { root, cora, alma, ben };
}

async function keepingNorth(root) {
  const phone = root.sponsor("admin", TEAM, { keep: "north" });
  await phone.serve();
  gather(root, phone);
  return phone;
}

test("a history makes no claim across versions that are missing", async () => {
  const root = await founded();
  const sol = root.sponsor("admin", FAR);
  const members = [1, 2, 3].map(() => sol.sponsor("device", FAR));
  sol.signRoster(FAR, 1, members);
  sol.signRoster(FAR, 2, members.slice(1));
  gather(root, sol);
  const page = await screenOf(await keepingNorth(root));
  await open(page, `#/key/${members[1].key}`);
  const history = await section(page, `History of ${FAR}`).innerText();
  assert.doesNotMatch(history, /Added|Removed/);
  assert.match(history, new RegExp(`Version 2\\s+Lists [^]*${members[1].short}[^]*What it changed is not known`));
  await inspect(page, "history-in-part");
  await page.finish();
});

for (const [how, leave] of Object.entries({ cancel: (page) => tap(page, "Cancel"), reload: (page) => page.reload() })) {
  test(`the guardians' revocation is finished after a ${how}`, async () => {
    const root = await founded();
    const [sam, ana] = [root.sponsor("admin", TEAM), root.sponsor("device", TEAM)];
    const alma = root.sponsor("admin", TEAM, { guardians: [sam, ana] });
    await sam.serve();
    gather(root, sam, ana);
    const page = await screenOf(sam);
    await paste(page, ana.run("cosign", sam.outcome("revoke", alma.key).petition, "--yes").cosignature);
    await sees(page, "Enough guardians have agreed");
    await leave(page);
    await textAt(page, `#/key/${alma.key}`, alma.short);
    await tap(page, "Revoke…");
    await page.locator("dialog .whole-key").waitFor();
    assert.match(await textOf(page, "dialog"), /Enough guardians have agreed/);
    await confirm(page, "Revoke for good");
    await page.getByText("It is revoked", { exact: true }).waitFor();
    assert.equal(sam.outcome("explain", alma.key).standing, "revoked");
    await page.finish();
  });
}

for (const team of [FAR, "north/food"]) {
  test(`a partial device does not claim to answer for ${team} once its only admin is revoked`, async () => {
    const root = await founded();
    const sol = root.sponsor("admin", team);
    const member = sol.sponsor("device", team);
    sol.signRoster(team, 1, [sol, member]);
    gather(root, sol);
    const phone = await keepingNorth(root);
    root.run("revoke", sol.key, "--yes");
    gather(root, phone);
    assert.equal(refusal(phone, member, team), "not_kept");
    const page = await screenOf(phone);
    assert.doesNotMatch(await textAt(page, `#/team/${team}`, team), /can answer for this team/);
    await textAt(page, "#/teams/", /teams|every team/);
    assert.match(await page.getByRole("listitem").filter({ hasText: team }).innerText(), /Not for every key/);
    await page.finish();
  });
}

test("an admin that has booted and met one teammate does not claim to answer about her team", async () => {
  const { root, alma, ben } = await region();
  await ben.serve();
  gather(root, ben);
  await alma.serve({ afterBoot: true });
  alma.run("meet", ben.address);
  assert.equal(refusal(alma, ben, TEAM), "unconfirmed");
  const page = await screenOf(alma);
  const text = await textAt(page, "#/device/", "Partly stale");
  assert.doesNotMatch(text, /answers about its own team/);
  assert.match(text, new RegExp(`cannot answer for every member of ${TEAM} yet`));
  await page.finish();
});

test("a coordinator that has booted and met only a partial device is given the advice of `check`", async () => {
  const { root, cora, alma, ben } = await region();
  const phone = alma.sponsor("device", TEAM, { keep: "north" });
  await phone.serve();
  gather(root, alma, phone);
  await cora.serve({ afterBoot: true });
  cora.run("meet", phone.address);
  assert.equal(refusal(cora, ben, TEAM), "unconfirmed");
  const page = await screenOf(cora);
  for (const [hash, heading] of [["#/", "My team"], ["#/device/", "Partly stale"], ["#/teams/", "Some teams"]]) {
    const text = await textAt(page, hash, heading);
    assert.match(text, /meet a confirmed device outside that branch/);
    assert.doesNotMatch(text, /for longer/);
  }
  await inspect(page, "two-reasons");
  await page.finish();
});

test("the fleet says that a team has lost its only admin", async () => {
  const { root, cora, alma } = await region();
  cora.sponsor("device", TEAM);
  gather(root, cora);
  root.run("revoke", alma.key, "--yes");
  const page = await screenOf(root);
  assert.match(await textAt(page, "#/fleet/", "The fleet"), new RegExp(`Teams that have no admin[^]*${TEAM}`));
  await inspect(page, "fleet-without-admin");
  const text = await textAt(page, "#/fleet/north", "north");
  assert.match(text, new RegExp(`${TEAM}\\n.*\\s+No admin`));
  assert.doesNotMatch(text, /No fact of it is here/);
  cora.sponsor("admin", TEAM);
  gather(root, cora);
  assert.doesNotMatch(await textAt(page, "#/fleet/", /^The fleet$/), /have no admin/);
  await page.finish();
});

test("a key's page names each team that lists it, or did", async () => {
  const { root, cora, alma, ben } = await region();
  const driver = cora.sponsor("device", "north");
  const app = driver.sponsor("subkey", "north");
  cora.signRoster("north/food", 1, [driver, ben]);
  cora.signRoster("north/food", 2, [driver]);
  gather(root, cora, alma, driver);
  const page = await screenOf(root);
  for (const { key, short } of [driver, app]) {
    assert.equal(root.run("check", key, "--team", "north/food").answer, "allowed");
    assert.match(await textAt(page, `#/key/${key}`, short), /It may act for north\/food/);
  }
  assert.doesNotMatch(await textAt(page, `#/key/${ben.key}`, "Ben"), /north\/food/);
  await tap(page, "Teams that have listed it");
  await sees(page, "No longer listed");
  assert.match(await textOf(page, "dialog"), new RegExp(`north/food\\s+No longer listed\\s+${TEAM}\\s+Close`));
  await inspect(page, "teams-of-a-key");
  await page.finish();
});

test("a partial device cannot tell about a member who was removed just below a conflict", async () => {
  const root = await founded();
  const sol = root.sponsor("admin", FAR);
  const removed = sol.sponsor("device", FAR);
  sol.signRoster(FAR, 1, [sol, removed]);
  gather(root, sol);
  const phone = await keepingNorth(root);
  for (const version of [2, 3]) sol.signRoster(FAR, version, [sol]);
  root.signRoster(FAR, 3, [root]);
  gather(root, sol);
  gather(root, phone);
  assert.equal(refusal(phone, removed, FAR), "not_kept");
  const page = await screenOf(phone);
  const text = await textAt(page, `#/key/${removed.key}`, removed.short);
  assert.doesNotMatch(text, /It may act for|In force/);
  assert.match(text, /cannot tell whether it may act/);
  await inspect(page, "cannot-tell");
  assert.doesNotMatch(await textAt(page, `#/team/${FAR}`, FAR), /Roster in force/);
  await page.finish();
});

test("an admin who signs again after a silence is told that her roster is signed", async () => {
  const { root, alma } = await region();
  await alma.serve();
  gather(root, alma);
  const page = await screenOf(alma);
  await tap(page, "Edit the roster");
  await page.getByRole("checkbox", { name: "Ben" }).uncheck();
  await tap(page, "Review");
  await sees(page, "Taken off");
  alma.daemon.kill("SIGSTOP");
  await tap(page, "Sign the roster")
    .then(() => page.getByText("No answer came").waitFor({ timeout: 120_000 }))
    .finally(() => alma.daemon.kill("SIGCONT"));
  await sees(page.locator("main"), "version 2");
  await tap(page, "Sign the roster");
  await sees(page, /The roster is signed|Another admin/);
  assert.match(await textOf(page, "dialog"), /The roster is signed/);
  await page.finish();
});

test("a partial device raises no alarm over what it never keeps", async (context) => {
  const { root, cora } = await region();
  const sam = cora.sponsor("admin", TEAM, { keep: "north" });
  const tablet = sam.sponsor("device", TEAM);
  await sam.serve();
  gather(root, cora, sam);
  const page = await screenOf(sam);
  await context.test("in a search", async () => {
    assert.doesNotMatch(await textAt(page, "#/search/ben", "Results"), /0\.2\.0|out of date/);
  });
  await context.test("after a revocation", async () => {
    await textAt(page, `#/key/${tablet.key}`, tablet.short);
    await tap(page, "Revoke…");
    await confirm(page, "Revoke for good");
    await sees(page, "What to do now");
    assert.doesNotMatch(await textOf(page, "dialog"), /does not hold all facts/);
    assert.match(await textOf(page, "dialog"), /only a whole device can name its new key/);
  });
  await page.finish();
});

test("a rescue by the coordinator calls the old key cut off, and still offers to revoke it", async () => {
  const { root, cora, alma, ben } = await region();
  await cora.serve();
  root.run("revoke", alma.key, "--yes");
  gather(root, cora);
  const page = await screenOf(cora);
  await paste(page, ben.run("rescue", cora.run("invite").invitation, "--yes", "--give-up-key").request);
  await confirm(page, "Rescue it");
  await page.getByRole("button", { name: "Scan the next one" }).waitFor();
  assert.doesNotMatch(await textOf(page, "dialog"), /not revoked/);
  assert.match(await textOf(page, "dialog"), new RegExp(`Its old key stays cut off[^]*${ben.short}[^]*Revoke`));
  await page.finish();
});

test("slips in typing", async (context) => {
  const page = await screenOf((await region()).root);
  await context.test("a misspelt team is not known", async () => {
    assert.match(await textAt(page, "#/team/north/watre", "north/watre"), /No team north\/watre is known here/);
    assert.doesNotMatch(await textOf(page), /can answer|Edit the roster/);
  });
  await context.test("a name is found with its words in another order", async () => {
    assert.match(await textAt(page, "#/search/okoro%20ben", "okoro ben"), /Ben Okoro/);
    assert.doesNotMatch(await textAt(page, "#/search/okoro%20alma", "okoro alma"), /Ben Okoro/);
  });
  await context.test("an address that cannot be read is no page", () => textAt(page, "#/team/%", "No such page"));
  await page.finish();
});

test("each link in the header is high enough for a finger", async () => {
  const page = await screenOf(await founded());
  await sees(page, "A device was stolen");
  const heights = await page.$$eval("header a", (links) => links.map((link) => link.offsetHeight));
  assert.ok(heights.length > 0 && Math.min(...heights) >= 44, `${heights}`);
  await page.finish();
});
