# Older words

Older pages of the journal use the words in the left column, and so do a few names in the API, the settings and the store's files. Two of the words have had two meanings.

| older word | now |
| --- | --- |
| run, seal (the verb, of an index), draft, mend | sorted table, flush, write transaction, repair |
| lane; an `honest` meeting; rumours | subtree; a partial meeting; eager push |
| tally, twins | counts or difference estimator, prefix collisions |
| patience, pace | idle timeout, minimum rate |
| home (of a key), crowded | first subtree, busiest subtree |
| knock, voucher | request for the members' secret, attestation |
| last words | the final revocations that a refused peer may hand over |
| orphan | unattached revocation |
| an orphan that is paid for | a prepaid revocation: one of whose key the device holds an enrollment |
| mark | revocation marker |
| home (the file) | revocation write-ahead log |
| seal (the file) | folder stamp |
| doubts, a doubted key (on a full or failing disk) | unstored revocations |
| a doubted key, a device in doubt (after a loss) | an unconfirmed key, an unconfirmed device |
| remnant | undecodable record |
| card | signer summary |
| word (on earlier keys) | key history |
| second word | independent witness |
| team word | an agreement with a partial witness, kept by scope |
| note at rest | saved agreements |
| a fall; fallen | a member's revocation; revoked or cut off |

[The glossary](../docs/glossary.md) has today's terms.
