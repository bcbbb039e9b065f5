# Bug 13356: the packaged manual linked to files that the package lacks

Status: fixed.

**Found by** an independent check of the operator's tools. It counted 233 such links.

**Cause.** The Debian package had only the Markdown files of `docs/`. They link to pictures, the source code and the journal.

**Fix.** `packaging/debian/manual` copies all of `docs/`, and turns each link that leaves that folder into plain text.

**Test.** `test_every_link_leads_to_a_file_of_the_package`.
