# A check of lean devices, the stream, and revocations ahead of a commit

An independent check, by someone who wrote none of the three. It is still running.

## The simulator
