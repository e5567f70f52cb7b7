# A purge left copies of a rebased branch

**Who found it.** A model, testing independently.

**How it showed.** Of 190 MB, 104 were still stored 70 s after the purge.

**Cause.** By reading: a draft that a rebase replaces is not of the branch's line, and the replaced branch is still a merge's base when the burial runs.

**Fix.** Open. None was tried yet.

**Cost.** None yet.

**Test.** None yet. It was reproduced on real nodes.
