# FL2. `up --extend` cut the whole WAN, and a new leader was deposed early

Status: fixed

Found by `TopologyIT`, with 57 queries that got no decision, and traced by a model.

**Causes.** Each `--extend` restarted the emulator, which cut every site from every other for as long as a JVM takes to start. And Ratis starts a new leader's followers as silent for an election timeout already, so `CheckQuorum` gave a new leader only a second.

**Fix.** The emulator reads its file again, and opens the new gates. Silence counts from the start of the term. On macOS, where each gate needs a port of its own and new nodes shift those, the emulator still restarts.

**Tests.** `EmulatorTest.aNewSiteIsWiredInWhileConnectionsCountersAndCutsGoOn` and `CheckQuorumTest`. `TopologyIT` is unchanged.

**Cost.** Cuts now outlast `--extend`. A new leader that is deaf gives up about 2 s later.

**Run again.** On two cores that other work also used, `TopologyIT` passed once, and twice ran out its 400 s while still making progress, at loads of 145 to 280. Ten passes in a row are not shown.
