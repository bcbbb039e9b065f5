//! A grow-only store of signed trust facts that devices sync when they meet.
