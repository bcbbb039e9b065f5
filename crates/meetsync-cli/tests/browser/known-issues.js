// Marks the test of a bug that is still open. See docs/testing.md.

import assert from "node:assert/strict";
import { test } from "node:test";

// Stands in for `test`. The test runs, and must fail with `reason` in its message. Anything else fails it.
export const knownIssue = (bug, reason) => (name, body) =>
  test(`${name} (expected to fail, by bug ${bug})`, async (context) => {
    try {
      await body(context);
    } catch (failure) {
      if (failure.message.includes(reason)) return;
      throw failure;
    }
    assert.fail(`it passes: if bug ${bug} is fixed, take the mark off`);
  });
