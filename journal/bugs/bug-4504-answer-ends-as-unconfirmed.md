# Bug 4504: a meeting with a further witness ends an answer

**Found by** the simulator, `--seed 4200011084`. **Open.** The seed passes on `2d3048cc`. Whether a later fix bred the bug or only changed the story is unknown.

A device with small allowances loses its power and its seal, and has two partial meetings. It answers about a key that is enrolled below two roots. In the middle of a meeting with a root, and with the same facts, it refuses about that key as `Unconfirmed`. The cause was not traced, and no fix was tried.

**Test.** `a_further_witness_does_not_end_an_answer`, marked.
