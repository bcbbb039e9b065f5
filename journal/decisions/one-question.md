# One function asks every question that rests on facts

A person reads a question for seconds or minutes, while the daemon goes on meeting. Five commands looked again after the answer, each in a way of its own, and four did not ([bug 11400](../bugs/bug-11400-revoke-signs-although-its-preview-has-changed.md)). One looked again and compared only a part ([bug 11401](../bugs/bug-11401-join-leaves-a-new-subkey-trusted.md)).

| option | why not, or why |
| --- | --- |
| Fail if anything has changed | A thief who signs a fact every second would stop its own revocation. |
| A `basis` for a revocation, which the library checks under the lock of the commit | It would close the last milliseconds too. But a preview reads up to 40,000 facts, which the commit of a revocation must not wait for, and a thief could again stop it. |
| Ask anew only if the consequences are worse | Every kind of consequence would need an order, and a wrong one signs what was not shown. Asking anew when they differ costs a rare needless question. |
| **Work it out again, and ask anew if it differs** | Chosen. The command gives `questions::agree` one closure that makes the plan and its text, so the two cannot drift apart. |

For a revocation the comparison leaves out the counts of facts and subkeys, which grow all the time, and the person is asked anew only once. A further change is printed, and the keys that she has agreed to are revoked. Whatever grants or erases is asked until it stands.

Handovers and roster conflicts keep their `basis`, which is stricter. Questions whose text depends on no fact, such as that of `compact`, need no second look. The options were compared on paper, and none was measured.
