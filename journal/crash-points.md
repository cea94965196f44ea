# Crashing the real storage

## The problem

The simulation stops above Ratis and the disk, and the fault tests kill at random moments. So nothing checked the order of the writes to the log, the checkpoints, the seal and the roster.
Commit a727598 had tests that crash real replicas between durable steps, but it had no seal and no roster.

## How they work

`CrashPointsTest` crashes real replicas between their writes. It needs Linux and `gcc`.

```sh
./mvnw test -Dquick -pl runtime/replica -am -Dtest=CrashPointsTest -Dsurefire.failIfNoSpecifiedTests=false  # a sample, as in CI
```

It plays a scene under load: a founding, a restart, a start without the volume, the sealing of segments and merging of their index, a migration, archiving, a growth, a checkpoint, a refill, a move or a restore. A preloaded library reports each sync,
rename, link, truncation, deletion and new folder, so the product has no hooks. Each such step before which a crash would leave something new is a crash point, up to the
sixth of one kind. For each point, a new cell plays the scene again, and crashes in one of three ways:

| crash | what is left |
| --- | --- |
| `KILL` | all that the replica has written |
| `POWER_LOSS` | only the bytes and names that it has synced |
| `BLACKOUT` | the same, at every replica at once |

The cell must then recover by itself, with every acknowledged decision. No folder may lose its seal or forget a start, and a folder that its replica has left must lose its seal.
The cell is then cut in two in every way, and each time only the majority may decide. The sample also plants four faults, which these checks must catch.

| option | meaning |
| --- | --- |
| `-Dcrash.scenes=REFILL`, `-Dcrash.steps=KILL.*rename` | Patterns that pick scenes, and points within them. All of them take hours. |
| `-Dcrash.seed=2` | Another sample |
| `-Dcrash.cuts=4` | Only that many cuts, those around the crashed replica first |
| `-Dcrash.jobs=8` | Cells side by side |

## A seal cannot be copied

A trial keeps an image of what a crash would leave, and writes it back as new files. The seal exists to tell such a copy from the folder, so every crashed replica would come back unsealed, and every blackout would end in a wait.

| option | verdict |
| --- | --- |
| Crash the folder in place | The process runs on after its crash point, and changes the pins. Stopping that needs a hook on every write. Not built. |
| Have the preloaded library answer `stat` with the old inodes and times | The most faithful, but it depends on which of several calls the JDK and the C library use. Not built. |
| **Rewrite the copy's seal, if it held on the original** | Built, as `SealGraft`, with the product's own digests. It takes the worse case: a pin with an unsynced change breaks the seal. |

## A cell's answers are not enough

A cell goes on with one folder that has lost its seal or its roster, so the old checks would pass such a bug. `FolderWatch` reads both files at each of their syncs.

My first planted fault, disks that ignore every sync, no longer showed a lost decision: the seals broke, and the cell rightly refused to serve. The plant for lost decisions is now a cell that goes on answering after its disks have stopped.
Two more plants ignore the syncs of the pins and of the roster.

The old tests passed over `scratch/`, as a start deletes it unread. That is no longer so, and the first bug was there.

## What they found

- [NEW410](bugs/bug-NEW410-crash-taken-for-a-downgrade.md): a crash during a start was taken for a downgrade.
- [NEW411](bugs/bug-NEW411-newcomer-stops-after-an-install.md): a newcomer stopped after an install.

## What they do not cover

A plain write is no step, so a crash keeps all of a file's unsynced bytes or none. `InspectionTest` and the fault test `disks` tear records. No scene has a repair, an override, or records that are set aside.

## Runs

All were on four cores of a machine with a load average of 35 to 120, after both fixes.

| what | result |
| --- | --- |
| CI's sample, beside the module's other tests | 13 points passed, and the three plants were caught, in 128 s |
| Every point of the founding, the restart and the start without the volume, with no cuts | 320 passed and one was not reached, in 334 s |
| The first two of each step of checkpoints and [segments](segments.md) in the scenes that seal and migrate them, with no cuts | 57 passed and one was not reached |
| A bug planted in `Seal`: a renewal changes the pin that the synced seal names | 2 of 6 points of the restart failed |
| A bug planted in `Folders.publish`: no sync before the rename | Five first writes of the restart passed, and four blackouts of the start without the volume failed. So the sample now also has two late points of the restart, which fail too. |
| 252 points of five scenes with five replicas, eight cells at once, beside another test run | **Stopped** after 26 passed and 3 failed. |

The three failures were waits of a minute for a leader, two of them before any crash. The load average had reached 240, the 40 replicas got 0.7 of a core, and a poll had passed its 3 s deadline. I take the cause to be that, but have not proved it.
With three cells at once, the same three points passed. Most points of the scenes with five replicas have therefore not been run on this code.
