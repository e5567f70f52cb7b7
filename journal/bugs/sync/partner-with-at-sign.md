# A partner with `@` in its name got a token that could never sync

**Found by.** A model, testing independently.

**How it showed.** `token create lab@example.org --role partner` succeeded, and every sync with it failed.

**Cause.** A partner's name starts its mirrors' names, in which `@` is forbidden.

**Fix.** Creating such a token is refused, with the reason.

**Cost.** None.

**Tests.** `ProtectionTest.aPartnerWhoseNameNoMirrorCanHaveGetsNoToken`.
