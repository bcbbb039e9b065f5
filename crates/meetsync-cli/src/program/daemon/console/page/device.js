// This device: may it be relied on, what needs a person, and whom it has met.

import { allowanceRow } from "./allowance.js";
import { get, isOnPhone } from "./api.js";
import {
  HOW_TO_CONFIRM,
  ago,
  badge,
  banner,
  button,
  card,
  columns,
  count,
  duration,
  el,
  figures,
  gapNote,
  headline,
  keyLink,
  keyLinks,
  number,
  row,
  rows,
  sentence,
  short,
  teamLink,
  who,
  wholeKey,
  whyStale,
} from "./parts.js";
import { openOnPhone } from "./phone.js";
import { untrusted } from "./rescue.js";

const MEETINGS_SHOWN = 6;

const OUTCOMES = {
  complete: ["good", "Complete"],
  partial: ["warn", "Partial"],
  cut: ["plain", "Cut short"],
  refused: ["bad", "Refused"],
};

export async function deviceView(_, status) {
  const [past, activity, peers, coverage] = await Promise.all(["meetings", "activity", "peers", "coverage"].map((path) => get(path)));
  return [
    freshness(status, await get("/console/settings"), coverage),
    await untrusted(status),
    troubles(status),
    el(
      "section.card",
      el("div.subject", who(status.key), wholeKey(status.key)),
      figures({
        Network: el("span.key", { title: status.network }, short(status.network)),
        "Facts held": number(status.facts),
        "Peers in reach": peersInReach(peers),
      }),
      !isOnPhone && button("link", "Open on a phone…", openOnPhone),
    ),
    columns([await allowances(status.allowances), await conflicts(status)], meetings(activity.meetings, past.meetings)),
  ];
}

function freshness({ stale, partly_stale, answers_own_team, fresh_for_seconds }, { demands_news }, coverage) {
  const butNews = demands_news && " It refuses about any key that no recent bulletin clears.";
  if (partly_stale?.reason === "not_kept" && answers_own_team) {
    return headline("good", "Fresh", `It answers for another ${duration(fresh_for_seconds)}. `, whyStale(partly_stale), butNews);
  }
  if (partly_stale) {
    const what = answers_own_team
      ? "This device refuses some questions. "
      : "This device refuses some questions, maybe also about its own team. ";
    return headline("warn", "Partly stale", what, whyRefused(partly_stale, coverage));
  }
  if (!stale) {
    const left = duration(fresh_for_seconds);
    return headline(
      "good",
      "Fresh",
      `For another ${left}, this device answers${demands_news ? "" : " every question"}. Each meeting renews that.`,
      butNews,
    );
  }
  const what = "This device may have missed a revocation, so it will not say who is trusted. ";
  return headline("warn", "Stale", what, whyStale(stale));
}

// The status has room for one reason, and questions about a team may be refused for another, with another cure.
export function whyRefused(partly_stale, { teams }) {
  const refused = teams.map(({ team, stale, member_stale }) => ({ team, why: stale ?? member_stale }));
  const first = refused.find(({ why }) => why && why.reason !== "not_kept");
  const isOther = partly_stale && partly_stale.reason !== first?.why.reason;
  return [
    first && ["It cannot answer for every member of ", teamLink(first.team), " yet. ", whyStale(first.why)],
    first && isOther && [el("br"), el("br"), "Other questions are refused too. "],
    isOther && whyStale(partly_stale),
  ];
}

export function troubles({ caught_up, confirmed, has_members_secret, disk_full, mended, problems }) {
  return [
    problems.length > 0 &&
      banner(
        "warn",
        "News or answers are held up",
        problems.map(({ cause, cure }, index) => [index > 0 && [el("br"), el("br")], sentence(cause), " ", sentence(cure)]),
      ),
    caught_up &&
      !confirmed &&
      banner(
        "warn",
        "This device is not confirmed yet",
        "It has caught up on the word of one branch. ",
        HOW_TO_CONFIRM,
      ),
    !has_members_secret &&
      banner(
        "warn",
        "This device does not have the members' secret yet",
        "It can meet only devices that know its key. It gets the secret from the first of them that has it, or from a welcome.",
      ),
    disk_full && banner("bad", "The disk is full", "Only revocations are taken. Free some space."),
    mended && banner("warn", "The store was mended", sentence(mended), " Peers will bring back what was lost."),
  ];
}

function peersInReach({ finding, peers }) {
  if (!finding && !peers.length) return "Not looking";
  return number(peers.filter(({ last }) => last === "news" || last === "nothing_new").length);
}

async function allowances(warnings) {
  const items = await Promise.all(warnings.map(allowanceRow));
  return card("Allowances", rows(items, "No subtree is near its allowance."));
}

export const conflictRow = ({ team, version, documents }) =>
  row(
    [teamLink(team), `, version ${version}`],
    [
      documents.length > 1 ? "Different lists signed by " : "A later version has undone an edit by ",
      keyLinks([...new Set(documents.map(({ signer }) => signer))]),
    ],
    badge("warn", "Conflict"),
  );

const conflictList = ({ conflicts, gap }) => [
  rows(conflicts.map(conflictRow), gap ? "None is known here." : "No rosters are in conflict."),
  gapNote({ gap }, "conflicts"),
];

async function conflicts({ conflicts, more_conflicts }) {
  const { gap } = await get("conflicts", { unsettled: true, limit: 1 });
  return card(
    "Roster conflicts",
    conflictList({ conflicts, gap }),
    more_conflicts && el("a", { href: "#/conflicts/" }, "All conflicts"),
  );
}

export async function allConflicts(from) {
  const page = await get("conflicts", { unsettled: true, ...(from && { from }) });
  return el(
    "section.card",
    el("h1", "Roster conflicts"),
    conflictList(page),
    page.more_conflicts && el("a", { href: `#/conflicts/${page.more_conflicts}` }, "Next page"),
  );
}

function meetings(open, past) {
  const all = [...open, ...past].slice(0, MEETINGS_SHOWN);
  return card("Recent meetings", rows(all.map(meetingRow), "None since this device started."));
}

function meetingRow({ report, ended }) {
  const { peer, facts_received, facts_sent, outcome, reason, unsettled } = report;
  const crossed =
    facts_received + facts_sent > 0
      ? `${count(facts_received, "fact")} received, ${number(facts_sent)} sent`
      : "Nothing crossed";
  const left = unsettled.length > 0 && [" Subtrees not reconciled: ", keyLinks(unsettled), "."];
  return row(
    keyLink(peer),
    [`${crossed}${ended ? `, ${ago(ended)}` : ""}. `, reason && sentence(reason), left],
    ended ? badge(...OUTCOMES[outcome]) : badge("plain", "Under way"),
  );
}
