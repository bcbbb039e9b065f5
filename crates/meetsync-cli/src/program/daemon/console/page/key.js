// One key: the verdict, and its chains drawn from a root down.

import { allowanceRow } from "./allowance.js";
import { get } from "./api.js";
import { historyCard } from "./history.js";
import {
  STANDINGS,
  banner,
  button,
  card,
  columns,
  date,
  el,
  keyLink,
  keyLinks,
  moment,
  rows,
  short,
  standingBadge,
  teamLink,
  who,
  wholeKey,
} from "./parts.js";
import { reachCard, showBundle } from "./reach.js";
import { askToRevoke } from "./revoke.js";

export async function keyView(key, status) {
  const { standing, summary, chains, stale, unrevoked_as_of } = await get("explain", { key });
  const own = chains[0]?.links.at(-1);
  const warning = status.allowances.find((warning) => warning.key === key);
  const { revocations } = await get("reach", { key });
  const access = standing === "trusted" && (await accessTo(own?.scope, key));
  const about = el(
    "section.card",
    el("div.title", el("h1", who(key)), standingBadge(standing)),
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

// A key that is taken off a roster stays trusted.
async function accessTo(scope, key) {
  const { team, stale } = scope ? await get("explain", { key, team: scope }) : {};
  if (!team?.roster) return el("p.quiet", "Being trusted lets it act for no team. Only a team's roster does that.");
  const doubt = stale && " This may be out of date.";
  return team.allowed
    ? el("p", "It may act for ", teamLink(scope), ".", doubt)
    : banner("warn", `It may not act for ${scope}`, "The roster in force does not let it in.", doubt);
}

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
