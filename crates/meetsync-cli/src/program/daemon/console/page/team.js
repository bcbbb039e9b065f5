// One team: the roster in force, who signed it, and what its conflicts are about.

import { get } from "./api.js";
import { drawChain } from "./key.js";
import { banner, card, columns, count, el, keyLink, keyLinks, keyRow, row, rows, staleNote } from "./parts.js";

export async function teamView(team) {
  const { stale, roster, members, conflicts } = await get("team", { team });
  const [signer, disputes] = await Promise.all([
    roster && get("explain", { key: roster.signer }),
    Promise.all(conflicts.map((conflict) => dispute(conflict, roster))),
  ]);
  return [
    el("h1", `Team ${team}`),
    staleNote({ stale }),
    columns(
      roster
        ? card(
            `Roster in force: version ${roster.version}`,
            el("p.quiet", count(members.length, "member")),
            rows(members.map(keyRow)),
          )
        : card(
            "No roster is in force",
            el(
              "p",
              "Nobody may act for this team until one of its admins signs a roster. ",
              el("a", { href: `#/search/${team}` }, "Look for teams below it."),
            ),
          ),
      [disputes, signer?.chains[0] && card("Signed by the last key of this chain", drawChain(signer.chains[0]))],
    ),
  ];
}

async function dispute({ version, documents }, roster) {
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
  if (roster && BigInt(roster.version) > BigInt(version))
    return card(`Version ${version} was in conflict`, el("p.quiet", "A later version has settled it."), details);
  const advice = "None of these lists is in force. An admin settles it by signing a later version.";
  return el("section.card", banner("warn", `Version ${version} is in conflict`, advice), details);
}
