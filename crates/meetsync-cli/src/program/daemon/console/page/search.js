// Finding devices and teams.

import { get } from "./api.js";
import { card, columns, el, holds, keyRow, row, rows, staleNote, teamLink } from "./parts.js";
import { summaries } from "./names.js";

// This device's key, standing, role and scope.
export const ownPlace = async (status) => (await summaries([(status ?? (await get("status"))).key]))[0];

export const isAdmin = ({ standing, role }) => standing === "trusted" && role === "admin";

export const maySign = (own, team) => isAdmin(own) && holds(own.scope, team);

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
  const { keys, teams, more } = await get("search", { text });
  const [keyRows, teamRows] = [keys.map((key) => keyRow(key)), teams.map((team) => row(teamLink(team)))];
  return [
    el("h1", `Results for “${text}”`),
    staleNote(status),
    columns(
      card("Devices", rows(keyRows, "No key begins like that, and no name has it.")),
      card("Teams", rows(teamRows, "No team has that in its name.")),
    ),
    more && el("p.quiet", "There may be more. Type more of the key or the name."),
  ];
}
