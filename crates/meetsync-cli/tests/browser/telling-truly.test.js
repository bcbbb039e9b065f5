// The page says what is so: who is left to rescue or to tell, what it can answer, and what became of a lost reply.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { goTo, inspect, launch, paste, section, sees, tap, visit } from "./browser.js";
import { Device, founded, gather, tearDown } from "./network.js";

const TEAM = "north/water";
let browser;

before(async () => {
  browser = await launch();
});

after(() => Promise.all([browser?.close(), tearDown()]));

const screenOf = (device) => visit(browser, device.run("console").url);
const dialogOf = (page) => page.getByRole("dialog");

// Sam and Alma are admins of one team. Alma has enrolled a device for each label.
async function team(...labels) {
  const root = new Device();
  root.run("found");
  const [sam, alma] = ["Sam", "Alma"].map((label) => root.sponsor("admin", TEAM, { label }));
  const devices = labels.map((label) => alma.sponsor("device", TEAM, { label }));
  alma.signRoster(TEAM, 1, [sam, alma, ...devices]);
  await Promise.all([root, sam, alma].map((device) => device.serve()));
  for (const device of [alma, sam, alma, sam]) device.run("meet", root.address);
  return { root, sam, alma, devices };
}

test("a rescue takes its own device off the list, whatever the labels say", async () => {
  const { root, sam, alma, devices } = await team("Tablet", "Tablet", undefined);
  const [twin, other, unlabelled] = devices;
  root.run("revoke", alma.key, "--yes");
  sam.run("meet", root.address);
  const page = await screenOf(sam);
  await sees(page, "3 teammates cut off");
  for (const device of [twin, unlabelled]) {
    const { request } = device.run("rescue", sam.run("invite").invitation, "--yes", "--give-up-key");
    sam.run("enroll", request, "--yes", "--even-if-stale", "--scope", TEAM, "--role", "device", "--no-team");
  }
  await sees(page, "1 teammate cut off");
  const listed = page.locator("section", { has: page.getByRole("heading", { name: "Cut off", exact: true }) });
  await listed.getByRole("listitem").nth(1).waitFor({ state: "detached" });
  await sees(listed, other.short);

  await tap(page, "A device was stolen");
  await tap(dialogOf(page), other.short);
  await sees(page, "Tell one of these at once");
  const toTell = await dialogOf(page).getByRole("list").last().textContent();
  assert.ok(toTell.includes(root.short) && !toTell.includes(alma.short), toTell);
  await page.finish();
});

test("the codes also hold a revocation whose enrollment is not held", async () => {
  const { root, sam, alma, devices } = await team("One", "Two");
  const unheard = alma.sponsor("device", TEAM);
  for (const { key } of [...devices, unheard]) alma.run("revoke", key, "--yes");
  sam.run("import", alma.run("export", "--urgent").bundle);
  const page = await screenOf(sam);
  await tap(page, "Show them all as a QR code");
  await dialogOf(page).getByRole("img", { name: "QR code" }).waitFor();
  root.run("import", await dialogOf(page).locator(".command").textContent());
  assert.equal(root.outcome("explain", unheard.key).standing, "revoked");
  await page.evaluate((key) => (window.location.hash = `#/key/${key}`), unheard.key);
  await page.locator("main .whole-key").waitFor();
  await tap(page, "Show it as a QR code");
  await dialogOf(page).getByRole("img", { name: "QR code" }).waitFor();
  await page.finish();
});

test("a damaged device still offers to scan a code", async () => {
  const page = await screenOf(await founded());
  const error = { code: "damaged", message: "the store is damaged" };
  await page.route("**/v1/status?", (route) => route.fulfill({ status: 503, json: { error } }));
  await sees(page, "This cannot be shown");
  await tap(page, "Scan a code");
  await sees(page, "Paste it as text");
  await page.finish();
});

