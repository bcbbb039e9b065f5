# Bug 11009: the iroh example hung when over about 320 records arrived in one sync

Status: fixed.

**Found by** an independent check of the connectors. A teammate that started empty got none of 500 records, took no further input, and did not stop.

**Cause.** The task that printed the records took one event, and then asked the document for its entries. The document was waiting for room in that same subscription.

**Fix.** A task of its own takes the events, and only wakes the printer.

**Test.** `test_a_newcomer_gets_a_backlog_of_records`.
