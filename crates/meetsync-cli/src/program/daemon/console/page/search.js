import { get } from "./api.js";
import { card, columns, el, keyRow, row, rows, staleNote, teamLink } from "./parts.js";

export async function search(text, status) {
  const { keys, teams, more } = await get("search", { text });
  return [
    el("h1", `Results for “${text}”`),
    staleNote(status),
    columns(
      card("Keys", rows(keys.map(keyRow), "No key begins like that, and no nickname has it.")),
      card(
        "Teams",
        rows(
          teams.map((team) => row(teamLink(team))),
          "No team has that in its name.",
        ),
      ),
    ),
    more && el("p.quiet", "There may be more. Type more of the key or the name."),
  ];
}
