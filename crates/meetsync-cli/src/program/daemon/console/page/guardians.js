// Revoking with guardians: one device shows a petition, each guardian answers with a code, and the first one revokes.

import { get, run } from "./api.js";
import { actions, cancel, confirmation, step } from "./flow.js";
import { badge, banner, button, count, el, row, rows, steps, who } from "./parts.js";
import { showTicket } from "./qr.js";
import { confirmRevocation, whatFalls } from "./revoke.js";
import { scan } from "./scan.js";

// The answers so far outlast a reload, since a guardian may be a walk away.
// A thief can enroll its key again with guardians of its own, whose answers must not mix with the real ones.
const place = ({ author, key, enrollment }) => `cosignatures ${author} ${key} ${enrollment}`;
const answersTo = (plan) => JSON.parse(sessionStorage.getItem(place(plan))) ?? {};
const missing = (plan) => plan.cosignatures_needed - Object.keys(answersTo(plan)).length;
const others = ({ guardians, author }) => guardians.keys.filter((key) => key !== author);

const progress = (plan) =>
  rows(others(plan).map((key) => row(who(key), undefined, answersTo(plan)[key] && badge("good", "Agreed"))));

export function offerPetition(plan) {
  if (missing(plan) <= 0) return finish(plan);
  return [
    banner(
      "warn",
      `${count(missing(plan), "more guardian")} must agree`,
      "This device cannot revoke it alone. Go to one of these:",
    ),
    progress(plan),
    actions(
      cancel(),
      button("link.solid", "Ask the guardians", () => showPetition(plan)),
    ),
  ];
}

const showPetition = (plan) =>
  step(`${count(missing(plan), "more guardian")} must agree`, async () => [
    steps("On a guardian's device, tap “Scan a code” and scan this.", "They agree, and show you a code. Scan that."),
    await showTicket((await run("petition", { key: plan.key })).petition),
    el("h3", "The guardians"),
    progress(plan),
    actions(
      cancel("Later"),
      button("link.solid", "Scan their answer", () =>
        scan("Scan the guardian's answer", "It is on their screen once they have agreed."),
      ),
    ),
  ]);

const finish = async (plan) => [
  banner("good", "Enough guardians have agreed", "One step is left."),
  await confirmRevocation(plan, Object.values(answersTo(plan))),
];

export const takeCosignature = ({ plan, cosignature }) =>
  step("Revoke it for good?", async () => {
    if (plan.author !== (await get("status")).key)
      throw new Error("this answer is for the device that asked. Scan it there");
    if (!others(plan).includes(cosignature.signer)) throw new Error("this answer is not from one of its guardians");
    sessionStorage.setItem(place(plan), JSON.stringify({ ...answersTo(plan), [cosignature.signer]: cosignature }));
    return missing(plan) > 0 ? showPetition(plan) : [await whatFalls(plan.key), await finish(plan)];
  });

const UNTRUSTED_ASKERS = {
  revoked: "The key that asks is revoked",
  cut_off: "The key that asks is cut off",
  unknown: "The key that asks is unknown here",
};

export const askToCosign = ({ plan, ticket, untrusted_asker: even_if }) =>
  step("Agree to revoke it?", async () => {
    if (!others(plan).includes((await get("status")).key))
      throw new Error("this code asks another guardian, not this device. Scan it on theirs");
    return [
      even_if &&
        banner("bad", UNTRUSTED_ASKERS[even_if], "A thief may have made this code, to bring down an honest device."),
      await whatFalls(plan.key),
      el("h3", "Who asks"),
      rows([row(who(plan.author), "Anyone can make such a code, so ask them yourself.")]),
      confirmation({
        statements: [
          even_if && "I know who is asking, and that their device is in their own hands.",
          "I know that the device is lost or stolen. I cannot take this back.",
        ],
        tone: "bad",
        verb: "Agree",
        work: async () => showAnswer(plan, await run("cosign", { ticket, even_if })),
      }),
    ];
  });

const showAnswer = ({ author }, { cosignature }) =>
  step("Show this to the one who asked", async () => [
    rows([row(who(author), "Nothing is revoked until they scan it and confirm.")]),
    await showTicket(cosignature),
    actions(cancel("Done")),
  ]);
