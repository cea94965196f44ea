# OU4. Delete markers slow a versioned archive without bound

Status: open

**Found by** a model, which read the code of 0.6.0 against what its libraries and stores document.

**Rank 2.** The mechanism is **confirmed**. How soon it bites is **suspected**.

- **The code.** A busy leader puts an object under `newest/` every 2 s, and later deletes it (`ArchiveWriter.deleteOneCovered`). Keys ascend, so the live ones follow all the deleted ones. The folder is listed each minute, by each new leader, and by a restore, with a limit of 5 s (`Replica.ARCHIVE_TIMEOUT`). The manual advises versioning, and says "Set no expiry".
- **Outside.** With versioning, a DELETE keeps the object and adds a marker (Amazon's "Troubleshoot versioning"). Listings slow down as markers gather. One report measured 120 s (xuanwo.io, "Why S3 ListObjects taking 120s to respond").
- **Consequence.** A cell gathers up to 43,200 markers a day, or 16 million a year, and pays for every deleted piece for ever. Once a listing takes over 5 s, `followNewest` fails before each upload, and a new leader cannot make its `ArchiveWriter`. Archiving stops, and `cell restore` fails too.
- **Cure.** Tell operators to expire noncurrent versions and expired delete markers under `newest/`. List with `start-after` at the last sealed event, which the key's layout already allows.