test("every revocation that has reached nobody is shown, and the codes hold them all", async () => {
  const { root, alma, devices } = await team(...Array.from({ length: 9 }, (_, number) => `Tablet ${number}`));
  for (const { key } of devices) alma.run("revoke", key, "--yes");
  const page = await screenOf(alma);
  await sees(page, "9 revocations to pass on");
  for (const { short } of devices) await sees(page.locator(".column").first(), short);
  await inspect(page, "many-revoked");
  for (const button of ["Show them all as a QR code", "Next code (2 left)"]) {
    await tap(page, button);
    await dialogOf(page).getByRole("img", { name: "QR code" }).waitFor();
    root.run("import", await dialogOf(page).locator(".command").textContent());
  }
  const revoked = root.run("list", "devices").devices.filter(({ standing }) => standing === "revoked");
  assert.deepEqual(revoked.map(({ key }) => key).sort(), devices.map(({ key }) => key).sort());

  await tap(page, "Done");
  await tap(page, "A device was stolen");
  await page.getByLabel("Search all teams").fill("Tablet 4");
  await tap(dialogOf(page), /Tablet 4.*Revoked/);
  await sees(page, "This device no longer trusts it");
  await tap(page, "See who knows");
  await goTo(page, "Find");
  await page.getByLabel("Find a device or team").fill("Tablet 4");
  await sees(section(page, "Devices"), "Revoked");
  await page.finish();
});

test("it does not claim to answer for a member about whom it refuses", async () => {
  const { root, alma } = await team();
  // Her only meeting since a restart brings an orphan, and so does not speak for later enrollments.
  const tablet = root.sponsor("device", "south");
  const app = tablet.sponsor("subkey", "south");
  await tablet.serve();
  await root.post("facts", { facts: [(await tablet.post("revocations", { key: app.key })).bytes] });
  await new Promise((resolve) => alma.daemon.once("exit", resolve).kill());
  await alma.serve();
  alma.run("meet", root.address);
  const newcomer = alma.sponsor("device", TEAM);
  alma.run("roster", "add", TEAM, newcomer.key, "--yes");
  newcomer.run("meet", alma.address);
  const page = await screenOf(alma);
  assert.throws(() => alma.run("check", newcomer.key, "--team", TEAM), { status: 3 });
  await sees(page, "cannot answer for every member yet");
  alma.run("meet", root.address);
  assert.equal(alma.run("check", newcomer.key, "--team", TEAM).answer, "allowed");
  await sees(page, "This device can answer for this team");
  await page.finish();
});

test("a review can be left again, and a lost reply is looked up", async () => {
  const { root, alma, devices } = await team(...Array.from({ length: 8 }, (_, number) => `Tablet ${number}`));
  const guest = root.sponsor("device", "south", { label: "Guest" });
  alma.run("meet", root.address);
  const page = await screenOf(alma);
  await tap(page, "Edit the roster");
  await page.getByLabel("Add someone from another team").waitFor();
  for (const box of await page.getByRole("checkbox").all()) await box.uncheck();
  await tap(page, "Review");
  await sees(page, "The roster will be empty");
  await inspect(page, "empty-roster");
  await tap(page, "Back");
  await page.getByLabel(devices[0].short).check();
  await page.getByLabel("Add someone from another team").fill("Guest");
  const found = page.getByRole("button", { name: "Guest" });
  const [{ y, height }, bar] = [await found.boundingBox(), await page.locator(".actions").boundingBox()];
  assert.ok(y >= 0 && y + height <= bar.y + 1, "the result is out of sight");
  await found.click();
  await page.getByRole("checkbox", { name: "Guest" }).waitFor();
  await tap(page, "Review");

  await page.route("**/v1/rosters", (route) => route.fetch().then(() => route.abort()));
  await tap(page, "Sign the roster");
  await sees(page, "The roster is signed");
  assert.deepEqual(alma.run("roster", "show", TEAM, "--even-if-stale").roster.members, [devices[0].key, guest.key].sort());
  await page.finish();
});

