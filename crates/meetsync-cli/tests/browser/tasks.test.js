// A team admin's bad day, at a phone's size. Whatever goes from one device to another goes as a picture of its screen.
// The tests tell one story, and run in order. The program is used only to set the team up, to make devices meet, and to check.

import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { connect } from "node:tls";

import { goTo, inspect, launch, section, sees, tap, visit, waitsForTick } from "./browser.js";
import { Device, scratch, tearDown } from "./network.js";

const TEAM = "north/water";
// What the browser's camera sees.
const FILM = join(scratch, "camera.mjpeg");

let browser, cora, sam, alma, ana, ben, mo, tablet;
const pages = new Map();

before(async () => {
  browser = await launch([
    "--use-fake-ui-for-media-stream",
    "--use-fake-device-for-media-stream",
    `--use-file-for-fake-video-capture=${FILM}`,
  ]);
  const root = new Device();
  root.run("found");
  cora = root.sponsor("admin", "north", { label: "Cora, coordinator" });
  sam = cora.sponsor("admin", TEAM, { label: "Sam, standby" });
  [ana, ben] = [new Device(), new Device()];
  alma = cora.sponsor("admin", TEAM, { label: "Alma", guardians: [sam, ana, ben] });
  alma.sponsor("device", TEAM, { label: "Ana Pérez", device: ana });
  alma.sponsor("device", TEAM, { label: "Ben", device: ben });
  [mo, tablet] = ["محمد", "Tablet 3"].map((label) => alma.sponsor("device", TEAM, { label }));
  alma.signRoster(TEAM, 1, [sam, alma, ana, ben, mo, tablet]);
  await Promise.all([root, cora, sam, alma, ana, ben, mo].map((device) => device.serve()));
  for (const device of [cora, alma, sam, ana, ben, mo, alma]) device.run("meet", root.address);
});

after(async () => {
  try {
    for (const page of pages.values()) await page.finish();
  } finally {
    await Promise.all([browser?.close(), tearDown()]);
  }
});

async function screenOf(device) {
  if (!pages.has(device)) pages.set(device, await visit(browser, device.run("console").url));
  return pages.get(device);
}

const photograph = (page, type = "png") => page.getByRole("img", { name: "QR code" }).screenshot({ type });

async function scan(page, button, picture) {
  await tap(page, button);
  await page
    .getByLabel("Take or choose a photo")
    .setInputFiles({ name: "photo.png", mimeType: "image/png", buffer: picture });
}

async function confirm(page, button, ...statements) {
  for (const statement of statements) {
    assert.ok(await waitsForTick(page, button));
    await page.getByLabel(statement).check();
  }
  await tap(page, button);
}

const standing = (where, { key }) =>
  where.run("list", "devices").devices.find((one) => one.key === key)?.standing ?? "unknown";
const members = (device) => device.run("roster", "show", TEAM).roster.members;
const rowOf = (within, text) => within.getByRole("listitem").filter({ hasText: text });

test("the console opens on my team, and says how old its knowledge is", async () => {
  const page = await screenOf(alma);
  await page.getByRole("heading", { name: `My team ${TEAM}` }).waitFor();
  await sees(page, "This device can answer for this team. This device last synced");
  await sees(section(page, "6 members"), `Ana Pérez ${ana.short} · device of ${TEAM}`);
  await inspect(page, "home");
  await goTo(page, "All teams");
  await sees(page, "This device can answer for every team");
  await inspect(page, "teams");
  await goTo(page, "My team");
});

test("a coordinator sees her teams, and can pick their admins", async () => {
  cora.run("meet", alma.address);
  const page = await screenOf(cora);
  await sees(section(page, "Its teams"), TEAM);
  await tap(page, "A device was stolen");
  await tap(page, "Sam, standby");
  await page.getByRole("button", { name: "Revoke for good" }).waitFor();
  await tap(page, "Cancel");
});

