# Checks

Each entry records a check of the system, of a fix or of a test, mostly by someone who did not write it.

## Trust and facts

| entry | its subject |
| --- | --- |
| [news-checked](news-checked.md) | An independent check of resuming, later enrollments, bulletins and the fleet view |
| [checks-checked](checks-checked.md) | An independent check of the fixes and the judges that the last checks changed |

## The meeting

| entry | its subject |
| --- | --- |
| [layout-tried](layout-tried.md) | A newcomer follows a revocation with the architecture page alone |
| [meeting-speed-checked](meeting-speed-checked.md) | An independent check of the pipeline, the early reading, bursts and the larger windows |

## The store, and what a device costs

| entry | its subject |
| --- | --- |
| [durability-checked](durability-checked.md) | An independent check of group commit and the bulk path, with many callers at once |
| [speed-against-0.1.0](speed-against-0.1.0.md) | Every run against the last release: most rows gained, and most targets are missed |

## Tools for people

| entry | its subject |
| --- | --- |
| [check-of-the-tools](check-of-the-tools.md) | An independent check of one secret, roster edits, handovers and the deputy: what held, and what broke |
| [their independent check](partial-check.md) | One wrong yes, what a thief can fill of a phone, and new and partial devices in the history checker |
| [a check of the last fixes](check-of-the-last-fixes.md) | The last changes of rule and of the judges, tried by someone else; bug 1341 is no limit |
| [plain-use-checked](plain-use-checked.md) | An independent check of the meeting's new rules, the daemon, and what people type |
| [check-of-the-radio](check-of-the-radio.md) | An independent check of the radio's budget, of crowds, and of the home standing in for the second copy |
| [three-days](three-days.md) | Where three new users stumbled, and what was changed |
| [cold-read](cold-read.md) | Where a new developer stumbled, and what was changed |

## How it is tested

| entry | its subject |
| --- | --- |
| [attacks](attacks.md) | What got in when each design was attacked, and what held |
| [replaced-tests](replaced-tests.md) | Which fault tests were replaced, why, and what the independent check said |
| [check-of-the-caches](check-of-the-caches.md) | An independent check of the caches, the digest of the revoked keys and the cheaper start |
| [home-check](home-check.md) | An independent check of the home and the migration on real processes: no yes unless every copy was lost, and four ways to stop a device |
| [home-tests](home-tests.md) | The tests of the spare keep their sizes and shrink the home. They found twelve faults in it |
| [restated-tests-checked](restated-tests-checked.md) | What an independent check of the restated tests restored, and which weaker outcomes it accepted |
| [changed-judges-checked](changed-judges-checked.md) | An independent check of the later changes to judges and fault tests: what stood, what was narrowed, and what was taken back |
| [three-alarms-of-the-checker](three-alarms-of-the-checker.md) | An independent check traces three alarms of the history checker, mends its rules, and runs it again |
| [last-check-of-0.2.0](last-check-of-0.2.0.md) | An independent check of `215e0d4c` against the promises, with a second judge, and what no record shows |
| [partial-handovers](partial-handovers.md) | An independent check of handovers among new and partial devices, with floods, full disks, kills and peers of 0.1.0 |
| [failing-seeds](failing-seeds.md) | Fifteen seeds traced, the rules of the judge that they changed, and scenes for six planted bugs |
| [the-last-100000-seeds](the-last-100000-seeds.md) | The long run of the simulator on the frozen code, and the cause of each failure |
| [release checks](release-checks.md) | Three ways to install, stores of three earlier programs, the manual followed, and all 105 planted bugs |
| [met-and-missed](met-and-missed.md) | Each requirement of six redesigns: the test that shows it, or why it is missed |
| [jobs-and-tests-check.md](jobs-and-tests-check.md) | An independent check of the whole-store jobs, and of the tests that changed |
| [earlier-promise-checks.md](earlier-promise-checks.md) | Every earlier run against the promises |
| [the-fleets-61-alarms](the-fleets-61-alarms.md) | Which violations among 40,000 devices were the lab's, and which the product's |

