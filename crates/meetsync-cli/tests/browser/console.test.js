// Looking around in the console, in Chromium, against real daemons. Run it with scripts/test-console.
// The tests share one network and run in order.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before, test } from "node:test";

import { goTo, inspect, launch, section, sees, visit, waitsForTick } from "./browser.js";
import { badDay, Device, tearDown } from "./network.js";

let browser, day;

before(async () => {
  browser = await launch();
  day = await badDay();
});

after(() => Promise.all([browser?.close(), tearDown()]));

// Runs `body` on a new link to a device's console, from the page about the device itself.
async function withConsole(device, body) {
  const { url } = device.run("console");
  const page = await visit(browser, url);
  await goTo(page, "This device");
  await body(page, url);
  await page.finish();
}

async function open(page, text, link = text) {
  await goTo(page, "Find");
  await page.getByRole("searchbox").fill(text);
  await sees(page, `Results for “${text}”`);
  await page.getByRole("link", { name: link, exact: !/^[0-9a-f]{8}$/.test(link) }).click();
}

async function askToRevoke(page, { short }) {
  await open(page, short);
  await page.getByRole("button", { name: "Revoke…" }).click();
  return page.getByRole("dialog");
}

test("the overview shows freshness, meetings, a conflict and an allowance", () =>
  withConsole(day.root, async (page) => {
    await page.getByRole("heading", { name: "Fresh" }).waitFor();
    await sees(section(page, "Recent meetings"), "2,000 facts received");
    await sees(section(page, "Roster conflicts"), "north/water, version 3");
    const allowances = section(page, "Allowances");
    await sees(allowances, /holds 3[\d.]+\skB of the 400\skB allowed, and has grown by [1-9]/);
    await sees(allowances, `Its sponsor north-lead ${day.coordinator.short} · admin of north can raise it`);
    await sees(allowances, `meetsync allowance raise ${day.busy.key} 1`);
    assert.equal(await allowances.getByRole("button").count(), 0);
    assert.doesNotMatch(await page.locator("main").innerText(), /flood|stolen|revoke/i);
    assert.ok(!page.url().includes("token"));
    await inspect(page, "overview");
    await page.reload();
    await sees(page, "Recent meetings");
    await goTo(page, "My team");
    await sees(section(page, "Its teams"), "north/shelter");
    await sees(page, "Two admins changed a roster at once");
  }));

test("a stale device says so, and the page follows when it meets a peer", async () => {
  await day.spare.serve();
  await withConsole(day.spare, async (page) => {
    await sees(page, "It has not caught up yet");
    await inspect(page, "stale");
    day.spare.run("meet", day.coordinator.address);
    await page.getByRole("heading", { name: "Fresh" }).waitFor();
  });
});

test("a key is found by its start or its nickname, and its chain is drawn", () =>
  withConsole(day.root, async (page) => {
    const {
      root,
      coordinator,
      admin,
      members: [member],
    } = day;
    await open(page, member.key.slice(0, 5), member.short);
    await sees(page, "Chain of trust");
    const drawn = await page.locator(".chain .title a").allTextContents();
    assert.deepEqual(drawn, [
      `hq ${root.short} · admin of the whole network`,
      `north-lead ${coordinator.short} · admin of north`,
      `eli Water lead ${admin.short} · admin of north/water`,
      `ana Tablet 1 ${member.short} · device of north/water`,
    ]);
    await page.goBack();
    await sees(section(page, "Devices"), `Tablet 1 ${member.short} · device of north/water`);
    await inspect(page, "search");
    await open(page, "shelter-t", day.busy.short);
    await sees(section(page, day.busy.short), `Registration desk ${day.busy.short} · admin of north/shelter`);
    await sees(section(page, "Allowance"), "400 kB allowed");
    await inspect(page, "busy-key");
    await goTo(page, "Find");
    await page.getByRole("searchbox").fill("<img src=x onerror=alert(1)>");
    await sees(page, "Results for “<img src=x onerror=alert(1)>”");
  }));

test("a team shows its roster, and what its conflict is about", () =>
  withConsole(day.root, async (page) => {
    await open(page, "wat", "north/water");
    await sees(section(page, "5 members"), "Roster in force: version 2");
    await sees(section(page, "Version 3 is in conflict"), `Not on every list: ben Tablet 2 ${day.members[1].short}`);
    await inspect(page, "team");
    day.root.signRoster("north/far", 2n ** 64n - 1n, [day.root]);
    await open(page, "north/far");
    await sees(page, "version 18446744073709551615");
  }));

test("a label can neither become markup nor disguise its key", async () => {
  const root = new Device();
  root.run("found");
  const tablet = root.sponsor("device", "camp", { label: "<b>Zoë</b>”\u202e\n" });
  await root.serve();
  await withConsole(root, async (page) => {
    await open(page, tablet.short);
    await sees(section(page, tablet.short), `<b>Zoë</b>\\u{201d}\\u{202e}\\n ${tablet.short} · device of camp`);
  });
});