test("a stolen tablet is revoked, and the page follows whom that reaches", async () => {
  const page = await screenOf(alma);
  await tap(page, "A device was stolen");
  await inspect(page, "stolen-choose");
  await tap(page, "Tablet 3");
  await sees(page, "No other device is affected.");
  await inspect(page, "stolen-confirm");
  await confirm(page, "Revoke for good", "This is the right device");
  await sees(page, "What to do now");
  await inspect(page, "stolen-done");
  assert.equal(standing(alma, tablet), "revoked");

  await tap(page, "See who knows");
  const reach = section(page, "Revoked:");
  await sees(reach, "4 teammates yet to meet");
  await sees(reach, "Nobody else is known to have the news yet");
  ana.run("meet", alma.address);
  alma.run("meet", sam.address);
  // Ben has it from Ana, which no meeting of Alma's shows.
  ben.run("meet", ana.address);
  await sees(reach, "It has reached 2 devices");
  await sees(rowOf(reach, "Ana Pérez"), "Knows");
  await sees(rowOf(reach, ben.short), "Not met");
  await reach.evaluate((card) => card.scrollIntoView());
  await inspect(page, "reach");
});

test("the revocation goes on as a QR code, into another device's camera", async () => {
  const [page, other] = [await screenOf(alma), await screenOf(mo)];
  await tap(page, "Show it as a QR code");
  await inspect(page, "bundle");
  writeFileSync(FILM, await photograph(page, "jpeg"));
  await tap(page, "Done");

  await scan(other, "Scan a code", await other.screenshot());
  await sees(other, "No QR code can be read");
  await inspect(other, "scan");
  await tap(other, "Use the camera");
  await sees(other, "Take this revocation?");
  assert.equal(standing(mo, tablet), "trusted");
  await tap(other, "Take it");
  await sees(other, "The revocation is in force here");
  await tap(other, "Done");
  assert.equal(standing(mo, tablet), "revoked");
});

test("a device that may not revoke is told whom to go to", async () => {
  const page = await screenOf(mo);
  await tap(page, "A device was stolen");
  await page.getByRole("searchbox", { name: "Search all teams" }).fill("perez");
  await page.getByRole("button", { name: "Sam, standby" }).waitFor({ state: "detached" });
  await tap(page, "Ana Pérez");
  await sees(page, "Tell one of these at once");
  await sees(page.getByRole("dialog"), `Alma ${alma.short}`);
  await inspect(page, "stolen-not-entitled");
  await tap(page, "Close");
});

test("a new device is added, and a slip in the team's name starts no team", async () => {
  const [page, newcomer] = [await screenOf(alma), new Device()];
  await tap(page, "Add or rescue a device");
  await inspect(page, "invite");
  const poster = join(scratch, "poster.png");
  writeFileSync(poster, await photograph(page));
  const { request, key } = newcomer.run("join", poster, "--label", "Zoë");
  await tap(page, "Scan its answer");
  await page.getByText("Paste it as text").click();
  await page.getByLabel("The code as text").fill(request);
  await tap(page, "Read the text");
  assert.equal(await page.getByLabel("Name, which everyone").inputValue(), "Zoë");
  assert.equal(await page.locator("dialog .whole-key").textContent(), key);
  await inspect(page, "enroll");

  await page.getByLabel("Name, which everyone").fill("--Zoë's phone");
  await page.getByLabel("Team", { exact: true }).fill(`${TEAM}/typo`);
  await confirm(page, "Add it", "shows this same key");
  await sees(page, `There is no team ${TEAM}/typo`);
  assert.equal(standing(alma, { key }), "unknown");
  await page.getByLabel("Team", { exact: true }).fill(TEAM);
  await tap(page, "Add it");
  await sees(page.getByRole("dialog"), `--Zoë's phone ${key.slice(0, 8)} · device of ${TEAM}`);
  await inspect(page, "enrolled");
  await tap(page, "Done");
  sam.run("meet", alma.address);
  assert.equal(alma.run("check", key, "--team", TEAM).answer, "allowed");
});