## Fixing the bugs of 0.2.0

| entry | its subject |
| --- | --- |
| [fixing-0.2.0](fixing-0.2.0.md) | Fixing the bugs of 0.2.0: the count and the cost |
| [every-cure](every-cure.md) | Every refusal's cure is tried |
| [gaps-check](gaps-check.md) | An independent check of the fixes for lost rosters and full subtrees |
| [second-copy-fixes-checked](second-copy-fixes-checked.md) | The fixes of the second copy, checked |
| [check-of-earlier-keys-and-gaps](check-of-earlier-keys-and-gaps.md) | A check of the fixes to earlier keys, gaps and refused input |
| [check-of-the-radios-news](check-of-the-radios-news.md) | An independent check of the radio's news |
| [gaps-second-check](gaps-second-check.md) | A second independent check of the fixes for lost rosters and full subtrees |
| [witnesses-check](witnesses-check.md) | An independent check of the fixes about witnesses |
| [disputed-members-checked](disputed-members-checked.md) | An independent check of disputed members, and of five changes to the tests |
| [check-of-the-orphans-and-guardians-fixes](check-of-the-orphans-and-guardians-fixes.md) | An independent check of the fixes of bugs 763 and 4250 to 4269 |
| [check-of-the-fixes-for-floods](check-of-the-fixes-for-floods.md) | An independent check of the fixes for floods |
| [check-of-the-handover-and-config-fixes](check-of-the-handover-and-config-fixes.md) | A check of the fixes to handovers, earlier keys and a mistaken config |
| [check-of-the-homes-label](check-of-the-homes-label.md) | An independent check of the home's label |
| [check-of-the-news-in-meetings](check-of-the-news-in-meetings.md) | An independent check of the news in meetings |
| [check-of-the-seeds-fixes](check-of-the-seeds-fixes.md) | A check of the fixes that the seeds led to, and of seven judges |
| [store-fixes-checked](store-fixes-checked.md) | The fixes of the store's losses, checked |
| [check-of-radio-and-crowds](check-of-radio-and-crowds.md) | An independent check of the radio's pieces and of crowds |
| [check-of-the-tools-fixes](check-of-the-tools-fixes.md) | An independent check of the tools' fixes |
| [console-fixes-checked](console-fixes-checked.md) | The fixes to the console and its input, checked |
| [corrections-of-the-briefing-checked](corrections-of-the-briefing-checked.md) | The corrections of the briefing and of input, checked |
| [corrections-of-the-disk-checked](corrections-of-the-disk-checked.md) | An independent check of the corrections for the disk |
| [corrections-of-the-tools-checked](corrections-of-the-tools-checked.md) | The corrections to the tools, checked |
| [failing-disks-check](failing-disks-check.md) | An independent check of the fixes for failing and full disks |
| [handover-fixes-checked](handover-fixes-checked.md) | An independent check of the handover's fixes |
| [a-snapshot-without-an-awaited-roster](a-snapshot-without-an-awaited-roster.md) | A snapshot from a device that awaits a roster adds no yes |
| [check-of-what-crosses](check-of-what-crosses.md) | An independent check of the fixes for what crosses |
| [limits-that-are-no-bugs](limits-that-are-no-bugs.md) | Admitted limits that turned out to be no bugs |

## Ending the wrong answers of 0.2.0

