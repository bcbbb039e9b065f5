# Bug 2715: of several QR codes in a picture, one is taken in silence

Status: fixed

**Found by** an independent review of release 0.2.0. **Fixed.**

The search ended at the first size at which any code was read, and a second often shows only at another. Of 30 synthetic photographs with two codes, 16 gave one of them with no word.

Once it has a code, the reader now searches all smaller sizes, from at most 1,500 pixels down, inverted too, for another. Six of those are left, measured ten at a time on the three tries below. `test_one_of_two_codes_is_not_taken_in_silence`, in `honest_refusals/test_read_rightly.py`, shows it.

On a loaded machine, a picture of 1280 by 960 pixels takes 0.8 s in place of 0.1 s, and one of 12 million pixels 2.6 s in place of 0.6 s. The first try searched the whole photograph again, which took 7.5 s of the 20 that are allowed. The second enlarged small pictures as well, which made the reader's unit tests take two minutes.

**Left at first:** a second code that cannot be read at any of those sizes is still passed over. The test is beside the first.

## How it ended

A code that is found and cannot be read now counts as a second one, if it lies apart from the one that was read. A code whose corners cannot be found either is no code to the reader.