async function takeOff(page, name) {
  await tap(page, "Edit the roster…");
  await page.getByRole("checkbox", { name }).uncheck();
}

test("two admins edit the roster at once, and settling it brings nobody back unasked", async () => {
  const [page, other] = [await screenOf(alma), await screenOf(sam)];
  await takeOff(page, "Tablet 3");
  await inspect(page, "roster");
  await tap(page, "Review");
  await inspect(page, "roster-review");
  await takeOff(other, ben.short);
  await tap(other, "Review");
  for (const each of [page, other]) {
    await tap(each, "Sign the roster");
    await tap(each, "Done");
  }
  sam.run("meet", alma.address);

  await tap(page, "Settle it…");
  await sees(rowOf(page.getByRole("dialog"), ben.short), "One admin took it off");
  assert.ok(!(await page.getByRole("checkbox", { name: ben.short }).isChecked()));
  await page.getByRole("checkbox", { name: ben.short }).check();
  await inspect(page, "roster-conflict");
  await tap(page, "Review");
  await tap(page, "Sign the roster");
  await tap(page, "Done");
  assert.deepEqual(
    [ben, tablet].map(({ key }) => members(alma).includes(key)),
    [true, false],
  );
});

test("an edit is not signed over a roster that came meanwhile", async () => {
  const page = await screenOf(sam);
  await tap(page, "Settle it…");
  await tap(page, "Review");
  sam.run("meet", alma.address);
  await tap(page, "Sign the roster");
  await sees(page, "Another admin has changed the roster meanwhile");
  await tap(page, "Cancel");
  assert.deepEqual(members(sam), members(alma));
});

test("the guardians revoke a stolen admin", async () => {
  const [page, guardian, bystander] = [await screenOf(sam), await screenOf(ana), await screenOf(mo)];
  await tap(page, "A device was stolen");
  await tap(page, `Alma ${alma.short}`);
  await sees(page, "4 other keys would lose trust");
  await inspect(page, "guardian-start");
  await tap(page, "Ask the guardians");
  await inspect(page, "petition");
  const petition = await photograph(page);

  await scan(bystander, "Scan a code", petition);
  await sees(bystander, "This code asks another guardian");
  await tap(bystander, "Close");

  await scan(guardian, "Scan a code", petition);
  await sees(guardian, "This device would fall too");
  await inspect(guardian, "cosign");
  await confirm(guardian, "Agree", "I know that the device is lost");
  await scan(page, "Scan their answer", await photograph(guardian));
  await tap(guardian, "Done");

  await sees(page, "Enough guardians have agreed");
  assert.equal(standing(sam, alma), "trusted");
  await inspect(page, "guardian-finish");
  await confirm(page, "Revoke for good", "This is the right device");
  await tap(page, "See who knows");
  assert.equal(standing(sam, alma), "revoked");
  await sees(section(page, "Revoked:"), "4 teammates cut off with it");
  await sees(section(page, /^Cut off$/), "Ana Pérez");
  await inspect(page, "after-admin");
});

async function rescue(admin, page) {
  await tap(admin, "Add or rescue a device");
  await scan(page, "Get it rescued…", await photograph(admin));
  await sees(page, "This device takes a new key");
  await inspect(page, "rescue-ask");
  await confirm(page, "Take a new key", "I know this admin");
  await sees(page, "This device's new key");
  await inspect(page, "rescue-request");
  await scan(admin, "Scan its answer", await photograph(page));
  await sees(admin, "Only in person");
  const [shown, asked] = await Promise.all(
    [page, admin].map((each) => each.locator("dialog .whole-key").textContent()),
  );
  assert.equal(shown, asked);
  await inspect(admin, "rescue-enroll");
  await confirm(admin, "Rescue it", "shows this same key", "I know its owner");
  return shown;
}

