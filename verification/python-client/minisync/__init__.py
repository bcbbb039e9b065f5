"""A second implementation of meetsync, written from docs/protocol.md and docs/trust.md alone."""
