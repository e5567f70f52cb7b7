# An owner could lift a protection that shut it out

**Found by.** The model that was fixing its neighbours, by reading the code.

**How it showed.** An admin protected a user's fork for `admin` alone. The user was denied a commit, lifted the protection, and could then commit.

**Cause.** Changing the writers needed only ownership.

**Fix.** An owner who is no admin must also be among the present writers.

**Cost.** An owner who leaves itself off the list needs an admin to undo that.

**Tests.** `ProtectionTest.anOwnerCannotLiftAProtectionThatShutsItOut`.
