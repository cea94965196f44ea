# C6. Replacing the authority or a token stopped nodes and jobs

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** A running job lost its lease when its token was replaced, or the nodes got certificates of a new authority.
With the new authority second in its file, `configure` wrote certificates with which no node started.

**Cause.** The clients read both files once. `configure` took the file's first certificate for the one that its key belongs to.

**Fix.** The Java client reads the authority's file and the token's (`withTokenFile`, and so `--token-file`) again every second,
off its own thread. The Python client reads the token's (`token_file=`) for each request, and the authority's for each connection.
A file that cannot be used leaves the last contents in force. `configure` takes the certificate that matches its key.

**Test.** `HttpTransportTest` and `test_processes.py`, with real TLS. `KitTest.theAuthorityIsReplacedByTheOneWhoseKeyIsGiven` for
`configure`.

**The first case again.** On a secured cluster, with `run` and a Python holder on 20 s leases: the token was replaced and revoked,
then a second authority was appended, the nodes got its certificates, and every agent was restarted. Both kept their leases. On
the last release both lost them at the token. That run took its certificates from a second kit, so `configure`'s half rests on its
test.
