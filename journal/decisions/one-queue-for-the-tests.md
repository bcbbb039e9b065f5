# One queue for all builds, checks and tests

## The problem

`.ci/run` took 1,372 s on 32 cores. It ran rustfmt, clippy and the lints, then the build, then two pairs of suites, each step after the last. Each suite ended with a few long tests on otherwise idle cores. One process test took 412 s, for five independent searches.

## The limit

A whole run takes 250 to 270 CPU-minutes, by the times that the queue records. So 32 cores cannot do it in under 8 minutes.

| part | CPU-minutes |
| --- | --- |
| the workspace's build | 60 |
| the library's three large suites | 56 |
| the process tests | 39 |
| the simulator | 28 |
| the bindings' own build | 20 |
| clippy and the other checks | 19 |
| the previous release's build | 6 |

## The options

| option | outcome |
| --- | --- |
| Keep `cargo-nextest`, and run the suites side by side | Not built. It starts only when every test program is built, and cannot share places with the Python and browser tests |
| **One queue that starts each test itself** | Chosen. A test starts when cargo reports its program. It needs no tool beyond Python |
| Weigh each job by its recorded use of the processor | Not built. Niceness does the same with no figures to keep true |
| Build `syn` unoptimised, and dependencies without line tables | Rejected. In three alternating pairs on an idle machine the build took 140, 146 and 135 s, against 146, 151 and 143 s. That is 4%, for worse backtraces |
| Test the bindings with the workspace's own library | Rejected. It saves 20 CPU-minutes, but that library has features that an app does not get |

Tests of real processes have real deadlines. They get the highest priority and 24 places, so that saturated cores do not make them fail by chance. Nothing is retried, and no test was dropped or loosened. The five searches are now five tests.

## What we guessed wrong

- At first all builds had one priority. The bindings' and the previous release's builds then held up the main one, for which nearly every test waits. It now has a priority of its own.
- Moving the Python client broke a relative path in the Bluetooth tests' requirements. Only a whole run showed that.

## Results

The first two whole runs shared the machine with other builds, at a load of 100 to 180. They took 984 and 859 s. No test failed by chance in either: each failure had a cause in the code or in a judge.

On an otherwise idle machine of 32 cores, a fresh clone then took **667 s** for 4,165 jobs and 277 CPU-minutes. That is one run, with the system's packages already installed and the crates already downloaded. The main build ended after 308 s. The last jobs were the bindings' tests, whose own build ended after 495 s.
