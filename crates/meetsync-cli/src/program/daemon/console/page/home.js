// The first page: this device's team, and what its admin does on a bad day.

import { get } from "./api.js";
import { troubles, whyRefused } from "./device.js";
import { addDevice } from "./enroll.js";
import { banner, button, card, columns, el, holds, rows, scopeName, staleNote, teamLink } from "./parts.js";
import { reachCards } from "./reach.js";
import { replacedKeys } from "./replaced.js";
import { untrusted } from "./rescue.js";
import { chooseStolen } from "./revoke.js";
import { editRoster } from "./roster.js";
import { scanAnything } from "./scan.js";
import { isAdmin, maySign, ownPlace } from "./search.js";
import { knowledge, memberCards, teamRow } from "./team.js";

export async function home(_, status) {
  const [own, { revocations }, coverage] = await Promise.all([ownPlace(status), get("reach"), get("coverage")]);
  const team = own.scope ? await get("team", { team: own.scope }) : undefined;
  const below = coverage.teams.filter((other) => own.role && other.team !== own.scope && holds(own.scope, other.team));
  // A coordinator's scope is a region, which needs no roster.
  const isTeam = team && (team.roster || !below.length);
  const isTrusted = own.standing === "trusted";
  return [
    el("h1", own.role ? [el("small", "My team"), scopeName(own.scope)] : "This device is in no team"),
    await untrusted(status),
    el(
      "div.tasks",
      button("bad.solid", "A device was stolen", chooseStolen),
      button("link", "Scan a code", scanAnything),
      isAdmin(own) && button("link", "Add or rescue a device", addDevice),
    ),
    isTrusted && (isTeam ? knowledge(team) : refusals(status, coverage)),
    troubles(status),
    ...(isTrusted ? await replacedKeys(status) : []),
    status.conflicts
      .filter(({ team }, index, all) => all[index - 1]?.team !== team && holds(own.scope ?? "", team))
      .map((one) => conflict(one, own)),
    status.allowances.length > 0 &&
      el("p.quiet", el("a", { href: "#/device/" }, "Someone is near their allowance of storage.")),
    columns(
      isTrusted && reachCards(revocations),
      [
        isTeam && (await memberCards(team, own)),
        below.length > 0 &&
          card(
            "Its teams",
            rows(below.map((team) => teamRow(team))),
            coverage.more_teams && el("a", { href: "#/search/" }, "Find another team"),
          ),
      ],
    ),
  ];
}

function refusals({ stale, partly_stale }, coverage) {
  if (stale || !partly_stale || partly_stale.reason === "not_kept") return staleNote({ stale });
  return banner("warn", "This device refuses some questions", whyRefused(partly_stale, coverage));
}

function conflict({ team, documents }, own) {
  const note = banner(
    "warn",
    documents.length > 1 ? "Two admins changed a roster at once" : "A later roster has undone an admin's change",
    "A change may not count for ",
    teamLink(team),
    ".",
  );
  if (maySign(own, team)) note.append(button("warn", "Settle it…", () => editRoster(team)));
  return note;
}
