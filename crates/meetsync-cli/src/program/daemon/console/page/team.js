// Teams: which of them this device answers for, and for one, its roster, who signed it and what its conflicts are about.

import { get } from "./api.js";
import { whyRefused } from "./device.js";
import { drawChain } from "./key.js";
import {
  age,
  badge,
  banner,
  button,
  byLabel,
  card,
  columns,
  count,
  el,
  gapNote,
  headline,
  keyLink,
  keyLinks,
  keyRow,
  row,
  rows,
  staleNote,
  teamLink,
  whyStale,
} from "./parts.js";
import { editRoster, overridden } from "./roster.js";
import { devicesOf, isAdmin, maySign, ownPlace } from "./search.js";

export async function teamView(team, status) {
  const [view, own] = await Promise.all([get("team", { team }), ownPlace(status)]);
  if (await isUnheardOf(view)) return noSuchTeam(view);
  const { conflicts: open } = await get("conflicts", { team, unsettled: true, limit: 1 });
  const [lastSigned, signer, disputes] = await Promise.all([
    lastSignedOfTeams(),
    view.roster && get("explain", { key: view.roster.signer }),
    Promise.all(view.conflicts.map((conflict) => dispute(conflict, view.roster, open[0]))),
  ]);
  return [
    el("h1", `Team ${team}`),
    knowledge(view),
    lastSigned.has(team) && el("p.quiet", lastSigned.get(team)),
    columns(await memberCards(view, own), [
      // An edit can be undone although no two lists share a version.
      open[0]?.documents.length < 2 && el("section.card", overridden(open[0])),
      disputes,
      signer?.chains[0] && card("Signed by the last key of this chain", drawChain(signer.chains[0])),
    ]),
  ];
}

// Any name gets an answer, which for a misspelt one is that nobody may act for it.
async function isUnheardOf({ team, roster, conflicts }) {
  if (roster || conflicts.length) return false;
  const [{ devices }, { rosters }] = await Promise.all([
    get("devices", { scope: team, limit: 1 }),
    get("roster-history", { team, limit: 1 }),
  ]);
  return !devices.length && !rosters.length;
}

const noSuchTeam = (view) => [
  headline("plain", `No team ${view.team} is known here`, "This device holds no roster of it, and no key that is enrolled in it. Check the spelling."),
  staleNote(view),
  gapNote(view, "teams"),
];

// A meeting shows only that this device has what its peer had. Neither may have heard of the team for weeks.
async function lastSignedOfTeams() {
  const { now, regions } = await get("fleet").catch(() => ({ regions: [] }));
  const inWords = ({ last_signed }) =>
    last_signed === null ? "No fact by the team's trusted keys is here." : `The team last signed a fact ${age(now - last_signed)}, as far as is known here.`;
  return new Map(regions.flatMap(({ teams }) => teams).map((one) => [one.team, inWords(one)]));
}

export function knowledge({ stale, agreed, member_stale, roster }) {
  if (!agreed) return staleNote({ stale });
  if (member_stale?.reason === "not_kept")
    return banner(
      "warn",
      "This device refuses some questions about this team",
      roster
        ? "The roster lists a key that is cut off, unknown or of a scope that is not kept here. About such a key, or about anyone who is off the roster, it may be necessary to ask a whole device."
        : "It has no roster in force. About a member who is cut off or unknown here, ask a whole device.",
    );
  if (member_stale) return banner("warn", "This device cannot answer for every member yet", whyStale(member_stale));
  return el("p.quiet", `This device can answer for this team. This device last synced ${age(agreed.age_seconds)}.`);
}

export async function memberCards({ team, roster, members, stale }, own) {
  const isUnknown = stale && !roster;
  const [none, meaning] = isUnknown
    ? ["Its roster is not known here", "This device holds none that is in force, but the team may have one."]
    : ["No roster is in force", "Nobody may act for this team until one of its admins signs a roster."];
  const enrolled = await devicesOf(team);
  const unlisted = enrolled.filter(({ key, standing }) => standing === "trusted" && !roster?.members.includes(key));
  const { keys: cutOff, gap } = isAdmin(own) ? await get("cut-off", { team }) : { keys: [] };
  const list = (devices) =>
    rows(byLabel(devices).map((device) => keyRow(device, device.key === own.key && "This device")));
  return [
    cutOff.length > 0 &&
      card(
        "Cut off",
        el("p.quiet", "These fell with an admin. Rescue each one in person, if you know its owner."),
        rows(cutOff.map((key) => row(keyLink(key)))),
      ),
    card(
      roster ? count(members.length, "member") : none,
      roster
        ? [el("p.quiet", `${stale ? "The last roster known here" : "Roster in force"}: version ${roster.version}`), list(members)]
        : el("p", meaning),
      maySign(own, team) && button("link", "Edit the roster…", () => editRoster(team)),
    ),
    unlisted.length > 0 && card(isUnknown ? "Enrolled in it" : "Enrolled, but not on the roster", list(unlisted)),
    gapNote({ gap }, "devices that need a rescue"),
  ];
}

export function teamRow({ team, agreed, member_stale }, lastSigned) {
  if (member_stale) return row(teamLink(team), undefined, badge("warn", member_stale.reason === "not_kept" ? "Not for every key" : "Not for every member"));
  return agreed
    ? row(teamLink(team), [`This device last synced ${age(agreed.age_seconds)}. `, lastSigned], badge("good", "Can answer"))
    : row(teamLink(team), undefined, badge("warn", "Cannot answer"));
}

export async function allTeams(_, { stale, partly_stale }) {
  const [{ all_teams, teams, more_teams }, lastSigned] = await Promise.all([get("coverage"), lastSignedOfTeams()]);
  return [
    all_teams
      ? headline(
          "good",
          "This device can answer for every team",
          "It synced everything with ",
          keyLink(all_teams.witness),
          ` ${age(all_teams.age_seconds)}. It may not know of what was signed since.`,
        )
      : headline(
          "warn",
          stale ? "This device cannot answer for any team" : "Some teams may get no answer here",
          stale ? whyStale(stale) : whyRefused(partly_stale, { teams }),
        ),
    card(
      "Teams",
      rows(teams.map((one) => teamRow(one, lastSigned.get(one.team))), "No team has a roster yet."),
      more_teams && el("a", { href: "#/search/" }, "Find another team"),
    ),
  ];
}

async function dispute({ version, documents }, roster, open) {
  const lists = await Promise.all(documents.map(async ({ id }) => (await get(`facts/${id}`)).body.members));
  const sets = lists.map((list) => new Set(list));
  const listRow = ({ signer }, index) => {
    const disputed = lists[index].filter((key) => !sets.every((set) => set.has(key)));
    const detail = disputed.length
      ? ["Not on every list: ", keyLinks(disputed)]
      : "All of them are on the other lists too.";
    return row([keyLink(signer), ` lists ${count(lists[index].length, "member")}`], detail);
  };
  const details = rows(documents.map(listRow));
  const isOverridden = roster && BigInt(roster.version) > BigInt(version);
  if (isOverridden && open?.version === version) return el("section.card", overridden(open), details);
  if (isOverridden)
    return card(`Version ${version} was in conflict`, el("p.quiet", "A later version has settled it."), details);
  const advice = "None of these lists is in force. An admin settles it by signing a later version.";
  return el("section.card", banner("warn", `Version ${version} is in conflict`, advice), details);
}
