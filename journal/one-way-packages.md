# Raft's packages, and a command line that imports no tests

Neither change alters any behaviour. The help of every command is the same, byte for byte.

## `replica/raft`

**Problem.** One package had 86 classes. A reader who looked for elections met Ratis's adapters and the checks of ledgers in the same list, and any class could use any other.

**What we did.** We took the graph of which class names which, and grouped the classes by job. Each package uses only those above it in this table, and `RaftLayersTest` holds that.

| package | job | classes |
| --- | --- | --- |
| `peers` | who the replicas are, and their polls | 12 |
| `ratis` | adapters to Ratis | 19 |
| `machine` | applying the log, and checkpoints | 8 |
| `agreement` | comparing ledgers and stored events | 5 |
| `membership` | growth, and swaps with standbys | 4 |
| `recovery` | the restart rule, and repair | 9 |
| `health` | sick disks and starved processors | 8 |
| `elections` | standing, stepping down, handing over | 4 |
| `replication` | entries from the leader to a follower | 11 |
| `raft` itself | putting the parts together, and the filters on Ratis's calls | 9 |

Three cycles stood in the way. `Consensus.Listener` became `ConsensusListener`, and `LedgerCheck.Report` became `LedgerReport`. The appenders now know the outbound filter only as `Followers`.
Polls carry their fields by name and no class's name, so the bytes are the same. Logs show only a class's short name.

**The cost.** 65 classes are public, where 9 were. Java has no visibility between a package and the world.

**What lost.** Three packages, for elections, recovery and adapters, leave most classes with no home. A package for the filters and `StandIn` would have made most of `Participant`'s fields public, so they stay beside it.

## `tools/cli` and `testing/`

**Problem.** 18 files of `tools/cli` imported `testing/`. Among them were `audit`, `fence` and the options of every client command, which operators run in production.

| option | verdict |
| --- | --- |
| One command, such as `tollgate test demo` | It changes documented commands, and moves no import. |
| A new module that assembles both | Scripts run `tools/cli/target/lib/tollgate.jar`, so that path must stay. |
| The testbed brings its commands as a service | Chosen. |

`demo`, `up`, `down`, `restart`, `wan`, `emulator`, `load`, `bench`, `faults` and `simulate` are in `testing/testbed`. What both sides need is in `tools/console`.
Its interface `Testbed` also has the steps that `cell` and `fence` take on a local cluster.

`tools/cli` depends on the testbed only at run time, so an import does not compile. `NoRigInProductionTest` checks the same for every module, and catches a planted import.
The tests of `tools/cli` still use the testbed, and the release archive still holds it, since `demo` and `up` are documented.
