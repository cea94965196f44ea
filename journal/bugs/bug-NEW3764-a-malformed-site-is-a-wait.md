# A Job with a malformed site in its inputs was told that it waits

Status: fixed

The site of its first input ends the query's ID, so the client refused the ID, and the controller took that for a passing failure. It is now an `Invalid` event that names the annotation.
