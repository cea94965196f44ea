# C9. The clients' documented examples failed

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** With a tenant's token the example got 403. `pip install` from a git URL needed an undocumented `#subdirectory`.

**Cause.** The examples' ID lacked the tenant's prefix, and the page gave only one way to install.

**Fix.** The examples use the tenant `etl` and an ID of its own, and the page gives both commands.

**Test.** `test_docs.py` takes the token's name and the IDs from the page, and runs its Python example.

**The first case again.** With a tenant's token on a secured cluster, an ID of the example's form was admitted. `pip install` from
a `git+file` URL with the documented suffix installs the package.
