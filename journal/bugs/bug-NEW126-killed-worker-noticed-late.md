# NEW126: a query just after a worker's death could be admitted to its cores

Status: fixed

**Found by** `WorkersIT.aLostWorkerLowersItsSitesCoresAndWhatRunsIsStillReleasedOnce`, once, at a load of about 150 on 32 cores. It kills a worker, and the very next query was admitted beyond the live cores.

**Cause.** The agent learnt of the death when one event loop read the closed connection, and answered probes on others. While that loop was held up, `SiteHealth` went by the last heartbeat, for up to 1.5 s.

**Fix.** Before each answer the agent asks the kernel about its workers' sockets (`SocketPoll`: a selector of its own, which reads nothing). A worker counts only if the socket that brought its last heartbeat is open and has nothing unread,
since the end of the stream may be behind unread bytes. Until then the probe is held (`HeldProbes`), and tried again each millisecond.

A second hole was found by reading. If the roll call stalled for 100 ms between its test for a closed connection and its redial, the old heartbeat counted for the new connection. A heartbeat now belongs to its connection.

**Rejected, by argument.**

| option | why not |
| --- | --- |
| Wait in the test until the agent has noticed. | That is the very thing that it checks. |
| Let the workers' loops take a turn before each answer. | Netty stops reading after a short read, so a turn can take a heartbeat and leave the end of the stream behind it. No number of turns is known to be enough. |
| Call the roll for each probe. | One paused worker would silence its whole site for a second, and each probe would cost a message to every worker. |

**Test.** `WorkerLossTest` holds up all the agent's loops, and closes the worker. It failed before the fix. `WorkersIT` is unchanged.

**Cost.** One `epoll_wait` for each probe. A probe that meets an unread heartbeat waits about 1 ms.
