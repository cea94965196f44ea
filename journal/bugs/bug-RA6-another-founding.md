# A folder of another founding topology was accepted

Status: fixed

Found by a tester that was a model, on real processes. Nodes' files were made anew from a topology with a lower `max_lease_s`, and started on the old folders. A held admission was 404, and its cores were given out again.

**Cause.** A folder's digest covered only cells and capacities, and the log was replayed from the file's founding.

**Fix.** The folder keeps its whole founding in `founding.json`, and a replica refuses any other. Replicas also compare a digest of it, so an emptied one cannot replay the log from another. The file is written
only once the others have agreed, so a wrong configuration spoils no empty folder.

An earlier release's folder does not hold its founding. If every replica is first started on this release with the same wrong file, nothing can tell.

**Test.** `FoundingTest`.

**Rerun.** It holds, once: the replicas refuse the folders.

**Cost.** A lost kit can no longer be made again from an edited topology, even where a checkpoint had made that harmless. Use the topology in `founding.json`.
