# A byte-order mark spoiled a host's credentials

**Found by** a model, reading the code.

**How it showed.** An editor's mark at the start of `admin.sha256` became part of the hash, so a cluster founded with it would accept no token. It was not run on a cluster.

**Cause.** The credentials were read without the reader that all other text files go through.

**Fix.** They use `TextFiles` too. The node's token is still derived from the key file's very bytes, as the manual's shell line does.

**Cost.** None.

**Test.** `CredentialsTest.aByteOrderMarkMakesNoDifference`.
