# Older words

A few names in the API and the settings, and older pages of the journal, still have a word from the left column.

| older word | now |
| --- | --- |
| run, seal, draft, mend | sorted table, flush, write transaction, repair |
| lane; an `honest` meeting; rumours | subtree; a partial meeting; eager push |
| tally, twins | counts or difference estimator, prefix collisions |
| patience, pace | idle timeout, minimum rate |
| home, crowded | first subtree, busiest subtree |
| knock, voucher | request for the members' secret, attestation |
| last words | the final revocations that a refused peer may hand over |

[The glossary](../docs/glossary.md) has today's terms.
