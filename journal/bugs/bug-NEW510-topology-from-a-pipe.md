# NEW510: `topology apply` could not read a pipe

Status: fixed

Found by a tester that was a model, before any release. `jq ... | tollgate topology apply /dev/stdin` said that the document was empty.

**Cause.** The fix for W4 read the file twice: once for the topology, and once for its version.

**Fix.** It is read once, and parsed twice. `EditedTopologyTest` reads a named pipe.
