# AX3. A node with one unusable TLS file ignored `revoked.json`

Status: fixed

**Found by** a tester, which is a model.

**How it showed.** The leader's certificate file was cut short, and an agent was then revoked. 10 s later a submit through that agent was admitted.

**Cause.** The four files were read as one value, so one fault kept the last version of all. It also held back a renewal, and the removal of an authority.

**Fix.** `TlsFiles` keeps the last good version of the authorities, the revocations and the certificate apart. A certificate and authorities still take effect only if these vouch for it. Both clients already read each file by itself.

**Tests.** The three of `OpenConnectionsTest` whose names begin with `aBroken`.
