# An upgraded cluster kept the admin's token on its first host

**Found by** a model, reading the code.

**How it showed.** After `up` with a newer release, `admin.token` still held a working token.

**Cause.** The node only warned, and `up` runs `certs` only for a new cluster.

**Fix.** A node replaces the file by its hash when it starts. Only if the folder is read-only does it warn as before.

**Cost.** A node may write once to its credentials.

**Test.** `CredentialsTest.aNodeReplacesThatTokenWhenItStarts`.
