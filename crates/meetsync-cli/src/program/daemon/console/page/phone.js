// Letting a phone in. docs/cli.md says what this protects against.

import { get, post } from "./api.js";
import { actions, cancel, step } from "./flow.js";
import { banner, button, el, rows } from "./parts.js";
import { qrCode } from "./qr.js";

// Nobody can make a certificate that matches in so many, and people do compare so few.
const PAIRS_COMPARED = 8;

export const openOnPhone = () =>
  step("Open on a phone", async () => {
    const { addresses } = await get("/console/phone");
    if (!addresses.length) throw new Error("this device is on no local network. Join the phone's Wi-Fi or hotspot");
    return [
      el(
        "p",
        "One phone on the same Wi-Fi or hotspot will be able to do all that you can do here. Which of this device's addresses is on that network?",
      ),
      rows(
        addresses.map((address) =>
          el(
            "li",
            button("choice", address, () => showLink(address)),
          ),
        ),
      ),
      actions(cancel()),
    ];
  });

const showLink = (address) =>
  step("Open on a phone", async () => {
    const { url, fingerprint } = await post("/console/phone", { address });
    return [
      el(
        "p",
        "Scan this with the phone's camera. It works once. The phone will warn that the connection is not private.",
      ),
      banner(
        "warn",
        "Go on only if the digits match",
        "On the phone, tap the warning by the address, or “Show details”, and view the certificate. Its SHA-256 fingerprint must begin ",
        el("code.fingerprint", fingerprint.split(" ").slice(0, PAIRS_COMPARED).join(" ")),
      ),
      await qrCode(url),
      el(
        "p.quiet",
        "Other digits mean that someone is posing as this device. If the phone warns again later, compare again.",
      ),
      actions(cancel("Done")),
    ];
  });
