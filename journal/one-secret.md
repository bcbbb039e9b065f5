# One secret for a device
