# AC9. A waiting query is admitted with half of a whole resource

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 3.** resources.md (C16): no part holds a fraction of a resource in `whole_resources`.

**Steps.** A query for 0.5 GPUs waits. Add `gpus` to `whole_resources`, and free the GPUs. **Got** `admit` with `gpus: 0.5`, under the new topology.

2 of 2 runs, and once by hand. Control (it comes after the edit): 400.

**Cause.** `Estate.checkResources` runs only on arrival, and `NamedAmounts.stepsOf` lets the fraction pass. **Cure.** Reject it as `never_fits` when it is planned again, as for a removed resource.
