// The first page: may this device be relied on, what needs a person, and whom it has met.

import { get } from "./api.js";
import {
  ago,
  badge,
  banner,
  card,
  columns,
  count,
  duration,
  el,
  figures,
  headline,
  keyLink,
  keyLinks,
  number,
  row,
  rows,
  sentence,
  short,
  teamLink,
} from "./parts.js";
import { revokeButton } from "./revoke.js";

const MEETINGS_SHOWN = 6;

const OUTCOMES = {
  complete: ["good", "Complete"],
  honest: ["warn", "All but a flood"],
  cut: ["plain", "Cut short"],
  refused: ["bad", "Refused"],
};

export async function overview(_, status) {
  const [past, activity, peers] = await Promise.all([get("meetings"), get("activity"), get("peers")]);
  return [
    freshness(status),
    troubles(status),
    el(
      "section.card",
      figures({
        "This device": keyLink(status.key),
        Network: el("span.key", { title: status.network }, short(status.network)),
        "Facts held": number(status.facts),
        "Peers in reach": peersInReach(peers),
      }),
    ),
    columns([floods(status.floods), conflicts(status)], meetings(activity.meetings, past.meetings)),
  ];
}

function freshness({ stale, fresh_for_seconds }) {
  if (!stale) {
    const left = duration(fresh_for_seconds);
    return headline(
      "good",
      "Fresh",
      `This device can say who is trusted for another ${left}. Each meeting renews that.`,
    );
  }
  const why = {
    not_caught_up: "It has not caught up yet. Let it finish a meeting with a trusted device that has caught up.",
    just_started: "It has met no trusted device since it started. Bring it near one.",
    expired: `It last met a trusted device ${duration(stale.seconds)} ago. Bring it near one.`,
  };
  const what = "This device may have missed a revocation, so it will not say who is trusted. ";
  return headline("warn", "Stale", what, why[stale.reason]);
}

function troubles({ standing, key, disk_full, mended }) {
  return [
    standing !== "trusted" &&
      banner("bad", "This device is not trusted", "Its key's page says why, and what to do: ", keyLink(key), "."),
    disk_full && banner("bad", "The disk is full", "Only revocations are taken. Free some space."),
    mended && banner("warn", "The store was mended", sentence(mended), " Peers will bring back what was lost."),
  ];
}

function peersInReach({ finding, peers }) {
  if (!finding && !peers.length) return "Not looking";
  return number(peers.filter(({ last }) => last === "news" || last === "nothing_new").length);
}

function floods(warnings) {
  const floodRow = ({ key, facts, revoked, unfinished }) => {
    const advice = revoked
      ? "It spreads no further."
      : `Its device may be stolen.${unfinished ? " Part of the flood has not crossed yet." : ""}`;
    return row(
      [keyLink(key), ` has flooded ${count(facts, "fact")}`],
      advice,
      revoked ? badge("plain", "Stopped") : revokeButton(key),
    );
  };
  return card("Flood warnings", rows(warnings.map(floodRow), "No key has been seen to flood."));
}

export const conflictRow = ({ team, version, documents }) =>
  row(
    [teamLink(team), `, version ${version}`],
    ["Different lists signed by ", keyLinks([...new Set(documents.map(({ signer }) => signer))])],
    badge("warn", "Conflict"),
  );

// A page can end early, with nothing on it but a way to go on.
const noConflicts = (more) => (more ? "None was found so far." : "No rosters are in conflict.");

function conflicts({ conflicts, more_conflicts }) {
  return card(
    "Roster conflicts",
    rows(conflicts.map(conflictRow), noConflicts(more_conflicts)),
    more_conflicts && el("a", { href: "#/conflicts/" }, "All conflicts"),
  );
}

export async function allConflicts(from) {
  const page = await get("conflicts", { unsettled: true, ...(from && { from }) });
  return el(
    "section.card",
    el("h1", "Roster conflicts"),
    rows(page.conflicts.map(conflictRow), noConflicts(page.more_conflicts)),
    page.more_conflicts && el("a", { href: `#/conflicts/${page.more_conflicts}` }, "Next page"),
  );
}

function meetings(open, past) {
  const all = [...open, ...past].filter(({ report }) => report.peer).slice(0, MEETINGS_SHOWN);
  return card("Recent meetings", rows(all.map(meetingRow), "None since this device started."));
}

function meetingRow({ report, ended }) {
  const { peer, facts_received, facts_sent, outcome, reason } = report;
  const crossed =
    facts_received + facts_sent > 0
      ? `${count(facts_received, "fact")} received, ${number(facts_sent)} sent`
      : "Nothing crossed";
  return row(
    [keyLink(peer), ended && el("span.quiet", ` · ${ago(ended)}`)],
    [`${crossed}. `, reason && sentence(reason)],
    ended ? badge(...OUTCOMES[outcome]) : badge("plain", "Under way"),
  );
}
