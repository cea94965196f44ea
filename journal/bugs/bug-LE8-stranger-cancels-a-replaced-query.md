# LE8. A stranger's cancellation freed the room of a replaced query that bore no name

Status: fixed

Found by a tester that was a model. It is [RC3](bug-RC3-any-name-frees-a-plain-querys-room.md), met with `cancel`. That file has the cause, the fix and the test.
