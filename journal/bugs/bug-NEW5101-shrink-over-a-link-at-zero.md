# NEW5101. A query cannot shrink once its link's rate is lowered to 0

Status: open

Rank 3: a small broken promise. It was found by a tester that was a model, on real processes of 0.7.0.

**The promise.** "A shrink is admitted at any price, even if capacities or limits have been lowered" (api.md). After a change of topology, running queries "can still shrink" (topology-changes.md).
`Amendment` says that a link whose rate is set to 0 "is not closed, but lowered". One could also read such a link as "unavailable", which api.md excepts. Then the manual should say so.

**To repeat it.** The script beside this page does it.

1. Admit a query that reads 100 GB at `a`, and computes with 80 cores at `b`.
2. Set `gbps: 0` on the link, to keep new work off it. The query keeps its reservation.
3. Replace the query with one of 50 GB and 40 cores.

The answer is `never_fits`: "No site that takes work is linked to the inputs". So the query cannot give back the cores or the bandwidth, short of ending. With the link at 1 kbit/s (`CONTROL=1`), the shrink is admitted.

**Cause.** `FlowNetwork.links` leaves every link with no capacity out of the graph, once for each topology. `ShrinkPlanner` offers the old query's room, but the search never sees that link.
A draining site has a way round this, in `takesWork`. Links have none.

**A cure to try.** Keep in the graph each link that the topology still lists between sites that are not retired, and let the room say that it has nothing free. `never_fits` must then still be proved for other queries.
