# Bug 2710: a listener that shuts its device down cannot open it again

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

It got `InUse`: "shut down the device that has it". `shut_down` cannot wait for its caller's own thread, whose `Watcher` held the store. It now takes every watcher away from its thread.

`test_a_listener_may_shut_the_device_down_and_open_it_again`, in `test_bindings.py`, shows it. The fix costs nothing.