test("a frozen device is not shown as fresh", async () => {
  const { alma } = await team();
  const page = await screenOf(alma);
  await sees(page.locator("#freshness"), "Fresh");
  alma.daemon.kill("SIGSTOP");
  await sees(page.locator("#freshness"), "No answer").finally(() => alma.daemon.kill("SIGCONT"));
  await sees(page.locator("#freshness"), "Fresh");
  await page.finish();
});

test("the search for a stolen device says when it lists only some", async () => {
  const root = await founded();
  for (let number = 0; number < 21; number++) root.sponsor("device", `north/team-${number}`, { label: "Tablet 1" });
  const page = await screenOf(root);
  await tap(page, "A device was stolen");
  await page.getByLabel("Search all teams").fill("Tablet 1");
  await sees(dialogOf(page), "Tablet 1");
  assert.match(await dialogOf(page).innerText(), /There may be more/);
  await page.finish();
});

test("an admin of two teams adds to both", async () => {
  const root = await founded();
  const [alma, sam] = [root.sponsor("admin", TEAM), root.sponsor("admin", "south")];
  await Promise.all([alma.serve(), sam.serve()]);
  gather(root, sam, alma);
  gather(sam, alma);
  const { request } = alma.run("join", sam.run("invite").invitation, "--keep-key", "--yes");
  sam.run("enroll", request, "--role", "admin", "--scope", "south/food", "--even-if-known", "--yes");
  for (const name of [TEAM, "south/food"]) root.signRoster(name, 1, [alma]);
  gather(root, sam, alma);
  const page = await screenOf(alma);
  for (const name of [TEAM, "south/food"]) {
    await paste(page, new Device().run("join", alma.run("invite").invitation).request);
    await page.getByLabel("Team", { exact: true }).fill(name);
    await page.getByLabel("shows this same key").check();
    await tap(page, "Add it");
    assert.match(await page.locator("dialog .banner").innerText(), new RegExp(`It is on the roster of ${name}`));
    await tap(page, "Done");
  }
  await page.finish();
});

test("seven tabs all get answers", async () => {
  const { url } = (await founded()).run("console");
  const context = await browser.newContext();
  for (let tabs = 0; tabs < 7; tabs++) {
    const page = await context.newPage();
    await page.goto(url);
    await tap(page, "A device was stolen");
    await sees(page, "Find it and tap it");
  }
  await context.close();
});

test("a phone's link ends with the next link", async () => {
  const root = await founded();
  const { url } = await root.post("console", { for_seconds: 3600, phone: "127.0.0.1" });
  const page = await visit(browser, url, { ignoreHTTPSErrors: true });
  root.run("console", "--pair", await page.locator(".digits").textContent());
  await sees(page, "A device was stolen");
  root.run("console");
  await sees(page.locator("#freshness"), "No answer");
  await page.finish();
});

test("a rescue revokes no subkey that it has not shown", async () => {
  const root = await founded();
  const [alma, tablet] = [root.sponsor("admin", TEAM), root.sponsor("device", TEAM)];
  await tablet.serve();
  gather(root, tablet);
  const [page, { invitation }] = [await screenOf(tablet), alma.run("invite")];
  await paste(page, invitation);
  await page.getByLabel("I know this admin").check();
  const laptop = tablet.sponsor("subkey", TEAM);
  await tap(page, "Take a new key");
  await sees(page, /changed meanwhile|Show this to the admin/);
  assert.deepEqual([tablet.run("key").key, tablet.outcome("explain", laptop.key).standing], [tablet.key, "trusted"]);

  await tap(page, "Cancel");
  await paste(page, invitation);
  await sees(dialogOf(page), laptop.short);
  await page.getByLabel("I know this admin").check();
  await tap(page, "Take a new key");
  await sees(page, "Show this to the admin");
  await page.finish();
});

