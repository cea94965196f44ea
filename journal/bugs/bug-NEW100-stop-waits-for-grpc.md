# NEW100. A replica could hang as it closed

Status: fixed

Seen once, in `FoundingTest.aBackupOfAnotherClusterThatWasFoundedAlikeIsRefused`, on a machine at a load above 100. A replica that had refused its folder was still closing after 11 minutes. `Engine.close` was in Ratis's `GrpcServicesImpl.closeImpl`, which waits for gRPC's server with no limit.

**Cause.** gRPC's `NettyServer` lists a new connection before it gives that connection its handlers. `shutdownNow` ends a listed connection by writing a command to it, and with no handler that write fails silently. The connection then works as usual, and the server never terminates. In the thread dump, the server's only worker began within 20 ms of the stop, and one connection was still in use. Any close could meet this, not only that of a replica that stops itself.

**Fix.** `RaftListener` keeps the port's connections, and closes each on its own event loop once the port has closed.

| option | why not |
| --- | --- |
| A limit on the wait | The connection would stay, and a closed replica would go on answering its peers over it. |
| Refuse connections in `transportReady` during a close | A caller that sends nothing would hold the close for gRPC's 120 s. |

**Test.** `ClosingTest` holds gRPC's two threads in that order. Without the fix the replica had not closed after 40 s. With no thread held, and a loop that opened connections during the close, 1 close in 20 hung without the fix and none in 150 with it. It was not shown on a separate process.

**Cost.** Peers may see a closing replica's connections end without HTTP/2's `GOAWAY`, as when it is killed.
