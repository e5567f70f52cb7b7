# The console called a rebased branch's past deleted

**Who found it.** A model, testing independently.

**How it showed.** At a tag or stamp from before a rebase, the Query and Entity pages said that the branch had been deleted.

**Cause.** Each page joined the replaced branch's id with the new one's generation.

**Fix.** One function gives both pages the live branch and the stamp, and the node finds the rest, as for any client.

**Cost.** None.

**Test.** `RebasedBranchPagesTest`.
