"""Records and judges a fleet whose daemons dial by themselves. It shares no code with the other recorders and judges."""
