# The console says what is so

Tried as a new user would, at a phone's size, the console did its tasks, but said several untrue things. Each came from a guess where the device could have been asked. The tests are in `telling-truly.test.js`.

| what it said | the cause | now | not chosen |
| --- | --- | --- | --- |
| A cut-off device was rescued, because another had its label. One with no label never was | It matched labels | A device is rescued if a trusted key of the team proves it as an earlier key. One function serves the list and the count | Asking for each cut-off key's later keys reads up to 131,072 facts each time. So a device that is rescued into another team stays listed |
| Of four revocations, three | A cap of three | Up to 32, and as many codes as they need | |
| "Can answer", while `check` refused about a new member | It asked only about the roster | It asks about each member, but only while the status says that some question is refused | Asking always would make `status` cost what 24 rosters hold |
| Tell the stolen admin of a theft | It listed the first chain | Only trusted keys | |
| "That did not go through", of a roster that was signed | A lost answer counted as a failure | It looks a roster or a revocation up. Of anything else it says that it does not know | Sending it again would sign twice |
| "Fresh", of a frozen daemon | A call can stay open for ever | Beside a slow call it fetches its icon every 5 s, and gives up if that fails | A time limit on each call would cut a long signing short |

The first version left its new route out of the console's gate, and over a dozen of the older tests caught that.
