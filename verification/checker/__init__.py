"""Records what clients of real devices send and get back under faults, and holds that against the promises."""
