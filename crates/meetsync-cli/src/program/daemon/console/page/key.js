// One key: the verdict, and its chains drawn from a root down.

import { allowanceRow } from "./allowance.js";
import { get, post } from "./api.js";
import { actions, cancel, step } from "./flow.js";
import { historyCard } from "./history.js";
import {
  STANDINGS,
  badge,
  banner,
  button,
  card,
  columns,
  count,
  date,
  el,
  gapNote,
  keyLink,
  keyLinks,
  moment,
  present,
  row,
  rows,
  short,
  standingBadge,
  teamLink,
  who,
  wholeKey,
  whyStale,
} from "./parts.js";
import { reachCard, showBundle } from "./reach.js";
import { askToRevoke } from "./revoke.js";

// A stolen admin can list a key in any number of teams.
const TEAMS_SHOWN = 8;

export async function keyView(key, status) {
  const { standing, summary, chains, stale, unrevoked_as_of } = await get("explain", { key });
  const own = chains[0]?.links.at(-1);
  const warning = status.allowances.find((warning) => warning.key === key);
  const { revocations } = await get("reach", { key });
  const access = standing === "trusted" && (await accessOf(key, chains));
  const about = el(
    "section.card",
    el("div.title", el("h1", who(key)), standing === "trusted" && stale ? badge("warn", "Cannot tell") : standingBadge(standing)),
    access,
    key === status.key && el("strong", "This is the device that you are using."),
    wholeKey(key),
    el("p", withNames(summary, chains)),
    standing === "trusted" && !stale && el("p", clearance(unrevoked_as_of)),
    own?.scope && el("p", "Its scope is ", teamLink(own.scope), "."),
    own && standing !== "revoked" && button("bad", "Revoke…", () => askToRevoke(key)),
    standing === "revoked" && !revocations.length && button("link", "Show it as a QR code", () => showBundle(key)),
  );
  return columns(
    [about, revocations.map(reachCard), warning && card("Allowance", rows([await allowanceRow(warning)]))],
    [
      chains.map((chain, index) => card(index ? "Another chain" : "Chain of trust", drawChain(chain))),
      own?.scope && (await historyCard(own.scope, key)),
    ],
  );
}

// A key that is taken off a roster stays trusted, and a roster may list a key of any scope.
async function accessOf(key, chains) {
  const live = chains.filter(({ live }) => live).map(({ links }) => links);
  // A subkey acts through its sponsor.
  const members = [...new Set(live.map((links) => links.at(links.at(-1).role === "subkey" ? -2 : -1).key))];
  const teamsOf = (ever) => post("/console/teams-of", { keys: members, ever });
  // A list that cannot be read must not stand between an admin and a revocation.
  const listed = await teamsOf(false).catch(() => ({ teams: [], complete: false }));
  const teams = [...new Set([chains[0].links.at(-1).scope, ...listed.teams])].filter(Boolean);
  const answers = present(await Promise.all(teams.slice(0, TEAMS_SHOWN).map((team) => answerAbout(key, team))));
  return [
    answers.length ? answers : el("p.quiet", "No roster in force here lists it, and only a roster lets a key act for a team."),
    teams.length > TEAMS_SHOWN && el("p.quiet", `It is on the rosters of ${count(teams.length - TEAMS_SHOWN, "more team")}.`),
    !listed.complete && el("p.quiet", "Not every team's roster could be read."),
    button("link", "Teams that have listed it…", () => showTeams(() => teamsOf(true), listed.teams)),
  ];
}

// Nothing, if the device says that the team has no roster, as of a region.
async function answerAbout(key, name) {
  const { team, stale } = await get("explain", { key, team: name });
  if (stale) return banner("warn", `This device cannot tell whether it may act for ${name}`, whyStale(stale));
  if (team.allowed) return el("p", "It may act for ", teamLink(name), ".");
  return team.roster && banner("warn", `It may not act for ${name}`, "The roster in force does not let it in.");
}

// This reads every roster that the device holds, which is too much for each refresh.
const showTeams = (find, listedNow) =>
  step("Teams that have listed it", async () => {
    const found = await find();
    const toRow = (team) => row(teamLink(team), undefined, !listedNow.includes(team) && badge("warn", "No longer listed"));
    return [
      rows(found.teams.map(toRow), "No roster that counts here has listed it."),
      !found.complete && el("p.quiet", "Not every team's roster could be read."),
      gapNote(found, "teams"),
      actions(cancel("Close")),
    ];
  });

function clearance(cleared) {
  if (!cleared) return "No bulletin here says as of when it was unrevoked.";
  return [`Unrevoked as of ${moment(cleared.date)}, by the bulletin of `, keyLink(cleared.signer), "."];
}

// The device's summary gives keys by their first digits.
function withNames(summary, chains) {
  const links = chains.flatMap(({ links }) => links);
  const signers = links.flatMap(({ revocation }) => (revocation ? [revocation.author, ...revocation.cosigners] : []));
  const keys = new Map([...links.slice(0, -1).map(({ key }) => key), ...signers].map((key) => [short(key), key]));
  return summary.split(/\b([0-9a-f]{8})\b/).map((part) => (keys.has(part) ? keyLink(keys.get(part)) : part));
}

export function drawChain({ links }) {
  const firstRevoked = links.findIndex((link) => link.revocation);
  return el(
    "ol.chain",
    links.map((link, index) => {
      const isBelowRevoked = firstRevoked >= 0 && index > firstRevoked;
      const [tone, word] = STANDINGS[link.revocation ? "revoked" : isBelowRevoked ? "cut_off" : "trusted"];
      const { keys, quorum } = link.guardians;
      return el(
        `li.${tone}`,
        el("div.title", keyLink(link.key), tone !== "good" && el("span.badge", word)),
        el("small", `${index ? "Enrolled" : "A root. Network founded"} ${date(link.date)}`),
        keys.length > 0 && el("small", `Guardians (any ${quorum}): `, keyLinks(keys)),
        link.revocation && el("p.cut", revocation(link.revocation)),
      );
    }),
  );
}

function revocation({ authority, author, cosigners, date: claimed, id }) {
  const by = {
    itself: "by itself",
    above: ["from above, by ", keyLink(author)],
    guardians: ["by its guardians ", keyLinks([author, ...cosigners])],
  };
  return ["Revoked ", by[authority], `, dated ${date(claimed)}. Fact `, el("code", { title: id }, short(id)), "."];
}
