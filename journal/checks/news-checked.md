# An independent check of resuming, later enrollments, bulletins and the fleet view

It used real daemons, with strace for failing disks and a preload for wrong clocks. Only bug 1521 and the cut meetings were played in the library.

## What broke

- [1520](../bugs/bug-1520-a-coordinators-daemon-signs-no-bulletin.md): a coordinator's daemon hardly ever signed.
- [1521](../bugs/bug-1521-a-full-subtree-silences-a-rebooted-coordinator.md): one thief could silence every rebooted coordinator.
- [1522](../bugs/bug-1522-an-orderly-stop-left-an-outdated-note.md): a yes for a revoked key after an orderly restart.
- [1523](../bugs/bug-1523-the-fleet-view-makes-up-damage.md): a look at the fleet stopped a sound store's answers.

## What held

| tried | result |
| --- | --- |
| A request carries a revoked key's chain to a killed and resumed depot. Its witness had the revocation as an orphan, in a notice, or only in memory | No, no, and `enrolled_since`. Without the revocation, yes |
| Both folders are restored in place, note and all | It refuses, also after meeting the thief |
| The setting is turned on, off and on | The device stays confirmed |
| It is turned on as the store is wiped | The revocation moves along |
| A restored coordinator meets only the thief. Another has every write fail as the revocation comes | Neither signs until it can list the thief |
| A rebooted coordinator's meeting with a witness of 96 revocations is cut at 60 moments | No bulletin clears one of them |
| A coordinator's clock is out by +5, −5, −57 and +90 years, and then right | No refusal, and a right bulletin at once |
| A `reach` file is put into an older store, which revokes another key | It claims nobody |
| Markup and escapes in a scope or a nickname | Refused at the door. The fleet's page sets no HTML (read, not run) |
| The README and the field guide of 0.1.0, 218 commands | All do what they say |
| A root's key is in an agent that asks, and nobody answers | One prompt. The daemon meets, answers and stops. The changelog now warns of it |

Left as they are: if the setting is changed or removed *and* the store is lost, the former folder is not read, and its revocations are forgotten. To find it would take one more file, so the manual says when to change it.
That is now [bug 1580](../bugs/bug-1580-a-moved-second-copy-and-a-lost-store.md). A `~` in the path was not expanded, and has [since](checks-checked.md) become an error. A clock before 1970, which Linux does not allow, makes the HTTP library panic.

## The note that no disk lets go

Every change fails, a revocation comes, the daemon is killed, the disks heal: the next start says yes. Without the setting it would refuse until any witness had met it.
The two histories are this one, and a kill at rest with no meeting. Their disks are the same, and the second must answer. The device had acknowledged nothing: its peer's meeting ended as cut, and listed it as not reached.
Refusing to meet while the note is stuck would give the same yes, and with no kill. So it is limit A.

## Second opinions

| | simpler | verdict |
| --- | --- | --- |
| the note's file | Put it in a seal | Keep. A removal needs no room and no sync, and a seal's renewal needs both |
| the `reach` file | Keep it in memory | Keep. No answer rests on it, and any damage claims less |
| the build in feature bits 12 to 31 | A message | Keep, while it is only shown. It is the peer's own claim. It leaves 12 bits for features, so spend the last on "more follow" |

## The fault checks with bulletins on

The history checker and the strict check now leave `bulletin_every` at its default, which also lets 0.1.0 read their settings again. No test was removed, and these parts changed:

| part | what differs | why |
| --- | --- | --- |
| `judge/rules`, `judge/facts` | A bulletin needs no request. It must be a root's or a coordinator's, and dated while that ran | Nobody asks for one |
| `record/daemon` | After each page of arrivals it reads the new bulletins, but not on a damaged disk | Wipes took all copies of one before anybody had read it. An allowance for unread facts was tried first, and let an invented fact of `test_doctored` through |
| `judge/ending` | A bulletin that is dated in the ending may be missing from some. Equal sets must still have equal digests | The last meeting may confirm its signer |
| the strict check's B15 | A device's own bulletin is not owed if the recorder destroyed its only copy | In `one-branch` it was signed 0.2 s after its signer's last meeting, and before the wipe |
| the strict check's ending | One more round of meetings, with no questions, if a bulletin was signed in the last | The same race |

At `d73ee2c6`, after the four fixes, nothing was violated: the history checker on ten devices with disks that fill (90 s) and beside 0.1.0 (75 s), and the strict check with every scene and a fleet (60 s).
Those were development builds. A run has one bulletin for each coordinator, and neither judge can tell which keys it lists.
