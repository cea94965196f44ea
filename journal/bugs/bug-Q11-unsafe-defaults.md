# Unsafe defaults for links' probes and relays' folders

Status: fixed

Found by a reading of the code. With no `over_link`, a probe that the network rerouted vouched for a dead link. A relay's folder with no `tenants` was open to every tenant.

**Cause.** Leaving a setting out chose the unsafe meaning.

**Fix.** Except on loopback, `configure` refuses both. Each link needs addresses of its own, or the hosts file must say `reroutes: false`. A folder needs `tenants`, where `["*"]` opens it to all.

**Test.** `KitTest.theOperatorMustSayHowLinksAreProbed`, `KitTest.aFolderIsOpenToEveryTenantOnlyIfTheOperatorSaysSo`. It was found by reading, and the tests run `configure`'s own code.

An existing kit needs those lines before `configure` runs again. A configuration that is written by hand is taken as it is.
