# OU8. The S3 client takes a proxy from the environment

Status: open

**Found by** a model, which read the code of 0.6.0 against what its libraries and stores document.

**Rank 3. Confirmed** in the defaults of `apache5-client` 2.59.7's `ProxyConfiguration`, from its bytecode.

- **The code.** `S3Address` promises that "no request goes to a host that nobody named". `S3Store.java:53-57` sets no proxy configuration. Raft's channels turn proxies off.
- **Outside.** `useSystemPropertyValues` and `useEnvironmentVariableValues` are both true by default.
- **Consequence.** On a host with a proxy variable, the archive and a relay's restricted rows pass through that proxy, wherever it is. With an `http://` endpoint they are readable there.
- **Cure.** Set both to false, or document it.
