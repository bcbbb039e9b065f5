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
  const [history, view] = await Promise.all([get("roster-history", { team, limit: MAX_VERSIONS }), get("team", { team })]).catch(() => []);
  if (!history) return card(title, el("p.quiet", "It could not be read."));
  if (!history.rosters.length) return undefined;
  // The history goes by the rosters that are held, also where the device refuses to say which is in force.
  const states = view.stale ? { ...STATES, in_force: ["plain", "Last known here"] } : STATES;
  const entry = ({ version, state, signer, date: claimed, added, removed, listed }) =>
    row(
      [
        el("strong", `Version ${version}`),
        change("Added", added, key),
        change("Removed", removed, key),
        listed && [change("Lists", listed, key), el("div.quiet", "What it changed is not known: the version below is not held here.")],
      ],
      ["By ", keyLink(signer), `, who dated it ${date(claimed)}`],
      states[state] && badge(...states[state]),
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
