# An upgraded cluster kept the admin's token on its first host

**Found by** a model, reading the code.

**How it showed.** After `up` with a newer release, `admin.token` still held a working token.

**Cause.** The node only warned, and `up` runs `certs` only for a new cluster.

**Fix.** A node replaces the file by its hash when it starts. At first it only warned if the folder was read-only, which left the token there. It now refuses to start, before it has touched its data.

**Cost.** A node may write once to its credentials. If it cannot, an operator must delete the file.

**Test.** `CredentialsTest.aNodeReplacesThatTokenWhenItStarts` and `aNodeThatCannotReplaceItDoesNotStart`.
