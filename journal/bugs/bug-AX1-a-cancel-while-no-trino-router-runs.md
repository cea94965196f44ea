# AX1. A cancel while no Trino router runs strands the room for hours

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

- **Rank:** 2.
- **Promise:** "If a query ends while no router runs, it keeps its capacity until a router starts or `lease_s` has passed" (trino.md, T10).
- **Steps:** run a statement of 40 cores. Kill the router and the coordinator. Run `tollgate cancel ID` to get the room back. Start both again.
- **Expected:** the room is free after `start_timeout_s`, as it is with no cancel. **Got:** 105 s later the 40 cores are still reserved, no list shows a lease, and a query of 60 is refused. By api.md, that lasts until the lease of 15,300 s would have run out. A cancel under the name `trino` frees it at once, but the command had said only "The lease has ended: cancelled".
- **Repeats:** 2 of 2, one of them by hand. With no cancel, the room comes back.
- **Cause:** the router's leases now have a holder's name, so another caller's cancel keeps their room. `StrayLeases` finds leases through `ClientLeases.running` (`state=running`), which leaves out those that have ended and keep their room.
- **Cure to try:** list ended queries that keep room, and have the router end its own under its name. By reading, the same happens if Trino has only dropped the query from its history, or if the router's release of a cancelled lease gets no answer.
- **Script:** `trino_cancel_strands.py`
