// Real devices in temporary folders, driven through the program and its API.

import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { json } from "node:stream/consumers";

const PROGRAM = process.env.MEETSYNC;
export const scratch = mkdtempSync(join(tmpdir(), "meetsync-"));
const daemons = [];

export async function tearDown() {
  await Promise.all(daemons.map((daemon) => daemon.kill() && once(daemon, "exit")));
  rmSync(scratch, { recursive: true });
}

export class Device {
  constructor() {
    this.dir = mkdtempSync(join(scratch, "d"));
    this.key = this.run("key").key;
    this.short = this.key.slice(0, 8);
  }

  run(...args) {
    return JSON.parse(execFileSync(PROGRAM, ["--json", "--dir", this.dir, ...args]));
  }

  // What a command prints, whatever its exit code.
  outcome(...args) {
    return JSON.parse(spawnSync(PROGRAM, ["--json", "--dir", this.dir, ...args]).stdout);
  }

  sponsor(role, scope, { guardians = [], label, keep, device = new Device() } = {}) {
    const { request } = device.run(
      "join",
      this.run("invite").invitation,
      ...guardians.flatMap(({ key }) => ["--guardian", key]),
      ...(keep ? ["--keep", keep] : []),
    );
    const terms = ["--role", role, "--scope", scope, ...(label ? ["--label", label] : [])];
    const { welcome } = this.run("enroll", request, ...terms, "--even-if-stale", "--yes");
    device.run("accept", welcome);
    return device;
  }

  wipe() {
    rmSync(join(this.dir, "store"), { recursive: true });
  }

  configure(setting, value) {
    const file = join(this.dir, "config.toml");
    writeFileSync(file, readFileSync(file, "utf8").replace(new RegExp(`^${setting} = .*`, "m"), `${setting} = ${value}`));
  }

  signRoster(team, version, members) {
    const keys = members.map(({ key }) => key);
    this.run("roster", "sign", team, ...keys, "--version", `${version}`, "--even-if-stale", "--yes");
  }

  // A bulletin is signed some time after a meeting, and tests count facts.
  async serve({ bulletinEvery = "off", afterBoot = false } = {}) {
    this.configure("bulletin_every", `"${bulletinEvery}"`);
    const args = ["--json", "--dir", this.dir, "--log", "error", "serve", "--listen", "127.0.0.1:0"];
    const newBootId = 'echo $$ > "$0" && mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"';
    const launcher = afterBoot ? ["unshare", "-Urm", "sh", "-c", newBootId, `${this.dir}.boot`] : [];
    const [program, ...rest] = [...launcher, PROGRAM, ...args];
    const daemon = spawn(program, rest, { stdio: ["ignore", "pipe", "inherit"] });
    daemons.push(daemon);
    this.daemon = daemon;
    const [line] = await once(createInterface(daemon.stdout), "line");
    this.address = JSON.parse(line).listen;
  }

  async post(path, body) {
    const sent = request({ socketPath: join(this.dir, "api.sock"), method: "POST", path: `/v1/${path}` });
    const [response] = await once(sent.end(JSON.stringify(body)), "response");
    return json(response);
  }
}

// A root, whose daemon runs.
export async function founded() {
  const root = new Device();
  root.run("found");
  await root.serve();
  return root;
}

// Gives each of `devices` all that any of them holds.
export const gather = (hub, ...devices) => [...devices, ...devices].forEach((device) => device.run("meet", hub.address));

// A region with two teams. One has a conflict, and the other has used most of its allowance on the root's device.
export async function badDay() {
  const root = new Device();
  root.run("found");
  root.configure("team_allowance_bytes", 400_000);
  const coordinator = root.sponsor("admin", "north");
  const standby = coordinator.sponsor("admin", "north/water");
  const spare = coordinator.sponsor("device", "north/water");
  const admin = coordinator.sponsor("admin", "north/water", { guardians: [standby, spare], label: "Water lead" });
  const busy = coordinator.sponsor("admin", "north/shelter", { label: "Registration desk" });
  const members = [1, 2, 3].map((number) => admin.sponsor("device", "north/water", { label: `Tablet ${number}` }));
  const [ana, ben] = members;
  const named = { hq: root, "north-lead": coordinator, dara: standby, eli: admin, "shelter-tablet": busy, ana, ben };
  for (const [name, { key }] of Object.entries(named)) root.run("name", name, key);
  standby.signRoster("north/water", 1, [standby, spare]);
  admin.signRoster("north/water", 2, [admin, standby, ...members]);
  admin.signRoster("north/water", 3, [admin, members[0]]);
  standby.signRoster("north/water", 3, [admin, members[1]]);

  await Promise.all([root, coordinator, standby, busy].map((device) => device.serve()));
  for (const device of [coordinator, coordinator, standby, admin, standby, busy]) device.run("meet", root.address);
  for (let version = 1; version <= 2000; version++) {
    await busy.post("rosters", { team: "north/shelter", version, members: [], even_if_stale: true });
  }
  root.run("meet", busy.address);
  return { root, coordinator, standby, spare, admin, busy, members };
}
