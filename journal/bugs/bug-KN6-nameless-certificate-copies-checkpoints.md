# A certificate with no node's name could copy a cell's checkpoints

Status: fixed

Left by the fix of [J7](bug-J7-removed-certificates.md), and listed by a model's review. With an authority of the operator's own, a removed machine could read the whole history.

**Cause.** The Raft port leaves the host of such a certificate to the call back, and reading a checkpoint or the log has none.

**Fix.** `CallerCheck` holds the certificate of each such call against the hosts of the cell's other replicas.

**Test.** `SecurityTest.aCertificateOfAnotherHostCanReadNeitherACheckpointNorTheLog`, in `runtime/replica`.

**Cost.** None. A certificate with no node's name still stands for any node at its host.
