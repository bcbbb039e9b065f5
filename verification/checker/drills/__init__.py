"""Drills that need real power losses. See verification/checker/README.md."""
