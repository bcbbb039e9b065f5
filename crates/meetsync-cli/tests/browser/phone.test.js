// The console on a hotspot where others can listen and send. Here the hotspot is an address on loopback.

import assert from "node:assert/strict";
import { once } from "node:events";
import { request } from "node:https";
import { connect, createServer } from "node:net";
import { text } from "node:stream/consumers";
import { after, before, test } from "node:test";

import { Device, tearDown } from "./network.js";

const HOTSPOT = "127.0.0.2";

let root, tablet;

before(async () => {
  root = new Device();
  root.run("found");
  tablet = root.sponsor("device", "camp");
  await root.serve();
});

after(tearDown);

function newLink({ url, fingerprint } = root.run("console", "--phone", HOTSPOT)) {
  const { host, port, hash } = new URL(url);
  return { host, port, fingerprint, code: hash.replace("#code=", "") };
}

async function call({ host, port }, path, secret, body) {
  const headers = { host, authorization: `Bearer ${secret}` };
  const sent = request({ host: HOTSPOT, port, path, headers, method: body ? "POST" : "GET", rejectUnauthorized: false, agent: false });
  const [response] = await once(sent.end(body && JSON.stringify(body)), "response");
  const fingerprint = response.socket.getPeerCertificate().fingerprint256.replaceAll(":", " ");
  return { status: response.statusCode, body: await text(response), fingerprint };
}

async function useCode(link) {
  const { token } = JSON.parse((await call(link, "/console/enter", link.code, {})).body);
  return { token, digits: JSON.parse((await call(link, "/console/link", token)).body).digits };
}

async function enter(link) {
  const { token, digits } = await useCode(link);
  root.run("console", "--pair", digits);
  return token;
}

// A port that has closed refuses too.
const works = (link, token) => call(link, "/v1/status", token).then(({ status }) => status === 200, () => false);

test("someone who listens learns neither a secret nor what is said", async () => {
  const [link, heard] = [newLink(), []];
  const relay = createServer((near) => {
    const far = connect(link.port, HOTSPOT);
    for (const socket of [near, far]) socket.on("data", (bytes) => heard.push(bytes)).on("error", () => {});
    near.pipe(far).pipe(near);
  });
  await once(relay.listen(0, HOTSPOT).unref(), "listening");
  const tapped = { ...link, port: relay.address().port };
  const token = await enter(tapped);
  const { body, fingerprint } = await call(tapped, "/v1/status", token);
  assert.ok(body.includes(root.key));
  assert.equal(fingerprint, link.fingerprint);
  const recording = Buffer.concat(heard);
  assert.ok(recording.length > body.length);
  for (const secret of [link.code, token, root.key]) assert.ok(!recording.includes(secret));
  assert.notEqual(newLink().fingerprint, link.fingerprint);
});

test("someone who sends gets nothing, and does not use up the owner's code", async () => {
  // Only the page can let a phone in and keep its own link.
  const [local, localToken] = root.run("console").url.split("#token=");
  const asked = { method: "POST", headers: { authorization: `Bearer ${localToken}` }, body: JSON.stringify({ address: HOTSPOT }) };
  const link = newLink(await (await fetch(new URL("/console/phone", local), asked)).json());
  for (const guess of ["", "0".repeat(32), localToken, link.code]) {
    assert.equal((await call(link, "/v1/status", guess)).status, 403);
    assert.equal((await call(link, "/v1/revocations", guess, { key: tablet.key })).status, 403);
    assert.equal((await call(link, "/console/run", guess, { action: "petition", key: tablet.key })).status, 403);
    if (guess !== link.code) assert.equal((await call(link, "/console/enter", guess, {})).status, 403);
  }
  const plain = connect(link.port, HOTSPOT).end(`GET / HTTP/1.1\r\nhost: ${link.host}\r\n\r\n`);
  assert.doesNotMatch(await text(plain).catch(() => ""), /HTTP/);
  assert.equal(root.run("list", "revocations").revocations.length, 0);
  assert.ok(await works(link, await enter(link)));
});

test("a code that is used twice shuts out both who used it", async () => {
  const link = newLink();
  const first = await enter(link);
  assert.ok(await works(link, first));
  assert.match((await call(link, "/console/enter", link.code, {})).body, /has been used already/);
  for (const token of [first, ""]) assert.ok(!(await works(link, token)));
});

test("a phone cannot let in another, and its link ends when it is replaced or closed", async () => {
  const first = newLink();
  const token = await enter(first);
  assert.equal((await call(first, "/console/phone", token, { address: HOTSPOT })).status, 403);
  const second = newLink();
  const secondToken = await enter(second);
  assert.deepEqual([await works(first, token), await works(second, secondToken)], [false, true]);
  root.run("console", "--close");
  assert.ok(!(await works(second, secondToken)));
  assert.throws(() => root.run("console", "--phone", "0.0.0.0"));
});

test("whoever uses the code first can neither read nor sign nor pair itself, and a wrong entry ends that for good", async () => {
  const link = newLink();
  const { token, digits } = await useCode(link);
  assert.match(digits, /^\d{6}$/);
  for (const [path, body] of [
    ["/v1/status"],
    ["/v1/events"],
    ["/console/invitation"],
    ["/v1/revocations", { key: tablet.key }],
    ["/v1/console-pairing", { digits }],
    ["/console/pairing", { digits }],
    ["/console/run", { action: "petition", key: tablet.key }],
  ])
    assert.equal((await call(link, path, token, body)).status, 403, path);
  assert.equal((await call(link, "/console/link", link.code)).status, 403);
  assert.equal(root.outcome("console", "--pair", "12x").error.code, "bad_request");
  const wrong = `${(Number(digits[0]) + 1) % 10}${digits.slice(1)}`;
  assert.match(root.outcome("console", "--pair", wrong).error.message, /link is now closed/);
  assert.match(root.outcome("console", "--pair", digits).error.message, /no phone is waiting/);
  assert.ok(!(await works(link, token)));
  assert.equal(root.run("list", "revocations").revocations.length, 0);
});

test("digits pair no phone once the code is used twice, nor the phone of another link", async () => {
  const first = newLink();
  const { token, digits } = await useCode(first);
  await call(first, "/console/enter", first.code, {});
  assert.ok(root.outcome("console", "--pair", digits).error);
  assert.ok(!(await works(first, token)));

  const second = newLink();
  assert.match(root.outcome("console", "--pair", digits).error.message, /link is now closed/);
  const late = await call(second, "/console/enter", second.code, {}).catch(() => ({ status: 403 }));
  assert.equal(late.status, 403);
});

test("a paired phone pairs no other, and a later entry does not shut it out", async () => {
  const link = newLink();
  const token = await enter(link);
  assert.equal((await call(link, "/console/pairing", token, { digits: "000000" })).status, 403);
  assert.match(root.outcome("console", "--pair", "000000").error.message, /no phone is waiting/);
  assert.ok(await works(link, token));
});
