# Bug 4303: audits whose callers had gone held up a revocation

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

Each audit waited for its turn on one of the daemon's 512 threads. After 1,000 abandoned ones, a revocation got no answer in a minute. They now wait without a thread, and so do compactions, which had the same mistake.

Test: `test_waiting_jobs.py`. It costs nothing.