test("a partial meeting names its subtree, and a team says when it is not settled or confirmed", async () => {
  const root = new Device();
  root.run("found");
  const [phone, admin] = [root.sponsor("device", "camp"), root.sponsor("admin", "camp/store")];
  phone.configure("team_allowance_bytes", 2000);
  phone.wipe();
  await Promise.all([root, phone, admin].map((device) => device.serve()));
  admin.run("meet", root.address);
  phone.run("meet", admin.address);
  await withConsole(phone, async (page) => {
    await sees(page, "This device is not confirmed yet");
    await page.evaluate(() => (location.hash = "#/team/camp/store"));
    await sees(page, `It has only the word of ${admin.short}`);

    for (let version = 1; version <= 30; version++) await admin.post("rosters", { team: "camp/store", members: [] });
    admin.run("meet", root.address);
    phone.run("meet", root.address);
    await sees(page, `No recent meeting has settled the subtree of ${admin.short}`);
    await inspect(page, "unsettled-team");
    await goTo(page, "All teams");
    await sees(page.getByRole("listitem").filter({ hasText: "camp/store" }).last(), "Cannot answer");
    await sees(page.getByRole("listitem").first(), "Last synced just now");
    await inspect(page, "some-teams");
    await goTo(page, "This device");
    await page.getByRole("heading", { name: "Partly stale" }).waitFor();
    await sees(section(page, "Recent meetings"), `Subtrees not reconciled: ${admin.short}`);
    assert.equal(await page.getByText("not confirmed yet").count(), 0);
    await inspect(page, "partial");
  });
});

test("a settled conflict is history, not an alarm", async () => {
  const root = new Device();
  root.run("found");
  root.signRoster("camp", 1, [root]);
  root.signRoster("camp", 1, [new Device()]);
  root.signRoster("camp", 2, [root]);
  const witness = root.sponsor("admin", "north");
  await root.serve();
  // A stale device cannot say that there is no conflict.
  for (const _ of [1, 2]) witness.run("meet", root.address);
  await withConsole(root, async (page) => {
    await sees(section(page, "Roster conflicts"), "No rosters are in conflict.");
    await open(page, "camp");
    await sees(section(page, "Version 1 was in conflict"), "A later version has settled it.");
    await page.evaluate(() => (location.hash = "#/conflicts/"));
    await sees(page, "No rosters are in conflict.");
  });
});

test("a device that may not revoke alone is told what to do", async () => {
  day.standby.run("meet", day.root.address);
  await withConsole(day.standby, async (page) => {
    const dialog = await askToRevoke(page, day.admin);
    await sees(dialog, "1 more guardian must agree");
    await dialog.getByRole("button", { name: "Ask the guardians" }).waitFor();
    assert.equal(await dialog.getByText("This device would fall too").count(), 0);
    await page.keyboard.press("Escape");
    // As when more keys fall than a preview lists.
    await page.route(/revocation-preview/, async (route) => {
      const preview = await (await route.fetch()).json();
      await route.fulfill({ json: { ...preview, falling: { ...preview.falling, keys: [] } } });
    });
    await sees(await askToRevoke(page, day.coordinator), "This device cannot revoke it");
    await sees(dialog, "This device would fall too");
    assert.equal(await page.getByRole("button", { name: "Revoke for good" }).count(), 0);
  });
});

test("revoking shows what would fall, and signs only when told twice", () =>
  withConsole(day.root, async (page) => {
    const revoked = async () => (await day.root.post("audit")).revoked_keys;
    const dialog = await askToRevoke(page, day.admin);
    await sees(dialog, `Water lead ${day.admin.short} · admin of north/water`);
    await sees(dialog, "3 other keys would lose trust");
    await dialog.getByText("1 roster would change").click();
    await sees(dialog, "Version 2 goes. Version 3 comes into force.");
    assert.ok(await waitsForTick(page, "Revoke for good"));
    await dialog.getByRole("checkbox").check();
    await inspect(page, "revoke");
    await dialog.getByRole("button", { name: "Cancel" }).click();
    assert.equal(await revoked(), 0);

    await page.getByRole("button", { name: "Revoke…" }).click();
    await dialog.getByRole("checkbox").check();
    await dialog.getByRole("button", { name: "Revoke for good" }).click();
    await sees(dialog, "It is revoked");
    await page.keyboard.press("Escape");
    assert.equal(await revoked(), 1);
    await sees(page, `Revoked from above, by hq ${day.root.short}`);

    await open(page, day.members[0].short);
    await sees(page.locator(".chain li").last(), "Cut off");
    await inspect(page, "key");
  }));

test("a closed console, and a page without the secret, say what to do", () =>
  withConsole(day.root, async (page, url) => {
    await sees(page, "Recent meetings");
    const stranger = await browser.newPage();
    await stranger.goto(new URL(url).origin);
    await sees(stranger, "secret is missing or wrong");
    await stranger.close();
    day.root.run("console", "--close");
    await sees(page, "The device does not answer");
  }));

test("another site can neither frame the console nor call it, even with the secret", async () => {
  const { url } = day.root.run("console");
  const site = createServer((_, response) =>
    response.setHeader("content-type", "text/html").end(`<iframe src="${url}"></iframe>`),
  );
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${site.address().port}/`);
  assert.equal(await page.frames()[1].getByRole("navigation").count(), 0);

  const outcome = await page.evaluate(
    ([link, key]) => {
      const headers = { authorization: `Bearer ${link.split("token=")[1]}` };
      const sent = fetch(new URL("/v1/revocations", link), { method: "POST", headers, body: JSON.stringify({ key }) });
      return sent.then(
        () => "answered",
        () => "blocked",
      );
    },
    [url, day.spare.key],
  );
  assert.equal(outcome, "blocked");
  assert.equal(day.root.run("check", day.spare.key).answer, "trusted");
  await page.close();
});
