"""The checks that stand outside the crates. This file lets `python3 -m verification.checker` find its package."""
