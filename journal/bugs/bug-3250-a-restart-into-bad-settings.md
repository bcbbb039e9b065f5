# Bug 3250: `join` ended the daemon if its settings had got a mistake

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

A line was added twice to `config.toml` while the daemon ran. `join` then erased the old secret and had the daemon start again, which failed on the settings. `join --json` waited 30 s and exited with 0.

`join` and `rescue` now read the settings before they change anything, and `POST /v1/restart` refuses with `bad_request` if it cannot read them. Both tests in `test_mistake_in_the_settings.py` fail without that. It costs no answer.
