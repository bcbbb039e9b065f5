# Bug 46: unknown arguments were ignored

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
`POST /v1/compaction {"dry_run": true}` compacted, and `POST /v1/rosters?version=9` signed another version.

## Cause
A handler refuses unknown fields in what it reads. Nothing looked at the query or the body of an endpoint that reads none.

## Fix
One layer refuses both, by the API's own description of each endpoint, so a new endpoint needs nothing. `{}` and `null` still count as no body.

## Test
`api::an_argument_is_refused_where_the_endpoint_takes_none`, and D38 of `checker/spot_check.py`.

## What it cost
A client that sent such arguments now gets `bad_request`.

## The independent check
A false query and a false body were sent to every endpoint but the events and the metrics. All 118 were refused, and `checker/spot_check.py` held.

## Three more bodies

An independent tester of the clients found that `/v1/summaries`, `/v1/unenrolled` and a revocation's `plan` still took any field, because their types were also those of replies. The first two now have a type of their own, and a plan refuses what it does not know.
`UnknownArguments` in `processes/nothing_unasked/test_guards.py` fails without that. It costs that a plan cannot gain a field without breaking the clients that send it back.

An independent check read the last mend and ran its tests with real processes, and found nothing.
