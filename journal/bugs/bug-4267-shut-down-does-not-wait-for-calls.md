# Bug 4267: `open` just after `shut_down` can find the folder in use

Status: open (cost). In an app, `shut_down` does not wait for calls that other threads are still making. An `open` right after it can then find the folder in use. Try again once those calls have returned.

**Found by** an independent check of the clients. **Open.**

A call on another thread holds the device until it returns, and `shut_down` does not wait for it. Nothing is lost, and a later `open` works. No fix was tried: a call may be waiting in the app's key store, or be the caller of `shut_down`, so a plain wait can hang.

The marked test is `test_the_folder_is_free_after_a_shut_down_beside_another_call`.
