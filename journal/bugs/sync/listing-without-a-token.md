# `restore` took an old backup from a listing that was cut short

**Found by** a model that tested the code.

**How it showed.** A server answered with `IsTruncated` and no continuation token. `restore` exited with 0 and the second of three backups.

**Cause.** The SDK ends a listing at the first page without a token. [The earlier check](cut-listing-empties-repository.md) asked only whether `IsTruncated` is there.

**Fix.** A page is asked for again, and then is an error, if it is truncated without a token, returns the token that it was given, counts more keys than it has, or rolls keys up into prefixes. A key that comes twice is an error at once.

**Weighed and dropped.** Going on by markers would be a second way to list, for servers on which nothing else is tested.

**Cost.** A server without ListObjectsV2 is refused once a listing needs two pages.

**Test.** `CutRepliesTest`.
