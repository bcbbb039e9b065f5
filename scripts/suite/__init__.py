"""Runs every build, check and test of the project from one queue. `scripts/test` starts it."""