| entry | its subject |
| --- | --- |
| [full-and-restored-disks](full-and-restored-disks.md) | The gap, the ballast and the folders, on real daemons |
| [check-of-the-overtaking](check-of-the-overtaking.md) | The overtaking of backlogs, and fresh seeds |
| [news-and-large-teams-checked](news-and-large-teams-checked.md) | Waking, radios, vouchers, format 16 and large teams |
| [check-of-the-console-and-open-connections](check-of-the-console-and-open-connections.md) | The console, open connections and the tools |
| [check-of-the-heads](check-of-the-heads.md) | The rule for heads, its proof and its message |
| [the-wrong-answers-counted](the-wrong-answers-counted.md) | How many were fixed, moved to the limits, left open and bred |
| [second-reading-of-judges](second-reading-of-judges.md) | Changed tests and judges that had no reader but their authors |
| [third-reading-of-changed-tests](third-reading-of-changed-tests.md) | A further reading of changed tests and judges |
| [five-failing-seeds](five-failing-seeds.md) | Five failing seeds, traced |
| [check-of-the-roster-names-and-accounts](check-of-the-roster-names-and-accounts.md) | The roster names, the gap's marker and the carrier's account |
| [a-months-jobs](a-months-jobs.md) | A month's jobs by the manual alone, and the times of the main calls |
| [check-of-the-faster-meeting](check-of-the-faster-meeting.md) | Runs, tallies and a depot's queue, and five fleets under faults |
| [fourth-reading-of-changed-tests](fourth-reading-of-changed-tests.md) | The judges that those checks changed |
| [check-of-lean-and-the-stream](check-of-lean-and-the-stream.md) | Lean devices against whole twins, cut streams, and kills ahead of a commit |
| [check-of-release-0.3.0](check-of-release-0.3.0.md) | Every promise against records of real daemons and fresh seeds, before the release |
| [all-parts-before-0.4.0](all-parts-before-0.4.0.md) | Every part of `scripts/check-promises` before release 0.4.0, with the cause of each failure |
| [check-of-release-0.4.0](check-of-release-0.4.0.md) | Every part of `scripts/check-promises` for release 0.4.0, each promise against its records, and stores of three earlier releases |
| [check-of-the-unattacked-rules](check-of-the-unattacked-rules.md) | Two changed tests, and rules that nobody had attacked |
| [fifth-reading-of-changed-tests](fifth-reading-of-changed-tests.md) | The tests and judges that lean devices, the stream and the fleet changed |
| [sixth-reading-of-changed-tests](sixth-reading-of-changed-tests.md) | The Bluetooth test, and the judges that the check of release 0.3.0 changed |
| [a-newcomer-reads-the-manual](a-newcomer-reads-the-manual.md) | Five pages and the architecture, tried as a new user would |
| [check-of-the-last-five-rules](check-of-the-last-five-rules.md) | The short sketch, named removals, heads first, and two refusals of partial devices |
| [installing-release-0.3.0](installing-release-0.3.0.md) | The demo, the Debian package and an install from a git URL |
| [repeating-the-real-run](repeating-the-real-run.md) | How often the history checker's short run fails by chance, and why |
| [changed-tests-after-0.3.0](changed-tests-after-0.3.0.md) | The tests, judges and promises that changed after release 0.3.0: three excuses narrowed, and what is still too loose |
| [fixes-after-0.3.0-counted](fixes-after-0.3.0-counted.md) | How many bugs the first fixes after release 0.3.0 ended and bred, and what was not measured |
| [speed-after-0.3.0-counted](speed-after-0.3.0-counted.md) | The same for the work on speed that followed |
| [older-bugs-counted](older-bugs-counted.md) | The same for the older wrong answers and the stalls at the limits |
| [failing-disks-counted](failing-disks-counted.md) | The older cases of failing disks and old data, one by one |
| [changed-tests-of-the-older-bugs](changed-tests-of-the-older-bugs.md) | Second readings of the tests and judges that those fixes changed |
| [changed-tests-before-0.4.0](changed-tests-before-0.4.0.md) | The tests, judges and promises that changed last before release 0.4.0: two excuses narrowed, and one hidden bug |
| [seeds-before-0.4.0](seeds-before-0.4.0.md) | Every fresh seed of the simulator that failed in the last runs before release 0.4.0, with its cause |
| [release-0.4.0-counted](release-0.4.0-counted.md) | How many bugs the last fixes before release 0.4.0 ended, bred and left |
