# Bug 8102: filling the list of crowds made old stores look damaged

Status: fixed

**Found by** seven tests of `frozen` in the library's suite. [Announcing around the crowds](../decisions/around-crowds.md) bred it, and no release had it.

A store whose manifest had no list of crowds filled one when its index was opened, by looking up its recently revoked keys. Some stores of earlier formats then failed with "a fact names one that the index lacks", probably since their tables still awaited conversion. The reads also kept a conversion in very short runs from ending.

The list is only a hint, so the filling was removed. Such a store begins with an empty list.
