# Bug 6605: five commands state what is not so

Status: fixed

**Found by** an independent check of the operator's tools, on 077a285c. **Fixed.**

| what happened | fix |
| --- | --- |
| A second `enroll --label` reported success, and lists kept the first label | The command refuses it, unless the key gets a higher role, whose label lists do show. If only the request asks for another label, the first stays. The API and the bindings at first still signed it. After an independent check the library refuses it (`CallerError::LabelIsFixed`, `test_and_by_the_api`) |
| `roster add --json` printed its result, and then an error if the daemon had died | It looks up all that it will say before it signs. `roster remove` and `allowance raise` had the same fault and the same fix |
| `verify` called the bytes of an app's `sign_request` "not a signed request" | A file that is neither hex, text nor an image is taken as the bytes |
| `enroll-all` passed over a column `expires`, and enrolled the keys for good. With `--json` it did not even say so | A filled column whose heading names an end stops the run. The question says that an enrollment lasts until it is revoked, and the JSON names the unread columns |
| Two builds called themselves 0.2.0, and the guide linked to the steps from 0.1.0 | This build is 0.3.0-dev, and its Debian package 0.3.0~dev. The guide sends the reader to the steps of each newer release |

To refuse every unknown column was rejected: sheets are inventories with columns of their own, and the manual allows that. So a heading in another language than English is still only named as unread.

The note by which a device resumes is tied to the version, so the first start of this build after 0.2.0 needs a meeting.

The tests are in `nothing_unasked/test_true_statements.py`. None kills the daemon under `allowance raise`.
