# AX5. A new max_run_s lets Trino statements outlive their leases

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

- **Rank:** 2.
- **Promise:** the router refuses a statement that could outlive its lease (trino.md, T23).
- **Steps:** run any statement. Give its tenant `max_run_s: 20`. Within a minute, start a long statement, and kill the router.
- **Expected:** a refusal. **Got:** it is admitted with 20 s of lease, and still runs, with nothing reserved, 10 s after that has expired. Only Trino's 4 hours or the next router stops it.
- **Repeats:** 2 of 2, one of them by hand. A minute after the change, the statement is refused.
- **Cause:** `ClientLeases.capacities` keeps the topology for a minute, and `Router.follow` checks only that the admitted lease is not zero.
- **Cure to try:** hold the admitted lease's own length against `RunLimit`, and cancel it if it is too short. Take care with an archive's grace, which also shortens `remaining_s`.
- **Script:** `trino_stale_max_run.py`
