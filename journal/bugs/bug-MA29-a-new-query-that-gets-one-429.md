# MA29. A new query that gets one 429 after a flood may never be answered

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

Any ID that is refused once yields with the flood's retries, and gets a `Retry-After` of up to 30 s. In two of three runs, 0.3 and 0.4% of new queries after an overload got no answer.

**Where it was admitted.** `journal/overload.md` (Three things are still missed)

**The code.** Code read. `runtime/server/src/main/java/dev/tollgate/server/routing/RetryWindow.java:55-70`, `runtime/server/src/main/java/dev/tollgate/server/routing/RecentIds.java`.

**It takes** an overload.

**A cure to try.** Mark only the IDs that were first refused during the flood.
