// A subtree that nears its allowance. It is a figure, and says nothing of whose doing that is.

import { get } from "./api.js";
import { bytes, date, el, keyLink, keyLinks } from "./parts.js";

export async function allowanceRow({ key, used_bytes, allowance_bytes, grown_bytes, since }) {
  const chains = (await get("explain", { key })).chains.filter(({ live, links }) => live && links.length > 1);
  const sponsors = [...new Set(chains.map(({ links }) => links.at(-2).key))];
  const doubledMb = Math.ceil((2 * Math.max(used_bytes, allowance_bytes)) / 1e6);
  return el(
    "li",
    el(
      "div.allowance",
      el("div", keyLink(key)),
      el("progress", { max: allowance_bytes, value: used_bytes, ariaLabel: "Share of the allowance in use" }),
      el(
        "p",
        `Its subtree holds ${bytes(used_bytes)} of the ${bytes(allowance_bytes)} allowed, `,
        `and has grown by ${bytes(grown_bytes)} since ${date(since)}.`,
      ),
      el("small", "Facts beyond that are declined. Its sponsor ", keyLinks(sponsors), " can raise it:"),
      el("code.command", `meetsync allowance raise ${key} ${doubledMb}`),
    ),
  );
}
