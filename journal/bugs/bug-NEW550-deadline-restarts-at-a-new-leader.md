# NEW550: A waiting query's deadline began again at a new leader

Status: fixed

Found by reading, before any release took deadlines. A query that had waited for half of its deadline when its leader died got a floor for the whole of it, and so could end late.

**Cause.** The line is not durable. The core takes a submit's `waitedMs`, but only `replay` sent it.

**Fix.** Both clients send `waited_s` with each submit that may have a deadline, and a node adds the time for which it has held the request itself. Other queries send nothing new, so older nodes still take them.

**Test.** `SpeedApiTest`, the Java client's `SpeedTest`, and `test_speeds.py`.
