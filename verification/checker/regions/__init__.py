"""Records networks of several regions, with partial devices and large backlogs, and judges their answers."""
