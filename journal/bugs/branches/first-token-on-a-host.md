# The first host kept the admin's token

**Found by** a model, reading the code against the manual, which says that a cluster keeps only hashes of tokens.

**Cause.** `certs` wrote the token to `admin.token` in the first host's folder, so that the founder could hash it. It stayed there for good, and in every backup of that machine.

**Fix.** `certs` writes only the hash, `admin.sha256`. Run again for that host, it replaces an old `admin.token` by its hash. A node that finds the old file can still found with it, and warns at each start. It does not delete the file, since its credentials may be read-only.

**Cost.** None. The token is now only in `client.json`.

**Test.** `CredentialsTest.noHostHoldsTheAdminsToken` and `theTokenThatAnEarlierReleaseGaveAHostIsReplacedByItsHash`.
