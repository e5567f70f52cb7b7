# `backup` could not use an AWS profile that assumes a role

**Found by** a model that tested the code.

**How it showed.** The error asked for the SDK's `sts` module. On a machine with an instance role, the SDK would have gone on to that identity.

**Cause.** The SDK loads that module by name, so nothing failed at build time.

**Fix.** The release has `sts`, which web identities need too, and `sso` and `ssooidc` for single sign-on. Only the role is tested.

**Cost.** 1.2 MB of libraries.

**Test.** `RoleTest`, against a mock.
