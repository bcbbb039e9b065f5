// Finding devices and teams.

import { get } from "./api.js";
import { card, columns, el, gapNote, holds, keyRow, row, rows, staleNote, teamLink } from "./parts.js";
import { summaries } from "./names.js";

// This device's key, standing, role and scope. With several sponsors it can be `adminOf` several scopes.
export async function ownPlace(status) {
  const { key } = status ?? (await get("status"));
  const [[own], { chains }] = await Promise.all([summaries([key]), get("explain", { key })]);
  const places = own.standing === "trusted" ? [own, ...chains.filter(({ live }) => live).map(({ links }) => links.at(-1))] : [];
  return { ...own, adminOf: [...new Set(places.filter(({ role }) => role === "admin").map(({ scope }) => scope))] };
}

export const isAdmin = ({ adminOf }) => adminOf.length > 0;

export const maySign = ({ adminOf }, team) => adminOf.some((scope) => holds(scope, team));

// For every list of what a search has found.
export const moreNote = ({ more, gap }) => [
  more && el("p.quiet", "There may be more. Type more of the name, or the first digits of the key."),
  gapNote({ gap }, "results"),
];

// A stolen admin can make up any number. Admins come first, and a search finds the rest.
const MAX_DEVICES = 200;

// The admins and devices whose scope is this team, on its roster or not. With a sponsor, also those that it
// has enrolled further down, as a coordinator does the admins of its teams.
export async function devicesOf(team, sponsor) {
  const { devices } = await get("devices", { scope: team });
  return devices.filter((device) => device.scope === team || device.sponsor === sponsor).slice(0, MAX_DEVICES);
}

export async function search(text, status) {
  if (!text)
    return [el("h1", "Find a device or team"), el("p.quiet", "Type its name, or the first digits of its key.")];
  const { keys, teams, more, gap } = await get("search", { text });
  const noTeam = gap === "not_kept" ? "No team that is known here has that in its name. It may be in a scope that is not kept here." : "No team has that in its name.";
  const [keyRows, teamRows] = [keys.map((key) => keyRow(key)), teams.map((team) => row(teamLink(team)))];
  return [
    el("h1", `Results for “${text}”`),
    staleNote({ stale: status.stale ?? (status.partly_stale?.reason !== "not_kept" && status.partly_stale) }),
    columns(
      card("Devices", rows(keyRows, "No key begins like that, and no name has it.")),
      card("Teams", rows(teamRows, noTeam)),
    ),
    moreNote({ more, gap }),
  ];
}
