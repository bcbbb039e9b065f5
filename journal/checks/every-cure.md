# Every refusal's cure is tried

Promise 12 says that each refusal gives a cure that works. No test tried them all, and four of the fourteen reasons were named in no test of real processes.

`test_cures.py` brings about each reason on a whole and on a partial device, checks that the message names the cure, does just that, and asks again. It takes the list of reasons from `openapi.json`, so a new one cannot be left out. A whole device never refuses as `not_kept`, so there it checks the answer.

It found no bug. It tries one cause and one cure for each reason, where some messages name several. The cures that are known to fail have marked tests of their own, such as bugs 2602 and 1341.
