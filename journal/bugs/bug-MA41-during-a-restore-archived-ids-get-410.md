# MA41. During a restore, archived IDs get 410 and 'Use a new ID'

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

Between the fence and the command's end, every ID gets 410, which the API page says to answer with a new ID. A client that does so runs a completed query again. Old replicas that come back answer 410 for archived IDs too.

**Where it was admitted.** `docs/restore.md` (What clients get), `journal/bugs/bug-NEW723-replaced-replica-says-ready.md`

**The code.** Code read. `tools/cli/src/main/java/dev/tollgate/cli/RestoreCommand.java:167-173` fences first, and adds the heir later.

**It takes** a restore, above all an interrupted one.

**A cure to try.** Let the fence say that a restore follows, and answer 503 for that cell's IDs.

## On real processes

- **Rank 2.** Manual: `docs/restore.md` warns of it, but `docs/api.md` and the answer itself say the opposite.
- **Steps** (`false_410.py`). Keep resubmitting a completed, archived query while its cell is restored.
- **Got:** for 0.9 and 3.6 s, on a busy machine, 410 with "The cell eu is fenced. Use a new ID", and then the old record. One slow client missed the gap.
- **Cause.** `RestoreCommand.restore` fences first, and adds the heir later.
- **Cure.** Let the fence say that a restore follows, and answer 503.
