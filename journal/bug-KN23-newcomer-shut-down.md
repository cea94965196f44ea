# KN23. A newcomer on slow disks once ended with "Ratis has shut down"

Status: open

A cell grew to five on very slow disks, and the fifth replica ended. That run kept no log.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Not proved. [NEW411](bug-NEW411-newcomer-stops-after-an-install.md) fixed a cause that was inferred from Ratis's source, but eight growths without that fix did not repeat it, so another is not ruled out.

**Right.** The newcomer joins. No fix was tried.

**No expected failure.** It was seen once, and no way to repeat it is known. Three more growths from the crash-point tests, on four busy cores, did not show it.

**A lead, from a reading.** `Growth` pauses a newcomer's elections from the thread that also syncs the seal and the roster. If a new leader drops the entry that made the newcomer a voter while a slow disk holds that thread up, Ratis's timer could fire first.
