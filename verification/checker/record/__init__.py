"""The workload: runs devices, loads them, hurts them, and writes down everything. It judges nothing."""