test("a plan with thousands of subkeys reaches the command that checks it", async () => {
  const root = await founded();
  const tablet = root.sponsor("device", TEAM);
  await tablet.serve();
  const [url, token] = tablet.run("console").url.split("#token=");
  const call = async (path, options) =>
    (await fetch(new URL(path, url), { ...options, headers: { authorization: `Bearer ${token}` } })).json();
  const shown = { ...(await call(`/v1/move-plan?key=${root.key}`)), subkeys: Array(3000).fill(root.key) };
  const body = JSON.stringify({ action: "rescue", ticket: root.run("invite").invitation, shown });
  assert.match((await call("/console/run", { method: "POST", body })).error.message, /changed meanwhile/);
});

test("a picture of a code on a transparent ground is read", async () => {
  const { root, alma } = await team();
  const page = await screenOf(alma);
  const { invitation } = root.run("invite");
  for (const colour of ["black", "white", "grey"]) {
    await tap(page, "Scan a code");
    const png = await page.evaluate(async ([text, fillStyle]) => {
      const { rows } = await (await import("./api.js")).post("/console/qr", { text });
      const size = 6 * (rows.length + 8);
      const canvas = Object.assign(window.document.createElement("canvas"), { width: size, height: size });
      const pen = Object.assign(canvas.getContext("2d"), { fillStyle });
      rows.forEach((row, y) => [...row].forEach((module, x) => module === "#" && pen.fillRect(6 * x + 24, 6 * y + 24, 6, 6)));
      return canvas.toDataURL().split(",")[1];
    }, [invitation, colour]);
    await page.locator("input[type=file]").setInputFiles({ name: "code.png", mimeType: "image/png", buffer: Buffer.from(png, "base64") });
    await sees(page, /No code was read|Ask this admin/);
    assert.match(await dialogOf(page).innerText(), /Ask this admin/);
    await sees(page, "I know this admin");
    await tap(page, "Cancel");
  }
  await page.finish();
});

test("the codes for one tablet hold all its earlier keys", async () => {
  const { root, sam, alma, devices } = await team("Tablet");
  const keys = [devices[0].key];
  for (const admin of [sam, alma, sam, alma, sam, alma, sam]) {
    const { request, key } = devices[0].run("join", admin.run("invite").invitation, "--yes", "--give-up-key");
    devices[0].run("accept", admin.run("enroll", request, "--yes", "--even-if-stale", "--role", "device", "--no-team").welcome);
    keys.unshift(key);
    gather(root, sam, alma);
  }
  root.run("revoke", keys[0], "--yes");
  const page = await screenOf(root);
  await page.evaluate((key) => import("./reach.js").then(({ showBundle }) => showBundle(key)), keys[0]);
  const next = page.getByRole("button", { name: "Next code" });
  for (;;) {
    await dialogOf(page).getByRole("img", { name: "QR code" }).waitFor();
    sam.run("import", await dialogOf(page).locator(".command").textContent());
    if (!(await next.count())) break;
    await next.click();
  }
  for (const key of keys) assert.equal(sam.outcome("explain", key).standing, "revoked");
  await page.finish();
});

test("a team that lists a revoked key of another scope is yet to meet", async () => {
  const { root, sam, alma } = await team();
  const lent = root.sponsor("device", "south");
  root.signRoster(TEAM, 2, [sam, lent]);
  gather(root, sam, alma);
  root.run("revoke", lent.key, "--yes");
  const page = await screenOf(root);
  await sees(page, "2 teammates yet to meet");
  sam.run("meet", root.address);
  assert.deepEqual(sam.run("status").revocations[0].yet_to_meet, [alma.key]);
  await page.finish();
});

test("a handover's consent is not called a revocation", async () => {
  const { sam, devices } = await team("Tablet");
  const invitation = sam.run("invite").invitation;
  devices[0].run("meet", sam.address);
  const { consent } = devices[0].run("handover", "consent", invitation, "--yes", "--even-if-stale");
  const [page, { facts }] = [await screenOf(sam), sam.run("status")];
  await paste(page, consent);
  await sees(page, "It revokes nobody");
  await tap(page, "Take it");
  await sees(page, "It is stored here");
  assert.ok(sam.run("status").facts > facts);
  await page.finish();
});
