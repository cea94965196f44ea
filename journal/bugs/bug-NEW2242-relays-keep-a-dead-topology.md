# NEW2242. Relays keep the link rates of a restored cell that was then fenced

Status: fixed

Found by a model's reading, as what [NEW2021](bug-NEW2021-agents-keep-a-dead-topology.md)'s fix leaves. A relay that carries a read while the restored cell believes itself alone takes up its version, which has jumped.
The standing cell's later versions are lower, so the relays ignore changes to links until all of them have been stopped together.

**Cause.** `Topologies` and `LinkRates` take only a higher version.

**Fix.** Relays rank a version first by the cell that stands behind it, and only then by its number. That cell is the version's author, or a successor that has answered with it. So the successor's topology
holds from the fence on, even before its first change. The same mends a version that an ordinary lost cell made and told to no other cell.

| option | why not |
| --- | --- |
| A successor's versions pass any that a restore could make | Every cluster would have versions of 13 digits after a fence, and the dead rates would last until the next change. |
| The answer that was asked for last wins | A cell that is cut off would bring an old rate back, again and again. |

**Tests.** `TopologiesTest`. It replaces the expected failure in `AmendmentTest`, which insisted on the first option. On real processes, a relay kept 400 Mbit/s without the fix, and took up 20 with it.

**Cost.** Relays' reports have one more field, which 0.4.0 skips. Relays now take a fence to be for good, as agents and replicas do. If a whole cluster is put back to before a fence, stop its relays with the other nodes.
