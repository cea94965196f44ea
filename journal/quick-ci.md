# A quick CI

## The problem

`.ci/run` took 20 minutes on 32 cores, most of which were idle. Reading it showed four waits, one after another:

1. Maven starts a module only when those that it depends on have finished, tests and all. The replica's tests and the simulation
   take minutes, and the tests of `tools/cli` that start clusters came after both.
2. Error Prone ran along the same chain, which is nine modules long.
3. Python, Spark, the upgrade, the browser and Spin began only after all that. Spark's script then cleaned and compiled its modules again.
4. The open bugs' tests came last, with one more build.

## The design

There are three stages, and a failure in one of the first two ends the run.

| stage | runs |
| --- | --- |
| build | the one build of the jars and the archive, and the linters of shell, Python, JavaScript, links and alert rules |
| lint | the formatter, Error Prone and NullAway, in one Maven for each module |
| test | `./mvnw verify` for each module, and the other suites |

The build deploys its jars to a repository under `target/ci`. Each later Maven reads that first and the user's repository second, so it can take one module alone.
The `built` profile turns off all that writes classes or jars. The last suite fails if one was written all the same.

Many tests have time limits, so each suite states the cores that it keeps busy, and starts when they are free. These numbers are estimates, which the summary's
CPU column can correct. On two cores nearly every suite runs alone. The simulation and Spin only compute, and run at low priority.

## Options

All timings are from four cores of a machine that others kept busy, with a load of 40 to 80. They rank the options and are no more than that.

| option | result |
| --- | --- |
| One Maven with more threads | Not tried. Threads don't shorten a chain. |
| `install`, then each module alone | Not tried. Two checkouts would overwrite each other's jars in the user's repository. |
| The goals `surefire:test` and `failsafe:integration-test` in place of `verify` | Not tried. It needs no profile, but would silently miss an execution that a pom adds later. |
| Error Prone within the one build | 353 s and 804 s of CPU, nearly all along the chain, so that more cores gain little. |
| A build without it, then each module's lint side by side (chosen) | The build takes 49 s and 94 s of CPU. The 30 lints take 780 s of CPU together, and the longest 64 s. It compiles twice, but packages once. |
| Starting every suite at once | Not tried. Six clusters, six Spark estates and the unit tests would all start up together. |

A Maven for each module costs about 9 s of CPU, with its test JVM.

## Maven's own JVM

The lint of `runtime/server`, run alternately:

| flags | wall, s | CPU, s |
| --- | --- | --- |
| `-XX:TieredStopAtLevel=1 -XX:+UseSerialGC` (kept) | 37, 34, 34 | 45, 41, 43 |
| the JVM's defaults | 35, 38 | 92, 95 |

The two flags were not timed apart, and the third run with the defaults was cut short. The first flag also shrinks the code cache to 48 MB, which filled four times
in one whole `./mvnw verify`, since each compilation loads Error Prone anew. `.mvn/jvm.config` gives it the usual 240 MB back. That gain was not timed.

## What went wrong

- The first whole run had the clusters of `tools/cli` beside the upgrade, Python and the unit tests. They took about 110 GB together, and with other work on the machine the load reached 350.
  The kernel killed a test's JVM, `HttpTransportTest` lost a connection, and six crash points found no leader within a minute. Those clusters now run with only the simulation and Spin beside them, which gives up the aim of 10 minutes.
- Failsafe takes no notice of `-DskipTests`, so the first version's build ran every `*IT`. A dry run hid that, and the first real run showed it.
- `-Dquick` also disables `ArchiveIT`, so testing with it would have dropped that test in silence. The test stage names the profiles to leave out instead.
- A script's background commands ignore SIGINT, and their children inherit that. Suites start under job control, which also lets the script end each one's whole group.

## Checks

- With JUnit's dry run, and stand-ins for the suites outside Maven, the test stage named the same 277 classes as there are `*Test` and `*IT` files under `src/test/java`.
- A planted null fails its module's lint. A planted failing test, a badly formatted JavaScript file and a shellcheck warning each failed the run, and were named in its summary. So were stand-ins that were killed or missing.
- `.ci/quick` took 69 s for a change to two small modules.

## The whole run

It took 1,251 s on 32 cores, with other work beside its first minutes. That is no quicker than before. The build and the lint took under two minutes, the clusters of `tools/cli` 560 s,
and the other suites the rest. Those clusters keep every core busy, so they must use less CPU before the run can be much shorter.

## Memory

With the Iceberg trial beside the Spark trial, CI took about 103 GB. Other programs took the rest of 125, the machine froze for 20 s, and the kernel killed the simulation.
The upgrade check and the Spark trial both lost leases. The Iceberg trial now waits for the Spark trial's cores.

## Starved clusters

A commit that passed here in 1,623 s failed in 2,663 s when the virtual machine's host was busy. The upgrade check's cluster, still all of the old release, admitted nothing in its first 35 s:
its event loops stalled for 2 to 5 s, and its leaders kept resigning. Seven Spark estates had started beside it. `TopologyIT` had 57 queries with no decision, and its logs were lost, so there the same cause is a guess.

No test's limit or load was changed. The run now asks less of the machine:

| change | gain |
| --- | --- |
| Nodes use only the first compiler, with small heaps and no huge pages | `TopologyIT` on three cores: 559 s of CPU against 767, one run each |
| Such nodes skip their rehearsal | not timed |
| Four clusters of `tools/cli` at once, not six | not timed by itself |
| Two parts of the Spark trial at once, not seven | about 18 GB, by estimate, against 65 |
| Unit tests start only when the clusters have ended | not timed by itself |

With all but the second, the 71 tests of `tools/cli`'s clusters passed beside other work, at a load of 300 and with a fifth of the CPU stolen by the host.
The run is longer, and it no longer starts a local cluster with the options that `up` picks for a large machine. `./mvnw verify`, `demo`, `faults` and `bench` still do.

Linux shares the CPU between sessions first, and each node of a local cluster has a session of its own. So on a full machine all the tests' clients together get one node's share. That is read from the scheduler's settings, and not measured.

That run under stress also found two races in tests. `AppendGateTest` sent its append before the election had begun to wait for votes, by reading, so it now waits for that.
A test of `run` required the kernel's SIGHUP where the watchdog's SIGTERM had come first. Two of the simulation's tests ran out of their 15 minutes at nice 15, so they now run at nice 10.