test("a cut-off device is rescued from a phone, whose link outlasts the new key's restart", async () => {
  const [admin, own] = [await screenOf(sam), await screenOf(ana)];
  assert.throws(() => ana.run("meet", sam.address));

  // Test traffic stays on loopback.
  await own.route(/console\/phone\?/, (route) => route.fulfill({ json: { addresses: ["127.0.0.2"] } }));
  await goTo(own, "This device");
  await tap(own, "Open on a phone…");
  const opened = own.waitForResponse((response) => response.url().endsWith("/console/phone"));
  await tap(own, "127.0.0.2");
  const { url } = await (await opened).json();
  await inspect(own, "phone-link");
  const phone = await visit(browser, url, { ignoreHTTPSErrors: true });
  pages.set(url, phone);

  // The fingerprint on the device's screen is that of the certificate which the port shows.
  const socket = connect({ host: "127.0.0.2", port: new URL(url).port, rejectUnauthorized: false });
  await once(socket, "secureConnect");
  const digest = socket.getPeerCertificate().fingerprint256.replaceAll(":", "");
  socket.destroy();
  assert.equal((await own.locator(".fingerprint").textContent()).replaceAll(" ", ""), digest.slice(0, 16));

  await sees(phone, "Type these digits on the device");
  await inspect(phone, "phone-digits");
  await tap(own, "Type the phone’s digits");
  await own.getByLabel("The six digits").fill(await phone.locator(".digits").textContent());
  await inspect(own, "phone-pairing");
  await tap(own, "Let it in");
  await sees(own, "The phone is in");

  await sees(phone, "An admin above it was revoked");
  assert.ok(!phone.url().includes("code"));
  await inspect(phone, "cut-off");
  const key = await rescue(admin, phone);
  await sees(admin, "It is rescued");
  await tap(admin, "Done");
  await tap(phone, "Done");
  await sees(phone, "This device waits for an admin");
  ana.run("meet", sam.address);
  await phone.getByRole("heading", { name: `My team ${TEAM}` }).waitFor();
  await sees(rowOf(phone, "This device"), `Ana Pérez ${key.slice(0, 8)}`);
  assert.equal(ana.run("check", key, "--team", TEAM).answer, "allowed");
  // The port that was handed over closes like any other.
  ana.run("console", "--close");
  await sees(phone, "The device does not answer");
});

test("a stale admin is warned before it signs, and may go on", async () => {
  const root = new Device();
  root.run("found");
  const admin = root.sponsor("admin", "camp");
  await admin.serve();
  const page = await screenOf(admin);
  await tap(page, "Edit the roster…");
  await page.getByRole("checkbox", { name: admin.short }).check();
  await tap(page, "Review");
  await page.getByLabel("this team has no roster").check();
  await tap(page, "Sign the roster");
  await sees(page, "This device may have missed news");
  await inspect(page, "stale-signing");
  await tap(page, "Sign the roster anyway");
  await tap(page, "Done");
  await sees(page, "The last roster known here: version 1");
});

test("a team's admin hands her team over to a new coordinator, and keeps her key", async () => {
  const root = new Device();
  root.run("found");
  const [leaver, successor] = ["Dana", "Omar"].map((label) => root.sponsor("admin", "south", { label }));
  const admin = leaver.sponsor("admin", "south/food");
  await Promise.all([root, successor, admin].map((device) => device.serve()));
  for (const device of [admin, successor, admin]) device.run("meet", root.address);
  const [page, other] = [await screenOf(admin), await screenOf(successor)];
  await tap(other, "Add or rescue a device");
  await scan(page, "Scan a code", await photograph(other));
  await sees(page, "you need no rescue");
  await inspect(page, "handover-offer");
  await tap(page, "This admin is leaving…");
  await sees(rowOf(page, "Leaves"), "Dana");
  await inspect(page, "handover-confirm");
  await confirm(page, "Hand it over", "I trust both");
  await sees(page, "This device has agreed");
  admin.run("meet", successor.address);
  const { basis } = successor.run("handover", "accept", leaver.key, "--dry-run");
  assert.deepEqual(successor.run("handover", "accept", leaver.key, "--seen", basis).keys, [admin.key]);
});
