// The latest versions of a team's roster, with who signed each and what it changed.

import { get } from "./api.js";
import { badge, card, date, el, gapNote, keyLink, keyLinks, row, rows } from "./parts.js";

const MAX_VERSIONS = 10;
const MAX_KEYS = 5;

const STATES = {
  in_force: ["good", "In force"],
  in_conflict: ["warn", "In conflict"],
  cut_off: ["bad", "Cut off"],
};

// A change of `key` is always named. A history that cannot be read must not stand between an admin and a revocation.
export async function historyCard(team, key) {
  const title = `History of ${team}`;
  const history = await get("roster-history", { team, limit: MAX_VERSIONS }).catch(() => undefined);
  if (!history) return card(title, el("p.quiet", "It could not be read."));
  if (!history.rosters.length) return undefined;
  const entry = ({ version, state, signer, date: claimed, added, removed }) =>
    row(
      [el("strong", `Version ${version}`), change("Added", added, key), change("Removed", removed, key)],
      ["By ", keyLink(signer), `, who dated it ${date(claimed)}`],
      STATES[state] && badge(...STATES[state]),
    );
  return card(
    title,
    rows(history.rosters.map(entry)),
    history.crowded_versions.length > 0 && el("p.quiet", "One of these versions has more rosters than are shown."),
    history.next !== null && el("p.quiet", "For the earlier versions, run ", el("code", `meetsync roster history ${team}`), "."),
    gapNote(history, "versions"),
  );
}

function change(what, keys, first) {
  const shown = [...keys.filter((key) => key === first), ...keys.filter((key) => key !== first)].slice(0, MAX_KEYS);
  const more = keys.length - shown.length;
  return keys.length > 0 && el("div", `${what} `, keyLinks(shown), more > 0 && ` and ${more} more`);
}
