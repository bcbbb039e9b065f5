# A phone is paired with the console by six digits

## The problem

The QR code for a phone is on a screen that others can photograph, and its first user got an admin's powers at once ([bug 6607](../bugs/bug-6607-a-photographed-console-code.md)).

## The choice

The first use of the code gives the phone a token and six random digits. The token reads only those digits and the link's remaining time, until the digits are typed on the device. One wrong entry voids the token and closes the port, and so does an entry before any phone has come. Text that is not six digits is no try. A second use of the code closes the link, before or after pairing.

The digits are part of the gate's state, which a rescue's restart hands on. They are compared once, under the gate's lock. They can be typed through the API's socket and in the console on the device itself, and never through the phone's port.

| option | result |
| --- | --- |
| Show digits on the device, and type them on the phone | Rejected. They would be on the screen that is photographed |
| A button "Let it in" on the device | Rejected. The admin cannot tell whose phone has come |
| Several tries | Rejected. It needs a counter, and a new code costs only one more scan |
| Delete `console --phone` | Rejected. A device with no screen has no other console |

## The second opinion

An independent check attacked the rule before it was built, and let it stand, on four conditions. An unpaired token must read nothing, not even the event stream. The digits must belong to one token. Two entries at once must not be two guesses. And the device must tell the admin to type only what her own phone shows, since a thief who has come first can jam that phone and offer his own digits. All four are built.

## What it does not do

- A stranger who has the code can still close the link.
- A stranger who talks the admin into typing his digits gets in. By chance he gets in once in a million entries.
- An impostor who poses as the device can pass the digits on. So the certificate's fingerprint must still be compared.

It was tested in Chromium on loopback, and not on a real phone.
