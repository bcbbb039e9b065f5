// The side of the device that is rescued: it takes a new key, and shows a request to the admin.

import { get, run } from "./api.js";
import { actions, cancel, confirmation, step } from "./flow.js";
import { offerHandover } from "./handover.js";
import { summaries } from "./names.js";
import { banner, button, el, keyList, steps, wholeKey } from "./parts.js";
import { showTicket } from "./qr.js";
import { scan } from "./scan.js";

const scanInvitation = () =>
  scan(
    "Scan the admin's invitation",
    "Go to a trusted admin in person. They tap “Add or rescue a device”, and show you a code.",
  );

const TROUBLES = {
  revoked: "Its key has been revoked. If the device is in safe hands, a trusted admin can rescue it.",
  cut_off:
    "An admin above it was revoked, so nobody will meet it. A trusted admin can rescue it, and nothing on it is lost.",
  unknown: "No admin has enrolled its key, as far as it knows.",
};

const RISKS = {
  admin_key: "This device gives up an admin's key. The new one cannot revoke those whom it added, until they are handed over.",
  forgotten_key: "This device has lost its past, so the key that it gives up may be an admin's.",
  unknown_sponsor: "This device gives up a trusted key for someone whom it does not know as a trusted admin.",
  unnamed_key: "This device has asked so often that it can no longer name its oldest key. That must be revoked by hand.",
};

// The banner for a device that is not trusted, with the way back.
export async function untrusted({ standing }) {
  if (standing === "trusted") return;
  const isWaiting = standing === "unknown" && (await get("/console/request"));
  const note = isWaiting
    ? banner(
        "warn",
        "This device waits for an admin",
        "Once they have scanned its code, keep the two devices on the same Wi-Fi or hotspot. If that does not help, scan another admin's invitation.",
      )
    : banner("bad", "This device is not trusted", TROUBLES[standing]);
  note.append(
    isWaiting ? button("warn", "Show its code", showRequest) : button("bad", "Get it rescued…", scanInvitation),
  );
  return note;
}

export const askToBeRescued = ({ sponsor, guardians, ticket }) =>
  step("Ask this admin for a rescue?", async () => {
    const status = await get("status");
    const [{ standing }] = await summaries([sponsor]);
    const shown = await get("move-plan", { key: sponsor });
    const { subkeys, risks } = shown;
    return [
      keyList([sponsor]),
      standing === "unknown" &&
        banner("warn", "This device has not heard of that admin", "Go on only if you know them."),
      status.standing === "trusted" &&
        banner("warn", "This device still seems to be trusted", "Go on only if your admin tells you to."),
      status.standing === "trusted" && standing === "trusted" && (await offerHandover(status.key, sponsor, ticket)),
      el("p", "In a rescue, this device takes a new key and keeps its facts. It can do nothing until the admin has added that key."),
      el("p", "Its old key is erased at once and for good, also if the admin refuses."),
      subkeys.length > 0 && [el("h3", "Its subkeys are revoked"), keyList(subkeys)],
      el("p", "If the old key is anyone's guardian, the new one is not. So first agree to any revocation that waits for it."),
      guardians.keys.length > 0 && [
        el("h3", `Any ${guardians.quorum} of these will be able to revoke it`),
        keyList(guardians.keys),
      ],
      confirmation({
        statements: ["I know this admin, who is here with me.", ...risks.map((risk) => RISKS[risk])],
        verb: "Take a new key",
        work: () => rescue({ ticket, shown }),
      }),
    ];
  });

// The device restarts with its new key, which cuts the call. Asking again gives the same request.
async function rescue(asked) {
  await run("rescue", asked).catch((error) =>
    error.code === "gone" ? run("rescue", asked) : Promise.reject(error),
  );
  showRequest();
}

const showRequest = () =>
  step("Show this to the admin", async () => {
    const [{ key }, { ticket }] = await Promise.all([get("status"), get("/console/request")]);
    const [picture, asText] = await showTicket(ticket);
    return [
      steps(
        "They scan it, and compare the key below.",
        "Keep both devices on the same Wi-Fi or hotspot until this one is trusted.",
      ),
      picture,
      el("div.subject", el("strong", "This device's new key"), wholeKey(key)),
      asText,
      actions(cancel("Done")),
    ];
  });
