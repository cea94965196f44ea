# KJ10. On Kubernetes 1.34.0 a stopped Job never runs again and holds room

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

The manual says that only 1.34.3 has been tried, hence the rank. It names no lowest version, and the controller checks none.

- **Steps** (`requeued.py`, with `KUBE_PROGRAMS` set to conda-forge's 1.34.0). Cancel a running Job's query.
- **Expected** (KU7): it is queued and runs again. **Got:** it was admitted again, and 100 s later no pod ran, while its lease was being renewed.
- **Repeats.** 2 of 2. The same steps hold on 1.34.3, so the script exits with 0 there.
- **Cause.** Kubernetes' issue 134521: the API server refuses the new `startTime` of a resumed Job, so `Suspended` stays true. `Jobs.runningSince` is then null, and `JobKeeper.run` waits with no limit. The range of versions is from that issue's fixes.
- **Cure.** State the lowest versions, and give an admission back, with an event, if Kubernetes has not noted the resume in time.
