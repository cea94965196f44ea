# MA24. A preemptible Trino query is not stopped while the router is down

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

It has nothing reserved, and only the router can kill it. With the router down, its cores are reserved for others while it runs on, for up to Trino's limit, which is 4 hours in the example. KV9 covers only `WITH SESSION`.

**Where it was admitted.** `docs/preemption.md`, `docs/trino.md`, `journal/trino-details.md`, `journal/preemption.md` (What is left)

**The code.** Code read. Only `integrations/trino/src/main/java/dev/tollgate/trino/ClientLeases.java:61-64` hears of a preemption. The coordinator has no part in it.

**It takes** an ordinary fault.

**A cure to try.** Have the plugin fail a tagged query once the router has been silent for 2 s.
