# Power loss and partitions on separate machines

## The test

Killing a process leaves the page cache, so it says nothing about `fsync`. This test ran the 12-site estate on 36 virtual
machines of one core each, three to a site, set up by `tollgate configure`, with TLS and tokens. Round trips between the
continents were 80, 140 and 150 ms. A 37th machine ran `tollgate load` at 200 queries a second for 260 s, abandoning 2% of
its leases. A power loss killed the programs and dropped every write that was not synced.

| at | fault |
| --- | --- |
| 35 s | the site of one cell's leader loses power, for 15 s |
| 75 s | one continent is cut from the other two, for 25 s |
| 110 s | a whole continent loses power, and so all three replicas of its cell |
| 150 s | a leader's clock jumps forward an hour |
| 155 s | that leader's site can hear but not send, for 20 s |
| 190 s, 215 s | each of the other continents loses power |

## The first run collapsed

No promise was broken, but after the first power loss two cells never recovered while the load lasted. Of 52,314 queries,
10,883 were admitted, 16,725 were refused as unreachable, and 24,706 got no decision. Nothing on loopback had shown this.

The leaders were at 100% of their core, and their stacks were in the JDK's elliptic-curve code. A slow spell made the
client open more connections and drop those that timed out. The handshakes filled the node's only event loop. The mesh
then missed its receipts and dialled again, which took more handshakes. The load that kept the node down was its own
recovery.

It was fixed on both sides: native TLS, a loop of its own for the mesh, a cap on handshakes a second, and a client that
batches when it has no free connection. [transport.md](transport.md) and [client.md](client.md) have the details.

## The same test again

With the same trace, machines and schedule, all 52,314 queries were decided: 42,541 admitted, 1,415 refused as congested and
8,358 as unreachable. The audit of 282,967 requests, given the list of outages, found all four promises kept.

A cell whose three replicas all lost power took 25 to 35 s to decide again, nearly all of it cold JVMs starting on one core
under a backlog of retries. That is as long as the default lease, so holders gave up 2,848 leases, as they must.

It was run a third time on commit 534c3ce, after the speed work, with 12 workers added: 47,040 admitted, 5,165 refused as
unreachable, none undecided, and all four promises kept.

## Does the test see a missing sync?

One continent's nodes were started with `fsync` and `fdatasync` replaced by functions that do nothing, and lost power under
load. Their cell had not answered again when the run ended, over a minute later, and the audit reported its history as
unreadable. With real syncs the same fault had cost 35 s and no record. The nodes' logs from this run were not kept, so
which file was damaged is not known.

## Summary of the first release's runs

The 12-site estate ran on 45 virtual machines of one core each, from a `configure` kit with `--workers 12`. Round trips
between the continents were 80 to 150 ms. The nodes were started by `tollgate node`, so the `ssh` loop and the systemd
unit of the manual have not been tried. A power loss dropped every write that was not synced.

| load | faults | result of one run |
| --- | --- | --- |
| `load --execute`, 2,000 queries a minute for 75 s | A leader's site loses power for 15 s. | All 2,558 queries decided, the slowest in 4.9 s. No lease lost. On the workers, 277 queries failed with the site. |
| `load --abandon-percent 2`, 200 a second for 260 s | The same; a continent cut off; a leader's site unable to send; a clock moved an hour; each continent in turn loses power, with all three replicas of its cell. | All 52,314 queries decided. A whole cell took 20 to 35 s to come back, so its holders gave up 2,549 leases. |

Two more runs used 12 machines of two cores, each with a site's agent and any replica, and no workers.

| load | faults | result of one run |
| --- | --- | --- |
| `load --abandon-percent 2`, 200 a second for 270 s | A rolling upgrade from d99493d to d43ce8a, and then the faults of the second run, but for the clock. | All 54,036 queries decided, the slowest in 15 s. A whole cell was back 8 to 10 s after its power was. No lease lost. |
| the same for 265 s, at 46d2cea | Those faults with no upgrade. The leader's site was unable to hear. | All 53,305 queries decided, the slowest in 22 s. Holders gave up 217 leases. |

`tollgate audit`, given the outages, found all four promises kept in all four.
