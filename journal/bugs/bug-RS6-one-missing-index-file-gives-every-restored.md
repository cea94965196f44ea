# RS6. One missing index file gives every restored ID 503

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

- **Rank:** 2.
- **Promise:** if "a file of the history is missing from the archive, the command names it, and changes nothing" (restore.md). If an archive loses something, "the lost IDs get 503" (guarantees.md).
- **Steps:** archive one full segment. Delete its object under `ids/`. Kill the replicas, and run `cell restore`.
- **Expected:** the command names the file, or the IDs are answered, since every event is there. **Got:** it fences the cell, and exits with 0. Then all old IDs get 503, also those decided after that segment. `problems` is empty.
- **Repeats:** 2 of 2. The control, with the file left there, answers both IDs.
- **Cause:** the command checks only `CellArchive.lastSeq`, which lists `segments/` and `newest/`. `RestoredHistory.buildIndex` stops at `fetchIds`, and `stateOf` answers nothing until the index is whole. `Archiver.check` never looks at `ids/` either, so a running cell would not report the loss.
- **Cure to try:** build a missing or damaged index from its segment. Check `ids/` in the command and in `Archiver.check`, and report `archive_damaged` for a restored history. By reading, one damaged object under `newest/` also stops all old IDs, and nothing checks those.
- **Script:** `index_missing.py`
