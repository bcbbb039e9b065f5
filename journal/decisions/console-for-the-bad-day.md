# A console for the bad day

Tried as a team's admin would, the console had no view of her own team. After a revocation only "Facts held" changed, and a stolen admin ended in a shell command with 64 hex digits.

## Letting a phone in

Others on a hotspot can listen, send and take over an address, and the thief may be one of them. None of the options was tried on a real phone.

| option | why not |
| --- | --- |
| plain HTTP with a secret | anyone can read the secret |
| plain HTTP, with the page encrypting its calls | whoever can replace the page gets the key. Browsers also withhold the camera and their own cryptography from such a page |
| a `data:` link that pins the page's hash | it needs no care from the person, but cameras do not open such links, and the page would have no camera either |
| a certificate authority of our own on the phone | no warning afterwards, but it takes many taps in the settings, needs the same comparison once, and leaves a key on the device that the phone trusts for good |
| confirming each action on the device | the phone is wanted where the device has no handy screen |
| **TLS with a new certificate for each link, and its fingerprint compared** | chosen. Listeners and senders get nothing, whatever the person does. An impostor is stopped only if she compares |

She compares 64 bits. An impostor can make certificates in advance, so 32 would be too few. The QR code may be photographed, so it holds a code that works once, and a second use ends the link.
The price is rustls, ring and rcgen in the program. The library has none of them.

The device reads the QR codes: it has a decoder already, and `BarcodeDetector` is missing from most browsers. The page sends it camera frames or a photo, scaled to 1,600 pixels.
Of 100 made-up photos (tilted, blurred, grey and noisy), it missed 27 when it halved a picture between tries, and 5 now that it shrinks it by a sixth and turns it. It read all of 950 clean pictures.

## Whom a revocation has reached

| option | |
| --- | --- |
| signed receipts that travel | they would show the whole fleet, but facts are frozen, and 40,000 receipts for each revocation would outweigh it |
| count the peers that it was sent to | sent is not stored |
| count complete meetings | on a weak link or beside a flood no meeting is complete, though the revocations are agreed first |
| **keep, for each meeting, where the marks were agreed and where the log ended at link-up** | chosen. One record speaks for every revocation held then, and 512 records are kept |

The records are not written down. A position in the log means nothing after a wipe or a restored disk, and a wrong "has reached" is worse than meeting someone twice.

With 3 million facts, `status` took 60 to 72 ms on a coordinator and a team's admin, and their first page 0.3 s (single runs of a build that was partly unoptimised).

The first version said "No teammate is left to meet" after an admin was revoked, since all her devices were cut off. They are the ones who still trust the thief. A screenshot showed it, and they now have a line of their own.

## The console runs commands

Enrolling and rescue have a dozen refusals, all in the commands. The page could have repeated them in JavaScript, or they could have moved behind the API, away from the questions that they ask.
Instead the daemon runs its own program with `--json`, for six typed actions, and hands over each ticket on standard input. The price is a process for each action, and that a passphrase cannot be typed.

A rescue restarts the daemon, which would have closed the console just before it had to show the request. The listening socket is now handed to the new daemon. Binding the port again was the other option,
but another user could have taken it in between, and been sent the secret.

## What protects a phone's link

Everyone on a hotspot can listen, send, and pose as another address, the stolen tablet included. So:

| someone who | is stopped by |
| --- | --- |
| listens | TLS 1.3. Each link has a new key and certificate, which are never on disk |
| connects, or guesses | the same 128-bit secret and checks as on loopback |
| photographs the QR code | a code that works once. A second use ends the link for both, and says so |
| poses as the device | **the person, who compares fingerprints.** The phone warns of the unknown certificate either way. Its SHA-256 must begin with the eight pairs of digits that the device shows |

**Whoever taps past the warning without comparing is not protected from the last of these**, and an impostor then has all the console's powers until the link ends. Nor does anything stop a neighbour from jamming the port.
A stranger who uses a photographed code first has access until its owner tries it. A phone cannot let in another phone. All this has been tested in Chromium and on loopback, and not on a real phone.
