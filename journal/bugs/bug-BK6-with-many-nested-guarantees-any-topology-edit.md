# BK6. With many nested guarantees, any topology edit stalls the cell

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** Promise D9, within the limits of A8 and A10. It is what is left of NEW2103, which measured 1.7 s at the limit.

- **Steps** (`edit_stalls_a_cell.py`). 18,000 teams, three levels under departments with `max_cores`, have one guaranteed core each. Raise one link's `gbps`.
- **Expected.** Another tenant's queries are decided within 2 s.
- **Got.** They waited 2.7 to 3.9 s at each edit. With 10,000 teams it was 1.7 to 1.9 s. In one run whose edits added or changed all 18,000 guarantees, with weights, they waited 6.0 and 7.5 s, and a lease of 5 s was lost.
- **Repeated** in 6 of 6 edits, in two runs. Control, with the same tenants and no guarantees: 1.2 to 1.6 s.
- **Cause,** from stacks. `AdminHandler.amend` runs `Amendment.edit` on the leader's thread, which builds whole `Estate`s and `TenantTree`s several times. `TopologyManager` then builds another on the thread that applies the log. Nothing is decided or renewed meanwhile.
- **Cure.** Work the amendment and its `Estate` out on another thread, and reuse the parts that have not changed.
