"""Drills that need real power losses. See checker/README.md."""
